// Calls the coordinator that served the page. Paths are relative, so a proxy may add a prefix.

const REQUEST_TIMEOUT_MS = 15000;

/** `status` is 0 if no response arrived. `parameter` names the field that was refused. */
export class ApiError extends Error {
  constructor(status, { message, code, param: parameter }) {
    super(message);
    Object.assign(this, { status, code, parameter });
  }
}

const createConnectionError = () =>
  new ApiError(0, { message: "The coordinator does not answer." });

export class Api {
  #key;
  #closeController = new AbortController();

  constructor(key) {
    this.#key = key;
  }

  /** Ends all JSON requests, so that no answer reaches the page of the next person. */
  close() {
    this.#closeController.abort();
  }

  /** Returns a successful response, or throws an `ApiError`. */
  async fetchResponse(method, path, body, signal) {
    const headers = {
      Authorization: `Bearer ${this.#key}`, "Content-Type": "application/json", Prefer: "return=minimal",
    };
    const options = { method, headers, body: JSON.stringify(body), signal, cache: "no-store" };
    const response = await fetch(path, options).catch(() => {
      throw createConnectionError();
    });
    if (response.ok) return response;
    const error = (await response.json().catch(() => null))?.error;
    throw new ApiError(response.status,
      error?.message ? error : { message: `The server answered HTTP ${response.status}.` });
  }

  /** Throws an `AbortError` after `close`. An error has `isOutcomeUnknown` if a write may have applied. */
  async fetchJson(method, path, body) {
    const closeSignal = this.#closeController.signal;
    const signal = AbortSignal.any([closeSignal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
    try {
      const response = await this.fetchResponse(method, path, body, signal);
      return await response.json().catch(() => {
        throw createConnectionError();
      });
    } catch (error) {
      error.isOutcomeUnknown = method !== "GET" && (error.status === 0 || error.status >= 500);
      throw error;
    } finally {
      closeSignal.throwIfAborted();
    }
  }

  /** Returns `is_ready` and `is_admitting`, which a 503 has too. */
  async fetchHealth() {
    const options = { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), cache: "no-store" };
    return fetch("health", options).then((response) => response.json()).catch(() => {
      throw createConnectionError();
    });
  }
}
