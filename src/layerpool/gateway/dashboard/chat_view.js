// A conversation with the pool's model. It exists only in this tab.

import { streamChat } from "./chat_stream.js";
import { copyText } from "./clipboard.js";
import { Conversations } from "./conversations.js";
import { describe, getElement, render } from "./dom.js";
import { formatCount } from "./format.js";
import { describeMessage, formatError } from "./messages.js";
import { readLimit } from "./number_input.js";
import { ignoreRepeatedClicks } from "./operations.js";
import { describeMarkdown, describeRawText } from "./rich_text.js";
import { StreamReleases } from "./stream_releases.js";

const SCROLL_TOLERANCE_PX = 40;
const TICK_INTERVAL_MS = 1000;
const SILENCE_NOTE_DELAY_S = 2;
const QUOTA_MESSAGE = "The browser has no space left for this text, so a reload loses its end.";

const showError = (message) => render(getElement("chat-error"), describeMessage(message));

/** The API reports all three causes as `length`. Only the user's own limit can be told apart. */
function formatTruncation(cursor, tokenLimit) {
  const tokenCount = cursor.lastIndex + 1;
  return tokenLimit && tokenCount >= tokenLimit ? "The answer reached the token limit."
    : `The answer was cut off after ${formatCount(tokenCount, "token")}, ` +
      "by this key's daily limit or by the maximum length of a conversation.";
}

export class ChatView {
  #api;
  #releases;
  #conversations = new Conversations();
  #stream = null; // the `answer` that is being streamed, its `stopController` and its state
  #isPoolReady = true;
  #rawAnswers = new WeakSet();
  #lastCopy = null; // its `answer` and `text`
  #timer = setInterval(() => this.#stream && this.#render(), TICK_INTERVAL_MS);
  #input = getElement("chat-input");

  constructor(api) {
    this.#api = api;
    this.#releases = new StreamReleases(api);
    const form = getElement("chat-form");
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#input.focus();
      this.#sendMessage();
    };
    this.#input.onkeydown = (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    };
    this.#setButtonAction("chat-stop", () => {});
    this.#setButtonAction("chat-clear", () => this.#conversations.startNew());
    this.#setButtonAction("chat-restore", () => this.#conversations.restorePrevious());
    document.onvisibilitychange = () => this.#saveText();
    this.#input.value = this.#conversations.draft;
    const lastMessage = this.#conversations.messages.at(-1);
    if (lastMessage?.cursor?.streamId) this.#streamAnswer(null, lastMessage);
    else if (lastMessage?.cursor) this.#endAnswer(lastMessage, "The page was reloaded.");
    this.#render();
  }

  /** Saves the text, and removes it from the page. With `mayResume`, a reload continues the answer. */
  close(mayResume) {
    this.#saveText();
    this.#stopAnswer(mayResume);
    clearInterval(this.#timer);
    document.onvisibilitychange = null;
    getElement("chat-form").reset();
    render(getElement("chat-log"));
    showError("");
  }

  /** Call this whenever the coordinator has answered. */
  setPoolReady(isReady) {
    this.#isPoolReady = isReady;
    this.#releases.sendReleases();
  }

  scrollToEnd() {
    getElement("chat-log").scrollTop = getElement("chat-log").scrollHeight;
  }

  /** Each of these buttons first stops the answer, and keeps its text. */
  #setButtonAction(id, changeConversation) {
    const handleClick = ignoreRepeatedClicks(() => {
      this.#stopAnswer();
      changeConversation();
      showError("");
      this.#render();
      this.#saveText();
    });
    getElement(id).onclick = (event) => {
      this.#input.focus();
      handleClick(event);
    };
  }

  #saveText() {
    this.#conversations.draft = this.#input.value;
    try {
      this.#conversations.save();
    } catch {
      showError(QUOTA_MESSAGE);
    }
  }

  #sendMessage() {
    const question = { role: "user", content: this.#input.value };
    if (this.#stream || !question.content.trim()) return;
    let tokenLimit;
    try {
      tokenLimit = readLimit(getElement("chat-limit"));
    } catch (error) {
      render(getElement("chat-error"), error.message);
      getElement("chat-limit").focus();
      return;
    }
    const body = { messages: [...this.#conversations.listHistory(), question], max_tokens: tokenLimit };
    const answer = { role: "assistant", content: "", reasoning: "", cursor: {}, tokenLimit };
    this.#conversations.messages.push(question, answer);
    this.#input.value = "";
    showError("");
    this.#streamAnswer(body, answer);
    this.scrollToEnd();
    this.#saveText();
  }

  /** Without `body`, continues `answer` from its cursor. */
  async #streamAnswer(body, answer) {
    const stopController = new AbortController();
    const stream = { answer, stopController, isResuming: false, lastTokenMs: performance.now() };
    const updateStream = (changes) => {
      Object.assign(stream, changes);
      this.#render();
    };
    this.#stream = stream;
    this.#render();
    const { cursor } = answer;
    let note;
    try {
      if (body) await this.#releases.sendReleases();
      else this.#releases.removeStream(cursor.streamId);
      const finishReason = await streamChat(this.#api, body, cursor, stopController.signal, {
        addDelta: ({ content, reasoning_content: reasoning }) => {
          answer.content += content ?? "";
          answer.reasoning += reasoning ?? "";
          updateStream({ lastTokenMs: performance.now() });
        },
        setResuming: (isResuming) => updateStream({ isResuming }),
      });
      note = finishReason === "length" ? formatTruncation(cursor, answer.tokenLimit) : "";
      if (stream === this.#stream && !(answer.content + answer.reasoning).trim()) {
        showError(note || "The model's answer was empty.");
      }
    } catch (error) {
      if (stream === this.#stream) {
        showError(formatError(error));
        this.#releaseStream(cursor);
      }
      note = "The answer is incomplete.";
    }
    if (stream !== this.#stream) return;
    this.#endAnswer(answer, note);
    this.#render();
    this.#saveText();
  }

  #stopAnswer(mayResume = false) {
    if (!this.#stream) return;
    this.#stream.stopController.abort();
    this.#releaseStream(this.#stream.answer.cursor, mayResume);
    this.#endAnswer(this.#stream.answer, "Stopped.");
  }

  /** With `mayResume`, the next page sends the release, unless it continues the answer. */
  #releaseStream({ streamId }, mayResume = false) {
    if (streamId) this.#releases.addStream(streamId);
    if (!mayResume) this.#releases.sendReleases();
  }

  /** A question without any answer returns to the input, unless that would replace a draft. */
  #endAnswer(answer, note) {
    this.#stream = null;
    Object.assign(answer, { note, cursor: null });
    if (!answer.content && !answer.reasoning && !this.#input.value) {
      this.#input.value = this.#conversations.messages.splice(-2)[0].content;
    }
  }

  #formatProgress() {
    const { answer, isResuming, lastTokenMs } = this.#stream;
    const silenceS = Math.floor((performance.now() - lastTokenMs) / 1000);
    const hasText = Boolean(answer.content || answer.reasoning);
    if (hasText && !isResuming && silenceS < SILENCE_NOTE_DELAY_S) return "";
    let text = `Waiting for the ${hasText ? "next" : "first"} token…`;
    if (!this.#isPoolReady) text = "Waiting for the pool to serve again. The answer is not lost…";
    if (isResuming) text = "The connection broke. Resuming…";
    return silenceS < SILENCE_NOTE_DELAY_S ? text : `${text} ${silenceS} s`;
  }

  #describeMessage(message) {
    const { role, content, reasoning } = message;
    if (role === "user") {
      return describe("article", { class: role }, describe("p", { dir: "auto" }, content));
    }
    const note = message === this.#stream?.answer ? this.#formatProgress() : message.note;
    const isRaw = this.#rawAnswers.has(message);
    const describeBody = isRaw ? describeRawText : describeMarkdown;
    const toggleRaw = () => {
      this.#rawAnswers[isRaw ? "delete" : "add"](message);
      this.#render();
    };
    return describe("article", { class: role },
      Boolean(reasoning) && describe("details", { key: "reasoning" },
        describe("summary", {}, "Reasoning"), describeBody(reasoning)),
      describe("div", { key: "content", class: "content" }, describeBody(content)),
      Boolean(note) && describe("small", { key: "note", "aria-live": "off" }, note),
      Boolean(content || reasoning) && describe("div", { key: "tools", class: "controls", "aria-live": "off" },
        describe("button", { "aria-pressed": isRaw, onclick: toggleRaw }, "Raw text"),
        this.#describeCopyButton(message, "content", "Copy"),
        this.#describeCopyButton(message, "reasoning", "Copy the reasoning")));
  }

  /** The button says “Copied” only until more text arrives. */
  #describeCopyButton(answer, field, label) {
    const text = answer[field];
    const isCopied = this.#lastCopy?.answer === answer && this.#lastCopy.text === text;
    const copyField = () => {
      this.#lastCopy = copyText(text) ? { answer, text } : null;
      if (!this.#lastCopy) showError("The browser refused to copy. Select the text, and press Ctrl+C.");
      this.#render();
    };
    return Boolean(text) &&
      describe("button", { key: field, onclick: copyField }, isCopied ? "Copied" : label);
  }

  #render() {
    const log = getElement("chat-log");
    const { messages, earlier } = this.#conversations;
    const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < SCROLL_TOLERANCE_PX;
    render(log, messages.map((message) => this.#describeMessage(message)));
    if (isAtEnd) this.scrollToEnd();
    const states = {
      "chat-send": !this.#stream, "chat-stop": this.#stream, "chat-restore": earlier.length,
    };
    // Unlike `disabled`, this does not lose the focus at the second click of a double click.
    for (const [id, isEnabled] of Object.entries(states)) getElement(id).ariaDisabled = !isEnabled;
  }
}
