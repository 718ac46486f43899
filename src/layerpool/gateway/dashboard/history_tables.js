// The history's tables of slow periods and of events.

import { describe, describeText, getElement, render } from "./dom.js";
import { formatCount, formatDuration, formatMoment, formatNumber, sum } from "./format.js";
import { formatPeriodHash } from "./history_range.js";
import { describeMessage } from "./messages.js";
import { renderTable } from "./widgets.js";

const MAX_ROW_COUNT = 200;
const CONTEXT_RATIO = 3; // of a linked range to its period
const MIN_CONTEXT_S = 300;
const EVENT_KINDS = { // the filter's value, the CSS class, and the title
  outage: ["outages", "bad", () => "The pool did not serve"],
  not_serving: ["outages", "warning", ({ subject }) => `${subject} did not serve`],
  coordinator_down: ["outages", "warning", ({ subject }) => `${subject} was down`],
  pipeline_stopped: ["outages", "warning", ({ subject }) => `${subject} did not serve`],
  clock_change: ["outages", "muted", ({ subject }) => `The clock of ${subject} changed`],
  desktop_slow: ["desktops", "warning", ({ subject }) => `${subject} was slow`],
  desktop_busy: ["desktops", "muted", ({ subject }) => `${subject} was busy with other programs`],
  desktop_down: ["desktops", "bad", ({ subject }) => `${subject} was down`],
  desktop_excluded: ["desktops", "bad", ({ subject }) => `${subject} was excluded`],
  desktop_paused: ["desktops", "muted", ({ subject }) => `${subject} was out of service`],
  rebalancing_off: ["desktops", "muted", () => "Rebalancing was off"],
  key_waiting: ["queues", "", ({ subject, value }) =>
    `Up to ${formatCount(value, "request")} of the key “${subject}” waited`],
  move: ["moves", "", ({ value }) => `${formatCount(value, "layer")} moved`],
};

const describeLink = (startS, endS) => describe("a",
  { class: "unbroken", href: formatPeriodHash(startS, endS, CONTEXT_RATIO, MIN_CONTEXT_S) },
  formatMoment(startS));
const describeDuration = (startS, endS, history) => describeText("unbroken",
  formatDuration(endS - startS), endS >= history.last_unix_time_s && " so far");
const describeLines = (texts) => texts.map((text) => describe("div", {}, text));

export function renderSlowPeriods(periods, history) {
  const rows = periods.toReversed().slice(0, MAX_ROW_COUNT).map(({ startS, endS, effects, causes }) => ({
    key: `period/${startS}`,
    cells: [
      describeLink(startS, endS),
      describeDuration(startS, endS, history),
      describeLines(effects),
      causes.length ? describeLines(causes) : describeText("muted", "No fault and no burst was recorded."),
    ],
  }));
  renderTable(getElement("slow-periods"), ["Start", "Duration", "What users saw", "What happened then"], rows,
    history.points.length ? "No request waited long, and none was refused." : "Nothing was recorded in this range.");
}

export function renderEvents(history) {
  const filter = getElement("event-filter").value;
  const isSelected = (kind) => kind in EVENT_KINDS && filter.includes(EVENT_KINDS[kind][0]);
  const events = history.events.filter(({ kind }) => isSelected(kind)).reverse().slice(0, MAX_ROW_COUNT);
  const rows = events.map((event) => {
    const { kind, subject, detail, start_unix_time_s: startS, end_unix_time_s: endS } = event;
    const [, className, formatTitle] = EVENT_KINDS[kind];
    return {
      cells: [
        describeLink(startS, endS),
        endS > startS && describeDuration(startS, endS, history),
        describeText(className, formatTitle(event)),
        [describeMessage(detail), kind === "move" && describe("small", {}, subject)],
      ],
    };
  });
  renderTable(getElement("events"), ["Start", "Duration", "Event", "Detail"], rows, "None in this range.");
  const totalCount = sum(Object.entries(history.event_counts).map(([kind, count]) => isSelected(kind) * count));
  render(getElement("event-note"), totalCount > rows.length &&
    `${formatNumber(rows.length)} of ${formatNumber(totalCount)} events. A shorter range has the others.`);
}
