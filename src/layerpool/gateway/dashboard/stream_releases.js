// Ends the reservations of abandoned answers, which would lock out a key with a daily limit.
// Their ids stay in local storage until a coordinator confirms that, also after a sign-out.

const STORAGE_PREFIX = "layerpool-release-v1:";
const MAX_AGE_MS = 7 * 24 * 3600 * 1000;
const RELEASE_TIMEOUT_MS = 5000;

export class StreamReleases {
  #api;
  #unknownNames = new Set(); // of streams that have expired, or belong to another key
  #requests = new Map(); // by storage name, while they are unanswered

  constructor(api) {
    this.#api = api;
  }

  addStream(streamId) {
    localStorage.setItem(STORAGE_PREFIX + streamId, Date.now());
  }

  removeStream(streamId) {
    localStorage.removeItem(STORAGE_PREFIX + streamId);
  }

  /** Resolves once each pending release has an answer or has failed. A later call repeats those. */
  sendReleases() {
    for (const name of Object.keys(localStorage).filter((name) => name.startsWith(STORAGE_PREFIX))) {
      if (Date.now() - localStorage.getItem(name) > MAX_AGE_MS) {
        localStorage.removeItem(name);
      } else if (!this.#unknownNames.has(name) && !this.#requests.has(name)) {
        this.#requests.set(name, this.#sendRelease(name).finally(() => this.#requests.delete(name)));
      }
    }
    return Promise.all(this.#requests.values());
  }

  async #sendRelease(name) {
    const path = `v1/streams/${name.slice(STORAGE_PREFIX.length)}/release`;
    try {
      await this.#api.fetchResponse("POST", path, undefined, AbortSignal.timeout(RELEASE_TIMEOUT_MS));
      localStorage.removeItem(name);
    } catch (error) {
      if (error.status === 404) this.#unknownNames.add(name);
    }
  }
}
