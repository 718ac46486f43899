// A conversation with the pool's model. It exists only in this tab.

import { streamChat } from "./chat_stream.js";
import { describe, getElement, render } from "./dom.js";

const SCROLL_TOLERANCE_PX = 40;

export class ChatView {
  #api;
  #messages = []; // each has `role` and `content`, and may have a `note` about its state
  #stopController = null; // set while an answer is being streamed

  constructor(api) {
    this.#api = api;
    const form = getElement("chat-form");
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#sendMessage();
    };
    getElement("chat-input").onkeydown = (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    };
    getElement("chat-stop").onclick = () => this.#stopController?.abort();
    getElement("chat-clear").onclick = () => this.clearMessages();
  }

  clearMessages() {
    this.#stopController?.abort();
    this.#messages = [];
    getElement("chat-error").textContent = "";
    this.#render();
  }

  async #sendMessage() {
    const input = getElement("chat-input");
    const question = { role: "user", content: input.value };
    if (this.#stopController || !question.content.trim()) return;
    const messages = this.#messages;
    const body = {
      messages: [...messages, question].map(({ role, content }) => ({ role, content })),
      max_tokens: Number(getElement("chat-limit").value) || null,
    };
    const answer = { role: "assistant", content: "", note: "Waiting for the first token…" };
    messages.push(question, answer);
    input.value = getElement("chat-error").textContent = "";
    await this.#streamAnswer(body, answer);
    if (!answer.content && messages === this.#messages) {
      messages.splice(-2); // the question can be sent again
      input.value ||= question.content;
    }
    this.#render();
  }

  async #streamAnswer(body, answer) {
    const { signal } = (this.#stopController = new AbortController());
    const updateAnswer = (changes) => {
      Object.assign(answer, changes);
      this.#render();
    };
    this.#render();
    try {
      const finishReason = await streamChat(this.#api, body, signal, {
        addText: (text) => updateAnswer({ content: answer.content + text, note: "" }),
        setResuming: (isResuming) => updateAnswer({
          note: isResuming ? "The connection broke. Resuming…" : "Waiting for the next token…",
        }),
      });
      answer.note = finishReason === "length" ? "The answer reached the token limit." : "";
    } catch (error) {
      answer.note = signal.aborted ? "Stopped." : "The answer is incomplete.";
      if (!signal.aborted) getElement("chat-error").textContent = error.message;
    }
    this.#stopController = null;
  }

  #render() {
    const log = getElement("chat-log");
    const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < SCROLL_TOLERANCE_PX;
    render(log, this.#messages.map(({ role, content, note }) =>
      describe("article", { class: role },
        describe("p", {}, content), Boolean(note) && describe("small", {}, note))));
    if (isAtEnd) log.scrollTop = log.scrollHeight;
    getElement("chat-send").hidden = Boolean(this.#stopController);
    getElement("chat-stop").hidden = !this.#stopController;
  }
}
