// The API keys with their limits and usage, and the operations on them.

import { describe, describeText, getElement, render } from "./dom.js";
import { formatNumber } from "./format.js";
import { describeMessage, formatError } from "./messages.js";
import { keepHoveredRowInPlace } from "./scroll_anchor.js";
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

/** Another administrator may have changed the other settings since the form was filled. */
const selectChanges = (settings, initialSettings) => Object.fromEntries(
  Object.entries(settings).filter(([name, value]) => value !== initialSettings[name]));

export class KeysView {
  #api;
  #keys = [];
  #currentKeyId = null;

  constructor(api) {
    this.#api = api;
    getElement("create-key").onclick = () => this.#openEditor(null);
    getElement("key-cancel").onclick = () => getElement("key-dialog").close();
  }

  async refreshKeys() {
    const [{ keys, current_key_id: currentKeyId }, { usage }] = await Promise.all([
      this.#api.fetchJson("GET", "admin/keys"),
      this.#api.fetchJson("GET", `admin/usage?days=${USAGE_DAY_COUNT}`),
    ]);
    [this.#keys, this.#currentKeyId] = [keys, currentKeyId];
    const keyRows = keys.map((key) => this.#createKeyRow(key));
    keepHoveredRowInPlace(
      () => renderTable(getElement("keys"), KEY_COLUMNS, keyRows, "There are no keys."));
    const names = new Map(keys.map((key) => [key.id, key.name]));
    const usageRows = usage.map((row) => ({
      key: `${row.day}/${row.key_id}`,
      cells: [row.day, describe("bdi", {}, names.get(row.key_id) ?? row.key_id), ...formatUsage(row)],
    }));
    renderTable(getElement("usage"), ["Day", "Key", ...Object.keys(USAGE_COLUMNS)], usageRows,
      `No key was used in the last ${USAGE_DAY_COUNT} days.`);
  }

  #createKeyRow(key) {
    const access = key.is_admin ? "admin" : "user";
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
    render(errorText);
    const initialSettings = readSettings(form);
    form.onsubmit = async (event) => {
      event.preventDefault();
      if (form.ariaBusy) return; // disabling the button instead would take its focus
      form.ariaBusy = "true";
      try {
        await (key ? this.#updateKey(key, selectChanges(readSettings(form), initialSettings))
          : this.#createKey({ ...readSettings(form), is_admin: form.elements.is_admin.checked }));
        runOperation(() => this.refreshKeys());
      } catch (error) {
        if (dialog.open) render(errorText, describeMessage(formatError(error)));
        form.elements[error.parameter]?.focus();
      }
      form.ariaBusy = null;
    };
    dialog.showModal();
  }

  async #updateKey(key, changes) {
    await this.#api.fetchJson("PATCH", getKeyPath(key), changes);
    getElement("key-dialog").close();
  }

  async #createKey(body) {
    if (this.#keys.some((key) => !key.is_revoked && key.name === body.name)) {
      throw Object.assign(new Error(`another key is named '${body.name}'`), { parameter: "name" });
    }
    const created = await this.#api.fetchJson("POST", "admin/keys", body);
    getElement("key-dialog").close(); // first, so that the next dialog returns the focus to the page
    showSecret(`The key of ${created.name}`, "Copy it now: it is shown only once.", created.key);
  }

  async #revokeKey(key) {
    const question = `Revoke the key of ${key.name}? Its streams end, and this cannot be undone.` +
      (key.id === this.#currentKeyId ? " You are signed in with it, and will be signed out." : "");
    if (!await requestConfirmation(question, "Revoke")) return null;
    await this.#api.fetchJson("DELETE", getKeyPath(key));
    if (key.id !== this.#currentKeyId) await this.refreshKeys();
    return `The key of ${key.name} is revoked.`;
  }
}
