// What each chart draws from the points of `admin/history`. The last line is drawn on top.

import { formatQuantity, formatSeconds } from "./format.js";

const defineLine = (label, className, getValue) => ({ label, className, getValue });
const TIME_AXIS = { isLogarithmic: true, formatValue: formatSeconds };
const COUNT_AXIS = { isLogarithmic: false, formatValue: formatQuantity };

export const CHARTS = {
  throughput: {
    title: "Tokens per second",
    ...COUNT_AXIS,
    lines: [defineLine("all users", "primary", (point) => point.tokens_per_s)],
  },
  "first-token": {
    title: "Wait for the first token",
    ...TIME_AXIS,
    lines: [
      defineLine("longest", "secondary", (point) => point.max_first_token_s),
      defineLine("mean", "primary", (point) => point.mean_first_token_s),
    ],
  },
  gap: {
    title: "Time between tokens",
    ...TIME_AXIS,
    lines: [
      defineLine("longest", "secondary", (point) => point.max_gap_s),
      defineLine("mean", "primary", (point) => point.mean_gap_s),
    ],
  },
  queue: {
    title: "Requests in the pool",
    ...COUNT_AXIS,
    lines: [
      defineLine("waiting", "secondary", (point) => point.max_waiting_count),
      defineLine("running", "primary", (point) => point.max_running_count),
    ],
  },
  arrivals: {
    title: "New requests per minute",
    ...COUNT_AXIS,
    lines: [
      defineLine("refused", "critical", (point) => 60 * point.refusals_per_s),
      defineLine("accepted", "primary", (point) => 60 * point.requests_per_s),
    ],
  },
  faults: {
    title: "Impaired desktops",
    ...COUNT_AXIS,
    lines: [
      defineLine("down", "critical", (point) => point.max_down_count),
      defineLine("slow or busy", "secondary", (point) => point.max_slow_count),
    ],
  },
};
