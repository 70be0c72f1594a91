// Unsent input of each `form[data-draft]`. It survives navigation and a reload of the tab.

const STORAGE_KEY = "drafts";
const edited = new Map(JSON.parse(sessionStorage.getItem(STORAGE_KEY)));
const defaults = new Map();

const storeDrafts = () => sessionStorage.setItem(STORAGE_KEY, JSON.stringify([...edited]));

/** Return the form's values. `createDefaults` runs once a visit, so updates do not alter them. */
export function getDraft(key, createDefaults) {
  if (createDefaults && !defaults.has(key)) defaults.set(key, createDefaults());
  return edited.get(key) ?? defaults.get(key) ?? {};
}

export const clearDraftDefaults = () => defaults.clear();

export function updateDraft(key, values) {
  edited.set(key, { ...getDraft(key), ...values });
  storeDrafts();
}

export function deleteDraft(key) {
  edited.delete(key);
  defaults.delete(key);
  storeDrafts();
}

export const isEdited = (key) => edited.has(key);

/** Return `[key, draft]` for each form in which the operator has typed a text or a name. */
export const listUnsentDrafts = () =>
  [...edited].filter(([key, draft]) => key !== "search" && (draft.text ?? draft.name)?.trim());

/** Remove what was `submitted` from a draft, and keep what has been typed since. */
export function finishDraft(key, submitted) {
  if (edited.get(key)?.text === undefined) return;
  const [text, sentText] = [edited.get(key).text, submitted.text ?? ""];
  const unsentText = text.startsWith(sentText) ? text.slice(sentText.length).trimStart() : text;
  if (unsentText) updateDraft(key, { text: unsentText });
  else deleteDraft(key);
}

/** Append the text of the draft `sourceKey`, whose form no longer exists, to that of `key`. */
export function moveDraftText(sourceKey, key) {
  if (!edited.has(sourceKey)) return;
  const texts = [getDraft(key).text, getDraft(sourceKey).text];
  deleteDraft(sourceKey);
  updateDraft(key, { text: texts.filter(Boolean).join("\n") });
}

export function saveInput({ target }) {
  const key = target.form?.dataset.draft;
  const value = target.type === "checkbox" ? target.checked : target.value;
  if (key) updateDraft(key, { [target.name]: value });
}

export function restoreDrafts() {
  for (const form of document.querySelectorAll("form[data-draft]")) {
    const draft = getDraft(form.dataset.draft);
    for (const field of form.querySelectorAll("input:not([type=hidden]), textarea, select")) {
      const value = draft[field.name] ?? "";
      if (field.type === "checkbox") field.checked = Boolean(value);
      else if (field.value !== String(value)) field.value = value;
    }
  }
}
