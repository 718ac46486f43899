// The throughput and token gap charts. Coordinates are CSS pixels, so that labels never scale.

import { describe, getElement, render } from "./dom.js";
import { formatTime } from "./format.js";
import { MAX_SAMPLE_INTERVAL_S, MAX_WINDOW_S } from "./traffic_history.js";

const MIN_WINDOW_S = 60;
const MARGIN = { left: 44, right: 4, top: 8, bottom: 22 };
const MIN_BAND_LABEL_WIDTH = 76;
const MIN_BAND_WIDTH = 3;
const MAX_READOUT_DISTANCE_S = 1;
const BAND_STYLES = { not_serving: ["outage", "not serving"], no_data: ["missing", "no data"] };
const AXIS_FACTORS = [1, 2, 3, 4, 6, 8, 10];

const pointerPositions = new WeakMap(); // by chart

function selectAxisMaximum(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * (AXIS_FACTORS.find((factor) => factor * magnitude >= maximum) ?? 10);
}

/** A null value or a period without samples interrupts the line. */
function formatLine({ samples, field }, getX, getY) {
  let previousS = -Infinity;
  return samples.map(({ unix_time_s: timeS, [field]: value }) => {
    const isConnected = timeS - previousS <= MAX_SAMPLE_INTERVAL_S;
    previousS = value === null ? -Infinity : timeS;
    if (value === null) return "";
    const point = `${getX(timeS).toFixed(1)},${getY(value).toFixed(1)}`;
    return isConnected ? `L${point}` : `M${point}h0`;
  }).join("");
}

/** Returns the time and the value of each line at the sample that is nearest to `timeS`. */
function formatReadout(lines, timeS) {
  const getDistanceS = (sample) => Math.abs(sample.unix_time_s - timeS);
  const values = lines.flatMap(({ samples, field, label }) => {
    const [nearest] = samples.filter((sample) => getDistanceS(sample) <= MAX_READOUT_DISTANCE_S)
      .sort((a, b) => getDistanceS(a) - getDistanceS(b));
    return nearest?.[field] == null ? [] : [`${label} ${Number(nearest[field].toPrecision(3))}`];
  });
  return `${formatTime(timeS)}: ${values.join(", ") || "no value"}`;
}

function renderChart(svg, lines, frame) {
  const { startS, endS, bands, moveTimesS } = frame;
  const [left, right] = [MARGIN.left, svg.clientWidth - MARGIN.right];
  const [top, bottom] = [MARGIN.top, svg.clientHeight - MARGIN.bottom];
  if (right <= left) return; // the chart is hidden
  const values = lines.flatMap(({ samples, field }) => samples.map((sample) => sample[field] ?? 0));
  const axisMaximum = selectAxisMaximum(Math.max(...values, 0) || 1);
  const getX = (timeS) => left + (right - left) * (timeS - startS) / (endS - startS);
  const getY = (value) => bottom - (bottom - top) * value / axisMaximum;
  const describePath = (className, d) => describe("path", { class: className, d });
  const describeLabel = (x, y, anchor, text) =>
    describe("text", { x, y, "text-anchor": anchor }, text);
  const describeBand = (band) => {
    const [className, label] = BAND_STYLES[band.kind];
    const x = getX(Math.max(band.startS, startS));
    const width = Math.max(getX(Math.min(band.endS, endS)) - x, MIN_BAND_WIDTH);
    return [
      describe("rect", { class: className, x, y: top, width, height: bottom - top }),
      width >= MIN_BAND_LABEL_WIDTH && describeLabel(x + width / 2, top + 16, "middle", label),
    ];
  };
  const pointerX = pointerPositions.get(svg);
  const pointerS = startS + (endS - startS) * (pointerX - left) / (right - left);
  const hasPointer = left <= pointerX && pointerX <= right;
  const setPointerPosition = (x) => {
    pointerPositions.set(svg, x);
    renderChart(svg, lines, frame);
  };
  svg.onpointermove = svg.onpointerdown = (event) =>
    setPointerPosition(event.clientX - svg.getBoundingClientRect().left);
  // A touch leaves as soon as it ends, and its finger covers the values until then.
  svg.onpointerleave = (event) => event.pointerType === "touch" || setPointerPosition(undefined);
  render(svg,
    ["start", "middle", "end"].map((anchor, index) => {
      const [value, timeS] = [axisMaximum * index / 2, startS + (endS - startS) * index / 2];
      return [
        describePath("grid", `M${left},${getY(value)}H${right}`),
        describeLabel(left - 6, getY(value) + 4, "end", Number(value.toPrecision(2))),
        describeLabel(getX(timeS), bottom + 16, anchor, formatTime(timeS)),
      ];
    }),
    bands.map(describeBand),
    describePath("move", moveTimesS.map((timeS) => `M${getX(timeS)},${top}V${bottom}`).join("")),
    lines.map((line) => describePath(line.className, formatLine(line, getX, getY))),
    hasPointer && [
      describePath("pointer", `M${pointerX},${top}V${bottom}`),
      describe("text", { class: "readout", x: left + 6, y: bottom - 8 }, formatReadout(lines, pointerS)),
    ]);
}

export function renderCharts(history, outages, cutovers) {
  const endS = history.poolSamples.at(-1).unix_time_s;
  const startS = Math.max(Math.min(history.startS, endS - MIN_WINDOW_S), endS - MAX_WINDOW_S);
  const selectVisible = (items) =>
    items.filter((item) => startS <= item.unix_time_s && item.unix_time_s <= endS);
  const createLine = (className, label, field, samples) =>
    ({ className, label, field, samples: selectVisible(samples) });
  const createGatewayLines = (...line) =>
    [...history.gatewaySamples.values()].map((samples) => createLine(...line, samples));
  const frame = {
    startS,
    endS,
    bands: [{ kind: "no_data", startS, endS: history.startS }, ...outages]
      .filter((band) => band.endS > startS && band.startS < endS),
    moveTimesS: selectVisible(cutovers).map((cutover) => cutover.unix_time_s),
  };
  renderChart(getElement("throughput"), [
    createLine("secondary", "pool", "tokens_per_s", history.poolSamples),
    ...createGatewayLines("primary", "this coordinator", "tokens_per_s"),
  ], frame);
  renderChart(getElement("gap"), [
    ...createGatewayLines("secondary", "longest", "max_gap_s"),
    ...createGatewayLines("primary", "mean", "mean_gap_s"),
  ], frame);
}
