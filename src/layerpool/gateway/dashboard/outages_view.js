// The table of outages, which reaches further back than the charts.

import { describeText, getElement, render } from "./dom.js";
import { formatDuration, formatMoment } from "./format.js";
import { renderTable } from "./widgets.js";

const DESCRIPTIONS = {
  not_serving: ["bad", "The pool did not serve through this coordinator."],
  no_data: ["muted", "No data: the coordinator was stopped, frozen or asleep."],
};

export function renderOutages(outages, historyStartS) {
  const rows = outages.toReversed().map(({ kind, startS, endS }) => ({
    key: `${kind}/${startS}`,
    cells: [formatMoment(startS), formatDuration(endS - startS), describeText(...DESCRIPTIONS[kind])],
  }));
  renderTable(getElement("outages"), ["Start", "Duration", "What happened"], rows, "None was recorded.");
  render(getElement("history-note"),
    `Recorded since ${formatMoment(historyStartS)}. A coordinator's restart clears its record.`);
}
