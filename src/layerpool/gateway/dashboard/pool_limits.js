// Describes the caps and the schedule that the administrator has set for all desktops.

import { formatPercent } from "./format.js";
import { describeMessage } from "./messages.js";

const formatCaps = (limits) => [
  limits.paused && "paused",
  limits.memory_gb && `${limits.memory_gb} GB of memory`,
  limits.disk_gb != null && `${limits.disk_gb} GB of disk`,
  limits.cpu_fraction && `${formatPercent(limits.cpu_fraction)} of the CPU time`,
  limits.network_mbit_s && `${limits.network_mbit_s} Mb/s`,
].filter(Boolean).join(", ");

/** Returns null for a pool without limits. */
export function describePoolLimits(limits) {
  const windows = (limits.schedule ?? []).map((item) =>
    `${item.days?.join(", ") ?? "daily"} ${item.start}–${item.end}: ${formatCaps(item)}`);
  const text = [formatCaps(limits), ...windows].filter(Boolean).join("; ");
  return text ? describeMessage(`Limits of all desktops: ${text}. \`layerpool pool-limits\` changes them.`) : null;
}
