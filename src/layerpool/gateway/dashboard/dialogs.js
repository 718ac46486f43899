// Modal dialogs. One is open at a time, and each opening has its own element, so that the late
// result of a request can neither change nor close a dialog that was opened for something else.

import { copyText } from "./clipboard.js";
import { getElement, render } from "./dom.js";

const queue = []; // the open dialog, and then those that wait for it

function showFirstDialog() {
  if (!queue.length) return;
  document.body.append(queue[0]);
  queue[0].showModal();
}

/** Returns a new dialog from the `<template>` with `templateId`. It is removed when it closes. */
export function openDialog(templateId) {
  const dialog = document.importNode(getElement(templateId).content.firstElementChild, true);
  dialog.addEventListener("close", () => {
    dialog.remove();
    queue.shift();
    showFirstDialog();
  });
  if (queue.push(dialog) === 1) showFirstDialog();
  return dialog;
}

export function discardDialogs() {
  for (const dialog of queue.splice(0)) dialog.remove();
}

/** Resolves to whether the user has confirmed. */
export function requestConfirmation(question, buttonLabel) {
  const dialog = openDialog("confirm-template");
  render(dialog.querySelector("#confirm-question"), question);
  render(dialog.querySelector("#confirm-button"), buttonLabel);
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "confirm");
  });
}

/** Shows `secret` with a button that copies it. */
export function showSecret(title, explanation, secret) {
  const dialog = openDialog("secret-template");
  for (const [name, text] of Object.entries({ title, explanation, text: secret })) {
    render(dialog.querySelector(`#secret-${name}`), text);
  }
  const button = dialog.querySelector("#secret-copy");
  button.onclick = () => {
    getSelection().selectAllChildren(dialog.querySelector("#secret-text"));
    render(button, copyText(secret) ? "Copied" : "Press Ctrl+C");
  };
}
