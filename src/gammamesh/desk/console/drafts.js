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

function joinDrafts(earlier, later) {
  const text = joinTexts(earlier, later);
  return { ...earlier, ...later, ...(text && { text }) };
}

/** Show only the drafts of `name`, which is null until one is entered. */
export function selectDraftAuthor(name) {
  if ((name ?? NO_AUTHOR) === author) return;
  const adopted = author === NO_AUTHOR ? edited : [];
  draftsByAuthor.delete(NO_AUTHOR);
  author = name ?? NO_AUTHOR;
  edited = new Map(draftsByAuthor.get(author));
  adoptDrafts(adopted);
}

export const getDraftAuthor = () => author;

/** Give the drafts that were typed under `name` to the current author. */
export function adoptDraftsOf(name) {
  if (name === author) return;
  const adopted = draftsByAuthor.get(name) ?? [];
  draftsByAuthor.delete(name);
  adoptDrafts(adopted);
}

function adoptDrafts(adopted) {
  for (const [key, draft] of adopted) {
    const isJoined = edited.has(key) && key !== "search";
    const joined = isJoined ? joinDrafts(edited.get(key), draft) : draft;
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

const isTyped = (value) => typeof value === "string" && value.trim() !== "";

/** Return `[key, draft]` for each form in which the operator has entered anything. */
export const listUnsentDrafts = (drafts = edited) =>
  [...drafts].filter(([key, draft]) => key !== "search" && Object.values(draft).some(isTyped));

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

/**
 * Join the draft `sourceKey`, whose form no longer exists, to that of `key`, whose own fields take
 * precedence. Return the fields that those displace.
 */
export function moveDraft(sourceKey, key) {
  if (!edited.has(sourceKey)) return {};
  const [source, target] = [getDraft(sourceKey), getDraft(key)];
  const kept = Object.fromEntries(Object.entries(target).filter(([, value]) => isTyped(value)));
  const joined = { ...source, ...kept, text: joinTexts(target, source) };
  deleteDraft(sourceKey);
  updateDraft(key, joined);
  const isDisplaced = ([name, value]) => name !== "text" && value !== joined[name];
  return Object.fromEntries(Object.entries(source).filter(isDisplaced));
}

export const appendDraftText = (key, text) =>
  updateDraft(key, { text: joinTexts(getDraft(key), { text }) });

export function saveInput({ target }) {
  const key = target.form?.dataset.draft;
  const value = target.type === "checkbox" ? target.checked : target.value;
  if (key) updateDraft(key, { [target.name]: value });
}

export function restoreDrafts() {
  for (const form of document.querySelectorAll("form[data-draft]")) {
    const draft = getDraft(form.dataset.draft);
    for (const field of form.querySelectorAll("input:not([type=hidden]), textarea, select")) {
      const value = draft[field.name] ?? field.dataset.stored ?? "";
      if (field.type === "checkbox") field.checked = Boolean(value);
      else if (field.value !== String(value)) field.value = value;
    }
  }
}
