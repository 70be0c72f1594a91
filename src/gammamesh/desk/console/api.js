// Requests to the desk, and a cache for the documents that views load on demand.

const REQUEST_TIMEOUT_MS = 10_000;
const RESOURCE_TIMEOUT_MS = 120_000;
const RESOURCE_RETRY_MS = 10_000;
const MAX_RESOURCE_COUNT = 100;

export class RequestError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export async function sendRequest(path, { body, timeoutMs = REQUEST_TIMEOUT_MS, key } = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  if (key) headers["Idempotency-Key"] = key;
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers,
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok) return response;
  const error = await response.json().catch(() => ({ detail: response.statusText }));
  throw new RequestError(error.detail, response.status);
}

export async function requestJson(path, options) {
  return (await sendRequest(path, options)).json();
}

export class ResourceCache {
  #entries = new Map();

  constructor(handleChange) {
    this.handleChange = handleChange;
  }

  /** Return `{ value, error }` as known now, and reload in the background if `version` is new. */
  get(path, version = 0) {
    const entry = this.#entries.get(path) ?? {};
    this.#entries.delete(path);
    this.#entries.set(path, entry);
    if (this.#entries.size > MAX_RESOURCE_COUNT) {
      this.#entries.delete(this.#entries.keys().next().value);
    }
    const isRetryDue = entry.error && performance.now() > entry.retryTime;
    if (!entry.isLoading && (entry.version !== version || isRetryDue)) {
      this.#load(path, entry, version);
    }
    return entry;
  }

  async #load(path, entry, version) {
    Object.assign(entry, { isLoading: true, version });
    try {
      entry.value = await requestJson(path, { timeoutMs: RESOURCE_TIMEOUT_MS });
      entry.error = null;
    } catch (error) {
      entry.error = error.message;
      entry.retryTime = performance.now() + RESOURCE_RETRY_MS;
    }
    entry.isLoading = false;
    this.handleChange();
  }
}
