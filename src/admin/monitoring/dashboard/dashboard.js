// Polls the controller and fills the page.

import { showBridges } from "./bridge_table.js";
import { CardTable } from "./card_table.js";
import { drawLoad, drawRing, drawTimeSeries, makeLogarithmicScale } from "./charts.js";
import {
  createHtml, formatCount, formatInteger, formatPercent, formatSeconds, getElement,
} from "./elements.js";
import { deriveRates, hasFailed, sumValues } from "./rates.js";

const HISTORY_SECONDS = 300;
const REQUEST_TIMEOUT_MS = 10000;
const MIN_POLL_INTERVAL_MS = 1000;
const POLL_INTERVAL_PER_CARD_MS = 4;
const RATE_SERIES = [
  { key: "acceptRate", label: "accepted", colorClass: "healthy" },
  { key: "dropRate", label: "dropped", colorClass: "warning" },
  { key: "failureRate", label: "refused or timed out", colorClass: "critical" },
];
const LATENCY_SERIES = [
  { key: "latencyP50", label: "verdict p50", colorClass: "healthy" },
  { key: "latencyP99", label: "verdict p99", colorClass: "" },
  { key: "lagP99", label: "replication lag p99", colorClass: "secondary" },
];
const ERROR_MESSAGES = {
  401: "The token is missing or wrong. Open the URL that `flowring dashboard` prints.",
  503: "This controller does not lead. `flowring dashboard` prints the URL of the leader.",
};

const cardTable = new CardTable();
let cluster;
let points = [];

/** Moves the token from the URL fragment, which the browser never sends, out of the address bar. */
function getToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token") ?? "";
}

function showHealth(text, colorClass) {
  Object.assign(getElement("health"), { textContent: text, className: colorClass });
}

function showProblems() {
  const problems = [
    !cluster.store_available && "The metadata store is unavailable, so no card can fail over.",
    cluster.degraded_partition_count &&
      `${formatInteger(cluster.degraded_partition_count)} partitions have fewer than two copies.`,
    cluster.lost_partition_count &&
      `${formatInteger(cluster.lost_partition_count)} partitions have lost all copies since the start.`,
    ...cluster.cards.filter(hasFailed).map((card) =>
      `The ${card.role} ${card.id} on ${card.host} is ${card.state}: ${card.failure_reason}`),
    ...cluster.cards.filter((card) => card.slowness_reason).map((card) =>
      `The ${card.role} ${card.id} on ${card.host} is slow: ${card.slowness_reason}`),
    ...cluster.bridges.filter((bridge) => bridge.state !== "forwarding").map((bridge) =>
      `The bridge ${bridge.name} is in the state ${bridge.state}: ${bridge.failure_reason}`),
  ].filter(Boolean);
  getElement("problem-panel").hidden = problems.length === 0;
  getElement("problems").replaceChildren(...problems.map((text) => createHtml("li", {}, text)));
  if (problems.length > 0) showHealth("Needs attention", "critical");
  else if (cluster.rebalancing) showHealth("Rebalancing", "warning");
  else showHealth("Healthy", "healthy");
}

function showSummary() {
  const { cards, point } = cluster;
  const serviceCards = cluster.serviceCards.filter((card) => !hasFailed(card));
  const occupancy = sumValues(serviceCards.map((card) => card.record_count)) /
    sumValues(serviceCards.map((card) => card.record_limit));
  const hostCount = new Set(cards.map((card) => card.host)).size;
  const tiles = [
    ["Packets per second", formatCount(point.packetRate),
      `${formatCount(point.failureRate)} refused or timed out`],
    ["Connections", formatCount(cluster.connection_count), `${formatPercent(occupancy)} of the record limit`],
    ["Verdict latency p99", formatSeconds(point.latencyP99), `p50 ${formatSeconds(point.latencyP50)}`],
    ["Replication lag p99", formatSeconds(point.lagP99), `p50 ${formatSeconds(point.lagP50)}`],
    ["Cards and controllers up",
      `${formatInteger(cards.filter((card) => !hasFailed(card)).length)} / ${formatInteger(cards.length)}`,
      `on ${formatInteger(hostCount)} ${hostCount === 1 ? "host" : "hosts"}`],
  ];
  getElement("summary").replaceChildren(...tiles.map(([title, value, detail]) =>
    createHtml("section", {},
      createHtml("small", {}, title), createHtml("strong", {}, value), createHtml("small", {}, detail))));
  getElement("versions").textContent =
    `Ring version ${cluster.ring_version} · policy version ${cluster.policy_version}`;
}

function showRebalance() {
  const { remainingCount, peakRemainingCount } = cluster;
  const idleText = cluster.rebalancing ? "Rebalancing" : "Balanced";
  getElement("rebalance").textContent = remainingCount
    ? `Rebalancing: ${formatInteger(remainingCount)} of ${formatInteger(peakRemainingCount)} partitions remain`
    : idleText;
  Object.assign(getElement("rebalance-progress"), {
    value: remainingCount ? 1 - remainingCount / peakRemainingCount : 1,
    className: remainingCount || cluster.rebalancing ? "warning" : "healthy",
  });
}

function showReasonsAndRules() {
  const rates = [...cluster.verdictRates].sort((a, b) => b[1] - a[1]);
  getElement("reasons").replaceChildren(...rates.map(([verdict, rate]) =>
    createHtml("tr", {}, createHtml("td", {}, verdict), createHtml("td", { class: "number" }, formatCount(rate)))));
  getElement("rules").replaceChildren(...cluster.rules.map((rule) =>
    createHtml("tr", {},
      createHtml("td", { class: "number muted" }, rule.line || ""),
      createHtml("td", { class: "truncated", title: rule.text }, rule.text),
      createHtml("td", { class: "number" }, formatCount(rule.hit_count)))));
}

function showCharts() {
  if (!cluster) return;
  const loadKey = getElement("load-metric").value;
  const formatLoad = loadKey === "busyFraction" ? formatPercent : formatCount;
  drawTimeSeries(getElement("rate-chart"), points, RATE_SERIES, formatCount);
  drawTimeSeries(getElement("latency-chart"), points, LATENCY_SERIES, formatSeconds, makeLogarithmicScale);
  drawLoad(getElement("load-chart"), cluster.serviceCards, loadKey, formatLoad);
  drawRing(getElement("ring"), cluster);
}

/** An empty `message` removes the error. */
function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  document.querySelector("main").classList.toggle("stale", Boolean(message));
  if (message) showHealth("Disconnected", "critical");
}

function showSample(sample) {
  cluster = deriveRates(sample, cluster);
  points = points.filter(({ time }) => time < sample.time_s && time > sample.time_s - HISTORY_SECONDS);
  points.push(cluster.point);
  document.querySelector("main").hidden = false;
  showError("");
  showProblems();
  showSummary();
  showRebalance();
  showReasonsAndRules();
  showCharts();
  showBridges(cluster.bridges);
  cardTable.showCards(cluster.cards);
}

async function refreshPage() {
  try {
    const response = await fetch("dashboard/data", {
      headers: { Authorization: `Bearer ${getToken()}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.ok) showSample(await response.json());
    else showError(ERROR_MESSAGES[response.status] ?? `The controller returned HTTP status ${response.status}.`);
  } catch (error) {
    showError(`The controller does not answer: ${error.message}`);
  }
}

async function pollController() {
  if (!document.hidden) await refreshPage();
  const cardCount = cluster?.cards.length ?? 0;
  setTimeout(pollController, Math.max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_PER_CARD_MS * cardCount));
}

getElement("load-metric").addEventListener("change", showCharts);
addEventListener("resize", showCharts);
pollController();
