// Start-up, routing, event delegation and rendering.

import { actions, describeFailure, forgetUnconfirmedKeys } from "./actions.js";
import { requestJson } from "./api.js";
import { getSound } from "./attention.js";
import { Cancellation, showToast } from "./dialogs.js";
import { updateChildren } from "./dom.js";
import { clearDraftDefaults, finishDraft, getDraft, restoreDrafts, saveInput } from "./drafts.js";
import { guardUpdate, lockControl, rejectUnintendedClick } from "./guard.js";
import { MapView } from "./map/view.js";
import {
  adoptOpenerSession,
  clearSession,
  finishSignOut,
  hasPendingSignOut,
  hasToken,
  loadSession,
  repeatSignOut,
  startSession,
  storeToken,
} from "./session.js";
import { enableSound, setSound } from "./sound.js";
import { changes, expireVerdicts, followOverview, notifyChange, sleep, state } from "./state.js";
import { confirmUnloadIf, reloadPage } from "./unload.js";
import { describeUnsentInput } from "./unsent.js";
import { renderBanner, summarizeSite } from "./views/banner.js";
import { renderHandover } from "./views/handover.js";
import { renderHealth } from "./views/health.js";
import { renderHistory } from "./views/history.js";
import { renderDispatch, renderIncident } from "./views/incident.js";
import { renderKnownSourceEditor, renderRegistration } from "./views/known-source-form.js";
import { renderKnownSources } from "./views/known-sources.js";
import { renderMapControls } from "./views/map-controls.js";
import { renderQueue } from "./views/queue.js";
import { describeConflict, listConflicts } from "./views/records.js";
import { renderRegion } from "./views/region.js";
import { renderReport } from "./views/report.js";
import { renderTopBar } from "./views/top-bar.js";

const PANELS = {
  map: renderQueue,
  incident: renderIncident,
  dispatch: renderDispatch,
  region: renderRegion,
  known: renderKnownSources,
  register: renderRegistration,
  edit: renderKnownSourceEditor,
};
const PAGES = {
  health: renderHealth,
  history: renderHistory,
  handover: renderHandover,
  report: renderReport,
};
const VIEWS_WITH_ID = ["incident", "dispatch", "region", "edit", "report"];
const getElement = (id) => document.getElementById(id);
const announcedConflictIds = new Set();
let map = null;

function render() {
  setSound(getSound());
  if (state.overview !== null) announceConflicts();
  if (state.signOutStage) showSignIn();
  guardUpdate(updatePage);
}

/** This replaces the toast that confirmed the operator's own record before it was overruled. */
function announceConflicts() {
  for (const conflict of listConflicts()) {
    if (conflict.overruled.operator !== state.operator || announcedConflictIds.has(conflict.id))
      continue;
    announcedConflictIds.add(conflict.id);
    showToast(describeConflict(conflict), "error");
  }
}

function updatePage() {
  const summary = summarizeSite();
  document.title = `${summary.title} · ${state.site?.name ?? "gammamesh"}`;
  document.body.dataset.status = summary.status;
  updateChildren(getElement("banner"), renderBanner(summary));
  if (state.signOutStage)
    for (const element of document.querySelectorAll("#top-bar, main")) element.replaceChildren();
  if (state.overview === null || state.signOutStage) return;
  document.querySelector("main").hidden = state.isRefused;
  if (state.isRefused) {
    for (const id of ["top-bar", "panel", "page"]) updateChildren(getElement(id));
    return;
  }
  const { view, id } = state.route;
  updateChildren(getElement("top-bar"), renderTopBar());
  updateChildren(getElement("panel"), PANELS[view]?.(id));
  updateChildren(getElement("page"), PAGES[view]?.(id));
  getElement("page").hidden = !(view in PAGES);
  getElement("map").inert = view in PAGES;
  updateChildren(getElement("map-controls"), renderMapControls());
  restoreDrafts();
  if (!state.isOperator) disableForms();
  map.update();
}

/** Nobody should type what she cannot send. */
function disableForms() {
  for (const field of document.querySelectorAll("main [data-submit] :is(input, textarea, select)"))
    Object.assign(field, { disabled: true, title: "Your login may only view" });
}

function adoptRoute() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    storeToken(token);
    history.replaceState(null, "", "#/map");
    if (state.site || getElement("sign-in").open) reloadPage();
  }
  const [, view, id] = location.hash.match(/^#\/(\w+)(?:\/([\w.:-]+))?$/) ?? [];
  const isView = Object.hasOwn({ ...PANELS, ...PAGES }, view);
  state.route = isView && (id || !VIEWS_WITH_ID.includes(view)) ? { view, id } : { view: "map" };
  clearDraftDefaults();
  for (const element of document.querySelectorAll("main, #panel, #page")) element.scrollTop = 0;
  // On a phone the panel is below the map, and on a low screen both can be below the banner.
  const { top } = document.querySelector("main").getBoundingClientRect();
  const isPanelView = ["region", "dispatch"].includes(state.route.view);
  if (!isPanelView && state.route.view !== "map" && top > innerHeight * 0.75)
    scrollBy(0, top - innerHeight / 2);
  notifyChange();
  if (isPanelView) getElement("panel").scrollIntoView({ block: "nearest" });
}

/** `controls` ignore clicks while the action runs, and for a reaction time after it. */
async function runAction(name, parameters, controls = [], handleSuccess = () => {}) {
  for (const control of controls) lockControl(control, Infinity);
  try {
    await actions[name](parameters);
    handleSuccess();
  } catch (error) {
    if (error instanceof Cancellation) showToast(error.message);
    else showToast(describeFailure(error), "error");
  } finally {
    for (const control of controls) lockControl(control);
    notifyChange();
  }
}

function attachListeners() {
  changes.addEventListener("change", render);
  addEventListener("hashchange", adoptRoute);
  confirmUnloadIf(() => describeUnsentInput().length > 0);
  for (const type of ["pointerup", "keydown"])
    addEventListener(type, () => enableSound(notifyChange));
  addEventListener("click", rejectUnintendedClick, { capture: true });
  addEventListener("click", (event) => {
    const control = event.target.closest("[data-action]");
    if (!control) return;
    if (control.target) event.preventDefault();
    runAction(control.dataset.action, { ...control.dataset }, [control]);
  });
  addEventListener("change", ({ target }) => {
    if (!target.dataset.change) return;
    runAction(target.dataset.change, { ...target.dataset, files: [...target.files] });
    target.value = "";
  });
  addEventListener("input", (event) => {
    if (event.target.type === "file") return;
    forgetUnconfirmedKeys();
    saveInput(event);
    notifyChange();
  });
  addEventListener("submit", (event) => {
    const form = event.target;
    if (form.method === "dialog") return;
    event.preventDefault();
    const { submit, draft } = form.dataset;
    const fields = Object.fromEntries(new FormData(form, event.submitter));
    const controls = form.querySelectorAll("[data-guard]");
    const submitted = getDraft(draft);
    if (submit) runAction(submit, fields, controls, () => finishDraft(draft, submitted));
  });
  addEventListener("keydown", ({ key }) => {
    if (key === "Escape") runAction("selectTool", { tool: null });
  });
  const expire = () => {
    expireVerdicts();
    notifyChange();
  };
  document.addEventListener("visibilitychange", expire);
  setInterval(expire, 1000);
}

/** Return false if there is no token. */
async function loadSite() {
  while (hasToken()) {
    try {
      await startSession();
      state.site = await requestJson("api/site");
      return true;
    } catch (error) {
      if (error.status === 401) showRefusal(error);
      await sleep(1000);
    }
  }
  return false;
}

/** Ask for a token until `showRefusal(null)`. A second Escape closes any dialog, so it reopens. */
function showSignIn() {
  const dialog = getElement("sign-in");
  dialog.onclose = showSignIn;
  if (!dialog.open && state.signOutStage !== "sending") dialog.showModal();
}

/** A sign-out in another browser leaves this console sounding, since someone may rely on it. */
function showRefusal(error) {
  if (state.signOutStage) return;
  const dialog = getElement("sign-in");
  const signOut = error?.headers?.get("X-Sign-Out");
  if (signOut === "own") {
    clearSession();
    reloadPage();
    return;
  }
  if (error === null) {
    dialog.onclose = null;
    dialog.close();
    return;
  }
  const text = error.body && !signOut ? "The desk refused the token." : error.message;
  dialog.querySelector(".error").textContent = text;
  showSignIn();
}

async function runConsole() {
  await adoptOpenerSession();
  attachListeners();
  adoptRoute();
  const signIn = getElement("sign-in");
  signIn.addEventListener("cancel", (event) => event.preventDefault());
  if (hasPendingSignOut() && !hasToken()) return finishSignOut();
  await repeatSignOut();
  if (await loadSite()) {
    map = new MapView(getElement("viewport"), (position) => runAction("clickMap", position));
    Object.assign(actions, {
      zoomMap: ({ factor }) => map.zoomBy(Number(factor)),
      fitMap: () => map.fitSite(),
      locate({ x, y }) {
        if (state.route.view in PAGES) {
          history.pushState(null, "", "#/map");
          adoptRoute();
        }
        map.focusOn(Number(x), Number(y));
        document.querySelector("main").scrollTop = 0;
      },
    });
    // Browsers count a click on the link that opened this page as permission to play sound.
    enableSound(notifyChange);
    await followOverview(showRefusal, loadSession);
  }
  showSignIn();
}

await runConsole();
