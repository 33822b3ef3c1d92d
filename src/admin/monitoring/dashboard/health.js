// Shows the controller's assessment of the cluster, and its events. The page judges nothing itself.

import { createHtml, formatCount, getElement, updateChildren } from "./elements.js";

const EVENT_CLASSES = { failure: "warning", loss: "critical" };
const timeFormat = new Intl.DateTimeFormat("en", {
  month: "short", day: "numeric", hour: "numeric", minute: "numeric", second: "numeric", hourCycle: "h23",
});

const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function showHealthState(text, colorClass) {
  Object.assign(getElement("health"), { textContent: capitalizeText(text), className: colorClass });
}

function showAddresses(id, rates, emptyText = "None has more than a few percent.") {
  const items = rates.map((rate) =>
    createHtml("span", {},
      createHtml("code", {}, rate.address), createHtml("small", {}, ` (${formatCount(rate.packets_per_second)}/s)`)));
  updateChildren(getElement(id), items.length > 0 ? items : [new Text(emptyText)]);
}

export function showProblems({ state, problems, refused_sources, refused_destinations }) {
  Object.assign(getElement("problem-panel"), { hidden: problems.length === 0, className: state });
  updateChildren(getElement("problems"), problems.map(({ severity, message }) =>
    createHtml("li", { class: `state ${severity}` }, capitalizeText(message))));
  getElement("refusals").hidden = refused_sources.length + refused_destinations.length === 0;
  showAddresses("refused-sources", refused_sources);
  showAddresses("refused-destinations", refused_destinations);
}

export function showLimitedSubscribers({ limited_subscriber_count, limited_subscribers }) {
  getElement("limit-panel").hidden = !limited_subscriber_count;
  getElement("limited-count").textContent = `${formatCount(limited_subscriber_count)} at a limit of the policy`;
  showAddresses("limited-subscribers", limited_subscribers, "None is sending new connections.");
}

function createEventRow({ kind, unix_time_ms, message, outcome }) {
  return createHtml("tr", {},
    createHtml("td", { class: `state ${EVENT_CLASSES[kind] ?? ""}` }, timeFormat.format(unix_time_ms)),
    createHtml("td", {}, capitalizeText(message), createHtml("p", { class: "muted" }, capitalizeText(outcome))));
}

/** Failures have their own list, because the changes of a restart would scroll them out of view. */
export function showEvents(events) {
  for (const [id, hasFailures] of [["failures", true], ["changes", false]]) {
    const selectedEvents = events.filter(({ kind }) => kind in EVENT_CLASSES === hasFailures);
    updateChildren(getElement(id), selectedEvents.reverse().map(createEventRow));
  }
}
