// Streams a chat completion, and continues it at the next token whenever its connection fails.

import { ApiError } from "./api.js";

const SILENCE_TIMEOUT_MS = 5000; // a coordinator sends a keep-alive comment each second
const ADMISSION_TIMEOUT_MS = 60000;
const RESUME_TIMEOUT_MS = 600000;
const RETRY_DELAY_MS = 500;
const RESUMABLE_ERROR_CODES = ["stream_stalled", "store_unavailable"];

const isTransient = ({ status }) => status === 0 || status === 429 || status >= 500;

/** One HTTP request, which ends when `stopSignal` aborts or a wait exceeds its timeout. */
class Connection {
  #controller = new AbortController();

  constructor(stopSignal) {
    this.signal = AbortSignal.any([stopSignal, this.#controller.signal]);
  }

  async waitFor(promise, timeoutMs) {
    const timer = setTimeout(() => this.#controller.abort(), timeoutMs);
    return promise.finally(() => clearTimeout(timer));
  }

  /** Yields each event's data until the body ends or the connection fails. */
  async *readEvents(response) {
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let incompleteLine = "";
    while (true) {
      const result = await this.waitFor(reader.read(), SILENCE_TIMEOUT_MS).catch(() => null);
      if (!result || result.done) return;
      const lines = (incompleteLine + result.value).split("\n");
      incompleteLine = lines.pop();
      for (const line of lines) {
        if (line.startsWith("data: {")) yield JSON.parse(line.slice("data: ".length));
      }
    }
  }
}

async function resumeStream(api, path, stopSignal) {
  const deadlineMs = performance.now() + RESUME_TIMEOUT_MS;
  while (true) {
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    stopSignal.throwIfAborted();
    const connection = new Connection(stopSignal);
    try {
      const pending = api.fetchResponse("GET", path, undefined, connection.signal);
      return [connection, await connection.waitFor(pending, SILENCE_TIMEOUT_MS)];
    } catch (error) {
      if (!isTransient(error) || performance.now() > deadlineMs) throw error;
    }
  }
}

/**
 * Calls `addDelta` with each chunk's delta exactly once, and `setResuming` with whether the stream
 * is broken. Keeps `streamId` and `lastIndex` in `cursor`, and continues from them if `body` is null.
 * Returns the finish reason. Throws an `ApiError`, or any error once `stopSignal` aborts.
 */
export async function streamChat(api, body, cursor, stopSignal, { addDelta, setResuming }) {
  let connection = new Connection(stopSignal);
  let response = null;
  if (body) {
    response = await connection.waitFor(
      api.fetchResponse("POST", "v1/chat/completions", { ...body, stream: true }, connection.signal),
      ADMISSION_TIMEOUT_MS);
    Object.assign(cursor, { streamId: response.headers.get("X-Request-Id"), lastIndex: -1 });
  }
  while (true) {
    for await (const chunk of response ? connection.readEvents(response) : []) {
      stopSignal.throwIfAborted();
      if (RESUMABLE_ERROR_CODES.includes(chunk.error?.code)) break;
      if (chunk.error) throw new ApiError(response.status, chunk.error);
      const [choice] = chunk.choices;
      cursor.lastIndex = Math.max(choice.token_index, cursor.lastIndex);
      addDelta(choice.delta);
      if (choice.finish_reason) return choice.finish_reason;
    }
    stopSignal.throwIfAborted();
    setResuming(true);
    const path = `v1/streams/${cursor.streamId}?starting_after=${cursor.lastIndex}`;
    [connection, response] = await resumeStream(api, path, stopSignal);
    setResuming(false);
  }
}
