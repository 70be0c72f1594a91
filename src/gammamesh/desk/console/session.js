// Who is signed in at this tab, and signing out of every tab in this browser that has the token.

import { deleteAllDrafts, selectDraftAuthor } from "./drafts.js";
import { notifyChange, sleep, state } from "./state.js";

const POPUP_TIMEOUT_MS = 15000;
const POPUP_POLL_INTERVAL_MS = 50;
const SESSION_TIMEOUT_MS = 5000;
const SESSION_FRAGMENT = "#session";
const SESSION_KEYS = ["token", "operator-entry"];

const channel = new BroadcastChannel("session");
/** They receive a sign-out even while their desk is down. */
const linkedWindows = [window.opener].filter(Boolean);

function clearSession() {
  for (const key of [...SESSION_KEYS, "sign-out-count"]) sessionStorage.removeItem(key);
  deleteAllDrafts();
}

/** Another token is another person, so neither the name nor the drafts carry over. */
export function storeToken(token) {
  if (token !== sessionStorage.getItem("token")) clearSession();
  sessionStorage.removeItem("sign-out-count");
  sessionStorage.setItem("token", token);
}

const countHandovers = (name) =>
  new Map(Object.entries(state.overview.handover_counts)).get(name) ?? 0;

/** The name holds in this browser's other tabs with the same token too. */
export async function storeOperator(name) {
  const entry = JSON.stringify([name, countHandovers(name)]);
  sessionStorage.setItem("operator-entry", entry);
  updateOperator();
  notifyTabs({ digest: await computeTokenDigest(), entry });
}

/** With the shared token, a name holds until its owner signs a handover, at any desk. */
export function updateOperator() {
  if (state.hasPersonalLogin) return;
  const stored = sessionStorage.getItem("operator-entry");
  const [name, handoverCount] = JSON.parse(stored) ?? [];
  state.operator = name && countHandovers(name) <= handoverCount ? name : null;
  selectDraftAuthor(state.operator);
}

/** The desks of a site accept the same tokens. A URL would keep one in the browser's history. */
export function openPeer(url) {
  const [tab, { origin }] = [window.open(url + SESSION_FRAGMENT, "_blank"), new URL(url)];
  linkedWindows.push(tab);
  addEventListener("message", ({ source, data }) => {
    if (source !== tab || data !== SESSION_FRAGMENT) return;
    tab.postMessage({ session: SESSION_KEYS.map((key) => sessionStorage.getItem(key)) }, origin);
  });
}

/** In a tab from `openPeer`, replace the copied sessionStorage with the opener's token and name. */
export async function adoptOpenerSession() {
  if (location.hash !== SESSION_FRAGMENT || !window.opener) return;
  clearSession();
  const session = await new Promise((resolve) => {
    addEventListener("message", ({ source, data }) => {
      if (source === window.opener && data?.session) resolve(data.session);
    });
    setTimeout(resolve, SESSION_TIMEOUT_MS, []);
    window.opener.postMessage(SESSION_FRAGMENT, "*");
  });
  for (const [index, key] of SESSION_KEYS.entries())
    if (session[index]) sessionStorage.setItem(key, session[index]);
  history.replaceState(null, "", "#/map");
}

/** A sign-out names this digest, so a page without the token cannot silence a console. */
async function computeTokenDigest() {
  const token = new TextEncoder().encode(sessionStorage.getItem("token"));
  return new Uint8Array(await crypto.subtle.digest("SHA-256", token)).join(".");
}

/** A `message` with an `entry` changes the operator's name, and one without signs out. */
function notifyTabs(message) {
  channel.postMessage(message);
  // Any page may have opened this one. Only a desk may learn the digest of a token that is in use.
  const origins = message.entry ? (state.overview?.peers ?? []).map((peer) => peer.url) : ["*"];
  for (const target of linkedWindows)
    for (const origin of origins) target?.postMessage(message, origin);
}

// A tab keeps a desk's sessionStorage while it shows another page, and passes a copy to the tabs
// that it opens. No message reaches those, so each compares this count when it comes back.
const getSignOutCount = (digest) => localStorage.getItem(`sign-out-count:${digest}`) ?? "0";

function countSignOut(digest) {
  localStorage.setItem(`sign-out-count:${digest}`, Number(getSignOutCount(digest)) + 1);
}

/** Forget the token if it has been signed out since this tab got it. Return whether it was. */
export async function expireSession() {
  if (!sessionStorage.getItem("token")) return false;
  const count = getSignOutCount(await computeTokenDigest());
  const isExpired = count !== (sessionStorage.getItem("sign-out-count") ?? count);
  if (isExpired) clearSession();
  else sessionStorage.setItem("sign-out-count", count);
  return isExpired;
}

function forgetToken(digest) {
  clearSession();
  countSignOut(digest);
  notifyTabs({ digest });
}

/** Only a page of a desk's origin reaches that desk's tabs. Return whether such a page loaded. */
async function relayThroughPopup(url, digest) {
  const popup = window.open(`${url}#sign-out=${digest}`, "_blank", "popup,width=320,height=120");
  if (popup === null) return false;
  const deadline = performance.now() + POPUP_TIMEOUT_MS;
  while (!popup.closed && performance.now() < deadline) await sleep(POPUP_POLL_INTERVAL_MS);
  const hasLoaded = popup.closed;
  popup.close();
  return hasLoaded;
}

export async function signOut() {
  const digest = await computeTokenDigest();
  const urls = state.overview.peers.map((peer) => peer.url);
  state.isSigningOut = true;
  forgetToken(digest);
  const results = await Promise.all(urls.map((url) => relayThroughPopup(url, digest)));
  const missedUrls = urls.filter((_, index) => !results[index]);
  if (missedUrls.length > 0) {
    const text = `${missedUrls.join(", ")} did not open. Close any tab that is still signed in there.`;
    sessionStorage.setItem("sign-in-message", text);
  }
  location.reload();
}

/** Follow other tabs' sign-outs. Return true if this page is the popup that relays one. */
export function followSignOuts() {
  const relayedDigest = new URLSearchParams(location.hash.slice(1)).get("sign-out");
  if (relayedDigest) {
    countSignOut(relayedDigest);
    channel.postMessage({ digest: relayedDigest });
    window.close();
    return true;
  }
  for (const target of [channel, window]) target.addEventListener("message", handleMessage);
  addEventListener("pageshow", async ({ persisted }) => {
    if (persisted && (await expireSession())) location.reload();
  });
  return false;
}

async function handleMessage({ data }) {
  if (!sessionStorage.getItem("token") || data?.digest !== (await computeTokenDigest())) return;
  if (!data.entry) {
    forgetToken(data.digest);
    location.reload();
  } else if (data.entry !== sessionStorage.getItem("operator-entry")) {
    sessionStorage.setItem("operator-entry", data.entry);
    notifyTabs(data);
    notifyChange();
  }
}
