// The table of desktops, grouped by pipeline, and the operations on them.

import { describe, describeText, getElement, render } from "./dom.js";
import { findRanges, formatByteShare, formatLayers, formatNamedRange, formatPercent }
  from "./format.js";
import {
  countRequests, formatDrainReasons, getRouteLayers, interpretState, isDesktop, isDown, isTakenOut,
  needsAttention,
} from "./node_state.js";
import { describeBar, describeButton, requestConfirmation, runOperation, showSecret }
  from "./widgets.js";

const COLUMN_COUNT = 8;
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

function describeLayerText({ decode, prompt }) {
  return [
    decode.length > 0 && describeText("", formatLayers(decode)),
    decode.length > 0 && prompt.length > 0 && " ",
    prompt.length > 0 && describeText("prompt-layers", `prompts ${formatLayers(prompt)}`),
  ];
}

function describeLoss(node) {
  if (node.survives_loss === null) return null;
  return node.survives_loss
    ? describeText("good", "streams continue") : describeText("warning", "streams pause");
}

function describeGroupRow(key, title, detail) {
  return describe("tr", { key: `group/${key}`, class: "group" },
    describe("td", { colspan: COLUMN_COUNT }, describe("b", {}, title), detail));
}

function describePipelineRow(pipeline) {
  const { running, waiting } = countRequests(pipeline);
  const state = pipeline.load.state === "serving" ? "serving" : "not serving";
  return describeGroupRow(pipeline.pipeline_id, `Pipeline ${pipeline.pipeline_id}`,
    ` ${state} · ${running} running, ${waiting} waiting · ` +
    `epoch ${pipeline.epoch} · leader ${pipeline.leader}`);
}

/** Orders by decode route, then by prompt route, then by the layers that a node holds. */
function sortRows(rows, layerCount) {
  const getRank = ({ node, routeLayers: { decode, prompt } }) => {
    const index = [decode, prompt, node.assigned_layers, [0]].findIndex((layers) => layers.length);
    return index * layerCount + (decode[0] ?? prompt[0] ?? node.assigned_layers[0] ?? 0);
  };
  return rows.toSorted((a, b) => getRank(a) - getRank(b));
}

export class NodesView {
  #api;
  #status = null;

  constructor(api) {
    this.#api = api;
    getElement("node-filter").oninput = () => this.render(this.#status);
    getElement("attention-filter").onchange = () => this.render(this.#status);
    getElement("add-desktop").onclick = () => runOperation(() => this.#showJoinCommand());
    getElement("rebalancing").onclick = () => runOperation(() => this.#toggleRebalancing());
  }

  render(status) {
    this.#status = status;
    const filterText = getElement("node-filter").value.trim().toLowerCase();
    const isAttentionOnly = getElement("attention-filter").checked;
    const nodes = status.nodes.filter((node) =>
      `${node.name} ${node.address} ${interpretState(node).label}`.toLowerCase()
        .includes(filterText) && (!isAttentionOnly || needsAttention(node)));
    const pipelines = new Map(status.pipelines.map((pipeline) => [pipeline.pipeline_id, pipeline]));
    const rows = [...pipelines.values(), undefined].flatMap((pipeline) => {
      const members = nodes.filter((node) => pipelines.get(node.pipeline_id) === pipeline)
        .map((node) => ({ node, routeLayers: getRouteLayers(node, pipeline) }));
      if (!members.length) return [];
      return [
        pipeline ? describePipelineRow(pipeline) : describeGroupRow("none", "In no pipeline"),
        sortRows(members, status.layer_count).map((row) => this.#describeNodeRow(row)),
      ];
    });
    render(getElement("nodes"), rows.length ? rows : describeGroupRow("none", "No desktops match"));
    render(getElement("layer-axis"), `Layers 0 to ${status.layer_count - 1}`);
    render(getElement("rebalancing"),
      status.is_rebalancing_enabled ? "Turn rebalancing off" : "Turn rebalancing on");
  }

  #describeNodeRow({ node, routeLayers }) {
    const { label, className, detail } = interpretState(node);
    const { memory_used_bytes: usedBytes, memory_limit_bytes: limitBytes } = node;
    const isActive = isDesktop(node) && !isDown(node);
    const cells = {
      name: describe("strong", { title: `${node.address} ${node.failure_domain}` }, node.name),
      state: [describeText(className, label), detail && describe("small", {}, detail)],
      speed: isActive && node.speed !== null &&
        describeBar(node.speed, formatPercent(node.speed), node.is_degraded ? "warning" : ""),
      memory: isActive && limitBytes > 0 &&
        describeBar(usedBytes / limitBytes, formatByteShare(usedBytes, limitBytes)),
      computes: isActive && describeLayerText(routeLayers),
      layers: isActive && describeLayerStrip(node, routeLayers, this.#status.layer_count),
      loss: describeLoss(node),
      actions: isDesktop(node) && this.#describeActions(node),
    };
    return describe("tr", { key: `node/${node.name}` },
      Object.entries(cells).map(([name, cell]) => describe("td", { class: name }, cell)));
  }

  #describeActions(node) {
    const describeAction = (label, operation) =>
      describeButton(label, node.name, () => runOperation(operation));
    return [
      isTakenOut(node) && describeAction("Put back", () => this.#putBackNode(node)),
      !isTakenOut(node) && describeAction("Take out", () => this.#takeOutNode(node)),
      isDown(node) && describeAction("Remove", () => this.#removeNode(node)),
    ];
  }

  async #takeOutNode({ name }) {
    await this.#api.fetchJson("POST", "admin/drain", { node: name, drained: true });
    return `${name} is being taken out. Its row will say when it may be turned off.`;
  }

  async #putBackNode(node) {
    await this.#api.fetchJson("POST", "admin/drain", { node: node.name, drained: false });
    const otherReasons = node.drain_reasons.filter((reason) => reason !== "administrator");
    const obstacle = isDown(node) ? "down" : formatDrainReasons(otherReasons);
    return obstacle
      ? `${node.name} is put back, but takes no layers while it is ${obstacle}.`
      : `${node.name} may take layers again.`;
  }

  async #removeNode({ name }) {
    const question = `Remove ${name} from the list? It returns if its worker connects again. ` +
      "To refuse a lost or stolen desktop, run `layerpool token revoke-node` on a coordinator.";
    if (!await requestConfirmation(question, "Remove")) return null;
    await this.#api.fetchJson("DELETE", `admin/nodes/${encodeURIComponent(name)}`);
    return `${name} is removed.`;
  }

  async #showJoinCommand() {
    const { command } = await this.#api.fetchJson("GET", "admin/join");
    showSecret("Add a desktop", "Install layerpool on the desktop, and run this there. " +
      "A desktop in the pool can read prompts, so keep the command private.", command);
  }

  async #toggleRebalancing() {
    const enabled = !this.#status.is_rebalancing_enabled;
    await this.#api.fetchJson("POST", "admin/rebalancing", { enabled });
    return enabled ? "Layers move for speed again." : "Layers now move only when they must.";
  }
}
