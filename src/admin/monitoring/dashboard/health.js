// Shows the controller's assessment of the cluster, and its events. The page judges nothing itself.

import { createHtml, formatCount, getElement } from "./elements.js";

const EVENT_CLASSES = { failure: "warning", loss: "critical" };
const timeFormat = new Intl.DateTimeFormat("en", {
  month: "short", day: "numeric", hour: "numeric", minute: "numeric", second: "numeric", hourCycle: "h23",
});

const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function showHealthState(text, colorClass) {
  Object.assign(getElement("health"), { textContent: capitalizeText(text), className: colorClass });
}

function showAddresses(id, rates) {
  const items = rates.map((rate) =>
    createHtml("span", {},
      createHtml("code", {}, rate.address), createHtml("small", {}, ` (${formatCount(rate.packets_per_second)}/s)`)));
  getElement(id).replaceChildren(...(items.length > 0 ? items : ["None has more than a few percent."]));
}

export function showProblems({ state, problems, refused_sources, refused_destinations }) {
  Object.assign(getElement("problem-panel"), { hidden: problems.length === 0, className: state });
  getElement("problems").replaceChildren(...problems.map(({ severity, message }) =>
    createHtml("li", { class: `state ${severity}` }, capitalizeText(message))));
  getElement("refusals").hidden = refused_sources.length + refused_destinations.length === 0;
  showAddresses("refused-sources", refused_sources);
  showAddresses("refused-destinations", refused_destinations);
}

export function showEvents(events) {
  const showsAll = getElement("event-filter").value === "all";
  const selectedEvents = events.filter(({ kind }) => showsAll || kind in EVENT_CLASSES).reverse();
  getElement("events").replaceChildren(...selectedEvents.map((event) =>
    createHtml("tr", {},
      createHtml("td", { class: `state ${EVENT_CLASSES[event.kind] ?? ""}` }, timeFormat.format(event.unix_time_ms)),
      createHtml("td", {}, capitalizeText(event.message)),
      createHtml("td", {}, capitalizeText(event.outcome)))));
}
