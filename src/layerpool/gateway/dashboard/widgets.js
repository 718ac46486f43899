// Small parts that several views share.

import { describe, describeText, getElement, render } from "./dom.js";
import { formatPercent } from "./format.js";
import { describeMessage, formatError } from "./messages.js";

const NOTICE_DURATION_MS = 10000;
let noticeTimer;

export function describeBar(fraction, label, className = "") {
  const fill = describe("span", { style: { width: formatPercent(Math.min(fraction, 1)) } });
  return describeText(className, describeText("bar", fill), label);
}

/** The second click of a double click would act on what the first one has changed. */
export const ignoreRepeatedClicks = (handleClick) => (event) => event.detail > 1 || handleClick();

/** `subject` completes the accessible name. Buttons with one `key` share an element and its focus. */
export const describeButton = (label, subject, handleClick, key = label) => describe("button",
  { key, "aria-label": `${label} ${subject}`, onclick: ignoreRepeatedClicks(handleClick) }, label);

/** Each cell repeats its column's name in `data-label`, for the layout of narrow windows. */
export function renderTable(table, columnNames, rows, emptyText) {
  const describeRow = ({ key, className, cells }) => describe("tr", { key, class: className },
    cells.map((cell, index) => describe("td", { "data-label": columnNames[index] }, cell)));
  const emptyRow = describe("tr", {},
    describe("td", { class: "muted", colspan: columnNames.length }, emptyText));
  render(table,
    rows.length > 0 && describe("thead", { key: "head" },
      describe("tr", {}, columnNames.map((name) => describe("th", { scope: "col" }, name)))),
    describe("tbody", { key: "body" }, rows.length ? rows.map(describeRow) : emptyRow));
}

export function showNotice(message, className = "") {
  const notice = getElement("notice");
  Object.assign(notice, { className, hidden: false });
  render(notice, describeMessage(message));
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_DURATION_MS);
}

/** Runs an operation, and shows the message that it returns or its error. */
export async function runOperation(operation) {
  try {
    const message = await operation();
    if (message) showNotice(message);
  } catch (error) {
    if (error.name !== "AbortError") showNotice(formatError(error), "bad");
  }
}

/** Resolves to whether the user has confirmed. */
export function requestConfirmation(question, buttonLabel) {
  const dialog = getElement("confirm-dialog");
  render(getElement("confirm-question"), describeMessage(question));
  getElement("confirm-button").textContent = buttonLabel;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "confirm");
  });
}

/** Shows `secret` with a button that copies it, and removes it from the page afterwards. */
export function showSecret(title, explanation, secret) {
  const [dialog, code, button] = ["dialog", "text", "copy"].map((id) => getElement(`secret-${id}`));
  getElement("secret-title").textContent = title;
  getElement("secret-explanation").textContent = explanation;
  code.textContent = secret;
  button.textContent = "Copy";
  button.onclick = () => {
    getSelection().selectAllChildren(code);
    // Unlike `navigator.clipboard`, this also works on a page served over plain HTTP.
    if (document.execCommand("copy")) button.textContent = "Copied";
  };
  dialog.onclose = () => (code.textContent = "");
  dialog.showModal();
}
