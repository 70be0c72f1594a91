// The patrol's page. Its own position leaves the phone only with On scene.

import { html, updateChildren } from "../dom.js";
import { formatDuration, formatMeters, formatPosition, formatSize, formatTime } from "../format.js";
import { confirmUnloadIf, reloadPage } from "../unload.js";
import {
  addPeerUrls,
  LINK_ID,
  preferCurrentDesk,
  REFUSAL_STATUSES,
  requestPatrol,
} from "./connection.js";
import { moveToward } from "./geometry.js";
import {
  addReport,
  computeFileKey,
  entries,
  listUnsentEntries,
  outboxEvents,
  queueEntry,
  removeEntry,
  restoreReports,
  sendQueuedReports,
} from "./outbox.js";
import { getStaleFixAgeS, renderSituation } from "./situation.js";

const { a, button, div, h1, h2, p, span } = html;
const RENDER_INTERVAL_MS = 1000;
const MIN_POLL_INTERVAL_MS = 100;
const RETRY_INTERVAL_MS = 1000;
/** An incident can reopen, and its link with it. */
const REFUSED_POLL_INTERVAL_MS = 10_000;
const SILENCE_TIMEOUT_S = 5;
const REFUSAL_HEADINGS = { 401: "This link does not work", 410: "This dispatch has ended" };
const ON_SCENE_PATH = "/on-scene";
const DRAFT_KEY = `patrol-note:${LINK_ID}`;

const getElement = (id) => document.getElementById(id);
const form = getElement("report");
const noteField = form.querySelector("textarea");
const state = { view: null, updateTime: 0, failure: null, fix: {} };
const storeNote = () => localStorage.setItem(DRAFT_KEY, noteField.value);
const findOnSceneRecord = () => state.view?.records.findLast(({ kind }) => kind === "on_scene");
const findOnSceneEntry = () => listUnsentEntries().find(({ report }) => report.path === ON_SCENE_PATH);
const formatReportTime = (record) => formatTime(record.reported_at ?? record.created_at);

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
          h1(REFUSAL_HEADINGS[failure?.status] ?? "Connecting…"),
          failure && p({ class: "notice warning" }, failure.message),
        ],
  );
  // An unsent note stays on the screen, so that it can be read out to the desk.
  form.hidden = !view?.patrol || (isRefused && !noteField.value);
  for (const control of form.querySelectorAll("button, input")) control.disabled = isRefused;
  updateChildren(getElement("outcome"), [...entries].map(renderUnsentReport));
  getElement("on-scene").textContent = describeOnScene();
  const records = isRefused ? [] : (view?.records ?? []);
  updateChildren(
    getElement("reports"),
    records.length > 0 && h2("Received by the desk"),
    records.toReversed().map(renderRecord),
  );
}

function describeOnScene() {
  const record = findOnSceneRecord();
  if (findOnSceneEntry()) return "On scene: not yet confirmed";
  return record ? `On scene since ${formatReportTime(record)}` : "On scene";
}

function renderUnsentReport({ report, status, message, isStored }) {
  const isSending = status === "sending";
  const renderButton = (command, text) => button({ "data-command": command }, text);
  return div(
    { class: `notice ${isSending ? "quiet" : "warning"}`, "data-key": report.key },
    `${report.label}: ${isSending ? "sending…" : (message ?? "Not sent yet.")}`,
    status === "queued" && " This page keeps trying while it is open.",
    isStored === false && " The phone could not store it, so do not close or reload this page.",
    report.text && p(report.text),
    !isSending &&
      div(
        { class: "buttons" },
        status === "refused" && isStored !== undefined && renderButton("retry", "Send again"),
        report.file && status !== "received" && renderButton("save", "Save"),
        renderButton("remove", status === "received" ? "Dismiss" : "Discard"),
      ),
  );
}

function renderRecord(record) {
  const { kind, text, attachment } = record;
  const description = attachment ? `${attachment.name} (${formatSize(attachment.size)})` : text;
  return div(
    { class: "record" },
    span({ class: "muted" }, formatReportTime(record)),
    p(kind === "on_scene" ? `On scene. ${text ?? ""}` : description),
  );
}

/** With `query`, the desk answers on the incident's next update, or after 1 s. */
async function loadView(query = "") {
  try {
    const view = await requestPatrol(() => query);
    addPeerUrls(view.peer_urls);
    if (!view.is_current) preferCurrentDesk();
    if (view.patrol && !state.view) restoreReports(({ incident }) => incident === nameIncident(view));
    Object.assign(state, { view, updateTime: Date.now(), failure: null });
    sendQueuedReports();
  } catch (error) {
    if (error.status || !REFUSAL_STATUSES.includes(state.failure?.status)) state.failure = error;
  }
  render();
}

const nameIncident = ({ site_name, incident }) => `${site_name} ${incident}`;

/** The outcome is below the form, so a small screen has to scroll to it. */
function submitReport(fields, refusal) {
  const stored = addReport({ ...fields, incident: nameIncident(state.view) }, refusal);
  getElement("outcome").scrollIntoView({ block: "nearest" });
  return stored;
}

function describeFix(fix) {
  if (!fix.coords) return "";
  const position = `${formatPosition(fix.coords)}, within ${formatMeters(fix.coords.accuracy)}`;
  const ageS = getStaleFixAgeS(fix);
  if (ageS === null) return `At ${position}`;
  return `No current position. The last one was ${formatDuration(ageS)} old: ${position}`;
}

function sendOnScene() {
  const [entry, record] = [findOnSceneEntry(), findOnSceneRecord()];
  if (entry) return entry.status === "sending" || queueEntry(entry);
  const question = "The desk already has your On scene. Send it again, with your present position?";
  if (record && !confirm(question)) return;
  submitReport({ label: "On scene", path: ON_SCENE_PATH, text: describeFix(state.fix) });
}

/** The text moves from the field to the outbox, so an edit of the field cannot repeat it. */
async function sendNote() {
  const text = noteField.value;
  if (!text.trim()) return noteField.focus();
  noteField.value = "";
  await submitReport({ label: "Note", path: "/notes", text });
  storeNote();
}

async function sendFile(chosen) {
  const limit = state.view.max_attachment_size;
  const fields = { label: chosen.name, path: "/attachments" };
  if (chosen.size > limit)
    return submitReport(fields, `Not sent. It exceeds the limit of ${formatSize(limit)} for a file.`);
  try {
    // The chosen file may be a camera's temporary one, so the outbox gets a copy.
    const file = new File([await chosen.arrayBuffer()], chosen.name, { type: chosen.type });
    return await submitReport({ ...fields, file, key: await computeFileKey(file) });
  } catch (error) {
    return submitReport(fields, `Not sent. The phone cannot read it: ${error.message}`);
  }
}

const entryCommands = {
  retry: queueEntry,
  save({ report: { file } }) {
    const href = URL.createObjectURL(file);
    a({ href, download: file.name }).click();
    URL.revokeObjectURL(href);
  },
  remove(entry) {
    const hasContent = entry.isStored !== undefined;
    if (!hasContent || confirm(`${entry.report.label} has not reached the desk. Discard it?`))
      removeEntry(entry);
  },
};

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
  addEventListener("hashchange", reloadPage);
  confirmUnloadIf(() => listUnsentEntries().some(({ isStored }) => isStored !== undefined));
  outboxEvents.addEventListener("change", render);
  outboxEvents.addEventListener("receipt", ({ detail: record }) => {
    const { view } = state;
    if (view && !view.records.some(({ id }) => id === record.id)) view.records.push(record);
    render();
  });
  getElement("on-scene").addEventListener("click", ({ detail }) => detail > 1 || sendOnScene());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sendNote();
  });
  noteField.addEventListener("input", storeNote);
  form.querySelector("[type=file]").addEventListener("change", async ({ target }) => {
    const files = [...target.files];
    target.value = "";
    for (const file of files) await sendFile(file);
  });
  getElement("outcome").addEventListener("click", ({ target }) => {
    const key = target.closest("[data-key]")?.dataset.key;
    const entry = [...entries].find(({ report }) => report.key === key);
    if (entry) entryCommands[target.dataset.command]?.(entry);
  });
}

function watchPosition() {
  const handleFix = ({ coords, timestamp }) => {
    state.fix = { coords, measuredTime: timestamp };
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

noteField.value = localStorage.getItem(DRAFT_KEY) ?? "";
attachListeners();
await restoreReports(({ link }) => link === LINK_ID);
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
