// This tab's session. The desks hold its name and its sign-out, so all tabs follow those.

import { requestJson, resolvePeerUrl, SESSION_KEY } from "./api.js";
import { requireConfirmation, showToast } from "./dialogs.js";
import {
  adoptDraftsOf,
  deleteAllDrafts,
  getDraftAuthor,
  listOtherDraftAuthors,
  selectDraftAuthor,
} from "./drafts.js";
import { notifyChange, sleep, state } from "./state.js";
import { reloadPage } from "./unload.js";

/** A token that has yet to be exchanged for a session's, and a session's that has yet to end. */
const [TOKEN_KEY, ENDING_KEY] = ["token", "ending-session"];
const SHARED_CREDENTIALS = ["viewer", "operator"];
const SESSION_FRAGMENT = "#session";
const REQUEST_TIMEOUT_MS = 5000;
const RETRY_INTERVAL_MS = 1000;
const COOKIE_LIFETIME_S = 365 * 86_400;
let loadCount = 0;
/** The name under which this tab used the shared token, until its first load with another one. */
let sharedTokenAuthor = null;

const parseSession = (token) => {
  const [credential, browser] = (token ?? "").split(".");
  return { credential, browser };
};

/** Unlike localStorage, a cookie is shared by two desks on one host. The id is no secret. */
function storeBrowserId(id) {
  document.cookie = `gammamesh-browser=${id}; max-age=${COOKIE_LIFETIME_S}; path=/; samesite=strict`;
  return id;
}

const readBrowserId = () => document.cookie.match(/gammamesh-browser=([0-9a-f-]{36})/)?.[1];

export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const hasToken = () => [TOKEN_KEY, SESSION_KEY].some((key) => sessionStorage.getItem(key));

/** The drafts stay, hidden until their author signs in again. */
export function clearSession() {
  for (const key of [TOKEN_KEY, SESSION_KEY]) sessionStorage.removeItem(key);
  selectDraftAuthor(null);
}

/** Exchange a stored token for a session. Another token is another person, with other drafts. */
export async function startSession() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return;
  const body = { browser: storeBrowserId(readBrowserId() ?? crypto.randomUUID()) };
  const session = (await requestJson("api/session", { body, token })).token;
  const previous = parseSession(sessionStorage.getItem(SESSION_KEY));
  if (previous.credential !== parseSession(session).credential) {
    if (previous.credential === "operator") sharedTokenAuthor = getDraftAuthor();
    selectDraftAuthor(null);
  }
  sessionStorage.setItem(SESSION_KEY, session);
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Fetch the role and the name. Of overlapping calls, the last one counts. */
export async function loadSession() {
  const count = ++loadCount;
  const { role, name, is_admin } = await requestJson("api/session");
  if (count !== loadCount) return;
  const { credential } = parseSession(sessionStorage.getItem(SESSION_KEY));
  Object.assign(state, {
    operator: name,
    isOperator: role === "operator",
    needsLogin: role === "viewer" && is_admin,
    hasPersonalLogin: !SHARED_CREDENTIALS.includes(credential),
  });
  // The first login takes the name from the shared token's console, whose text must stay readable.
  if (!state.needsLogin) selectDraftAuthor(name);
  if (state.isOperator && listOtherDraftAuthors().includes(sharedTokenAuthor))
    offerDrafts(sharedTokenAuthor).catch((error) => showToast(error.message));
  sharedTokenAuthor = null;
}

/** Nobody can enter `name` again once the site has logins, so its drafts need another author. */
async function offerDrafts(name) {
  const consequence = `Text that was typed here under the name ${name} has not been sent. You can continue it as ${state.operator}.`;
  await requireConfirmation("Keep the unsent text", consequence);
  adoptDraftsOf(name);
  notifyChange();
}

export async function storeOperator(operator) {
  await requestJson("api/session/name", { body: { operator } });
  loadCount++;
  state.operator = operator;
  selectDraftAuthor(operator);
}

/** The desks of a site accept the same sessions. A URL would keep one in the browser's history. */
export function openPeer(url) {
  const [tab, { origin }] = [window.open(url + SESSION_FRAGMENT, "_blank"), new URL(url)];
  addEventListener("message", ({ source, data }) => {
    if (source !== tab || data !== SESSION_FRAGMENT) return;
    tab.postMessage({ session: sessionStorage.getItem(SESSION_KEY) }, origin);
  });
}

/** In a tab from `openPeer`, replace the copied sessionStorage with the opener's session. */
export async function adoptOpenerSession() {
  if (location.hash !== SESSION_FRAGMENT || !window.opener) return;
  clearSession();
  deleteAllDrafts();
  const session = await new Promise((resolve) => {
    addEventListener("message", ({ source, data }) => {
      if (source === window.opener && data?.session) resolve(data.session);
    });
    setTimeout(resolve, REQUEST_TIMEOUT_MS, null);
    window.opener.postMessage(SESSION_FRAGMENT, "*");
  });
  if (session) {
    sessionStorage.setItem(SESSION_KEY, session);
    storeBrowserId(parseSession(session).browser);
  }
  history.replaceState(null, "", "#/map");
}

export async function signOut() {
  const urls = state.overview.peers.map(({ url }) => resolvePeerUrl(url, "api/session/end"));
  const token = sessionStorage.getItem(SESSION_KEY);
  sessionStorage.setItem(ENDING_KEY, JSON.stringify({ token, urls }));
  clearSession();
  deleteAllDrafts();
  await finishSignOut();
}

/** Send the pending sign-out. Return the own desk's response, and whether a desk has recorded it. */
async function sendSignOut() {
  const { token, urls } = JSON.parse(sessionStorage.getItem(ENDING_KEY));
  const send = (url) => {
    const [body, signal] = [JSON.stringify({ token }), AbortSignal.timeout(REQUEST_TIMEOUT_MS)];
    return fetch(url, { method: "POST", body, signal }).catch(() => null);
  };
  const own = await send("api/session/end");
  // Desks that are cut off from each other must each be told.
  const others = own?.status === 200 ? [] : await Promise.all(urls.map(send));
  const isRecorded = own?.status === 401 || [own, ...others].some((response) => response?.ok);
  if (isRecorded) sessionStorage.removeItem(ENDING_KEY);
  return { own, isRecorded };
}

export const hasPendingSignOut = () => sessionStorage.getItem(ENDING_KEY) !== null;

/** Repeat the pending sign-out until a desk has recorded it, and show its progress. */
export async function finishSignOut() {
  const setStage = (stage) => {
    state.signOutStage = stage;
    notifyChange();
  };
  setStage("sending");
  for (;;) {
    const { own, isRecorded } = await sendSignOut();
    if (isRecorded) return own ? reloadPage() : setStage("done");
    setStage("unconfirmed");
    await sleep(RETRY_INTERVAL_MS);
  }
}

/** The next person must not wait for a failed disk, so only the first attempt is awaited. */
export async function repeatSignOut() {
  if (hasPendingSignOut() && !(await sendSignOut()).isRecorded)
    setTimeout(repeatSignOut, RETRY_INTERVAL_MS);
}
