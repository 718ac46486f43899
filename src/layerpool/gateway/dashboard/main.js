// Signs in and out. The key stays in this tab's session storage.

import { Api } from "./api.js";
import { getElement } from "./dom.js";
import { formatError } from "./messages.js";
import { Session, showHealth } from "./session.js";

const STORAGE_NAME = "layerpool-credentials";
const SIGN_OUT_COUNT_PREFIX = "layerpool-sign-outs-v1-";
const KEY_PATTERN = /^[\w-]+$/;
const MALFORMED_KEY_MESSAGE =
  "A key has only letters, digits and hyphens. Paste it without quotes or spaces.";
const INVALID_KEY_MESSAGE = "This key is unknown or revoked.";

let signInApi = null;
let session = null;
let sessionCredentials = null;

/** The name has a 32-bit hash, from which the key cannot be recovered. */
function getSignOutCountName(key) {
  const hash = [...key].reduce((sum, character) => (sum * 31 + character.charCodeAt(0)) >>> 0, 0);
  return SIGN_OUT_COUNT_PREFIX + hash;
}

const getSignOutCount = (key) => Number(localStorage.getItem(getSignOutCountName(key)));

/** A sign-out cannot clear the session storage of other tabs, or Firefox's copies for Back. */
const isSignedOut = ({ key, signOutCount = 0 }) => signOutCount < getSignOutCount(key);

function openSession(credentials) {
  session?.close();
  sessionCredentials = { ...credentials, signOutCount: getSignOutCount(credentials.key) };
  sessionStorage.setItem(STORAGE_NAME, JSON.stringify(sessionCredentials));
  getElement("sign-in").reset();
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  session = new Session(
    new Api(credentials.key), credentials.isAdmin, () => signOut(INVALID_KEY_MESSAGE));
}

function closeSession({ mayResume }) {
  session?.close(mayResume);
  session = null;
  getElement("sign-out").hidden = true;
}

/** Only a new document has an empty undo history, which holds the key and all typed text. */
function signOut(message) {
  closeSession({ mayResume: false });
  sessionStorage.clear(); // the key and the chat's text
  const { key, signOutCount } = sessionCredentials;
  if (!isSignedOut(sessionCredentials)) localStorage.setItem(getSignOutCountName(key), signOutCount + 1);
  history.replaceState({ message, label: getElement("health").textContent }, "");
  location.reload();
}

function showSignIn(message) {
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getElement("key").focus();
  getElement("key").select();
}

function setSignInRequest(api) {
  signInApi?.close();
  signInApi = api;
  getElement("sign-in-progress").hidden = !api;
}

/** Aborts an earlier attempt, whose late response would sign in with another key. */
async function signIn(key) {
  setSignInRequest(null);
  if (!KEY_PATTERN.test(key)) return showSignIn(MALFORMED_KEY_MESSAGE);
  getElement("sign-in-error").textContent = "";
  setSignInRequest(new Api(key));
  const error = await signInApi.fetchJson("GET", "admin/traffic").then(() => null, (cause) => cause);
  if (error?.name === "AbortError") return;
  setSignInRequest(null);
  if (!error || error.status === 403) openSession({ key, isAdmin: !error });
  else showSignIn(error.status === 401 ? INVALID_KEY_MESSAGE : formatError(error));
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(getElement("key").value.trim());
};
getElement("sign-out").onclick = () => signOut("");
window.onstorage = () => {
  if (session && isSignedOut(sessionCredentials)) signOut("This key was signed out in another tab.");
};
// A page in the back-forward cache would miss a sign-out on a later page of the same tab.
window.onpagehide = () => closeSession({ mayResume: true });
window.onpageshow = ({ persisted }) => {
  if (persisted) location.reload();
};

getElement("loading").remove();
const storedCredentials = JSON.parse(sessionStorage.getItem(STORAGE_NAME));
if (storedCredentials && !isSignedOut(storedCredentials)) {
  openSession(storedCredentials);
} else {
  sessionStorage.clear();
  showSignIn(history.state?.message ?? "");
  if (history.state) showHealth({ label: history.state.label, className: "muted" });
}
history.replaceState(null, "");
