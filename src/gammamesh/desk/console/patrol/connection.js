// Requests under the link's token. They move to another desk when one does not answer.

import { RequestError, resolvePeerUrl } from "../api.js";

const TIMEOUT_MS = 8000;
const UPLOAD_TIMEOUT_MS = 900_000;
const FIRST_SERVER_ERROR = 500;
const token = location.hash.slice(1).match(/^[\w-]*/)[0];
const deskUrls = [new URL(".", location).href];
const deskChanges = new EventTarget();
let isProbing = false;

/** The end of the link's signature. It names the link in the phone's storage. */
export const LINK_ID = location.hash.slice(-12);
export const REFUSAL_STATUSES = [401, 410];

export function addPeerUrls(urls) {
  deskUrls.push(...urls.filter((url) => !deskUrls.includes(url)));
}

function preferDesk(url) {
  deskUrls.unshift(...deskUrls.splice(deskUrls.indexOf(url), 1));
  deskChanges.dispatchEvent(new Event("change"));
}

/** For while this desk is cut off from the incident's region. No request waits for it. */
export async function preferCurrentDesk() {
  if (isProbing) return;
  isProbing = true;
  for (const url of deskUrls.slice(1)) {
    const view = await requestFromDesk(url, "", {}).catch(() => null);
    if (view?.is_current) preferDesk(url);
  }
  isProbing = false;
}

async function requestFromDesk(deskUrl, path, { body, key, signal }) {
  const timeout = AbortSignal.timeout(body instanceof File ? UPLOAD_TIMEOUT_MS : TIMEOUT_MS);
  const response = await fetch(resolvePeerUrl(deskUrl, `api/patrol${path}`), {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}`, ...(key && { "Idempotency-Key": key }) },
    body,
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  });
  const value = await response.json();
  if (!response.ok) throw new RequestError(value.detail, response.status);
  return value;
}

/**
 * Return the first answer to the request for `buildPath()`. The desks are tried in turn. A paused
 * desk holds an upload for minutes, so the request also goes to any desk that another request has
 * meanwhile moved to. With its `key`, a report is stored once, even if both desks have received it.
 */
export function requestPatrol(buildPath, options = {}) {
  const controller = new AbortController();
  const { signal } = controller;
  const triedUrls = new Set();
  let [pendingCount, failure] = [0, new RequestError("No desk answers.")];
  return new Promise((resolve, reject) => {
    async function tryDesk(url) {
      const isFallback = triedUrls.size > 0;
      triedUrls.add(url);
      pendingCount++;
      try {
        resolve(await requestFromDesk(url, buildPath(), { ...options, signal }));
        if (isFallback) preferDesk(url);
      } catch (error) {
        pendingCount--;
        if (signal.aborted || error.status < FIRST_SERVER_ERROR) return reject(error);
        if (error instanceof RequestError) failure = error;
        const nextUrl = deskUrls.find((item) => !triedUrls.has(item));
        if (nextUrl) tryDesk(nextUrl);
        else if (pendingCount === 0) reject(failure);
      }
    }
    const tryPreferredDesk = () => triedUrls.has(deskUrls[0]) || tryDesk(deskUrls[0]);
    if (options.body) deskChanges.addEventListener("change", tryPreferredDesk, { signal });
    tryPreferredDesk();
  }).finally(() => controller.abort());
}
