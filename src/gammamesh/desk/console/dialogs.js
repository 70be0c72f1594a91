// Modal questions and the toast. Unlike confirm(), they stop neither updates nor sound.

import { RequestError } from "./api.js";

const TOAST_DURATIONS_MS = { info: 5000, warning: 10_000, error: 20_000 };
let toastTimer;

export class Cancellation extends Error {}

export function showToast(text, kind = "info") {
  const toast = document.getElementById("toast");
  toast.textContent = text;
  toast.className = kind;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (toast.textContent = ""), TOAST_DURATIONS_MS[kind]);
}

/** Return the value of the button that closed the dialog `id`. */
export async function showDialog(id) {
  const dialog = document.getElementById(id);
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  return dialog.returnValue;
}

/**
 * Ask about `action`, which labels both the question and its button. Throw if the operator cancels.
 * Return false if she chooses the button `alternative` instead.
 */
export async function requireConfirmation(action, consequence, alternative = "") {
  const dialog = document.getElementById("confirmation-dialog");
  if (dialog.open) throw new RequestError("Another question is open. Answer it, and try again.");
  dialog.querySelector("h1").textContent = `${action}?`;
  dialog.querySelector("p").textContent = consequence;
  dialog.querySelector("[value=confirm]").textContent = action;
  const alternativeButton = dialog.querySelector("[value=alternative]");
  Object.assign(alternativeButton, { textContent: alternative, hidden: !alternative });
  const answer = await showDialog(dialog.id);
  if (!["confirm", "alternative"].includes(answer)) throw new Cancellation("You cancelled it.");
  return answer === "confirm";
}
