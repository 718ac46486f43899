// The table of desktops, and the operations on them.

import { requestConfirmation, showSecret } from "./dialogs.js";
import { describe, describeText, getElement, render } from "./dom.js";
import {
  findRanges, formatByteShare, formatLayers, formatMoment, formatNamedRange, formatPercent,
} from "./format.js";
import { describeMessage } from "./messages.js";
import {
  formatDrainReasons, getRouteLayers, interpretState, isDesktop, isDown, isTakenOut,
  needsAttention,
} from "./node_state.js";
import { describeButton, ignoreRepeatedClicks, runOperation } from "./operations.js";
import { describeBar } from "./widgets.js";

const COLUMN_COUNT = 8;
const MAX_ROW_COUNT = 50; // until “Show all”; each row costs time at every refresh
const MAX_RANGE_COUNT = 4; // in a row's text; its strip and its tooltip have all
const LOSS_EFFECTS = {
  none: ["good", "streams continue"],
  replay: ["warning", "streams pause"],
  outage: ["bad", "the pool stops"],
};
const ROLE_TITLES = {
  assigned: "loading, or weights only",
  standby: "warm standby",
  prompt: "computes prompts",
  decode: "computes tokens",
};

function describeLayerStrip(node, routeLayers, layerCount) {
  const layersByRole = {
    assigned: node.assigned_layers,
    standby: node.standby_layers,
    prompt: routeLayers.prompt,
    decode: routeLayers.decode,
  };
  const segments = Object.entries(layersByRole).map(([role, layers]) =>
    findRanges(layers).map(([start, end]) => describe("span", {
      class: role,
      title: `${formatNamedRange([start, end])}: ${ROLE_TITLES[role]}`,
      style: { "grid-column": `${start + 1} / ${end + 1}` },
    })));
  const className = node.is_degraded ? "strip slow" : "strip";
  return describe("div", { class: className, style: { "--layer-count": layerCount } }, segments);
}

function describeRanges(className, prefix, layers) {
  const rangeCount = findRanges(layers).length;
  const title = formatLayers(layers);
  const text = rangeCount > MAX_RANGE_COUNT ? `${layers.length} layers in ${rangeCount} ranges` : title;
  return describe("span", { class: className, title }, prefix + text);
}

function describeLayerText({ decode, prompt }) {
  return [
    decode.length > 0 && describeRanges("", "", decode),
    decode.length > 0 && prompt.length > 0 && " ",
    prompt.length > 0 && describeRanges("prompt-layers", "prompts ", prompt),
  ];
}

function formatState(node) {
  const { label, detail } = interpretState(node);
  return `${label} ${detail}`;
}

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export class NodesView {
  #api;
  #status = null;
  #showsAll = false;

  constructor(api) {
    this.#api = api;
    getElement("node-filter").oninput = () => this.render(this.#status);
    getElement("attention-filter").onchange = () => this.render(this.#status);
    getElement("show-all").onclick = () => {
      this.#showsAll = !this.#showsAll;
      this.render(this.#status);
    };
    getElement("add-desktop").onclick = ignoreRepeatedClicks(
      () => runOperation("join", "Fetching the join command", () => this.#showJoinCommand()));
    getElement("rebalancing").onclick = ignoreRepeatedClicks(() => this.#toggleRebalancing());
  }

  /** Rows are in the order of their names, so that no change of the pool moves one. */
  render(status) {
    if (!status) return;
    this.#status = status;
    const filterText = getElement("node-filter").value.trim().toLowerCase();
    const isAttentionOnly = getElement("attention-filter").checked;
    const hoveredName = document.querySelector("#nodes tr:hover strong")?.textContent;
    const isMatching = (node) => (!isAttentionOnly || needsAttention(node)) &&
      (filterText === `pipeline ${node.pipeline_id}` ||
        `${node.name} ${node.address} ${formatState(node)}`.toLowerCase().includes(filterText));
    const pipelines = new Map(status.pipelines.map((pipeline) => [pipeline.pipeline_id, pipeline]));
    const nodes = status.nodes.filter((node) => isMatching(node) || node.name === hoveredName)
      .sort((a, b) => a.is_origin - b.is_origin || compareNames(a.name, b.name));
    const rows = nodes.filter((node, index) => this.#showsAll || index < MAX_ROW_COUNT || node.name === hoveredName)
      .map((node) => this.#describeNodeRow(node, pipelines.get(node.pipeline_id)));
    const emptyRow = describe("tr", {}, describe("td", { colspan: COLUMN_COUNT, class: "muted" },
      status.nodes.length ? "No desktops match." : "No desktop has joined."));
    render(getElement("nodes"), rows.length ? rows : emptyRow);
    getElement("row-limit").hidden = nodes.length <= MAX_ROW_COUNT;
    render(getElement("row-count"), `${rows.length} of ${nodes.length} are shown.`);
    render(getElement("show-all"), this.#showsAll ? `Show only ${MAX_ROW_COUNT}` : "Show all");
    render(getElement("attention-count"), `(${status.nodes.filter(needsAttention).length})`);
    render(getElement("layer-axis"), `Layers 0 to ${status.layer_count - 1}`);
    render(getElement("rebalancing"),
      status.is_rebalancing_enabled ? "Turn rebalancing off" : "Turn rebalancing on");
  }

  #describeNodeRow(node, pipeline) {
    const routeLayers = getRouteLayers(node, pipeline);
    const { label, className, detail } = interpretState(node);
    const { memory_used_bytes: usedBytes, memory_limit_bytes: limitBytes } = node;
    const isActive = isDesktop(node) && !isDown(node);
    const cells = {
      name: [
        describe("strong", { title: `${node.address} ${node.failure_domain} ${node.switch}` }, node.name),
        this.#status.pipelines.length > 1 && Boolean(pipeline) &&
          describeText("muted unbroken", ` pipeline ${pipeline.pipeline_id}`),
        Boolean(node.version) && describeText("muted unbroken", ` v${node.version}`),
      ],
      state: [describeText(className, label), detail && describe("small", {}, describeMessage(detail))],
      speed: isActive && node.speed !== null &&
        describeBar(node.speed, formatPercent(node.speed), node.is_degraded ? "warning" : ""),
      memory: isActive && limitBytes > 0 &&
        describeBar(usedBytes / limitBytes, formatByteShare(usedBytes, limitBytes)),
      computes: isActive && describeLayerText(routeLayers),
      layers: isActive && describeLayerStrip(node, routeLayers, this.#status.layer_count),
      loss: node.loss_effect && describeText(...LOSS_EFFECTS[node.loss_effect]),
      actions: this.#describeActions(node),
    };
    return describe("tr", { key: `node/${node.name}` },
      Object.entries(cells).map(([name, cell]) => describe("td", { class: name }, cell)));
  }

  /** The last button is at the right edge, so “Remove” appears without moving it. */
  #describeActions(node) {
    const target = { subject: `node/${node.name}`, name: node.name };
    const describeDrainButton = (label, description, operation) => describeButton(
      target, label, () => runOperation(target.subject, description, operation), "drain");
    return [
      (isDown(node) || node.state === "incompatible") &&
        describeButton(target, "Remove", () => this.#removeNode(target)),
      isDesktop(node) && (isTakenOut(node)
        ? describeDrainButton("Put back", `Putting ${node.name} back`, () => this.#putBackNode(node))
        : describeDrainButton("Take out", `Taking ${node.name} out`, () => this.#takeOutNode(node))),
    ];
  }

  async #takeOutNode({ name, loss_effect: lossEffect }) {
    await this.#api.fetchJson("POST", "admin/drain", { node: name, drained: true });
    return lossEffect === "outage"
      ? `${name} is expected to keep its layers, because the other desktops cannot hold the model.`
      : `${name} is being taken out. Its row will say when it may be turned off.`;
  }

  async #putBackNode(node) {
    await this.#api.fetchJson("POST", "admin/drain", { node: node.name, drained: false });
    const otherReasons = node.drain_reasons.filter((reason) => reason !== "administrator");
    const otherState = isDown(node) ? "off" : formatDrainReasons(otherReasons);
    return otherState
      ? `${node.name} is put back, but takes no layers while it is ${otherState}.`
      : `${node.name} may take layers again.`;
  }

  async #removeNode({ subject, name }) {
    const question = `Remove ${name} from the list? It returns if its worker connects again. ` +
      "To refuse a lost or stolen desktop, run `layerpool token revoke-node` on a coordinator.";
    if (!await requestConfirmation(describeMessage(question), "Remove")) return;
    runOperation(subject, `Removing ${name}`, async () => {
      await this.#api.fetchJson("DELETE", `admin/nodes/${encodeURIComponent(name)}`);
      return `${name} is removed.`;
    });
  }

  async #showJoinCommand() {
    const { command, expires_unix_s: expiryS } = await this.#api.fetchJson("GET", "admin/join");
    showSecret("Add a desktop", "Install layerpool on the desktop, and run this there before " +
      `${formatMoment(expiryS)}. ` +
      "A desktop in the pool can read prompts, so keep the command private.", command);
  }

  #toggleRebalancing() {
    if (!this.#status) return; // the button has no label yet
    const enabled = !this.#status.is_rebalancing_enabled;
    runOperation("rebalancing", `Turning rebalancing ${enabled ? "on" : "off"}`, async () => {
      await this.#api.fetchJson("POST", "admin/rebalancing", { enabled });
      return enabled ? "Layers move for speed again." : "Layers now move only when they must.";
    });
  }
}
