// Formats numbers, times and layer ranges.

const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const QUANTITY_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const MINUTE_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "short" });
const DAY_FORMAT = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });
const MAX_NAME_COUNT = 3;

export const sum = (values) => values.reduce((total, value) => total + value, 0);
export const formatNumber = (value) => NUMBER_FORMAT.format(value);
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (unixTimeS) => TIME_FORMAT.format(1000 * unixTimeS);
export const formatMinute = (unixTimeS) => MINUTE_FORMAT.format(1000 * unixTimeS);
export const formatDay = (unixTimeS) => DAY_FORMAT.format(1000 * unixTimeS);
export const formatQuantity = (value) => (value < 100 ? QUANTITY_FORMAT : NUMBER_FORMAT).format(value);
export const formatSeconds = (durationS) =>
  `${durationS < 10 ? Number(durationS.toPrecision(2)) : formatNumber(durationS)}\u00a0s`;

export function formatNames(names) {
  const omittedCount = names.length > MAX_NAME_COUNT + 1 ? names.length - MAX_NAME_COUNT : 0;
  const items = omittedCount ? [...names.slice(0, MAX_NAME_COUNT), `${omittedCount} others`] : names;
  return new Intl.ListFormat("en-GB").format(items);
}

export function formatDuration(durationS) {
  const roundedS = Math.round(durationS);
  const minutes = Math.floor(roundedS / 60);
  const parts = minutes >= 60 ? [[Math.floor(minutes / 60), "h"], [minutes % 60, "min"]]
    : [[minutes, "min"], [roundedS % 60, "s"]];
  return parts.filter(([count]) => count).map((part) => part.join(" ")).join(" ") || "0 s";
}

/** Includes the date unless it is today. */
export function formatMoment(unixTimeS) {
  const date = new Date(1000 * unixTimeS);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? formatTime(unixTimeS) : `${DATE_FORMAT.format(date)} ${formatTime(unixTimeS)}`;
}

export const formatBytes = (bytes) =>
  bytes >= 1e9 ? `${(bytes / 1e9).toFixed(2)} GB` : `${Number((bytes / 1e6).toPrecision(3))} MB`;

/** Formats both sizes in the unit of `totalBytes`. */
export function formatByteShare(bytes, totalBytes) {
  const [unit, unitBytes] = totalBytes >= 1e9 ? ["GB", 1e9] : ["MB", 1e6];
  const formatSize = (size) => (size / unitBytes).toFixed(totalBytes < 100 * unitBytes ? 1 : 0);
  return `${formatSize(bytes)} of ${formatSize(totalBytes)} ${unit}`;
}

/** Returns the maximal [start, end) ranges of consecutive layers. */
export function findRanges(layers) {
  const ranges = [];
  for (const layer of layers.toSorted((a, b) => a - b)) {
    if (ranges.at(-1)?.[1] === layer) ranges.at(-1)[1] += 1;
    else ranges.push([layer, layer + 1]);
  }
  return ranges;
}

export const formatRange = ([start, end]) => (end - start > 1 ? `${start}–${end - 1}` : `${start}`);
export const formatLayers = (layers) => findRanges(layers).map(formatRange).join(", ");
export const formatNamedRange = (range) =>
  `${range[1] - range[0] > 1 ? "layers" : "layer"} ${formatRange(range)}`;
