// Signs in and out. The key stays in this tab's session storage.

import { Api } from "./api.js";
import { getElement } from "./dom.js";
import { formatError } from "./messages.js";
import { Session } from "./session.js";

const STORAGE_NAME = "layerpool-credentials";
const KEY_PATTERN = /^[\w-]+$/;
const MALFORMED_KEY_MESSAGE =
  "A key has only letters, digits and hyphens. Paste it without quotes or spaces.";
const INVALID_KEY_MESSAGE = "This key is unknown or revoked.";

let session = null;

function openSession(credentials) {
  session?.close();
  sessionStorage.setItem(STORAGE_NAME, JSON.stringify(credentials));
  getElement("sign-in").reset();
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  session = new Session(
    new Api(credentials.key), credentials.isAdmin, () => showSignIn(INVALID_KEY_MESSAGE));
}

function showSignIn(message) {
  session?.close();
  session = null;
  sessionStorage.clear(); // the key and the chat's text
  getElement("sign-in").hidden = false;
  getElement("sign-out").hidden = true;
  getElement("sign-in-error").textContent = message;
  getElement("key").focus();
  getElement("key").select();
}

async function signIn(key) {
  if (!KEY_PATTERN.test(key)) return showSignIn(MALFORMED_KEY_MESSAGE);
  try {
    await new Api(key).fetchJson("GET", "admin/traffic");
  } catch (error) {
    if (error.status === 403) return openSession({ key, isAdmin: false });
    return showSignIn(error.status === 401 ? INVALID_KEY_MESSAGE : formatError(error));
  }
  return openSession({ key, isAdmin: true });
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(getElement("key").value.trim());
};
getElement("sign-out").onclick = () => showSignIn("");

getElement("loading").remove();
const storedCredentials = JSON.parse(sessionStorage.getItem(STORAGE_NAME));
if (storedCredentials) openSession(storedCredentials);
else showSignIn("");
