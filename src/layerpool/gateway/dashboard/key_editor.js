// The dialog that creates or edits an API key.

import { openDialog } from "./dialogs.js";
import { render } from "./dom.js";
import { formatError } from "./messages.js";
import { readLimit } from "./number_input.js";
import { runOperation } from "./operations.js";

const readText = (input) => input.value.trim() || null;
const SETTING_READERS = {
  name: readText,
  priority: readText,
  cache_group: readText,
  max_concurrent_requests: readLimit,
  max_tokens_per_day: readLimit,
};
let creationCount = 0;

export const getKeySubject = (key) => `key/${key.id}`;

/**
 * `key` is null for a new key. `saveSettings(settings)` resolves to the text of a notice, if any.
 * An edit passes only the changed fields: another administrator may have changed the others.
 */
export function openKeyEditor(key, saveSettings) {
  const dialog = openDialog("key-template");
  const getPart = (name) => dialog.querySelector(`#key-${name}`);
  const fields = getPart("form").elements;
  const subject = key ? getKeySubject(key) : `new-key/${creationCount++}`;
  const names = Object.keys(SETTING_READERS);
  const uncertainNames = new Set(); // a failed save may have changed these settings
  const getInitialText = (name) => String(key[name] ?? "");
  if (key) for (const name of names) fields[name].value = getInitialText(name);
  render(getPart("title"), key ? `Edit ${key.name}` : "Create a key");
  getPart("access").hidden = Boolean(key);

  const isChanged = (name) =>
    !key || uncertainNames.has(name) || fields[name].value !== getInitialText(name);

  function readSettings() {
    const settings = Object.fromEntries(
      names.filter(isChanged).map((name) => [name, SETTING_READERS[name](fields[name])]));
    return key ? settings : { ...settings, is_admin: fields.is_admin.checked };
  }

  function setBusy(isBusy) {
    if (isBusy) getPart("save").focus(); // a disabled field would drop the focus
    getPart("fields").disabled = isBusy;
    getPart("form").ariaBusy = getPart("save").ariaDisabled = isBusy ? "true" : null;
    getPart("progress").hidden = !isBusy;
  }

  getPart("cancel").onclick = () => dialog.close();
  getPart("form").onsubmit = (event) => {
    event.preventDefault();
    if (getPart("form").ariaBusy) return;
    render(getPart("error"));
    runOperation(subject, `Saving the key of ${key?.name ?? fields.name.value}`, async () => {
      try {
        const settings = readSettings();
        setBusy(true);
        const noticeText = await saveSettings(settings);
        dialog.close();
        return noticeText;
      } catch (error) {
        if (!dialog.open) throw error;
        if (error.isOutcomeUnknown) names.filter(isChanged).forEach((name) => uncertainNames.add(name));
        setBusy(false);
        render(getPart("error"), formatError(error));
        fields[error.parameter]?.focus();
      }
    });
  };
}
