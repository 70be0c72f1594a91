// Navigation, the exercise mark, the sound's state, the operator's name and the clock.

import { html } from "../dom.js";
import { formatTime } from "../format.js";
import { isSoundEnabled } from "../sound.js";
import { getUnixTime, state } from "../state.js";
import { renderIcon } from "./parts.js";

const { a, button, img, nav, span, strong, time } = html;
const TABS = {
  map: "Map",
  health: "Health",
  known: "Known sources",
  history: "History",
  handover: "Handover",
};

export function renderTopBar() {
  const { site, overview, route } = state;
  const currentTab = route.view in TABS ? route.view : "map";
  const faultCount =
    overview.problems.length + overview.inspections.length + overview.health.impaired_nodes.length;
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
    isSoundEnabled()
      ? span({ class: "sound muted", "data-key": "sound" }, renderIcon("sound"), "Sound on")
      : button(
          { class: "sound off", "data-key": "sound" },
          renderIcon("muted"),
          "Sound is off: click here",
        ),
    state.isOperator
      ? button(
          { class: "plain", "data-action": "changeOperator", title: "Change the operator" },
          state.operator ?? "Enter your name",
        )
      : span({ class: "muted" }, "View only"),
    button({ class: "plain muted", "data-action": "signOut" }, "Sign out"),
    time(formatTime(getUnixTime())),
  ];
}
