// Requests under the link's token. They move to another desk when one does not answer.

import { RequestError, resolvePeerUrl } from "../api.js";

const TIMEOUT_MS = 8000;
const UPLOAD_TIMEOUT_MS = 900_000;
const FIRST_SERVER_ERROR = 500;
const token = location.hash.slice(1).match(/^[\w-]*/)[0];
const deskUrls = [new URL(".", location).href];
let isProbing = false;

export function addPeerUrls(urls) {
  deskUrls.push(...urls.filter((url) => !deskUrls.includes(url)));
}

const preferDesk = (url) => deskUrls.unshift(...deskUrls.splice(deskUrls.indexOf(url), 1));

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

async function requestFromDesk(deskUrl, path, { body, key }) {
  const response = await fetch(resolvePeerUrl(deskUrl, `api/patrol${path}`), {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}`, ...(key && { "Idempotency-Key": key }) },
    body,
    signal: AbortSignal.timeout(body instanceof File ? UPLOAD_TIMEOUT_MS : TIMEOUT_MS),
  });
  const value = await response.json();
  if (!response.ok) throw new RequestError(value.detail, response.status);
  return value;
}

/** With its `key`, a report is stored once, even if both desks have received it. */
export async function requestPatrol(path, options = {}) {
  let failure = new RequestError("No desk answers.");
  for (const [index, url] of [...deskUrls].entries()) {
    try {
      const value = await requestFromDesk(url, path, options);
      if (index > 0) preferDesk(url);
      return value;
    } catch (error) {
      if (error.status < FIRST_SERVER_ERROR) throw error;
      if (error instanceof RequestError) failure = error;
    }
  }
  throw failure;
}
