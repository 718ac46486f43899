// A group of charts with one time axis and one cursor. Coordinates are CSS pixels, so that labels
// never scale. The legends show the values at the cursor, where no finger covers them.

import { createLinearScale, createLogarithmicScale, listTimeTicks } from "./chart_axes.js";
import { CHARTS } from "./chart_definitions.js";
import { describe, describeText, render } from "./dom.js";
import { formatMoment } from "./format.js";

const MARGIN = { left: 46, right: 6, top: 8, bottom: 30 };
const HEIGHT = 136;
const MOVE_MARK_HEIGHT = 6;
const MIN_BAND_WIDTH = 3;
const MIN_TICK_SPACING = 76;
const MIN_LABEL_MARGIN = 22;
const MIN_SELECTION_WIDTH = 8;
const MAX_SAMPLE_INTERVAL_S = 3; // a busy coordinator may skip a step of 1 or 2 s
const MAX_IDLE_INTERVAL_S = 30; // that a line bridges
const BAND_LABELS = { outage: "outage", coordinator_down: "coordinator down", clock_change: "clock changed" };
const KEY_STEP_COUNTS = { ArrowLeft: -1, ArrowRight: 1, PageDown: -10, PageUp: 10 };

/** A period without points interrupts the line, and so does a longer one without values. */
function formatLine({ points, step_s: stepS }, { getValue }, getX, getY) {
  let previousS = -Infinity; // of the last value
  return points.map((point, index) => {
    const [timeS, value] = [point.unix_time_s, getValue(point)];
    if (timeS - points[index - 1]?.unix_time_s > Math.max(stepS, MAX_SAMPLE_INTERVAL_S)) previousS = -Infinity;
    if (value === null) return "";
    const isConnected = timeS - previousS <= Math.max(stepS, MAX_IDLE_INTERVAL_S);
    previousS = timeS;
    const position = `${getX(timeS + stepS / 2).toFixed(1)},${getY(value).toFixed(1)}`;
    return isConnected ? `L${position}` : `M${position}h0`;
  }).join("");
}

export class ChartsView {
  #container;
  #idPrefix;
  #names;
  #selectRange;
  #history = null;
  #highlights = [];
  #width = 0;
  #plots = new Map(); // by name: what does not depend on the cursor
  #cursorFraction = null; // of the time axis
  #anchorFraction = null; // where a drag has begun

  /** `selectRange` gets the start and the end of a range that the mouse has dragged over. */
  constructor(container, idPrefix, names, selectRange) {
    [this.#container, this.#idPrefix, this.#names] = [container, idPrefix, names];
    this.#selectRange = selectRange;
    container.onpointerdown = (event) => {
      this.#moveCursor(event);
      const isDrag = event.pointerType === "mouse" && event.button === 0;
      this.#anchorFraction = isDrag ? this.#cursorFraction : null;
      if (this.#anchorFraction !== null) event.target.closest("svg").setPointerCapture(event.pointerId);
    };
    container.onpointermove = (event) => this.#moveCursor(event);
    container.onpointerup = () => this.#finishDrag();
    // A touch leaves as soon as it ends, and its values should stay.
    container.onpointerleave = (event) => event.pointerType === "touch" || this.#setCursor(null);
    container.onkeydown = (event) => this.#handleKey(event);
  }

  /** `highlights` are periods with `startS` and `endS`. */
  render(history, highlights = []) {
    [this.#history, this.#highlights] = [history, highlights];
    if (!this.#container.firstChild) this.#renderCards();
    this.#width = this.#container.querySelector("svg").clientWidth;
    if (this.#plotWidth <= 0) return; // the charts are hidden
    this.#plots = new Map(this.#names.map((name) => [name, this.#describePlot(CHARTS[name])]));
    this.#renderCards();
  }

  get #plotWidth() {
    return this.#width - MARGIN.left - MARGIN.right;
  }

  get #startS() {
    return this.#history.start_unix_time_s;
  }

  get #durationS() {
    return this.#history.end_unix_time_s - this.#startS;
  }

  #getTimeS(fraction) {
    return this.#startS + fraction * this.#durationS;
  }

  #getX(timeS) {
    const fraction = (timeS - this.#startS) / this.#durationS;
    return MARGIN.left + this.#plotWidth * Math.min(Math.max(fraction, 0), 1);
  }

  #moveCursor(event) {
    const svg = event.target.closest("svg");
    const x = svg && event.clientX - svg.getBoundingClientRect().left;
    this.#setCursor(svg && (x - MARGIN.left) / this.#plotWidth);
  }

  #setCursor(fraction) {
    this.#cursorFraction = fraction === null ? null : Math.min(Math.max(fraction, 0), 1);
    if (this.#history) this.#renderCards();
  }

  #handleKey(event) {
    if (event.key === "Escape") this.#setCursor(null);
    if (!(event.key in KEY_STEP_COUNTS) || event.altKey) return;
    event.preventDefault();
    const stepFraction = this.#history.step_s / this.#durationS;
    this.#setCursor((this.#cursorFraction ?? 1) + KEY_STEP_COUNTS[event.key] * stepFraction);
  }

  #finishDrag() {
    const fractions = [this.#anchorFraction, this.#cursorFraction];
    this.#anchorFraction = null;
    if (fractions.includes(null)) return;
    if (Math.abs(fractions[0] - fractions[1]) * this.#plotWidth >= MIN_SELECTION_WIDTH) {
      this.#selectRange(...fractions.sort((a, b) => a - b).map((x) => this.#getTimeS(x)));
    }
  }

  #describeBand(className, startS, endS) {
    const width = Math.max(this.#getX(endS) - this.#getX(startS), MIN_BAND_WIDTH);
    const height = HEIGHT - MARGIN.top - MARGIN.bottom;
    return describe("rect", { class: className, x: this.#getX(startS), y: MARGIN.top, width, height });
  }

  #describePlot({ lines, isLogarithmic, formatValue }) {
    const history = this.#history;
    const [left, right, bottom] = [MARGIN.left, this.#width - MARGIN.right, HEIGHT - MARGIN.bottom];
    const values = lines.flatMap(({ getValue }) => history.points.map(getValue)).filter(Boolean);
    const scale = (isLogarithmic ? createLogarithmicScale : createLinearScale)(values);
    const getX = (timeS) => this.#getX(timeS);
    const getY = (value) => bottom - (bottom - MARGIN.top) * scale.getFraction(value);
    const describePath = (className, d) => describe("path", { class: className, d });
    const describeLabel = (x, y, anchor, text) => describe("text", { x, y, "text-anchor": anchor }, text);
    const describeEventBands = (className, ...kinds) => history.events.filter(({ kind }) => kinds.includes(kind))
      .map((event) => this.#describeBand(className, event.start_unix_time_s, event.end_unix_time_s));
    const ticks = listTimeTicks(this.#startS, history.end_unix_time_s, this.#plotWidth / MIN_TICK_SPACING);
    const moveMarks = history.points.filter((point) => point.move_count).map((point) =>
      `M${getX(point.unix_time_s + history.step_s / 2).toFixed(1)},${bottom + 3}v${MOVE_MARK_HEIGHT}`);
    return [
      describeEventBands("missing", "coordinator_down", "clock_change"),
      this.#highlights.map(({ startS, endS }) => this.#describeBand("slow-period", startS, endS)),
      describeEventBands("outage", "outage"),
      describePath("grid", scale.ticks.map((value) => `M${left},${getY(value)}H${right}`).join("")),
      scale.ticks.map((value) => describeLabel(left - 6, getY(value) + 4, "end", formatValue(value))),
      ticks.filter(({ timeS }) => getX(timeS) < this.#width - MIN_LABEL_MARGIN)
        .map(({ timeS, label }) => describeLabel(getX(timeS), HEIGHT - 5, "middle", label)),
      describePath("move", moveMarks.join("")),
      lines.map((line) => describePath(line.className, formatLine(history, line, getX, getY))),
    ];
  }

  /** Returns the point under the cursor, if any, and a text that names its time. */
  #readCursor() {
    const { points, events, step_s: stepS } = this.#history;
    const timeS = this.#getTimeS(this.#cursorFraction);
    const getDistanceS = (point) => Math.abs(point.unix_time_s + stepS / 2 - timeS);
    const [point] = points.filter((x) => getDistanceS(x) <= Math.max(stepS, MAX_SAMPLE_INTERVAL_S))
      .sort((a, b) => getDistanceS(a) - getDistanceS(b));
    const kind = Object.keys(BAND_LABELS).find((name) => events.some((event) => event.kind === name &&
      event.start_unix_time_s < timeS + stepS / 2 && timeS - stepS / 2 < event.end_unix_time_s));
    const label = BAND_LABELS[kind] ?? (!point && "no data");
    return { point, text: [formatMoment(point?.unix_time_s ?? timeS), label].filter(Boolean).join(", ") };
  }

  #describeCursor() {
    const [cursorS, anchorS] = [this.#cursorFraction, this.#anchorFraction].map((x) => this.#getTimeS(x));
    if (this.#anchorFraction !== null) {
      return this.#describeBand("selection", Math.min(cursorS, anchorS), Math.max(cursorS, anchorS));
    }
    const d = `M${this.#getX(cursorS)},${MARGIN.top}V${HEIGHT - MARGIN.bottom}`;
    return describe("path", { class: "pointer", d });
  }

  #renderCards() {
    const cursor = this.#cursorFraction !== null && this.#readCursor();
    render(this.#container, this.#names.map((name) => {
      const { title, lines, formatValue } = CHARTS[name];
      const describeEntry = ({ label, className, getValue }) => {
        const value = cursor?.point ? getValue(cursor.point) : null;
        return describe("span", {}, describe("i", { class: className }), label,
          cursor && [" ", describe("b", {}, value === null ? "–" : formatValue(value))]);
      };
      return describe("section", { class: "card chart", id: this.#idPrefix + name },
        describe("div", { class: "heading" },
          describe("h2", {}, title), describeText("cursor-time", cursor && cursor.text)),
        describe("p", { class: "legend readout" }, lines.toReversed().map(describeEntry)),
        describe("svg", { role: "img", "aria-label": `${title}, over time`, tabindex: 0, height: HEIGHT },
          this.#plots.get(name), cursor && this.#describeCursor()));
    }));
  }
}
