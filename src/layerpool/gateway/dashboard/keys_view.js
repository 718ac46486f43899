// The API keys with their limits and usage, and the operations on them.

import { describe, getElement } from "./dom.js";
import { formatNumber } from "./format.js";
import {
  describeBar, describeButton, renderTable, requestConfirmation, runOperation, showSecret,
} from "./widgets.js";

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
const SETTING_PARSERS = {
  name: String,
  priority: String,
  cache_group: String,
  max_concurrent_requests: Number,
  max_tokens_per_day: Number,
};

const formatUsage = (row) => Object.values(USAGE_COLUMNS).map((name) => formatNumber(row[name]));
const getKeyPath = (key) => `admin/keys/${encodeURIComponent(key.id)}`;

function describeDailyTokens({ today_token_count: count, max_tokens_per_day: limit }) {
  if (limit === null) return formatNumber(count);
  const label = `${formatNumber(count)} of ${formatNumber(limit)}`;
  return describeBar(count / limit, label, count >= limit ? "unbroken warning" : "unbroken");
}

/** An empty field clears its setting. */
const readSettings = (form) => Object.fromEntries(
  Object.entries(SETTING_PARSERS).map(([name, parseValue]) => {
    const text = form.elements[name].value.trim();
    return [name, text ? parseValue(text) : null];
  }));

export class KeysView {
  #api;

  constructor(api) {
    this.#api = api;
    getElement("create-key").onclick = () => this.#openEditor(null);
    getElement("key-cancel").onclick = () => getElement("key-dialog").close();
  }

  async refreshKeys() {
    const [{ keys }, { usage }] = await Promise.all([
      this.#api.fetchJson("GET", "admin/keys"),
      this.#api.fetchJson("GET", `admin/usage?days=${USAGE_DAY_COUNT}`),
    ]);
    const keyRows = keys.toSorted((a, b) => a.is_revoked - b.is_revoked)
      .map((key) => this.#createKeyRow(key));
    renderTable(getElement("keys"), KEY_COLUMNS, keyRows, "There are no keys.");
    const names = new Map(keys.map((key) => [key.id, key.name]));
    const usageRows = usage.map((row) => ({
      key: `${row.day}/${row.key_id}`,
      cells: [row.day, names.get(row.key_id) ?? row.key_id, ...formatUsage(row)],
    }));
    renderTable(getElement("usage"), ["Day", "Key", ...Object.keys(USAGE_COLUMNS)], usageRows,
      `No key was used in the last ${USAGE_DAY_COUNT} days.`);
  }

  #createKeyRow(key) {
    const access = key.is_admin ? "admin" : "user";
    const cells = [
      [describe("strong", {}, key.name), describe("small", { class: "unbroken" }, key.id)],
      key.is_revoked ? "revoked" : access,
      key.priority,
      key.cache_group ?? "none",
      key.max_concurrent_requests ? `up to ${key.max_concurrent_requests}` : "no limit",
      describeDailyTokens(key),
      ...formatUsage(key),
      !key.is_revoked && [
        describeButton("Edit", key.name, () => this.#openEditor(key)),
        describeButton("Revoke", key.name, () => runOperation(() => this.#revokeKey(key))),
      ],
    ];
    return { key: key.id, className: key.is_revoked ? "muted" : "", cells };
  }

  /** `key` is null for a new key. */
  #openEditor(key) {
    const [dialog, form, errorText] = ["dialog", "form", "error"].map((id) => getElement(`key-${id}`));
    form.reset();
    if (key) for (const name in SETTING_PARSERS) form.elements[name].value = key[name] ?? "";
    getElement("key-title").textContent = key ? `Edit ${key.name}` : "Create a key";
    getElement("key-access").hidden = Boolean(key);
    errorText.textContent = "";
    form.onsubmit = async (event) => {
      event.preventDefault();
      const button = getElement("key-save");
      button.disabled = true;
      try {
        await (key ? this.#api.fetchJson("PATCH", getKeyPath(key), readSettings(form))
          : this.#createKey(form));
        dialog.close();
        runOperation(() => this.refreshKeys());
      } catch (error) {
        errorText.textContent = error.message;
      }
      button.disabled = false;
    };
    dialog.showModal();
  }

  async #createKey(form) {
    const body = { ...readSettings(form), is_admin: form.elements.is_admin.checked };
    const created = await this.#api.fetchJson("POST", "admin/keys", body);
    showSecret(`The key of ${body.name}`, "Copy it now: it is shown only once.", created.key);
  }

  async #revokeKey(key) {
    const question = `Revoke the key of ${key.name}? Its streams end, and this cannot be undone.`;
    if (!await requestConfirmation(question, "Revoke")) return null;
    await this.#api.fetchJson("DELETE", getKeyPath(key));
    await this.refreshKeys();
    return `The key of ${key.name} is revoked.`;
  }
}
