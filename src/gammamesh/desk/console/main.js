// Start-up, routing, event delegation and rendering.

import { actions, describeFailure, showToast } from "./actions.js";
import { requestJson } from "./api.js";
import { updateChildren } from "./dom.js";
import { MapView } from "./map/view.js";
import { enableSound, setSound } from "./sound.js";
import { changes, expireVerdicts, followOverview, notifyChange, sleep, state } from "./state.js";
import { renderBanner, summarizeSite } from "./views/banner.js";
import { renderHandover } from "./views/handover.js";
import { renderHealth } from "./views/health.js";
import { renderHistory } from "./views/history.js";
import { renderIncident, renderReport } from "./views/incident.js";
import { renderKnownSources } from "./views/known-sources.js";
import { renderMapControls } from "./views/map-controls.js";
import { renderQueue } from "./views/queue.js";
import { renderRegion } from "./views/region.js";
import { renderTopBar } from "./views/top-bar.js";

const PANELS = {
  map: renderQueue,
  incident: renderIncident,
  region: renderRegion,
  known: renderKnownSources,
};
const PAGES = {
  health: renderHealth,
  history: renderHistory,
  handover: renderHandover,
  report: renderReport,
};
const getElement = (id) => document.getElementById(id);
let map = null;

function render() {
  const summary = summarizeSite();
  document.title = `${summary.title} · ${state.site?.name ?? "gammamesh"}`;
  document.body.dataset.status = summary.status;
  setSound(summary.sound);
  updateChildren(getElement("banner"), renderBanner(summary));
  if (state.overview === null) return;
  const { view, id } = state.route;
  updateChildren(getElement("top-bar"), renderTopBar());
  updateChildren(getElement("panel"), PANELS[view]?.(id));
  updateChildren(getElement("page"), PAGES[view]?.(id));
  getElement("page").hidden = !(view in PAGES);
  getElement("map").inert = view in PAGES;
  updateChildren(getElement("map-controls"), renderMapControls());
  map.update();
}

function adoptRoute() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", "#/map");
    if (state.site || getElement("sign-in").open) location.reload();
  }
  const [, view, id] = location.hash.match(/^#\/(\w+)(?:\/([\w.-]+))?$/) ?? [];
  state.route = Object.hasOwn({ ...PANELS, ...PAGES }, view) ? { view, id } : { view: "map" };
  state.pickedPosition = null;
  getElement("panel").scrollTop = getElement("page").scrollTop = 0;
  notifyChange();
}

async function runAction(name, parameters) {
  try {
    await actions[name](parameters);
    return true;
  } catch (error) {
    showToast(describeFailure(error), "error");
    return false;
  } finally {
    notifyChange();
  }
}

function attachListeners() {
  changes.addEventListener("change", render);
  addEventListener("hashchange", adoptRoute);
  for (const type of ["click", "keydown"]) addEventListener(type, () => enableSound(notifyChange));
  addEventListener("click", ({ target }) => {
    const dataset = target.closest("[data-action]")?.dataset;
    if (dataset) runAction(dataset.action, { ...dataset });
  });
  addEventListener("submit", async (event) => {
    const form = event.target;
    if (!form.dataset.submit) return;
    event.preventDefault();
    const fields = Object.fromEntries(new FormData(form, event.submitter));
    if (await runAction(form.dataset.submit, fields)) form.reset();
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

/** Return false if the desk refuses the token. */
async function loadSite() {
  while (sessionStorage.getItem("token")) {
    try {
      const [site, session] = await Promise.all(
        ["api/site", "api/session"].map((path) => requestJson(path)),
      );
      Object.assign(state, { site, isOperator: session.role === "operator" });
      return true;
    } catch (error) {
      if (error.status === 401) break;
      await sleep(1000);
    }
  }
  return false;
}

attachListeners();
adoptRoute();
if (await loadSite()) {
  map = new MapView(getElement("map"), (position) => runAction("clickMap", position));
  Object.assign(actions, {
    zoomMap: ({ factor }) => map.zoomBy(Number(factor)),
    fitMap: () => map.fitSite(),
    locate: ({ x, y }) => map.focusOn(Number(x), Number(y)),
  });
  // Browsers count a click on the link that opened this page as permission to play sound.
  enableSound(notifyChange);
  await followOverview();
}
const signIn = getElement("sign-in");
if (sessionStorage.getItem("token"))
  signIn.querySelector(".error").textContent = "The desk refused the token.";
signIn.addEventListener("cancel", (event) => event.preventDefault());
signIn.showModal();
