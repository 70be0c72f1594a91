// Unsent input of each `form[data-draft]`. It survives navigation and a reload of the tab.
// Drafts are kept by their author's name. Those typed without a name go to the next one entered.

const STORAGE_KEY = "drafts-by-author";
const NO_AUTHOR = "";
const stored = JSON.parse(sessionStorage.getItem(STORAGE_KEY)) ?? { author: NO_AUTHOR, drafts: [] };
const draftsByAuthor = new Map(stored.drafts.map(([name, drafts]) => [name, new Map(drafts)]));
const defaults = new Map();
/** The earlier and the adopted draft of each one that `selectDraftAuthor` has joined. */
const joinedParts = new WeakMap();
let { author } = stored;
let edited = draftsByAuthor.get(author) ?? new Map();

function storeDrafts() {
  draftsByAuthor.set(author, edited);
  const drafts = [...draftsByAuthor].map(([name, items]) => [name, [...items]]);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ author, drafts }));
}

const joinTexts = (...drafts) => drafts.flatMap((draft) => draft?.text || []).join("\n");

/** Show only the drafts of `name`, which is null until one is entered. */
export function selectDraftAuthor(name) {
  if ((name ?? NO_AUTHOR) === author) return;
  const adopted = author === NO_AUTHOR ? edited : [];
  draftsByAuthor.delete(NO_AUTHOR);
  author = name ?? NO_AUTHOR;
  edited = new Map(draftsByAuthor.get(author));
  for (const [key, draft] of adopted) {
    const text = joinTexts(edited.get(key), draft);
    const isJoined = edited.get(key)?.text && key !== "search";
    const joined = isJoined ? { ...draft, text } : draft;
    if (isJoined) joinedParts.set(joined, [edited.get(key), draft]);
    edited.set(key, joined);
  }
  storeDrafts();
}

export function deleteAllDrafts() {
  for (const items of [draftsByAuthor, edited, defaults]) items.clear();
  author = NO_AUTHOR;
  storeDrafts();
}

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
export const listUnsentDrafts = (drafts = edited) =>
  [...drafts].filter(([key, draft]) => key !== "search" && (draft.text ?? draft.name)?.trim());

/** Return the other names under which something has been typed and not sent. */
export const listOtherDraftAuthors = () =>
  [...draftsByAuthor]
    .filter(([, drafts]) => drafts !== edited && listUnsentDrafts(drafts).length > 0)
    .map(([name]) => name);

/** Remove what was `submitted` from a draft, and keep what has been typed since. */
export function finishDraft(key, submitted) {
  // Signing a handover can end its author's turn before the answer arrives.
  for (const drafts of draftsByAuthor.values()) {
    if (drafts !== edited && drafts.get(key) === submitted) drafts.delete(key);
    const [earlier, adopted] = joinedParts.get(drafts.get(key)) ?? [];
    if (adopted === submitted) {
      drafts.set(key, earlier);
      return storeDrafts();
    }
  }
  if (edited.get(key)?.text === undefined) return storeDrafts();
  const [text, sentText] = [edited.get(key).text, submitted.text ?? ""];
  const addedText = text.slice(sentText.length);
  // "Team 12" does not continue "Team 1".
  const isSplitWord = /\S$/.test(sentText) && /^\S/.test(addedText);
  const isContinued = text.startsWith(sentText) && !isSplitWord;
  const unsentText = isContinued ? addedText.trimStart() : text;
  if (unsentText) updateDraft(key, { text: unsentText });
  else deleteDraft(key);
}

/** Append the text of the draft `sourceKey`, whose form no longer exists, to that of `key`. */
export function moveDraftText(sourceKey, key) {
  if (!edited.has(sourceKey)) return;
  const text = joinTexts(getDraft(key), getDraft(sourceKey));
  deleteDraft(sourceKey);
  updateDraft(key, { text });
}

/** Give the fields of the draft `sourceKey` to that of `key`, whose own take precedence. */
export function moveDraft(sourceKey, key) {
  if (!edited.has(sourceKey)) return;
  updateDraft(key, { ...getDraft(sourceKey), ...getDraft(key) });
  deleteDraft(sourceKey);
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
