// The patrol's page. Its own position leaves the phone only with On scene.

import { html, updateChildren } from "../dom.js";
import { formatMeters, formatPosition, formatSize, formatTime } from "../format.js";
import { addPeerUrls, preferCurrentDesk, requestPatrol } from "./connection.js";
import { moveToward } from "./geometry.js";
import { renderSituation } from "./situation.js";

const { button, div, h1, h2, p, span } = html;
const RENDER_INTERVAL_MS = 1000;
const MIN_POLL_INTERVAL_MS = 100;
const RETRY_INTERVAL_MS = 1000;
/** An incident can reopen, and its link with it. */
const REFUSED_POLL_INTERVAL_MS = 10_000;
const SILENCE_TIMEOUT_S = 5;
const REFUSAL_STATUSES = [401, 410];
const DRAFT_KEY = `patrol-note:${location.hash.slice(-12)}`;

const getElement = (id) => document.getElementById(id);
const form = getElement("report");
const noteField = form.querySelector("textarea");
const state = { view: null, updateTime: 0, failure: null, fix: {} };
/** The reports that no desk has confirmed: `{ label, path, body, key, error }`. */
const unsentReports = new Set();

function render() {
  const { view, failure, fix } = state;
  const isRefused = REFUSAL_STATUSES.includes(failure?.status);
  const ageS = (Date.now() - state.updateTime) / 1000;
  document.title = view ? `Incident ${view.incident}` : "Patrol";
  updateChildren(
    getElement("situation"),
    view && !isRefused
      ? renderSituation(view, fix, failure || ageS > SILENCE_TIMEOUT_S ? ageS : null)
      : [
          h1(isRefused ? "This link does not work" : "Connecting…"),
          failure && p({ class: "notice warning" }, failure.message),
        ],
  );
  // An unsent note stays on the screen, so that it can be read out to the desk.
  form.hidden = !view?.patrol || (isRefused && !noteField.value);
  for (const control of form.querySelectorAll("button, input")) control.disabled = isRefused;
  updateChildren(getElement("outcome"), [...unsentReports].map(renderUnsentReport));
  const records = isRefused ? [] : (view?.records ?? []);
  updateChildren(
    getElement("reports"),
    records.length > 0 && h2("Received by the desk"),
    records.toReversed().map(renderRecord),
  );
}

function renderUnsentReport({ label, key, error, canRetry }) {
  return div(
    { class: `notice ${error ? "warning" : "quiet"}`, "data-key": key },
    error ? `${label}: ${error}` : `${label}: sending…`,
    error &&
      div(
        { class: "buttons" },
        canRetry && button({ "data-retry": key }, "Send again"),
        button({ "data-dismiss": key }, "Dismiss"),
      ),
  );
}

function renderRecord({ created_at, kind, text, attachment }) {
  const description = attachment ? `${attachment.name} (${formatSize(attachment.size)})` : text;
  return div(
    { class: "record" },
    span({ class: "muted" }, formatTime(created_at)),
    p(kind === "on_scene" ? `On scene. ${text}` : description),
  );
}

/** With `query`, the desk answers on the incident's next update, or after 1 s. */
async function loadView(query = "") {
  try {
    const view = await requestPatrol(query);
    addPeerUrls(view.peer_urls);
    if (!view.is_current) preferCurrentDesk();
    Object.assign(state, { view, updateTime: Date.now(), failure: null });
  } catch (error) {
    if (error.status || !REFUSAL_STATUSES.includes(state.failure?.status)) state.failure = error;
  }
  render();
}

/** A report that fails stays listed with its key, so sending it again stores it once. */
async function sendReport(report) {
  unsentReports.add(Object.assign(report, { error: null }));
  report.key ??= crypto.randomUUID();
  render();
  try {
    const { warning } = await requestPatrol(report.path, report);
    report.handleSuccess?.();
    if (warning) Object.assign(report, { error: `Received. ${warning}`, canRetry: false });
    else unsentReports.delete(report);
    await loadView();
  } catch (error) {
    const canRetry = !(error.status < 500) || error.status === 408;
    const outcome = canRetry ? "Not confirmed." : "Not sent.";
    Object.assign(report, { error: `${outcome} ${error.message}`, canRetry });
    render();
  }
}

/** Another tap repeats the unconfirmed report that `isSame` selects, or does nothing meanwhile. */
function sendOnce(report, isSame) {
  const earlier = [...unsentReports].find(isSame);
  if (!earlier || earlier.error) sendReport(earlier ?? report);
}

function sendOnScene() {
  const { coords } = state.fix;
  const text = coords ? `At ${formatPosition(coords)}, within ${formatMeters(coords.accuracy)}` : "";
  const report = { label: "On scene", path: "/on-scene", body: JSON.stringify({ text }) };
  sendOnce(report, ({ path }) => path === report.path);
}

function sendNote() {
  const text = noteField.value;
  if (!text.trim()) return noteField.focus();
  const handleSuccess = () => {
    if (noteField.value.startsWith(text)) noteField.value = noteField.value.slice(text.length);
    sessionStorage.setItem(DRAFT_KEY, noteField.value);
  };
  const report = { label: "Note", path: "/notes", body: JSON.stringify({ text }), handleSuccess };
  sendOnce(report, ({ body }) => body === report.body);
}

function sendFile(file) {
  const path = `/attachments?${new URLSearchParams({ name: file.name })}`;
  const limit = state.view.max_attachment_size;
  if (file.size <= limit) return sendReport({ label: file.name, path, body: file });
  const error = `Not sent. It exceeds the limit of ${formatSize(limit)} for a file.`;
  unsentReports.add({ label: file.name, key: crypto.randomUUID(), error });
  render();
}

/** For an exercise whose site is not where the phone is. */
function simulateStep() {
  const { view, fix } = state;
  const southWest = { latitude: view.latitude - 0.1, longitude: view.longitude - 0.1 };
  const position = fix.isSimulated
    ? moveToward(fix.coords, view, 50)
    : moveToward(view, southWest, 300);
  navigator.geolocation.clearWatch(watchId);
  state.fix = { coords: { ...position, accuracy: 5 }, isSimulated: true };
  render();
}

/** A phone that is saving its battery refuses this, and the page works without it. */
const keepScreenOn = () => navigator.wakeLock?.request().catch(() => {});

function attachListeners() {
  document.addEventListener("visibilitychange", keepScreenOn);
  addEventListener("click", ({ target }) => "simulate" in target.dataset && simulateStep());
  addEventListener("hashchange", () => location.reload());
  getElement("on-scene").addEventListener("click", ({ detail }) => detail > 1 || sendOnScene());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sendNote();
  });
  noteField.addEventListener("input", () => sessionStorage.setItem(DRAFT_KEY, noteField.value));
  form.querySelector("[type=file]").addEventListener("change", ({ target }) => {
    for (const file of target.files) sendFile(file);
    target.value = "";
  });
  getElement("outcome").addEventListener("click", ({ target: { dataset } }) => {
    const report = [...unsentReports].find(({ key }) => key === (dataset.retry ?? dataset.dismiss));
    if (dataset.retry) sendReport(report);
    else if (unsentReports.delete(report)) render();
  });
}

function watchPosition() {
  const handleFix = ({ coords }) => {
    state.fix = { coords, receivedTime: Date.now() };
    render();
  };
  const handleError = ({ code }) => {
    state.fix.error =
      code === GeolocationPositionError.PERMISSION_DENIED
        ? "For a distance and bearing, allow this page to use your location, and reload it."
        : "The phone has no position yet.";
    render();
  };
  return navigator.geolocation.watchPosition(handleFix, handleError, { enableHighAccuracy: true });
}

noteField.value = sessionStorage.getItem(DRAFT_KEY) ?? "";
attachListeners();
keepScreenOn();
const watchId = watchPosition();
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
setInterval(render, RENDER_INTERVAL_MS);
for (;;) {
  const query = state.view && !state.failure ? `?updated_at=${state.view.updated_at}` : "";
  await Promise.all([loadView(query), sleep(MIN_POLL_INTERVAL_MS)]);
  const isRefused = REFUSAL_STATUSES.includes(state.failure?.status);
  if (state.failure) await sleep(isRefused ? REFUSED_POLL_INTERVAL_MS : RETRY_INTERVAL_MS);
}
