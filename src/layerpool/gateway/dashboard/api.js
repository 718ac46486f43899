// Calls the coordinator that served the page. Paths are relative, so a proxy may add a prefix.

const REQUEST_TIMEOUT_MS = 15000;

/** `status` is 0 if no response arrived. */
export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const createConnectionError = () => new ApiError(0, "The coordinator does not answer.");

export class Api {
  #key;

  constructor(key) {
    this.#key = key;
  }

  /** Returns a successful response, or throws an `ApiError`. */
  async fetchResponse(method, path, body, signal) {
    const headers = { Authorization: `Bearer ${this.#key}`, "Content-Type": "application/json" };
    const options = { method, headers, body: JSON.stringify(body), signal, cache: "no-store" };
    const response = await fetch(path, options).catch(() => {
      throw createConnectionError();
    });
    if (response.ok) return response;
    const message = (await response.json().catch(() => null))?.error?.message;
    throw new ApiError(response.status, message ?? `The server answered HTTP ${response.status}.`);
  }

  async fetchJson(method, path, body) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await this.fetchResponse(method, path, body, signal);
    return response.json().catch(() => {
      throw createConnectionError();
    });
  }
}
