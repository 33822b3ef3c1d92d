// The table of bridges, which is hidden while there are none.

import { createHtml, formatCount, formatPercent, getElement } from "./elements.js";
import { sumValues } from "./rates.js";

const isDropped = (outcome) => ["dropped", "rejected", "challenged", "not_ip"].includes(outcome);

let previousBridges = new Map();

/** Bridges report on their own schedule, so two samples can hold the same report. */
function deriveRates(bridge, previous) {
  if (previous?.pid !== bridge.pid || bridge.state === "missing") return {};
  const intervalSeconds = bridge.uptime_seconds - previous.uptime_seconds;
  if (intervalSeconds <= 0) return previous.rates;
  const sumRates = (isIncluded) => sumValues(bridge.devices.flatMap((device, index) =>
    Object.entries(device.frame_counts).map(([outcome, count]) =>
      isIncluded(outcome) && count - previous.devices[index].frame_counts[outcome]))) / intervalSeconds;
  return {
    forwarded: sumRates((outcome) => outcome === "forwarded"),
    dropped: sumRates(isDropped),
    lost: sumRates((outcome) => outcome !== "forwarded" && !isDropped(outcome)),
    busyFraction: (bridge.busy_seconds - previous.busy_seconds) / intervalSeconds / bridge.thread_count,
  };
}

function createRow({ name, state, devices, rates }) {
  const numbers = [rates.forwarded, rates.dropped, rates.lost].map(formatCount);
  return createHtml("tr", {},
    createHtml("td", {}, name),
    createHtml("td", { class: `state ${state === "forwarding" ? "healthy" : "critical"}` }, state),
    createHtml("td", {}, devices.map((device) => `${device.name} ${device.link}`).join(", ")),
    ...[...numbers, formatPercent(rates.busyFraction)].map((text) => createHtml("td", { class: "number" }, text)));
}

export function showBridges(reports) {
  const bridges = reports.map((bridge) => ({ ...bridge, rates: deriveRates(bridge, previousBridges.get(bridge.name)) }));
  previousBridges = new Map(bridges.map((bridge) => [bridge.name, bridge]));
  getElement("bridge-panel").hidden = bridges.length === 0;
  getElement("bridges").replaceChildren(...bridges.map(createRow));
}
