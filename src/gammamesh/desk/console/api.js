// Requests to the desk, and a cache for the documents that views load on demand.

export const SESSION_KEY = "session";
const REQUEST_TIMEOUT_MS = 10_000;
const RESOURCE_TIMEOUT_MS = 120_000;
const RESOURCE_RETRY_MS = 10_000;
const MAX_RESOURCE_COUNT = 100;
/** A browser has six connections to a desk. The overview and the operator's actions need theirs. */
const MAX_LOADING_COUNT = 3;
const SLOT_POLL_INTERVAL_MS = 100;
/** A view asks for each of its resources at least once a second. */
const UNUSED_TIMEOUT_MS = 2000;
/** A view that is reopened after this long does not show its old value while the new one loads. */
const MAX_UNUSED_AGE_MS = 5000;

export class RequestError extends Error {
  constructor(message, status, body, headers) {
    super(message);
    this.headers = headers;
    this.status = status;
    this.body = body;
  }
}

export const resolvePeerUrl = (url, path) => `${url.replace(/\/$/, "")}/${path}`;

export async function sendRequest(path, options = {}) {
  const { body, timeoutMs = REQUEST_TIMEOUT_MS, key, signal } = options;
  const token = options.token ?? sessionStorage.getItem(SESSION_KEY);
  // fetch() rejects some other characters in a header with the same error as a network failure.
  if (!/^[!-~]+$/.test(token ?? ""))
    throw new RequestError("A token has only unaccented letters, digits, - and _.", 401);
  const headers = { Authorization: `Bearer ${token}` };
  if (key) headers["Idempotency-Key"] = key;
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers,
    body: body instanceof File ? body : body && JSON.stringify(body),
    signal: signal ?? AbortSignal.timeout(timeoutMs),
  });
  if (response.ok) return response;
  const error = await response.json().catch(() => ({ detail: response.statusText }));
  const changes = (error.changes ?? []).filter((change) => !error.detail.includes(change));
  const message = [error.detail, ...changes].join(" ");
  throw new RequestError(message, response.status, error, response.headers);
}

export async function requestJson(path, options) {
  return (await sendRequest(path, options)).json();
}

/** An image element cannot send the token, so it shows a copy in memory. */
async function requestImageUrl(path, options) {
  return URL.createObjectURL(await (await sendRequest(path, options)).blob());
}

function selectRequest(path) {
  if (/^api\/attachments\/\w+$/.test(path)) return requestImageUrl;
  return /\/counts(\?|$)/.test(path) ? requestPlot : requestJson;
}

/** Plots wait for the radio, and all tabs share the connections, so they share the limit too. */
async function requestPlot(path, options) {
  for (;;) {
    for (let index = 0; index < MAX_LOADING_COUNT; index++) {
      const value = await navigator.locks.request(
        `plot-${index}`,
        { ifAvailable: true },
        (lock) => lock && requestJson(path, options),
      );
      if (value) return value;
    }
    await new Promise((resolve) => setTimeout(resolve, SLOT_POLL_INTERVAL_MS));
    options.signal.throwIfAborted();
  }
}

export class ResourceCache {
  #entries = new Map();
  #loading = new Map();

  constructor(handleChange) {
    this.handleChange = handleChange;
  }

  /**
   * Return `{ value, error }` as known now, and reload in the background if `version` is new.
   * Paths that share a `key` replace each other, and the old value stays until the new one ends.
   */
  get(path, version = 0, key = path) {
    const entry = this.#entries.get(key) ?? {};
    this.#entries.delete(key);
    this.#entries.set(key, entry);
    if (this.#entries.size > MAX_RESOURCE_COUNT) {
      const [[oldestKey, { value }]] = this.#entries;
      if (typeof value === "string") URL.revokeObjectURL(value);
      this.#entries.delete(oldestKey);
    }
    const isOutdated =
      entry.version !== version && performance.now() > entry.usedTime + MAX_UNUSED_AGE_MS;
    if (isOutdated) entry.value = undefined;
    entry.usedTime = performance.now();
    const isRetryDue = entry.error && performance.now() > entry.retryTime;
    if (!entry.isLoading && (entry.version !== version || entry.path !== path || isRetryDue)) {
      if (this.#loading.size < MAX_LOADING_COUNT) this.#load(path, entry, version);
      else this.#abortUnusedRequests();
    }
    return entry;
  }

  #abortUnusedRequests() {
    for (const [entry, controller] of this.#loading) {
      if (performance.now() > entry.usedTime + UNUSED_TIMEOUT_MS) controller.abort();
    }
  }

  async #load(path, entry, version) {
    Object.assign(entry, { isLoading: true, path, version });
    const controller = new AbortController();
    const { signal } = controller;
    const timer = setTimeout(() => controller.abort(), RESOURCE_TIMEOUT_MS);
    this.#loading.set(entry, controller);
    try {
      entry.value = await selectRequest(path)(path, { signal });
      Object.assign(entry, { error: null, loadedPath: path });
    } catch (error) {
      if (entry.loadedPath !== path) entry.value = undefined;
      entry.error = error instanceof RequestError ? error.message : "The desk did not answer.";
      entry.retryTime = signal.aborted ? 0 : performance.now() + RESOURCE_RETRY_MS;
    }
    clearTimeout(timer);
    this.#loading.delete(entry);
    entry.isLoading = false;
    this.handleChange();
  }
}
