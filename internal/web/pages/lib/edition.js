// The worker's URL names the edition of the pages that it keeps. The browser may cache that URL for ever, so a visit
// costs the node nothing, and registering another URL is what fetches another edition.

const workerURL = (edition) => `/worker.js?edition=${encodeURIComponent(edition)}`;
const policy = globalThis.trustedTypes?.createPolicy("worker", { createScriptURL: workerURL });

let lastNamed;

/** Has the device keep the edition that a node has named, for the next page. It asks for nothing if it has that one. */
export function keepPages(edition) {
  if (!edition || edition === lastNamed) return;
  lastNamed = edition;
  const url = policy?.createScriptURL(edition) ?? workerURL(edition);
  navigator.serviceWorker?.register(url, { updateViaCache: "all" }).catch(console.warn);
}
