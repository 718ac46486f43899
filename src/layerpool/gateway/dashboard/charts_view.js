// The throughput and token gap charts. Coordinates are CSS pixels, so that labels never scale.

import { describe, getElement, render } from "./dom.js";
import { formatTime } from "./format.js";
import { MAX_SAMPLE_INTERVAL_S, MAX_WINDOW_S } from "./traffic_history.js";

const MIN_WINDOW_S = 60;
const MARGIN = { left: 44, right: 4, top: 8, bottom: 22 };
const MIN_BAND_LABEL_WIDTH = 76;
const AXIS_FACTORS = [1, 2, 3, 4, 6, 8, 10];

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

/** Returns the periods without samples, and those in which the pool did not serve. */
function findBands(samples) {
  const bands = [];
  for (const [index, sample] of samples.entries()) {
    const [startS, endS] = [samples[index - 1]?.unix_time_s, sample.unix_time_s];
    const isMissing = endS - startS > MAX_SAMPLE_INTERVAL_S;
    if (index === 0 || (sample.is_ready && !isMissing)) continue;
    const [className, label] = isMissing ? ["missing", "no data"] : ["outage", "not serving"];
    const last = bands.at(-1);
    if (last?.className === className && last.endS === startS) last.endS = endS;
    else bands.push({ className, label, startS, endS });
  }
  return bands;
}

function renderChart(svg, lines, { startS, endS, bands, moveTimesS }) {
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
    const [x, width] = [getX(band.startS), getX(band.endS) - getX(band.startS)];
    return [
      describe("rect", { class: band.className, x, y: top, width, height: bottom - top }),
      width >= MIN_BAND_LABEL_WIDTH && describeLabel(x + width / 2, top + 16, "middle", band.label),
    ];
  };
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
    lines.map((line) => describePath(line.className, formatLine(line, getX, getY))));
}

export function renderCharts(history, cutovers) {
  const endS = history.poolSamples.at(-1).unix_time_s;
  const allSamples = [...history.gatewaySamples.values()].flat()
    .sort((a, b) => a.unix_time_s - b.unix_time_s);
  const firstTokenS = allSamples.find((sample) => sample.tokens_per_s)?.unix_time_s ?? endS;
  const startS = Math.max(Math.min(firstTokenS, endS - MIN_WINDOW_S), endS - MAX_WINDOW_S);
  const selectVisible = (items) =>
    items.filter((item) => startS <= item.unix_time_s && item.unix_time_s <= endS);
  const createLine = (className, field, samples) =>
    ({ className, field, samples: selectVisible(samples) });
  const createGatewayLines = (className, field) =>
    [...history.gatewaySamples.values()].map((samples) => createLine(className, field, samples));
  const frame = {
    startS,
    endS,
    bands: findBands(selectVisible(allSamples)),
    moveTimesS: selectVisible(cutovers).map((cutover) => cutover.unix_time_s),
  };
  renderChart(getElement("throughput"), [
    createLine("secondary", "tokens_per_s", history.poolSamples),
    ...createGatewayLines("primary", "tokens_per_s"),
  ], frame);
  renderChart(getElement("gap"), [
    ...createGatewayLines("secondary", "max_gap_s"),
    ...createGatewayLines("primary", "mean_gap_s"),
  ], frame);
}
