// The chat's text. It survives a reload in the tab's session storage, which signing out clears.

const STORAGE_NAME = "layerpool-chat-v1";

export class Conversations {
  /**
   * The current conversation. A message has `role` and `content`. An answer may have `reasoning`,
   * `tokenLimit`, a `note` about its end, and while it is unfinished a `cursor` for `streamChat`.
   */
  messages = [];
  /** Conversations that “New conversation” has replaced, oldest first. */
  earlier = [];
  draft = "";

  constructor() {
    Object.assign(this, JSON.parse(sessionStorage.getItem(STORAGE_NAME)));
  }

  /** Throws if the browser's quota is exceeded. */
  save() {
    sessionStorage.setItem(STORAGE_NAME, JSON.stringify(this));
  }

  startNew() {
    if (this.messages.length) this.earlier.push(this.messages);
    this.messages = [];
  }

  /** Repeated calls pass through all conversations, and discard none. */
  restorePrevious() {
    if (this.messages.length) this.earlier.unshift(this.messages);
    this.messages = this.earlier.pop() ?? [];
  }

  /** Leaves out questions without an answer: some chat templates require alternating roles. */
  listHistory() {
    return this.messages
      .filter((message, index) => (message.role === "user" ? this.messages[index + 1] : message).content)
      .map(({ role, content }) => ({ role, content }));
  }
}
