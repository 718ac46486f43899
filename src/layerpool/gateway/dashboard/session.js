// The page while a key is signed in: polls the coordinator, and shows the selected view.

import { BatchesView } from "./batches_view.js";
import { ChatView } from "./chat_view.js";
import { discardDialogs } from "./dialogs.js";
import { getElement, moveFocus, render } from "./dom.js";
import { formatTime } from "./format.js";
import { HistoryView } from "./history_view.js";
import { KeysView } from "./keys_view.js";
import { formatError } from "./messages.js";
import { discardOperations } from "./operations.js";
import { PoolView } from "./pool_view.js";
import { keepHoveredRowInPlace } from "./scroll_anchor.js";
import { StallTimer } from "./stall_timer.js";
import { interpretHealth, interpretReadiness } from "./summary_view.js";

const POLL_INTERVAL_MS = 1000;
const NODE_COUNT_PER_INTERVAL = 150; // a larger pool is polled less often, since its status costs more
const REFRESH_INTERVALS_MS = { pool: 2000, history: 1000, batches: 3000, keys: 10000 };
const STALE_TIMEOUT_MS = 3000; // a request that takes longer continues, but the data is marked
const VIEW_NAMES = ["pool", "history", "batches", "keys", "chat"];
const DATA_ELEMENT_IDS = [
  "model", "summary", "diagnoses", "pool-charts", "charts-error", "nodes", "pipelines", "moves",
  "transfers", "switches", "key-table", "keys-error", "usage", "batch-table",
  "batches-error", "history-charts", "history-error", "history-note", "range-text", "slow-periods",
  "events", "event-note", "pool-limits",
];

export function showHealth({ label, className }) {
  getElement("health").className = className;
  render(getElement("health"), label);
}

export class Session {
  #api;
  #isAdmin;
  #reportInvalidKey;
  #poolView;
  #historyView;
  #batchesView;
  #keysView;
  #chatView;
  #stallTimer = new StallTimer();
  #viewName = null;
  #lastDataUnixS = null;
  #viewTimer;
  #pollIntervalMs = POLL_INTERVAL_MS;
  #isClosed = false;

  constructor(api, isAdmin, reportInvalidKey) {
    this.#api = api;
    this.#isAdmin = isAdmin;
    this.#reportInvalidKey = reportInvalidKey;
    this.#poolView = new PoolView(api);
    this.#historyView = new HistoryView(api);
    this.#batchesView = new BatchesView(api);
    this.#keysView = new KeysView(api);
    this.#chatView = new ChatView(api);
    getElement("views").hidden = !isAdmin;
    window.onhashchange = () => this.#selectView();
    window.onresize = () =>
      (this.#viewName === "history" ? this.#historyView.render() : this.#renderPool());
    showHealth({ label: "Connecting…", className: "muted" });
    this.#selectView();
    this.#pollForever();
  }

  /** Stops polling, and removes the pool's data and all input from the page. */
  close(mayResume = false) {
    this.#isClosed = true;
    window.onhashchange = window.onresize = null;
    clearInterval(this.#viewTimer);
    this.#api.close();
    this.#chatView.close(mayResume);
    getElement("node-filter").value = "";
    getElement("attention-filter").checked = false;
    for (const id of DATA_ELEMENT_IDS) render(getElement(id));
    for (const name of VIEW_NAMES) getElement(`${name}-view`).hidden = true;
    discardDialogs();
    discardOperations();
    getElement("views").hidden = true;
    this.#showConnectionError("");
    showHealth({ label: `Disconnected: signed out${this.#formatLastData()}`, className: "muted" });
  }

  #selectView() {
    const previousName = this.#viewName;
    const requestedName = VIEW_NAMES.find((name) => location.hash.split("?")[0] === `#${name}`) ?? "pool";
    this.#viewName = this.#isAdmin ? requestedName : "chat";
    for (const name of VIEW_NAMES) {
      getElement(`${name}-view`).hidden = name !== this.#viewName;
      getElement(`${name}-link`).ariaCurrent = name === this.#viewName ? "page" : null;
    }
    clearInterval(this.#viewTimer);
    const refreshView = {
      pool: () => this.#poolView.refreshDetails(),
      history: () => this.#historyView.refreshHistory(),
      batches: () => this.#batchesView.refreshBatches(),
      keys: () => this.#keysView.refreshKeys(),
    }[this.#viewName];
    if (refreshView) {
      refreshView();
      this.#viewTimer = setInterval(refreshView, REFRESH_INTERVALS_MS[this.#viewName]);
    }
    if (this.#viewName === "chat") {
      getElement("chat-input").focus();
      this.#chatView.scrollToEnd();
    } else if (this.#viewName !== previousName) {
      moveFocus(getElement(`${this.#viewName}-view`));
    }
    scrollTo(0, 0);
    this.#renderPool();
  }

  #renderPool() {
    if (this.#viewName === "pool") this.#poolView.render();
  }

  async #pollForever() {
    while (!this.#isClosed) {
      const interval = new Promise((resolve) => setTimeout(resolve, this.#pollIntervalMs));
      const staleTimer = setTimeout(
        () => this.#showDisconnected("The coordinator does not answer."), STALE_TIMEOUT_MS);
      try {
        const data = await (this.#isAdmin ? this.#fetchAdminData() : this.#fetchUserData());
        if (!this.#isClosed) keepHoveredRowInPlace(() => this.#showData(data));
      } catch (error) {
        if (error.status === 401 && !this.#isClosed) this.#reportInvalidKey();
        this.#showDisconnected(formatError(error));
      }
      clearTimeout(staleTimer);
      await interval;
    }
  }

  async #fetchAdminData() {
    const status = await this.#api.fetchJson("GET", "admin/status");
    this.#pollIntervalMs = POLL_INTERVAL_MS * Math.max(status.nodes.length / NODE_COUNT_PER_INTERVAL, 1);
    this.#poolView.setStatus(status);
    const model = `${status.model}, ${status.layer_count} layers`;
    const health = interpretHealth(status, this.#stallTimer.measureDurationS(status));
    return { model, health, isReady: status.is_ready };
  }

  async #fetchUserData() {
    const { data: [model] } = await this.#api.fetchJson("GET", "v1/models");
    const health = await this.#api.fetchHealth();
    return { model: model.id, health: interpretReadiness(health), isReady: health.is_ready };
  }

  #showData({ model, health, isReady }) {
    this.#chatView.setPoolReady(isReady);
    this.#lastDataUnixS = Date.now() / 1000;
    this.#renderPool();
    render(getElement("model"), model);
    showHealth(health);
    this.#showConnectionError("");
  }

  #showDisconnected(cause) {
    if (this.#isClosed) return;
    keepHoveredRowInPlace(() => {
      showHealth({ label: `Disconnected, retrying${this.#formatLastData()}`, className: "bad" });
      this.#showConnectionError(cause);
    });
  }

  #showConnectionError(message) {
    render(getElement("connection-error"), message);
    getElement("connection-error").hidden = !message;
    document.body.classList.toggle("stale", Boolean(message));
  }

  #formatLastData() {
    return this.#lastDataUnixS ? `. Last data at ${formatTime(this.#lastDataUnixS)}` : "";
  }
}
