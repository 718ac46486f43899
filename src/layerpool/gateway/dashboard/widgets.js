// Small parts that several views share.

import { describe, describeText, render } from "./dom.js";
import { formatPercent } from "./format.js";

export function describeBar(fraction, label, className = "") {
  const fill = describe("span", { style: { width: formatPercent(Math.min(fraction, 1)) } });
  return describeText(className, describeText("bar", fill), label);
}

/** Each cell repeats its column's name in `data-label`, for the layout of narrow windows. */
export function renderTable(table, columnNames, rows, emptyText) {
  const describeRow = ({ key, className, cells }) => describe("tr", { key, class: className },
    cells.map((cell, index) => describe("td", { "data-label": columnNames[index] }, cell)));
  const emptyRow = describe("tr", {},
    describe("td", { class: "muted", colspan: columnNames.length }, emptyText));
  render(table,
    rows.length > 0 && describe("thead", { key: "head" },
      describe("tr", {}, columnNames.map((name) => describe("th", { scope: "col" }, name)))),
    describe("tbody", { key: "body" }, rows.length ? rows.map(describeRow) : emptyRow));
}
