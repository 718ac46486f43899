// The API keys with their limits and usage, and the operations on them.

import { requestConfirmation, showSecret } from "./dialogs.js";
import { describe, describeText, getElement, render } from "./dom.js";
import { formatNumber } from "./format.js";
import { getKeySubject, openKeyEditor } from "./key_editor.js";
import { formatError } from "./messages.js";
import { describeButton, runOperation } from "./operations.js";
import { keepHoveredRowInPlace } from "./scroll_anchor.js";
import { describeBar, renderTable } from "./widgets.js";

const USAGE_DAY_COUNT = 7;
const USAGE_COLUMNS = {
  "Requests": "request_count",
  "Prompt tokens": "prompt_token_count",
  "Of them reused": "cached_token_count",
  "Output tokens": "completion_token_count",
};
const KEY_COLUMNS = [
  "Name", "Access", "Priority", "Cache group", "Concurrent requests", "Tokens today",
  ...Object.keys(USAGE_COLUMNS), "",
];

const formatUsage = (row) => Object.values(USAGE_COLUMNS).map((name) => formatNumber(row[name]));
const getKeyPath = (key) => `admin/keys/${encodeURIComponent(key.id)}`;

function describeDailyTokens({ today_token_count: count, max_tokens_per_day: limit }) {
  if (limit === null) return formatNumber(count);
  const label = `${formatNumber(count)} of ${formatNumber(limit)}`;
  return describeBar(count / limit, label, count >= limit ? "unbroken warning" : "unbroken");
}

export class KeysView {
  #api;
  #keys = [];
  #usage = [];
  #currentKeyId = null;
  #nextSequenceNumber = 0;
  #shownSequenceNumber = -1; // a response to an earlier request is outdated

  constructor(api) {
    this.#api = api;
    getElement("create-key").onclick = () => openKeyEditor(null, (body) => this.#createKey(body));
  }

  async refreshKeys() {
    const sequenceNumber = this.#nextSequenceNumber++;
    const [result] = await Promise.allSettled([Promise.all([
      this.#api.fetchJson("GET", "admin/keys"),
      this.#api.fetchJson("GET", `admin/usage?days=${USAGE_DAY_COUNT}`),
    ])]);
    if (sequenceNumber < this.#shownSequenceNumber || result.reason?.name === "AbortError") return;
    this.#shownSequenceNumber = sequenceNumber;
    render(getElement("keys-error"),
      result.reason && `The keys and their usage are not current. ${formatError(result.reason)}`);
    if (result.reason) return;
    [{ keys: this.#keys, current_key_id: this.#currentKeyId }, { usage: this.#usage }] = result.value;
    this.#render();
  }

  #render() {
    const keyRows = this.#keys.map((key) => this.#createKeyRow(key));
    keepHoveredRowInPlace(
      () => renderTable(getElement("key-table"), KEY_COLUMNS, keyRows, "There are no keys."));
    const names = new Map(this.#keys.map((key) => [key.id, key.name]));
    const usageRows = this.#usage.map((row) => ({
      key: `${row.day}/${row.key_id}`,
      cells: [row.day, describe("bdi", {}, names.get(row.key_id) ?? row.key_id), ...formatUsage(row)],
    }));
    renderTable(getElement("usage"), ["Day", "Key", ...Object.keys(USAGE_COLUMNS)], usageRows,
      `No key was used in the last ${USAGE_DAY_COUNT} days.`);
  }

  #createKeyRow(key) {
    const access = key.is_admin ? "admin" : "user";
    const target = { subject: getKeySubject(key), name: key.name };
    const cells = [
      [
        describe("strong", { dir: "auto" }, key.name),
        key.id === this.#currentKeyId && describeText("badge", "in use here"),
        describe("small", { class: "unbroken" }, key.id),
      ],
      key.is_revoked ? "revoked" : access,
      key.priority,
      key.cache_group ?? "none",
      key.max_concurrent_requests ? `up to ${key.max_concurrent_requests}` : "no limit",
      describeDailyTokens(key),
      ...formatUsage(key),
      !key.is_revoked && [
        describeButton(target, "Edit",
          () => openKeyEditor(key, (changes) => this.#updateKey(key, changes))),
        describeButton(target, "Revoke", () => this.#revokeKey(key)),
      ],
    ];
    return { key: key.id, className: key.is_revoked ? "muted" : "", cells };
  }

  /** Shows the response at once, so that the next edit does not start from the old values. */
  async #writeKey(key, method, body) {
    try {
      const changes = await this.#api.fetchJson(method, getKeyPath(key), body);
      this.#keys = this.#keys.map((item) => (item.id === key.id ? { ...item, ...changes } : item));
      this.#shownSequenceNumber = this.#nextSequenceNumber++;
      this.#render();
    } finally {
      this.refreshKeys(); // a failed write may have been applied too
    }
  }

  async #updateKey(key, changes) {
    await this.#writeKey(key, "PATCH", changes);
    return `The key of ${changes.name ?? key.name} is saved.`;
  }

  async #createKey(body) {
    if (this.#keys.some((key) => !key.is_revoked && key.name === body.name)) {
      throw Object.assign(new Error(`another key is named '${body.name}'`), { parameter: "name" });
    }
    const created = await this.#api.fetchJson("POST", "admin/keys", body)
      .finally(() => void this.refreshKeys());
    showSecret(`The key of ${created.name}`, "Copy it now: it is shown only once.", created.key);
  }

  async #revokeKey(key) {
    const question = `Revoke the key of ${key.name}? Its streams end, and this cannot be undone.` +
      (key.id === this.#currentKeyId ? " You are signed in with it, and will be signed out." : "");
    if (!await requestConfirmation(question, "Revoke")) return;
    runOperation(getKeySubject(key), `Revoking the key of ${key.name}`, async () => {
      await this.#writeKey(key, "DELETE");
      return `The key of ${key.name} is revoked.`;
    });
  }
}
