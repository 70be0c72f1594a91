// What buttons (data-action), forms (data-submit) and map clicks do.

import { requestJson, RequestError, sendRequest } from "./api.js";
import { getUnixTime, notifyChange, state } from "./state.js";

const TOAST_DURATION_MS = 5000;
const operatorDialog = document.getElementById("operator-dialog");
const unconfirmedKeys = new Map();
let toastTimer;

export function showToast(text, kind = "info") {
  const toast = document.getElementById("toast");
  toast.textContent = text;
  toast.className = kind;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (toast.textContent = ""), TOAST_DURATION_MS);
}

export function describeFailure(error) {
  if (error instanceof RequestError) return `Not done: ${error.message}`;
  return "The desk did not answer, so this may not be saved. Try again.";
}

/** Return the value of the button that closed `dialog`. Unlike confirm(), it stops no update. */
async function showDialog(dialog) {
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  return dialog.returnValue;
}

const askOperatorName = () => showDialog(operatorDialog);

async function confirmAllClear(id, disposition) {
  const dialog = document.getElementById("all-clear-dialog");
  dialog.querySelector("p").textContent =
    `Incident ${id} will be recorded as "${disposition}", and all recipients will be told to stand down.`;
  if ((await showDialog(dialog)) !== "confirm") throw new RequestError("cancelled");
}

/** Post a record. A retry of an unconfirmed request reuses its key, so it is stored once. */
async function postRecord(path, fields, confirmation) {
  if (!state.operator) await askOperatorName();
  if (!state.operator) throw new RequestError("an operator's name is required");
  const body = { operator: state.operator, ...fields };
  const request = JSON.stringify([path, body]);
  if (!unconfirmedKeys.has(request)) unconfirmedKeys.set(request, crypto.randomUUID());
  await sendRequest(path, { body, key: unconfirmedKeys.get(request) });
  unconfirmedKeys.delete(request);
  showToast(confirmation);
}

async function postExercise(body, confirmation) {
  await sendRequest("api/exercise", { body });
  showToast(`Exercise: ${confirmation}`);
}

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
    operatorDialog.close();
  },
  async acknowledge({ ids }) {
    for (const id of ids.split(" ")) {
      await postRecord(`api/incidents/${id}/acknowledge`, {}, `Incident ${id} acknowledged`);
    }
  },
  async respond({ id, text, disposition }) {
    const path = `api/incidents/${id}`;
    if (!disposition) return postRecord(`${path}/notes`, { text }, "Note saved");
    if (disposition !== "threat") await confirmAllClear(id, disposition);
    await postRecord(`${path}/disposition`, { text, disposition }, `Recorded as ${disposition}`);
  },
  async registerKnownSource({ name, duration_h, ...numbers }) {
    const limits = { name, expires_at: Math.round(getUnixTime() + duration_h * 3600) };
    for (const [field, value] of Object.entries(numbers)) limits[field] = Number(value);
    await postRecord("api/known-sources", { limits }, `${name} registered`);
    state.pickedPosition = null;
    location.hash = "#/known";
  },
  revokeKnownSource: ({ id }) => postRecord(`api/known-sources/${id}/revoke`, {}, "Revoked"),
  closeInspection: ({ id, text }) => postRecord(`api/inspections/${id}/close`, { text }, "Closed"),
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
  killNode: ({ name }) => postExercise({ action: "kill_node", name }, `${name} killed`),
  async clickMap({ x_m, y_m, region }) {
    const { tool } = state;
    state.tool = null;
    notifyChange();
    if (tool === "plant_source") {
      const strength_cps = state.exerciseStrengthCps ?? state.site.target_strength_cps;
      await postExercise({ action: tool, x_m, y_m, strength_cps }, "source planted");
    } else if (tool === "start_shower") {
      await postExercise({ action: tool, x_m, y_m }, "shower started");
    } else if (state.route.view === "known" && tool === null) {
      state.pickedPosition = { x_m, y_m };
    } else if (region >= 0) {
      location.hash = `#/region/${region}`;
      if (tool !== "kill_node") return;
      const { leader } = await requestJson(`api/regions/${region}`);
      if (leader === null) throw new RequestError(`region ${region} has no leader`);
      await actions.killNode({ name: leader });
    }
  },
};
