// The phone's copy of its unconfirmed reports, files included. It outlasts the tab.

const STORE_NAME = "reports";

const awaitEvent = (target, name) =>
  new Promise((resolve, reject) => {
    target.addEventListener(name, resolve);
    for (const type of ["error", "abort"]) target.addEventListener(type, () => reject(target.error));
  });

async function runTransaction(mode, createRequest) {
  const opening = indexedDB.open("patrol");
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME, { keyPath: "id" });
  await awaitEvent(opening, "success");
  const transaction = opening.result.transaction(STORE_NAME, mode, { durability: "strict" });
  const request = createRequest(transaction.objectStore(STORE_NAME));
  opening.result.close();
  await awaitEvent(transaction, "complete");
  return request.result;
}

export const loadReports = () => runTransaction("readonly", (store) => store.getAll());
export const storeReport = (report) => runTransaction("readwrite", (store) => store.put(report));
export const deleteReport = ({ id }) => runTransaction("readwrite", (store) => store.delete(id));
