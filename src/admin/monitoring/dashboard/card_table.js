// The sortable, filtered table of cards and controllers.

import {
  createHtml, formatCount, formatInteger, formatPercent, formatSeconds, getElement,
} from "./elements.js";
import { computeQuantile, getStateClass, hasFailed } from "./rates.js";

const MAX_ROW_COUNT = 100;

function createMeter(fraction) {
  if (!Number.isFinite(fraction)) return formatPercent(fraction);
  const meter = createHtml("progress", { value: fraction, class: fraction > 0.9 ? "warning" : "" });
  return createHtml("span", {}, `${Math.round(100 * fraction)}%`, meter);
}

function createState(state, card) {
  return createHtml("span", { class: `state ${getStateClass(card)}` }, state);
}

const createName = (name) => createHtml("span", { title: name }, name);
const getP99 = (card, role) => (card.role === role ? computeQuantile([card], 0.99) : NaN);

const COLUMNS = [
  ["Id", "", (card) => card.id, String],
  ["Role", "", (card) => card.role, String],
  ["Host", "truncated", (card) => card.host, createName],
  ["Domain", "truncated", (card) => card.failure_domain, createName],
  ["State", "", (card) => card.state, createState],
  ["Packets/s", "number", (card) => card.packetRate, formatCount],
  ["Busy", "number", (card) => card.busyFraction, createMeter],
  ["Records", "number", (card) => (card.record_limit ? card.record_count : NaN), formatCount],
  ["Occupancy", "number", (card) => card.record_count / card.record_limit, createMeter],
  ["Latency p99", "number", (card) => getP99(card, "interface card"), formatSeconds],
  ["Lag p99", "number", (card) => getP99(card, "service card"), formatSeconds],
].map(([title, cellClass, getValue, formatValue]) => ({ title, cellClass, getValue, formatValue }));

export class CardTable {
  #cards = [];
  #sortColumn = COLUMNS[0];
  #isDescending = false;

  constructor() {
    for (const column of COLUMNS) {
      const button = createHtml("button", {}, column.title);
      button.addEventListener("click", () => this.#sortRows(column));
      getElement("card-columns").append(createHtml("th", { class: column.cellClass }, button));
    }
    getElement("filter").addEventListener("input", () => this.showCards(this.#cards));
  }

  showCards(cards) {
    this.#cards = cards;
    const query = getElement("filter").value.trim().toLowerCase();
    const matches = cards.filter((card) =>
      String(card.id) === query ||
      `${card.role} ${card.host} ${card.failure_domain} ${card.state}`.toLowerCase().includes(query));
    const rows = matches.sort((a, b) => this.#compareCards(a, b)).slice(0, MAX_ROW_COUNT).map((card) =>
      createHtml("tr", {}, ...COLUMNS.map(({ cellClass, getValue, formatValue }) =>
        createHtml("td", { class: cellClass }, formatValue(getValue(card), card)))));
    getElement("cards").replaceChildren(...rows);
    getElement("card-count").textContent = `${rows.length} of ${formatInteger(cards.length)}`;
    const order = this.#isDescending ? "descending" : "ascending";
    [...getElement("card-columns").children].forEach((header, index) =>
      header.setAttribute("aria-sort", COLUMNS[index] === this.#sortColumn ? order : "none"));
  }

  #sortRows(column) {
    this.#isDescending = column === this.#sortColumn ? !this.#isDescending : column.cellClass === "number";
    this.#sortColumn = column;
    this.showCards(this.#cards);
  }

  /** Failed cards come first, so that the row limit cannot hide them, and unknown values last. */
  #compareCards(leftCard, rightCard) {
    const [left, right] = [leftCard, rightCard].map(this.#sortColumn.getValue);
    return hasFailed(rightCard) - hasFailed(leftCard) || Number.isNaN(left) - Number.isNaN(right) ||
      ((left > right) - (left < right)) * (this.#isDescending ? -1 : 1);
  }
}
