// The table of network switches.

import { describe, describeText, getElement } from "./dom.js";
import { formatCount, formatNumber, formatPercent } from "./format.js";
import { describeBar, renderTable } from "./widgets.js";

const COLUMNS = ["Switch", "Desktops", "Uplink", "Outgoing load", "Incoming load", "If it is lost"];

function formatUplink({ uplink_bytes_per_s: bytesPerS, is_uplink_measured: isMeasured }) {
  return bytesPerS ? `${formatNumber(8e-6 * bytesPerS)} Mb/s, ${isMeasured ? "measured" : "assumed"}` : "–";
}

function describeLoad(bytesPerS, uplinkBytesPerS) {
  if (!uplinkBytesPerS) return "–";
  return describeBar(bytesPerS / uplinkBytesPerS, formatPercent(bytesPerS / uplinkBytesPerS));
}

function describeLoss(item) {
  if (item.loss_effect === null) return "–";
  if (item.loss_effect === "outage") return describeText("bad", "the pool stops");
  const speedText = `${formatPercent(item.lost_speed_fraction)} less speed`;
  if (item.loss_effect === "none") return describeText("good", `streams continue; ${speedText}`);
  const streamText = formatCount(item.replayed_stream_count, "stream");
  return describeText("warning", `a replay pauses ${streamText}; ${speedText}`);
}

export function renderSwitches(switches) {
  const rows = switches.map((item) => ({
    key: `switch/${item.name}`,
    cells: [
      item.name,
      describe("span", { title: item.nodes.join(", ") }, item.nodes.length),
      formatUplink(item),
      describeLoad(item.sent_bytes_per_s, item.uplink_bytes_per_s),
      describeLoad(item.received_bytes_per_s, item.uplink_bytes_per_s),
      describeLoss(item),
    ],
  }));
  getElement("switches-card").hidden = rows.length === 0;
  renderTable(getElement("switches"), COLUMNS, rows, "");
}
