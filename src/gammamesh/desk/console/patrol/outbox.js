// The reports that no desk has confirmed. Each is stored on the phone before it is sent, and
// leaves only with a desk's confirmation or the patrol's consent.

import { LINK_ID, REFUSAL_STATUSES, requestPatrol } from "./connection.js";
import { deleteReport, loadReports, storeReport } from "./report-store.js";

const RETRY_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT = 408;
const FIRST_SERVER_ERROR = 500;

/**
 * Each is `{ report, status, message, isStored, retryTime }`. `status` is "queued", "sending",
 * "refused" (it waits for a tap) or "received" (with a warning). A `report` is
 * `{ id, key, link, incident, createdTime, path, label }` with a `text` or a `file`.
 */
export const entries = new Set();
export const outboxEvents = new EventTarget();

const notifyChange = () => outboxEvents.dispatchEvent(new Event("change"));
const hasKey = (key) => [...entries].some(({ report }) => report.key === key);
export const listUnsentEntries = () => [...entries].filter(({ status }) => status !== "received");

/** List the stored reports that `isIncluded` selects. Another link's are sent only on a tap. */
export async function restoreReports(isIncluded) {
  const reports = await loadReports().catch(() => []);
  reports.sort((first, second) => first.createdTime - second.createdTime);
  for (const report of reports) {
    if (!isIncluded(report) || hasKey(report.key)) continue;
    const [status, message] =
      report.link === LINK_ID
        ? ["queued", "Not confirmed."]
        : ["refused", "Not confirmed under an earlier link."];
    entries.add({ report, status, message, isStored: true });
  }
  notifyChange();
}

/** Resolve once the report is stored. With a `refusal`, it is only listed. */
export async function addReport(fields, refusal = null) {
  const { key = crypto.randomUUID() } = fields;
  if (hasKey(key)) return;
  const report = { ...fields, key, id: `${LINK_ID} ${key}`, link: LINK_ID, createdTime: Date.now() };
  const entry = { report, status: refusal ? "refused" : "sending", message: refusal };
  entries.add(entry);
  notifyChange();
  if (refusal) return;
  entry.isStored = await storeReport(report).then(
    () => true,
    () => false,
  );
  queueEntry(entry);
}

export function queueEntry(entry) {
  Object.assign(entry, { status: "queued", retryTime: 0 });
  sendQueuedReports();
}

export async function removeEntry(entry) {
  if (entry.isStored) await deleteReport(entry.report);
  entries.delete(entry);
  notifyChange();
}

const busyQueues = new Set();

/** Texts and files are two queues, so that no note waits for a photo. Each is sent in order. */
export function sendQueuedReports() {
  for (const isFile of [false, true]) if (!busyQueues.has(isFile)) sendQueue(isFile);
}

async function sendQueue(isFile) {
  const isQueued = ({ report, status }) => status === "queued" && "file" in report === isFile;
  busyQueues.add(isFile);
  try {
    for (;;) {
      const entry = [...entries].find(isQueued);
      if (!entry || performance.now() < entry.retryTime) break;
      await sendEntry(entry);
    }
  } finally {
    busyQueues.delete(isFile);
  }
}

/** Every attempt has the report's key, so the desks store it once. */
async function sendEntry(entry) {
  const { path, key, text, file, createdTime } = entry.report;
  entry.status = "sending";
  notifyChange();
  const buildPath = () => {
    const query = new URLSearchParams({ delay_s: Math.max(0, Date.now() - createdTime) / 1000 });
    if (file) query.set("name", file.name);
    return `${path}?${query}`;
  };
  let record;
  try {
    record = await requestPatrol(buildPath, { key, body: file ?? JSON.stringify({ text }) });
  } catch ({ status, message }) {
    const isUnconfirmed = !(status < FIRST_SERVER_ERROR) || status === REQUEST_TIMEOUT;
    entry.status = isUnconfirmed || REFUSAL_STATUSES.includes(status) ? "queued" : "refused";
    entry.message = `${isUnconfirmed ? "Not confirmed." : "Not sent."} ${message}`;
    entry.retryTime = performance.now() + RETRY_INTERVAL_MS;
    return notifyChange();
  }
  outboxEvents.dispatchEvent(new CustomEvent("receipt", { detail: record }));
  await removeEntry(entry);
  if (record.warning)
    entries.add({ report: entry.report, status: "received", message: `Received. ${record.warning}` });
  notifyChange();
}

/** Equal files get one key, so choosing a file again stores no second record. */
export async function computeFileKey(file) {
  const content = await new Blob([file.name, "\0", file]).arrayBuffer();
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", content));
  return [...digest].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}
