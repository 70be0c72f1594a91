// Navigation, the exercise mark, the sound's state, the operator's name and the clock.

import { html } from "../dom.js";
import { formatTime } from "../format.js";
import { isSoundEnabled } from "../sound.js";
import { getUnixTime, state } from "../state.js";
import { renderIcon, renderPeerLink } from "./parts.js";

const { a, button, img, nav, span, strong, time } = html;
const TABS = {
  map: "Map",
  health: "Health",
  known: "Known sources",
  history: "History",
  handover: "Handover",
};
const PARENT_TABS = { register: "known", edit: "known" };

export function renderTopBar() {
  const { site, overview, route } = state;
  const currentTab = route.view in TABS ? route.view : (PARENT_TABS[route.view] ?? "map");
  const faultCount =
    overview.problems.length +
    overview.inspections.length +
    overview.health.impaired_nodes.length +
    state.regions.filter((region) => region.is_unwatched).length;
  const renderTab = ([view, label]) =>
    a(
      { href: `#/${view}`, "aria-current": view === currentTab && "page" },
      label,
      view === "health" && faultCount > 0 && span({ class: "count" }, faultCount),
    );
  return [
    span(
      { class: "brand" },
      img({ src: "icon.svg", alt: "" }),
      strong(site.name),
      span({ class: "muted" }, `desk ${site.desk}`),
    ),
    nav(Object.entries(TABS).map(renderTab)),
    site.is_exercise && span({ class: "exercise-mark", "data-key": "exercise" }, "Exercise"),
    overview.peers.map((peer) =>
      ((state.isConnected ? null : state.peerAnswers.get(peer.url)) ?? peer.is_reachable)
        ? renderPeerLink(peer, "Other desk", "peer muted")
        : renderPeerLink(peer, "Other desk is down", "peer warning"),
    ),
    isSoundEnabled()
      ? span(
          { class: "sound muted", "data-key": "sound" },
          renderIcon("sound"),
          span({ class: "label" }, "Sound on"),
        )
      : button(
          { class: "sound off", "data-key": "sound" },
          renderIcon("muted"),
          "Sound is off: click here",
        ),
    renderOperator(),
    button({ class: "plain muted", "data-action": "signOut", "data-key": "sign-out" }, "Sign out"),
    time(formatTime(getUnixTime())),
  ];
}

function renderOperator() {
  const { isOperator, hasPersonalLogin, operator } = state;
  if (isOperator && !hasPersonalLogin)
    return button(
      { class: "plain operator", "data-action": "changeOperator", title: "Change the operator" },
      operator ?? "Enter your name",
    );
  const role = state.needsLogin ? "View only: to act, use your own login" : "View only";
  const texts = [hasPersonalLogin && operator, !isOperator && role];
  return span({ class: "operator", "data-key": "operator" }, texts.filter(Boolean).join(" · "));
}
