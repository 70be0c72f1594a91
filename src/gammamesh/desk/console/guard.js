// Makes a click act only on what the operator saw. A control with `data-guard` ignores clicks for
// one reaction time after an update has put it where it is, and the second click of a double click.

export const REACTION_TIME_MS = 1000;
const MAX_SHIFT_PX = 10;

const unlockTimes = new WeakMap();
const isLocked = (control) => performance.now() < unlockTimes.get(control);

const showLock = (control) => (control.ariaDisabled = isLocked(control) ? "true" : null);

export function lockControl(control, durationMs = REACTION_TIME_MS) {
  if (!("guard" in control.dataset)) return;
  unlockTimes.set(control, performance.now() + durationMs);
  showLock(control);
  if (durationMs < Infinity) setTimeout(showLock, durationMs + 10, control);
}

function measureControls() {
  return [...document.querySelectorAll("[data-guard]")].map((control) => {
    const { x, y } = control.getBoundingClientRect();
    return [control, { x, y, subject: control.dataset.guard }];
  });
}

/** Run `updatePage`, then lock each control that appeared, moved or got another `data-guard`. */
export function guardUpdate(updatePage) {
  const earlier = new Map(measureControls());
  updatePage();
  for (const [control, after] of measureControls()) {
    const before = earlier.get(control);
    const isUnchanged =
      before?.subject === after.subject &&
      Math.hypot(before.x - after.x, before.y - after.y) <= MAX_SHIFT_PX;
    if (!isUnchanged && unlockTimes.get(control) !== Infinity) lockControl(control);
    showLock(control);
  }
}

/** A capturing listener, so that it also stops a click from submitting a form. */
export function rejectUnintendedClick(event) {
  const control = event.target.closest("[data-guard], dialog button");
  if (control && (isLocked(control) || event.detail > 1)) {
    event.preventDefault();
    event.stopPropagation();
  }
}
