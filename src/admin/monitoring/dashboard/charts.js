// Draws the time series, the load per card and the ring as SVG.

import { createHtml, createSvg, formatInteger, formatPercent } from "./elements.js";
import { getStateClass, hasFailed, isInService, sumValues } from "./rates.js";

const PLOT = { left: 50, top: 8, bottom: 128, height: 148 };
const GRID_INTERVAL_COUNT = 4;
const MIN_TIME_RANGE_SECONDS = 30;
const MIN_LABELLED_BAR_WIDTH = 22;
/** By RingSegment::Health. */
const HEALTH_CLASSES = [null, "warning", "critical", "unreachable"];

// A scale has ticks, and maps a value to a fraction of the height. `values` are positive.

function makeLinearScale(values) {
  const minStep = Math.max(...values) / GRID_INTERVAL_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].find((factor) => factor * magnitude >= minStep) * magnitude;
  return {
    ticks: Array.from({ length: GRID_INTERVAL_COUNT + 1 }, (_, index) => index * step),
    getFraction: (value) => value / (step * GRID_INTERVAL_COUNT),
  };
}

export function makeLogarithmicScale(values) {
  const minExponent = Math.floor(Math.log10(Math.min(...values)));
  const decadeCount = Math.floor(Math.log10(Math.max(...values))) + 1 - minExponent;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (minExponent + index)),
    getFraction: (value) => (Math.log10(value) - minExponent) / decadeCount,
  };
}

/** Returns an SVG element with a vertical axis that covers `values`, and its coordinates. */
function createPlot(container, values, formatValue, makeScale = makeLinearScale) {
  const right = Math.max(container.clientWidth, 2 * PLOT.left);
  const positiveValues = values.filter((value) => value > 0);
  const scale = positiveValues.length > 0 ? makeScale(positiveValues) : { ticks: [0], getFraction: () => 0 };
  const getY = (value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * scale.getFraction(value);
  const svg = createSvg("svg", { viewBox: `0 0 ${right} ${PLOT.height}` });
  for (const tick of scale.ticks) {
    const y = getY(tick);
    svg.append(
      createSvg("line", { x1: PLOT.left, x2: right, y1: y, y2: y }),
      createSvg("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatValue(tick)),
    );
  }
  return { svg, right, getY };
}

function createAxisLabel(x, anchor, text) {
  return createSvg("text", { x, y: PLOT.bottom + 15, "text-anchor": anchor }, text);
}

/**
 * Each of `series` is {key, label, colorClass}. An unknown value leaves a gap in its line, and an
 * interval without rates is shaded.
 */
export function drawTimeSeries(container, points, series, formatValue, makeScale) {
  const values = series.flatMap(({ key }) => points.map((point) => point[key]));
  const { svg, right, getY } = createPlot(container, values, formatValue, makeScale);
  const endTime = points.at(-1).time;
  const timeRange = Math.max(MIN_TIME_RANGE_SECONDS, endTime - points[0].time);
  const getX = (time) => right - ((right - PLOT.left) * (endTime - time)) / timeRange;
  points.forEach((point, index) => {
    if (index === 0 || Number.isFinite(point.packetRate)) return;
    const x = getX(points[index - 1].time);
    const area = { x, y: PLOT.top, width: getX(point.time) - x, height: PLOT.bottom - PLOT.top };
    svg.append(createSvg("rect", { class: "gap", ...area }, createSvg("title", {}, "No data")));
  });
  for (const { key, colorClass } of series) {
    const commands = points.map((point, index) => {
      const command = Number.isFinite(points[index - 1]?.[key]) ? "L" : "M";
      return Number.isFinite(point[key]) ? `${command}${getX(point.time)} ${getY(point[key])}` : "";
    });
    svg.append(createSvg("path", { class: colorClass, d: commands.join("") }));
  }
  svg.append(
    createAxisLabel(PLOT.left, "start", `${Math.round(timeRange)} s ago`),
    createAxisLabel(right, "end", "now"),
  );
  const labels = series.map(({ label, colorClass }) => createHtml("span", { class: colorClass }, label));
  container.replaceChildren(svg, createHtml("p", { class: "legend" }, ...labels));
}

/** Bars that are too narrow for an id are sorted by load, which shows the distribution. */
export function drawLoad(container, cards, key, formatValue) {
  const { svg, right, getY } = createPlot(container, cards.map((card) => card[key]), formatValue);
  const slotWidth = (right - PLOT.left) / cards.length;
  const hasLabels = slotWidth >= MIN_LABELLED_BAR_WIDTH;
  const width = slotWidth < 4 ? slotWidth : Math.min(slotWidth * 0.72, 90);
  const orderedCards = hasLabels ? cards : [...cards].sort((a, b) => (b[key] || 0) - (a[key] || 0));
  orderedCards.forEach((card, index) => {
    const center = PLOT.left + (index + 0.5) * slotWidth;
    const y = Math.min(getY(card[key] || 0), PLOT.bottom - (hasFailed(card) ? 6 : 1));
    const colorClass = card.state === "active" ? "" : getStateClass(card);
    const title = createSvg("title", {}, `Card ${card.id} on ${card.host}: ${formatValue(card[key])}`);
    svg.append(
      createSvg("rect", { class: colorClass, x: center - width / 2, y, width, height: PLOT.bottom - y }, title),
    );
    if (hasLabels && !colorClass) svg.lastChild.style.fill = getCardColor(card.id);
    if (hasLabels) svg.append(createAxisLabel(center, "middle", card.id));
  });
  if (!hasLabels) {
    svg.append(createAxisLabel(PLOT.left, "start", "highest"), createAxisLabel(right, "end", "lowest"));
  }

  const activeCards = cards.filter((card) => card.state === "active" && Number.isFinite(card[key]));
  const mean = sumValues(activeCards.map((card) => card[key])) / activeCards.length;
  let caption = "No load";
  if (mean > 0) {
    const highest = activeCards.reduce((a, b) => (b[key] > a[key] ? b : a));
    svg.append(createSvg("line", { class: "mean", x1: PLOT.left, x2: right, y1: getY(mean), y2: getY(mean) }));
    caption = `Mean ${formatValue(mean)} · highest: card ${highest.id}, ` +
      `${formatPercent(highest[key] / mean - 1)} above the mean`;
  }
  container.replaceChildren(svg, createHtml("p", { class: "legend" }, caption));
}

/** Returns the runs of equal values, with `start` and `end` as fractions of the ring. */
function findRuns(values) {
  const runs = [];
  values.forEach((value, index) => {
    if (runs.at(-1)?.value !== value) runs.push({ value, start: index / values.length });
    runs.at(-1).end = (index + 1) / values.length;
  });
  return runs;
}

function createArc({ start, end }, radius, attributes, ...children) {
  const formatPoint = (fraction) =>
    `${radius * Math.sin(2 * Math.PI * fraction)} ${-radius * Math.cos(2 * Math.PI * fraction)}`;
  // Two halves, because one SVG arc cannot be a full circle.
  const command = `A${radius} ${radius} 0 0 1 `;
  const d = `M${formatPoint(start)}${command}${formatPoint((start + end) / 2)}${command}${formatPoint(end)}`;
  return createSvg("path", { d, ...attributes }, ...children);
}

/** Hues run from green to violet, since amber and red mean moving and degraded. */
function getCardColor(cardId) {
  const goldenRatio = 0.618034;
  return `hsl(${150 + 135 * ((cardId * goldenRatio) % 1)} 68% ${[68, 56, 42][cardId % 3]}%)`;
}

export function drawRing(svg, cluster) {
  const ownerArcs = findRuns(cluster.ring_owners).filter((run) => run.value !== 0).map((run) => {
    const arc = createArc(run, 113, { "stroke-width": 38 }, createSvg("title", {}, `Card ${run.value}`));
    arc.style.stroke = getCardColor(run.value);
    return arc;
  });
  const healthArcs = findRuns(cluster.ring_health)
    .filter((run) => HEALTH_CLASSES[run.value])
    .map((run) => createArc(run, 141, { class: HEALTH_CLASSES[run.value], "stroke-width": 9 }));
  const cardCount = cluster.serviceCards.filter(isInService).length;
  svg.replaceChildren(
    ...ownerArcs,
    ...healthArcs,
    createSvg("text", { class: "count" }, formatInteger(cardCount)),
    createSvg("text", { y: 20 }, "service cards"),
    createSvg("text", { y: 36 }, `${formatInteger(cluster.partition_count)} partitions`),
  );
}
