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
