// The browser's question before a tab with unsent input closes.

const listeners = new AbortController();

export function confirmUnloadIf(hasUnsentInput) {
  const confirmUnload = (event) => hasUnsentInput() && event.preventDefault();
  addEventListener("beforeunload", confirmUnload, { signal: listeners.signal });
}

/** Drafts survive a reload, and an unattended page must not stop at a question. */
export function reloadPage() {
  listeners.abort();
  location.reload();
}
