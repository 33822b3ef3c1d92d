// Polls the controller and fills the page.

import { showBridges } from "./bridge_table.js";
import { CardTable } from "./card_table.js";
import { drawLoad, drawRing, drawTimeSeries, makeLogarithmicScale } from "./charts.js";
import {
  createHtml, formatCount, formatInteger, formatPercent, formatSeconds, getElement,
} from "./elements.js";
import { showEvents, showHealthState, showLimitedSubscribers, showProblems } from "./health.js";
import { deriveRates, hasFailed, hasMissedPoll, isInService, sumValues } from "./rates.js";

const HISTORY_SECONDS = 300;
const REQUEST_TIMEOUT_MS = 10000;
const MIN_POLL_INTERVAL_MS = 1000;
const POLL_INTERVAL_PER_CARD_MS = 4;
const MAX_RESPONSE_DELAY_MS = 2000;
const AGE_UPDATE_INTERVAL_MS = 250;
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
const TOKEN_ERROR_MESSAGE = "The token is missing or wrong. Open the URL that `flowring dashboard` prints.";

const getPageSeconds = () => Date.now() / 1000;

const cardTable = new CardTable();
let cluster;
let points = [];
/** When the last sample arrived, or the page was loaded. */
let sampleTime = getPageSeconds();
/** {message, leaderUrl} if the last request failed. */
let requestError;

/** Moves the token from the URL fragment, which the browser never sends, out of the address bar. */
function getToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token") ?? "";
}

function getPollIntervalMs() {
  return Math.max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_PER_CARD_MS * (cluster?.cards.length ?? 0));
}

const getAgeSeconds = () => getPageSeconds() - sampleTime;
const isStale = () => 1000 * getAgeSeconds() > getPollIntervalMs() + MAX_RESPONSE_DELAY_MS;

function showSummary() {
  const { cards, point, uncounted_partition_count: uncountedCount } = cluster;
  const serviceCards = cluster.serviceCards.filter(isInService);
  const formatShare = (countKey, limitKey) => formatPercent(
    sumValues(serviceCards.map((card) => card[countKey])) / sumValues(serviceCards.map((card) => card[limitKey])));
  const hostCount = new Set(cards.map((card) => card.host)).size;
  const domainCount = new Set(cards.map((card) => card.failure_domain)).size;
  const domainText = cards.every((card) => card.failure_domain === card.host) ? "" :
    ` in ${formatInteger(domainCount)} failure ${domainCount === 1 ? "domain" : "domains"} · ` +
    `${formatInteger(cluster.same_domain_partition_count)} partitions in one domain`;
  const tiles = [
    ["Packets per second", formatCount(point.packetRate),
      `${formatCount(point.failureRate)} refused or timed out`],
    uncountedCount ? ["Connections", `≥ ${formatCount(cluster.connection_count)}`,
      `incomplete: ${formatInteger(uncountedCount)} partitions have no reachable, complete owner`,
    ] : ["Connections", formatCount(cluster.connection_count),
      `table ${formatShare("record_count", "record_limit")} · ` +
      `half-open quota ${formatShare("unconfirmed_count", "unconfirmed_quota")} · ` +
      `${formatPercent(cluster.connection_count / cluster.capacity)} of capacity ${formatCount(cluster.capacity)}`],
    ["Verdict latency p99", formatSeconds(point.latencyP99), `p50 ${formatSeconds(point.latencyP50)}`],
    ["Replication lag p99", formatSeconds(point.lagP99), `p50 ${formatSeconds(point.lagP50)}`],
    ["Cards and controllers up",
      `${formatInteger(cards.filter((card) => !hasFailed(card)).length)} / ${formatInteger(cards.length)}`,
      `on ${formatInteger(hostCount)} ${hostCount === 1 ? "host" : "hosts"}${domainText}`],
  ];
  getElement("summary").replaceChildren(...tiles.map(([title, value, detail]) =>
    createHtml("section", {},
      createHtml("small", {}, title), createHtml("strong", {}, value), createHtml("small", {}, detail))));
  getElement("versions").textContent =
    `Ring version ${cluster.ring_version} · policy version ${cluster.policy_version}`;
}

function showRebalance() {
  const { moving_partition_count: remainingCount, rebalance_partition_count: totalCount } = cluster;
  const idleText = cluster.rebalancing ? "Rebalancing: no move has started" : "Balanced";
  getElement("rebalance").textContent = remainingCount
    ? `Rebalancing: ${formatInteger(remainingCount)} of ${formatInteger(totalCount)} partitions remain`
    : idleText;
  Object.assign(getElement("rebalance-progress"), {
    value: remainingCount ? 1 - remainingCount / totalCount : Number(!cluster.rebalancing),
    className: remainingCount || cluster.rebalancing ? "warning" : "healthy",
  });
}

function showReasonsAndRules() {
  const rates = [...cluster.verdictRates].sort((a, b) => b[1] - a[1]);
  getElement("reasons").replaceChildren(...rates.map(([verdict, rate]) =>
    createHtml("tr", {}, createHtml("td", {}, verdict), createHtml("td", { class: "number" }, formatCount(rate)))));
  getElement("rules").replaceChildren(...cluster.rules.map((rule) =>
    createHtml("tr", {},
      createHtml("td", { class: "number muted", title: rule.file },
        rule.file ? `${rule.file.split("/").at(-1)}:${rule.line}` : rule.line || ""),
      createHtml("td", { class: "truncated", title: rule.text }, rule.text),
      createHtml("td", { class: "number" }, formatCount(rule.hit_count)))));
}

function showTimeSeries() {
  const plottedPoints = requestError || isStale() ? [...points, { time: getPageSeconds() }] : points;
  drawTimeSeries(getElement("rate-chart"), plottedPoints, RATE_SERIES, formatCount);
  drawTimeSeries(getElement("latency-chart"), plottedPoints, LATENCY_SERIES, formatSeconds, makeLogarithmicScale);
}

function showCharts() {
  if (!cluster) return;
  const loadKey = getElement("load-metric").value;
  const formatLoad = loadKey === "busyFraction" ? formatPercent : formatCount;
  showTimeSeries();
  drawLoad(getElement("load-chart"), cluster.serviceCards, loadKey, formatLoad);
  drawRing(getElement("ring"), cluster);
}

/** Runs on a timer too, because a request to a hung controller does not return. */
function showFreshness() {
  const age = `${formatInteger(Math.floor(getAgeSeconds()))} s`;
  const message = requestError?.message ?? (isStale() ? `The controller has not answered for ${age}.` : "");
  getElement("error").hidden = !message;
  getElement("error-text").textContent = message;
  getElement("leader-link").hidden = !requestError?.leaderUrl;
  if (requestError?.leaderUrl) getElement("leader-link").href = `${requestError.leaderUrl}/#token=${getToken()}`;
  document.querySelector("main").classList.toggle("stale", Boolean(message));
  if (message) showHealthState("unknown", "critical");
  if (!cluster) return;
  const silentCount = cluster.cards.filter(hasMissedPoll).length;
  getElement("age").textContent =
    `Data is ${age} old${silentCount ? ` · ${formatInteger(silentCount)} of the cards did not answer` : ""}`;
  if (message) showTimeSeries();
  else showHealthState(cluster.health.state, cluster.health.state);
}

function showSample(sample) {
  // The mean over an outage would hide it, so the first sample after one has no rates.
  cluster = deriveRates(sample, requestError || isStale() ? undefined : cluster);
  requestError = undefined;
  sampleTime = getPageSeconds();
  points = points.filter(({ time }) => time < sampleTime && time > sampleTime - HISTORY_SECONDS);
  points.push({ ...cluster.point, time: sampleTime });
  document.querySelector("main").hidden = false;
  showProblems(cluster.health);
  showLimitedSubscribers(cluster.health);
  showEvents(cluster.events);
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
    const body = await response.json();
    if (response.ok) {
      showSample(body);
    } else {
      const message = response.status === 401 ? TOKEN_ERROR_MESSAGE : `No data: ${body.error}.`;
      requestError = { message, leaderUrl: body.leader_url };
    }
  } catch (error) {
    const cause = error.name === "TimeoutError" ? ` within ${REQUEST_TIMEOUT_MS / 1000} s` : `: ${error.message}`;
    requestError = {
      message: `The controller does not answer${cause}. \`flowring dashboard\` prints the leader's URL.`,
    };
  }
  showFreshness();
}

async function pollController() {
  if (!document.hidden) await refreshPage();
  setTimeout(pollController, getPollIntervalMs());
}

getElement("load-metric").addEventListener("change", showCharts);
addEventListener("resize", showCharts);
setInterval(showFreshness, AGE_UPDATE_INTERVAL_MS);
pollController();
