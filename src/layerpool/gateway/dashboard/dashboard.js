// Values from the pool enter the page as text nodes or properties only, never as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MIN_WINDOW_S = 60;
const MAX_WINDOW_S = 600;
const KEY_STORAGE_NAME = "layerpool-admin-key";
const PLOT = { left: 44, right: 632, top: 8, bottom: 118 };
const STATE_CLASSES = { unreachable: "bad", draining: "warning", serving: "good" };

const getElement = (id) => document.getElementById(id);
const sum = (values) => values.reduce((total, value) => total + value, 0);
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
const formatTime = (unixTimeS) => new Date(1000 * unixTimeS).toLocaleTimeString("en-GB");
const formatBytes = (bytes) =>
  bytes >= 1e9 ? `${(bytes / 1e9).toFixed(1)} GB` : `${Math.round(bytes / 1e6)} MB`;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createText = (className, ...children) => createElement("span", { className }, ...children);
const createRow = (...cells) =>
  createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
const createGroupRow = (text) =>
  createElement("tr", { className: "group" }, createElement("td", { colSpan: 6 }, text));

function createBar(fraction, label, className = "") {
  const fill = createText("");
  fill.style.width = formatPercent(Math.min(fraction, 1));
  return createText(className, createText("bar", fill), label);
}

function fillTable(id, rows) {
  getElement(id).replaceChildren(...(rows.length ? rows : [createGroupRow("None")]));
}

function createLayerStrip(node, layerCount) {
  const roles = Array(layerCount).fill("");
  for (const role of ["assigned", "standby", "owned"]) {
    for (const layer of node[`${role}_layers`]) roles[layer] = role;
  }
  const cells = roles.map((className, layer) =>
    createElement("span", { className, title: `layer ${layer} ${className}` }));
  return createElement("div", { className: node.is_degraded ? "layers warning" : "layers" }, ...cells);
}

function createNodeRow(node, layerCount) {
  const owned = node.owned_layers;
  const [first, last] = [Math.min(...owned), Math.max(...owned)];
  const { memory_used_bytes: usedBytes, memory_limit_bytes: limitBytes } = node;
  const speedClass = node.is_degraded ? "warning" : "";
  return createRow(
    createElement("strong", { title: node.address }, node.name),
    createText(speedClass || (STATE_CLASSES[node.state] ?? "muted"),
      node.is_degraded ? `${node.state}, slow` : node.state),
    node.speed === null ? "" : createBar(node.speed, formatPercent(node.speed), speedClass),
    limitBytes ? createBar(usedBytes / limitBytes, `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`) : "",
    owned.length > 1 ? `${first}–${last}` : owned.join(),
    createLayerStrip(node, layerCount),
  );
}

function renderNodes(status) {
  const getFirstLayer = (node) =>
    node.owned_layers[0] ?? node.assigned_layers[0] ?? status.layer_count;
  const nodes = status.nodes.toSorted(
    (a, b) => getFirstLayer(a) - getFirstLayer(b) || a.name.localeCompare(b.name));
  const createRows = (members) => members.map((node) => createNodeRow(node, status.layer_count));
  const rows = status.pipelines.flatMap(({ pipeline_id: id, load, epoch, leader }) => [
    createGroupRow(`Pipeline ${id}: ${load.state.replace("_", " ")}, epoch ${epoch}, ` +
      `leader ${leader}, ${load.running_count} running, ${load.waiting_count} waiting`),
    ...createRows(nodes.filter((node) => node.pipeline_id === id)),
  ]);
  const pipelineIds = new Set(status.pipelines.map((pipeline) => pipeline.pipeline_id));
  const others = nodes.filter((node) => !pipelineIds.has(node.pipeline_id));
  if (others.length) rows.push(createGroupRow("In no pipeline"), ...createRows(others));
  fillTable("nodes", rows);
}

function renderSummary(status, tokensPerS) {
  const sumLoads = (name) => sum(status.pipelines.map((pipeline) => pipeline.load[name]));
  const workers = status.nodes.filter((node) => node.state !== "origin");
  const figures = {
    "tokens per second": tokensPerS === null ? "–" : Math.round(tokensPerS),
    "running requests": sumLoads("running_count"),
    "waiting requests": sumLoads("waiting_count"),
    "cache in use": formatPercent(sumLoads("cache_token_count") / (sumLoads("cache_token_capacity") || 1)),
    "nodes with layers": `${workers.filter((node) => node.owned_layers.length).length} of ${workers.length}`,
    "coordinators": status.coordinators.length,
    "rebalancing": status.is_rebalancing_enabled ? "on" : "off",
  };
  getElement("summary").replaceChildren(...Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("strong", {}, value), createText("muted", label))));
  getElement("model").textContent = `${status.model}, ${status.layer_count} layers`;
  getElement("readiness").replaceChildren(
    status.is_ready ? createText("good", "● ready") : createText("bad", "● refusing requests"));
}

/** `series` maps a class name to [time, value] pairs; a null value interrupts the line. */
function renderChart(id, series, moveTimesS, startS, endS) {
  const maximum = Math.max(...Object.values(series).flat().map(([, value]) => value ?? 0)) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  const top = magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= maximum);
  const getX = (timeS) => PLOT.left + (PLOT.right - PLOT.left) * (timeS - startS) / (endS - startS);
  const getY = (value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * value / top;
  const createPath = (className, d) => createSvgElement("path", { class: className, d });
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const elements = [];
  for (const [fraction, anchor] of [[0, "start"], [0.5, "middle"], [1, "end"]]) {
    const value = fraction * top;
    const timeS = startS + fraction * (endS - startS);
    elements.push(
      createPath("grid", `M${PLOT.left},${getY(value)}H${PLOT.right}`),
      createLabel(PLOT.left - 6, getY(value) + 4, "end", Number(value.toPrecision(2))),
      createLabel(getX(timeS), PLOT.bottom + 16, anchor, formatTime(timeS)));
  }
  for (const timeS of moveTimesS.filter((timeS) => timeS >= startS)) {
    elements.push(createPath("move", `M${getX(timeS)},${PLOT.top}V${PLOT.bottom}`));
  }
  for (const [className, allPoints] of Object.entries(series)) {
    const points = allPoints.filter(([timeS]) => timeS >= startS);
    const commands = points.map(([timeS, value], index) => value === null ? "" :
      `${index && points[index - 1][1] !== null ? "L" : "M"}${getX(timeS)},${getY(value)}`);
    elements.push(createPath(className, commands.join("")));
  }
  getElement(id).replaceChildren(...elements);
}

const poolThroughput = [];
let previousSample = null;

/** Derives the pool's rate from the leaders' counters, which restart under a new leader. */
function recordPoolThroughput(status, timeS) {
  const counts = new Map(status.pipelines.map((pipeline) =>
    [`${pipeline.pipeline_id}/${pipeline.leader}`, pipeline.generated_token_count]));
  let tokensPerS = null;
  if (previousSample) {
    const increments = [...counts].map(([name, count]) =>
      Math.max(count - (previousSample.counts.get(name) ?? count), 0));
    tokensPerS = sum(increments) / (timeS - previousSample.timeS);
  }
  previousSample = { counts, timeS };
  poolThroughput.push([timeS, tokensPerS]);
  while (poolThroughput[0][0] < timeS - MAX_WINDOW_S) poolThroughput.shift();
  return tokensPerS;
}

function renderPool(status, { unix_time_s: nowS, samples }) {
  renderSummary(status, recordPoolThroughput(status, nowS));
  renderNodes(status);

  const moves = status.pipelines.flatMap((pipeline) => pipeline.cutovers)
    .sort((a, b) => b.unix_time_s - a.unix_time_s);
  fillTable("moves", moves.map((move) => createRow(
    formatTime(move.unix_time_s), move.pipeline_id, move.epoch, move.moved_layer_count, move.reason)));
  fillTable("transfers", status.nodes.flatMap((node) => node.transfers.map((transfer) => createRow(
    transfer.layer, transfer.kind, transfer.source, node.name,
    createBar(transfer.completed_bytes / (transfer.total_bytes || 1),
      `${formatBytes(transfer.completed_bytes)} of ${formatBytes(transfer.total_bytes)}`)))));

  const firstTokenS = samples.find((sample) => sample.tokens_per_s)?.unix_time_s ?? nowS;
  const startS = Math.max(Math.min(firstTokenS, nowS - MIN_WINDOW_S), nowS - MAX_WINDOW_S);
  const getSeries = (name) => samples.map((sample) => [sample.unix_time_s, sample[name]]);
  const moveTimesS = moves.map((move) => move.unix_time_s);
  renderChart("throughput", { secondary: poolThroughput, primary: getSeries("tokens_per_s") },
    moveTimesS, startS, nowS);
  renderChart("gap", { secondary: getSeries("max_gap_s"), primary: getSeries("mean_gap_s") },
    moveTimesS, startS, nowS);
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  getElement("pool").classList.toggle("stale", Boolean(message));
}

function setKey(key) {
  sessionStorage.setItem(KEY_STORAGE_NAME, key);
  getElement("sign-in").hidden = Boolean(key);
  getElement("sign-out").hidden = !key;
  if (!key) getElement("pool").hidden = true;
}

async function fetchJson(path, key) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${key}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401 || response.status === 403) setKey("");
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

async function refreshPool() {
  const key = sessionStorage.getItem(KEY_STORAGE_NAME);
  if (!key) return;
  try {
    const status = await fetchJson("admin/status", key);
    renderPool(status, await fetchJson("admin/traffic", key));
    getElement("pool").hidden = !sessionStorage.getItem(KEY_STORAGE_NAME);
    showError("");
  } catch (error) {
    showError(`Cannot read the pool's status: ${error.message}`);
  }
}

async function pollPool() {
  await refreshPool();
  setTimeout(pollPool, POLL_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setKey(getElement("key").value.trim());
  event.target.reset();
});
getElement("sign-out").addEventListener("click", () => setKey(""));
setKey(sessionStorage.getItem(KEY_STORAGE_NAME) ?? "");
pollPool();
