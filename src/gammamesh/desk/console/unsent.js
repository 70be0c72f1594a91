// What an operator has entered in this tab and no desk has confirmed: drafts, and chosen files.

import { listOtherDraftAuthors, listUnsentDrafts } from "./drafts.js";
import { describeFindingDraft } from "./views/finding.js";

const DRAFT_VIEWS = {
  respond: "incident",
  finding: "incident",
  dispatch: "dispatch",
  register: "register",
  edit: "edit",
  handover: "handover",
};

/** Each is `{ key, incident, file, error }`. `error` is null while it waits or is being sent. */
export const unsentFiles = new Set();

export const describeUpload = ({ file, error }) =>
  error?.includes(file.name) ? error : `${file.name}: ${error ?? "sending…"}`;

function describeDraft(form, id, draft) {
  if (form === "finding") return `The finding of incident ${id}: ${describeFindingDraft(draft)}`;
  if (form === "dispatch") return [draft.patrol, draft.text].filter(Boolean).join(": ");
  return draft.text ?? (draft.name?.trim() || "A known source without a name");
}

/** Return `{ text, route }` for each entry of the current author. `route` leads to its form. */
export function listUnsentEntries() {
  const drafts = listUnsentDrafts().map(([key, draft]) => {
    const [form, id] = key.split(/:(.*)/);
    const route = form in DRAFT_VIEWS ? [DRAFT_VIEWS[form], id].filter(Boolean).join("/") : "map";
    return { text: describeDraft(form, id, draft), route };
  });
  const files = [...unsentFiles].map(({ incident, file }) => ({
    text: `The file ${file.name}`,
    route: `incident/${incident}`,
  }));
  return [...drafts, ...files];
}

/** Return one line for each thing that would be lost with this tab. */
export const describeUnsentInput = () => [
  ...listUnsentEntries().map(({ text }) => text),
  ...listOtherDraftAuthors().map((name) => `Text that was typed under the name ${name}`),
];
