// What buttons (data-action), forms (data-submit) and map clicks do.

import { requestJson, RequestError, sendRequest } from "./api.js";
import { Cancellation, requireConfirmation, showDialog, showToast } from "./dialogs.js";
import { deleteDraft, getDraft, updateDraft } from "./drafts.js";
import { formatCount, formatDateTime, formatSize, formatStrength } from "./format.js";
import {
  addDraftPoint,
  convertDraftToLimits,
  describeConcurrentEdit,
  describeRegistration,
  getKnownSourceDraftKey,
  mergeLimits,
} from "./known-source-draft.js";
import { openPeer, signOut, storeOperator, storeToken } from "./session.js";
import {
  findIncident,
  findKnownSource,
  getSeenIncident,
  getUnixTime,
  notifyChange,
  state,
} from "./state.js";
import { reloadPage } from "./unload.js";
import { describeUnsentInput, describeUpload, unsentFiles } from "./unsent.js";
import { suggestCallSign } from "./views/dispatch.js";
import { describeFinding, readFinding } from "./views/finding.js";
import { DISPOSITION_LABELS } from "./views/parts.js";
import { describeConflict } from "./views/records.js";

const ACCEPTANCE_EFFECT =
  "will count as background and will no longer be reported. Do this only after a survey. You can revoke it under Known sources.";
const SERVICE_UNAVAILABLE = 503;
const RETRY_LIFETIME_MS = 120_000;
const TRANSFER_TIMEOUT_MS = 900_000;
const INCOMPLETE_HEADERS = ["X-Incomplete-Regions", "X-Omission-Count"];
const FIELD_NAMES = { polygon_m: "points", route_m: "points", expires_at: "expiry" };
const unconfirmedKeys = new Map();
const unconfirmedFileKeys = new Map();

/** The desk names the fields of its API, but the operator sees the labels of her form. */
function useFormLabels(message) {
  return message.replace(/The field (?:\w+\.)*(\w+)/, (text, name) => {
    const field = document.querySelector(`main [name=${FIELD_NAMES[name] ?? name}]`);
    const label = field?.labels?.[0]?.firstChild.textContent ?? field?.ariaLabel;
    return label ? `"${label}"` : text;
  });
}

export function describeFailure(error) {
  if (error.status === SERVICE_UNAVAILABLE) return `Not confirmed: ${error.message}`;
  if (error instanceof RequestError) return `Not done: ${useFormLabels(error.message)}`;
  return "The desk did not answer, so this may not be saved. Try again.";
}

const askOperatorName = () => showDialog("operator-dialog");

/** After new input or another action, an equal request is a new one and no retry. */
export const forgetUnconfirmedKeys = () => unconfirmedKeys.clear();

/**
 * Post a record. A retry of an unconfirmed request reuses its key, so it is stored once.
 * With a `file`, that is the body, and the `fields` go in the query.
 */
async function postRecord(path, fields, confirmation, file = null) {
  if (!state.operator) await askOperatorName();
  if (!state.operator) throw new Cancellation("Not done: enter your name first.");
  const body = { operator: state.operator, ...fields };
  const request = JSON.stringify([path, body, file?.size, file?.lastModified]);
  const keys = file ? unconfirmedFileKeys : unconfirmedKeys;
  const previous = keys.get(request);
  const key = Date.now() < previous?.expiryTime ? previous.key : crypto.randomUUID();
  forgetUnconfirmedKeys();
  // An unsent text or file stays on the screen, so the operator may send it again at any time.
  const lifetimeMs = file || fields.text ? Infinity : RETRY_LIFETIME_MS;
  keys.set(request, { key, expiryTime: Date.now() + lifetimeMs });
  const upload = { body: file, key, timeoutMs: TRANSFER_TIMEOUT_MS };
  const response = await (file
    ? sendRequest(`${path}?${new URLSearchParams(body)}`, upload)
    : sendRequest(path, { body, key }));
  const answer = await response.json();
  const record = answer.record ?? answer;
  keys.delete(request);
  const conflict =
    record.conflict ?? state.overview.conflicts.find((item) => item.overruled.id === record.id);
  if (conflict) showToast(describeConflict(conflict), "error");
  else if (record.operator !== body.operator)
    showToast(`${record.operator} had already done this, so nothing was added.`, "warning");
  else if (record.warning) showToast(`${confirmation}. ${record.warning}`, "warning");
  else if (response.status === 202)
    showToast(`${confirmation}. Only this desk holds the record.`, "warning");
  else showToast(confirmation);
  return record;
}

const describeIncident = (incident) =>
  `Incident ${incident.incident} (${incident.location_text}; ${formatStrength(incident)})`;

/** Ask before saving `limits` whose area holds more open alarms than they allow. */
async function confirmExcess(limits, incident) {
  const alarms = await requestJson("api/known-sources/preview/excess", {
    body: { limits, incident },
  });
  if (alarms.length === 0) return;
  const lines = [
    `${limits.name} allows ${formatCount(limits.source_count, "source")} at once, but its area has more, so it would quiet none of these:`,
    ...alarms.map(describeIncident),
    'Cancel to make the area smaller, or to raise "Sources at once".',
  ];
  await requireConfirmation("Save without quieting them", lines.join("\n"));
}

/**
 * Ask before `limits` quiet any open alarm but `incidentId`, and those that the `edited` known
 * source explains. Return the field `covers`.
 */
async function confirmCoverage(limits, incidentId, edited) {
  const covered = await requestJson("api/known-sources/preview", { body: { limits } });
  const others = covered.filter(
    (item) =>
      !findIncident(incidentId, [item]) && !(edited && item.known_source === edited.limits.name),
  );
  if (others.length === 0) return {};
  const question = `Quiet ${formatCount(others.length, "open alarm")}`;
  const lines = [`${limits.name} would explain:`, ...others.map(describeIncident)];
  if (!(await requireConfirmation(question, lines.join("\n"), "Save without that"))) return {};
  return Object.fromEntries(others.map((item) => [item.incident, item.revision]));
}

/** Return an edit's `limits` and `revision`. It keeps a colleague's changes to other fields. */
async function confirmReplacement(known, draft) {
  let limits = convertDraftToLimits(draft);
  if (draft.baseLimits) limits = mergeLimits(draft.baseLimits, limits, known.limits);
  if (known.revision !== draft.revision) {
    const result = `With your changes it becomes ${describeRegistration(limits)}.`;
    await requireConfirmation("Replace that edit", `${describeConcurrentEdit(known)}\n${result}`);
  }
  return { limits, revision: known.revision };
}

/** The launcher reports the outcome, which the exercise tools then show. */
const postExercise = (body) => sendRequest("api/exercise", { body });

const buildPath = (collection, id, action) =>
  `api/${collection}/${encodeURIComponent(id)}/${action}`;

async function postFile({ incident, file }) {
  const limit = state.site.max_attachment_size;
  if (file.size > limit)
    throw new RequestError(`${file.name} exceeds the limit of ${formatSize(limit)} for a file.`);
  showToast(`Sending ${file.name}…`);
  const path = buildPath("incidents", incident, "attachments");
  return postRecord(path, { name: file.name }, `${file.name} attached`, file);
}

/** Send each of `uploads`. One that fails stops no other, and stays in `unsentFiles`. */
async function sendFiles(uploads) {
  if (!state.operator) await askOperatorName();
  const [errors, warnings] = [[], []];
  for (const upload of uploads) unsentFiles.add(Object.assign(upload, { error: null }));
  for (const upload of uploads) {
    try {
      if (!state.operator) throw new RequestError("enter your name first.");
      const { warning } = await postFile(upload);
      if (warning) warnings.push(`${upload.file.name} attached. ${warning}`);
      unsentFiles.delete(upload);
    } catch (error) {
      upload.error = describeFailure(error);
      errors.push(describeUpload(upload));
    }
    notifyChange();
  }
  const problems = [...errors, ...warnings].join(" ");
  if (problems) showToast(problems, errors.length > 0 ? "error" : "warning");
}

export const actions = {
  signIn({ token }) {
    storeToken(token.trim() || token);
    reloadPage();
  },
  async signOut() {
    const lines = describeUnsentInput();
    if (lines.length > 0)
      await requireConfirmation("Discard and sign out", ["Not sent:", ...lines].join("\n"));
    unsentFiles.clear();
    await signOut();
  },
  changeOperator: askOperatorName,
  async setOperator({ operator }) {
    const dialog = document.getElementById("operator-dialog");
    const message = dialog.querySelector(".error");
    try {
      if (!operator.trim()) throw new RequestError("Enter your name.");
      await storeOperator(operator.trim());
      message.textContent = "";
      dialog.querySelector("form").reset();
      dialog.close();
    } catch (error) {
      message.textContent = describeFailure(error);
    }
  },
  openPeer: ({ url }) => openPeer(url),
  acknowledge({ id }) {
    const { revision } = getSeenIncident(id);
    const path = buildPath("incidents", id, "acknowledge");
    return postRecord(path, { revision }, `Incident ${id} acknowledged`);
  },
  acknowledgeOutage: ({ regions }) =>
    postRecord("api/outages/acknowledge", { regions: JSON.parse(regions) }, "Outage acknowledged"),
  async respond({ id, text, response }) {
    if (!response) return postRecord(buildPath("incidents", id, "notes"), { text }, "Note saved");
    const incident = getSeenIncident(id);
    const subject = describeIncident(incident);
    const fields = { text, revision: incident.revision };
    if (response === "accept") {
      await requireConfirmation("Accept as background", `${subject} ${ACCEPTANCE_EFFECT}`);
      return postRecord(buildPath("incidents", id, "accept"), fields, "Acceptance recorded");
    }
    const label = DISPOSITION_LABELS[response];
    const draftKey = `finding:${incident.incident}`;
    const [draft, finding] = [getDraft(draftKey), readFinding(incident, response)];
    if (response !== "threat") {
      const details = describeFinding(finding) || (response === "resolved" && describeFinding(incident));
      const effect = `will be recorded as "${label}" (${details || "no cause stated"}), and all recipients will be told to stand down.`;
      await requireConfirmation("Issue the all-clear", `${subject} ${effect}`);
    }
    const path = buildPath("incidents", id, "disposition");
    await postRecord(path, { ...fields, ...finding, disposition: response }, `Recorded: ${label}`);
    if (getDraft(draftKey) === draft) deleteDraft(draftKey);
  },
  async dispatch({ id, patrol: typedCallSign, text }) {
    const patrol = typedCallSign?.trim() || suggestCallSign(getSeenIncident(id));
    const path = buildPath("incidents", id, "dispatches");
    await postRecord(path, { patrol, text }, `Link created for ${patrol}`);
    if (typedCallSign && getDraft(`dispatch:${id}`).patrol === typedCallSign)
      updateDraft(`dispatch:${id}`, { patrol: "" });
    location.hash = `#/dispatch/${id}`;
  },
  async endDispatch({ path, patrol }) {
    await requireConfirmation("End the link", `${patrol} will no longer see this incident.`);
    await postRecord(`${path}/end`, {}, `The link of ${patrol} has ended`);
  },
  attach({ id, files }) {
    const isSameFile = (first, second) =>
      ["name", "size", "lastModified"].every((field) => first[field] === second[field]);
    const findUpload = (file) =>
      [...unsentFiles].find((item) => item.incident === id && isSameFile(item.file, file));
    const uploads = files.map(
      (file) => findUpload(file) ?? { key: crypto.randomUUID(), incident: id, file },
    );
    return sendFiles(uploads.filter(({ error }) => error !== null));
  },
  resendFile: ({ upload }) => sendFiles([...unsentFiles].filter(({ key }) => key === upload)),
  discardFile({ upload }) {
    unsentFiles.delete([...unsentFiles].find(({ key }) => key === upload));
  },
  async acceptUnverified({ id, location_text, text }) {
    const consequence = `The unverified area at ${location_text} ${ACCEPTANCE_EFFECT}`;
    await requireConfirmation("Accept as background", consequence);
    await postRecord(buildPath("unverified", id, "accept"), { text }, "Acceptance recorded");
  },
  async revokeAcceptance({ id, location }) {
    const consequence = `What stands at ${location} will no longer count as background, and may raise an alarm. To accept it again, you need a survey's finding.`;
    await requireConfirmation("Revoke the acceptance", consequence);
    await postRecord(buildPath("acceptances", id, "revoke"), {}, "Revocation recorded");
  },
  acknowledgeConflict: ({ id }) =>
    postRecord(buildPath("conflicts", id, "acknowledge"), {}, "Dismissed"),
  discardText: ({ draft }) => deleteDraft(draft),
  async saveKnownSource({ id }) {
    const key = getKnownSourceDraftKey();
    const draft = getDraft(key);
    const fields = id
      ? await confirmReplacement(findKnownSource(id), draft)
      : { limits: convertDraftToLimits(draft) };
    const { limits } = fields;
    if (limits.expires_at <= getUnixTime())
      throw new RequestError(`"Valid until", ${formatDateTime(limits.expires_at)}, is in the past.`);
    if (!id && findIncident(draft.incident))
      Object.assign(fields, { incident: draft.incident, revision: draft.revision });
    await confirmExcess(limits, fields.incident);
    fields.covers = await confirmCoverage(limits, fields.incident, findKnownSource(id));
    const path = `api/known-sources${id ? `/${encodeURIComponent(id)}` : ""}`;
    const confirmation = `${limits.name} ${id ? "updated" : "registered"}`;
    const record = await postRecord(path, fields, confirmation).catch((error) => {
      // The refusal tells the operator what changed, so her next attempt covers that.
      const incident = error.body?.incident;
      if (incident && findIncident(draft.incident, [incident]))
        updateDraft(key, { revision: incident.revision });
      throw error;
    });
    const latest = getDraft(key, () => draft);
    deleteDraft(key);
    const knownId = record.subject || record.id;
    const hasUnsentChanges = latest !== draft;
    if (hasUnsentChanges) {
      const base = { incident: null, revision: record.id, baseLimits: record.limits };
      updateDraft(`edit:${knownId}`, { ...latest, ...base });
      showToast(`${confirmation}, without your changes since. Save again for those.`, "warning");
    }
    if (key === getKnownSourceDraftKey())
      location.hash = hasUnsentChanges ? `#/edit/${knownId}` : "#/known";
  },
  discardDraft() {
    deleteDraft(getKnownSourceDraftKey());
    location.hash = "#/known";
  },
  async revokeKnownSource({ id, name }) {
    const consequence = `Alarms of ${name} will sound again, unless another known source was set to explain them.`;
    await requireConfirmation("Revoke the registration", consequence);
    await postRecord(buildPath("known-sources", id, "revoke"), {}, `${name} revoked`);
  },
  closeInspection: ({ id, text, isNote }) =>
    isNote
      ? postRecord(buildPath("inspections", id, "notes"), { text }, "Note saved")
      : postRecord(buildPath("inspections", id, "close"), { text }, "Finding saved"),
  signHandover: ({ text }) => postRecord("api/handover", { text }, "Handover signed"),
  async downloadPackage({ id }) {
    showToast("Fetching the readings over the radio. This can take two minutes.", "warning");
    const path = buildPath("incidents", id, "package");
    const response = await actions.download({ path, name: `incident-${id}.zip` });
    if (response.headers.has("X-Omission-Count"))
      showToast("The package is incomplete. Its report says what is missing.", "error");
    else showToast(`The package of incident ${id} is saved`);
  },
  async download({ path, name }) {
    const response = await sendRequest(path, { timeoutMs: TRANSFER_TIMEOUT_MS });
    const href = URL.createObjectURL(await response.blob());
    if (INCOMPLETE_HEADERS.some((header) => response.headers.has(header)))
      name = `incomplete-${name}`;
    Object.assign(document.createElement("a"), { href, download: name }).click();
    URL.revokeObjectURL(href);
    return response;
  },
  async copy({ text, name = text }) {
    await navigator.clipboard.writeText(text);
    showToast(`Copied ${name}`);
  },
  silenceDisconnection() {
    state.isDisconnectionSilenced = true;
  },
  listIncidents({ count }) {
    state.listedIncidentCount = Number(count);
  },
  toggleLayer({ layer }) {
    if (!state.hiddenLayers.delete(layer)) state.hiddenLayers.add(layer);
  },
  selectTool({ tool }) {
    state.tool = state.tool === tool ? null : tool;
  },
  selectStrength({ strength }) {
    state.exerciseStrengthCps = Number(strength);
  },
  selectKind({ kind }) {
    state.exerciseKind = kind;
  },
  stopShower: () => postExercise({ action: "stop_shower" }),
  killNode: ({ name }) => postExercise({ action: "kill_node", name }),
  async clickMap({ x_m, y_m, region }) {
    const { tool } = state;
    const draftKey = getKnownSourceDraftKey();
    state.tool = null;
    notifyChange();
    if (tool === "plant_source") {
      const strength_cps = state.exerciseStrengthCps ?? state.site.target_strength_cps;
      await postExercise({ action: tool, x_m, y_m, strength_cps, kind: state.exerciseKind });
    } else if (tool === "remove_source" || tool === "start_shower") {
      await postExercise({ action: tool, x_m, y_m });
    } else if (draftKey && tool === null) {
      addDraftPoint(draftKey, x_m, y_m);
    } else if (region >= 0) {
      location.hash = `#/region/${region}`;
      if (tool !== "kill_node") return;
      const { leader } = await requestJson(`api/regions/${region}`);
      if (leader === null) throw new RequestError(`Region ${region} has no leader.`);
      await actions.killNode({ name: leader });
    }
  },
};
