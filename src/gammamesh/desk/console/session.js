// Who is signed in at this tab, and signing out of every tab in this browser that has the token.

import { sleep, state } from "./state.js";

const POPUP_TIMEOUT_MS = 3000;
const POPUP_POLL_INTERVAL_MS = 50;

const channel = new BroadcastChannel("sign-out");
/** They receive a sign-out even while their desk is down. */
const linkedWindows = [window.opener].filter(Boolean);

/** Another token is another person, so the name that was entered does not carry over. */
export function storeToken(token) {
  if (token !== sessionStorage.getItem("token")) sessionStorage.removeItem("operator-entry");
  sessionStorage.setItem("token", token);
}

const countHandovers = (name) =>
  new Map(Object.entries(state.overview.handover_counts)).get(name) ?? 0;

export function storeOperator(name) {
  state.operator = name;
  sessionStorage.setItem("operator-entry", JSON.stringify([name, countHandovers(name)]));
}

/** With the shared token, a name holds until its owner signs a handover, at any desk. */
export function updateOperator() {
  if (state.hasPersonalLogin) return;
  const stored = sessionStorage.getItem("operator-entry");
  const [name, handoverCount] = JSON.parse(stored) ?? [];
  state.operator = name && countHandovers(name) <= handoverCount ? name : null;
}

/** The desks of a site accept the same tokens. A fragment is never sent to a server. */
export function openPeer(url) {
  const fragment = new URLSearchParams({ token: sessionStorage.getItem("token") });
  linkedWindows.push(window.open(`${url}#${fragment}`, "_blank"));
}

/** A sign-out names this digest, so a page without the token cannot silence a console. */
async function computeTokenDigest() {
  const token = new TextEncoder().encode(sessionStorage.getItem("token"));
  return new Uint8Array(await crypto.subtle.digest("SHA-256", token)).join(".");
}

function forgetToken(digest) {
  for (const key of ["token", "operator-entry"]) sessionStorage.removeItem(key);
  channel.postMessage(digest);
  for (const target of linkedWindows) target?.postMessage(digest, "*");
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
    channel.postMessage(relayedDigest);
    window.close();
    return true;
  }
  const handleMessage = async ({ data }) => {
    if (!sessionStorage.getItem("token") || data !== (await computeTokenDigest())) return;
    forgetToken(data);
    location.reload();
  };
  for (const target of [channel, window]) target.addEventListener("message", handleMessage);
  return false;
}
