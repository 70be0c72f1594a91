// What buttons (data-action), forms (data-submit) and map clicks do.

import { requestJson, RequestError, sendRequest } from "./api.js";
import { requireConfirmation, showDialog, showToast } from "./dialogs.js";
import { deleteDraft, getDraft, updateDraft } from "./drafts.js";
import { formatStrength } from "./format.js";
import {
  addDraftPoint,
  convertDraftToLimits,
  getKnownSourceDraftKey,
} from "./known-source-draft.js";
import { getSeenIncident, notifyChange, state } from "./state.js";
import { DISPOSITION_LABELS } from "./views/parts.js";

const ACCEPTANCE_EFFECT =
  "will count as background and will no longer be reported. Do this only after a survey. You can revoke it under Known sources.";
const unconfirmedKeys = new Map();

export function describeFailure(error) {
  if (error instanceof RequestError) return `Not done: ${error.message}`;
  return "The desk did not answer, so this may not be saved. Try again.";
}

const askOperatorName = () => showDialog("operator-dialog");

/** Post a record. A retry of an unconfirmed request reuses its key, so it is stored once. */
async function postRecord(path, fields, confirmation) {
  if (!state.operator) await askOperatorName();
  if (!state.operator) throw new RequestError("Enter your name first.");
  const body = { operator: state.operator, ...fields };
  const request = JSON.stringify([path, body]);
  if (!unconfirmedKeys.has(request)) unconfirmedKeys.set(request, crypto.randomUUID());
  const { status } = await sendRequest(path, { body, key: unconfirmedKeys.get(request) });
  unconfirmedKeys.delete(request);
  if (status === 202) showToast(`${confirmation}. Only this desk holds the record.`, "warning");
  else showToast(confirmation);
}

/** The launcher reports the outcome, which the exercise tools then show. */
const postExercise = (body) => sendRequest("api/exercise", { body });

const buildPath = (collection, id, action) =>
  `api/${collection}/${encodeURIComponent(id)}/${action}`;

export const actions = {
  signIn({ token }) {
    sessionStorage.setItem("token", token.trim());
    location.reload();
  },
  signOut() {
    sessionStorage.clear();
    location.reload();
  },
  changeOperator: askOperatorName,
  setOperator({ operator }) {
    state.operator = operator.trim();
    sessionStorage.setItem("operator", state.operator);
    document.getElementById("operator-dialog").close();
  },
  /** The desks of a site accept the same tokens. A fragment is never sent to a server. */
  openPeer({ url }) {
    const fragment = new URLSearchParams({ token: sessionStorage.getItem("token") });
    window.open(`${url}#${fragment}`, "_blank", "noopener");
  },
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
    const subject = `Incident ${id} (${incident.location_text}; ${formatStrength(incident)})`;
    const fields = { text, revision: incident.revision };
    if (response === "accept") {
      await requireConfirmation("Accept as background", `${subject} ${ACCEPTANCE_EFFECT}`);
      return postRecord(buildPath("incidents", id, "accept"), fields, "Acceptance recorded");
    }
    const label = DISPOSITION_LABELS[response];
    if (response !== "threat") {
      const effect = `will be recorded as "${label}", and all recipients will be told to stand down.`;
      await requireConfirmation("Issue the all-clear", `${subject} ${effect}`);
    }
    const path = buildPath("incidents", id, "disposition");
    return postRecord(path, { ...fields, disposition: response }, `Recorded: ${label}`);
  },
  async acceptUnverified({ id, location_text, text }) {
    const consequence = `Whatever is now at ${location_text} ${ACCEPTANCE_EFFECT}`;
    await requireConfirmation("Accept as background", consequence);
    await postRecord(buildPath("unverified", id, "accept"), { text }, "Acceptance recorded");
  },
  revokeAcceptance: ({ id }) =>
    postRecord(buildPath("acceptances", id, "revoke"), {}, "Revocation recorded"),
  async saveKnownSource({ id }) {
    const key = getKnownSourceDraftKey();
    const draft = getDraft(key);
    const limits = convertDraftToLimits(draft);
    const path = `api/known-sources${id ? `/${encodeURIComponent(id)}` : ""}`;
    const fields = { limits, incident: draft.incident, revision: draft.revision };
    try {
      await postRecord(path, fields, `${limits.name} ${id ? "updated" : "registered"}`);
    } catch (error) {
      // The refusal tells the operator what changed, so her next attempt covers that.
      if (error.body?.incident) updateDraft(key, { revision: error.body.incident.revision });
      throw error;
    }
    location.hash = "#/known";
  },
  discardDraft() {
    deleteDraft(getKnownSourceDraftKey());
    location.hash = "#/known";
  },
  revokeKnownSource: ({ id, name }) =>
    postRecord(buildPath("known-sources", id, "revoke"), {}, `${name} revoked`),
  closeInspection: ({ id, text }) =>
    postRecord(buildPath("inspections", id, "close"), { text }, "Finding saved"),
  signHandover: ({ text }) => postRecord("api/handover", { text }, "Handover signed"),
  async download({ path, name }) {
    const href = URL.createObjectURL(await (await sendRequest(path)).blob());
    Object.assign(document.createElement("a"), { href, download: name }).click();
    URL.revokeObjectURL(href);
  },
  async copy({ text }) {
    await navigator.clipboard.writeText(text);
    showToast(`Copied ${text}`);
  },
  print: () => window.print(),
  silenceDisconnection() {
    state.isDisconnectionSilenced = true;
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
  stopShower: () => postExercise({ action: "stop_shower" }),
  killNode: ({ name }) => postExercise({ action: "kill_node", name }),
  async clickMap({ x_m, y_m, region }) {
    const { tool } = state;
    const draftKey = getKnownSourceDraftKey();
    state.tool = null;
    notifyChange();
    if (tool === "plant_source") {
      const strength_cps = state.exerciseStrengthCps ?? state.site.target_strength_cps;
      await postExercise({ action: tool, x_m, y_m, strength_cps });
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
