// Runs the user's operations. Each has its own notice from its start to its result, and at most one
// runs for a subject, such as a key or a desktop.

import { describe, getElement, render } from "./dom.js";
import { describeMessage, formatError } from "./messages.js";

const SUCCESS_DURATION_MS = 10000;

const pendingSubjects = new Set();
const notices = new Map(); // by subject
const getBusyState = (subject) => (pendingSubjects.has(subject) ? "true" : null);

/** The second click of a double click would act on what the first one has changed. */
export const ignoreRepeatedClicks = (handleClick) => (event) =>
  event.detail > 1 || event.currentTarget.ariaDisabled === "true" || handleClick();

/**
 * The button is disabled while an operation on `subject` runs. `name` completes the accessible
 * name. Buttons with one `key` share an element and its focus.
 */
export const describeButton = ({ subject, name }, label, handleClick, key = label) =>
  describe("button", {
    key,
    "aria-label": `${label} ${name}`,
    "aria-disabled": getBusyState(subject),
    "data-subject": subject,
    onclick: ignoreRepeatedClicks(handleClick),
  }, label);

function renderOperations() {
  for (const button of document.querySelectorAll("[data-subject]")) {
    button.ariaDisabled = getBusyState(button.dataset.subject);
  }
  render(getElement("notice"), [...notices].map(([subject, notice]) =>
    describe("p", { key: subject, class: notice.className },
      describe("span", {}, notice.content),
      notice.className === "bad" &&
        describe("button", { onclick: () => removeNotice(subject, notice) }, "Dismiss"))));
}

function removeNotice(subject, notice) {
  if (notices.get(subject) === notice) notices.delete(subject);
  renderOperations();
}

export function discardOperations() {
  notices.clear();
  renderOperations();
}

/**
 * Shows `description` while `operation` runs, and then the text that it returns, if any. Its error
 * stays until it is dismissed, or until the next operation on `subject`.
 */
export async function runOperation(subject, description, operation) {
  const notice = { className: "muted", content: `${description}…` };
  pendingSubjects.add(subject);
  notices.set(subject, notice);
  renderOperations();
  try {
    Object.assign(notice, { className: "", content: await operation() });
    if (notice.content) setTimeout(() => removeNotice(subject, notice), SUCCESS_DURATION_MS);
    else notices.delete(subject);
  } catch (error) {
    const content = [`${description}: `, describeMessage(formatError(error))];
    Object.assign(notice, { className: "bad", content });
  }
  pendingSubjects.delete(subject);
  renderOperations();
}
