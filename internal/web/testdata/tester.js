// @ts-check
// What a test knows of a page besides its text. Every script of a test begins with this, in any browser and on any
// release's pages, and the first one in a page installs it.
/* eslint-disable no-unused-vars -- The script that follows uses them. */

/**
 * @typedef {object} Tester
 * @property {string} hash the screen that the page has last begun to draw
 * @property {boolean} [isLeaving] whether another page is on its way
 * @property {HTMLFormElement} [form] the last one that was submitted on this screen
 * @property {HTMLElement} [aim] the control for which Enter is being struck, until it has been pressed
 */

/** @type {Tester} */
const tester = (/** @type {any} */ (window).tester ??= watchPage());

function watchPage() {
  /** @type {Tester} */
  const seen = { hash: location.hash };
  const on = (/** @type {string} */ name, /** @type {(event: any) => unknown} */ listener) => window.addEventListener(name, listener, { capture: true });
  on("hashchange", () => Object.assign(seen, { hash: location.hash, form: undefined }));
  on("submit", ({ target }) => (seen.form = target));
  on("beforeunload", () => void (seen.isLeaving = true));
  on("pageshow", ({ persisted }) => persisted && (seen.isLeaving = false));
  // The page runs on between the aim and the keystroke. It may replace the control, move the focus or clear the box.
  on("click", (event) => {
    if (event.target === seen.aim && boxOf(event.target)?.checked !== false) seen.aim = undefined;
    if (!seen.aim || event.target.name === "consent") return;
    event.preventDefault();
    event.stopImmediatePropagation();
  });
  return seen;
}

/** @param {any} control @returns {HTMLInputElement | undefined} */
function boxOf(control) {
  return control.form?.elements.consent;
}

/** Throws while the screen may still be the one from before the last action. */
function mustBeSettled() {
  if (tester.isLeaving) throw new Error("another page is on its way");
  if (tester.hash !== location.hash) throw new Error("the next screen has not been begun");
  if (tester.form?.ariaBusy === "true") throw new Error("the last form is still busy");
}

/** The visible elements whose first line is a name, or if there are none, whose text begins with it. @param {string} selector @param {string} name */
function allCalled(selector, name) {
  mustBeSettled();
  const all = /** @type {HTMLElement[]} */ ([...document.querySelectorAll(selector)]);
  const like = all.filter((element) => element.checkVisibility() && element.innerText.startsWith(name));
  const exact = like.filter(({ innerText }) => innerText.split("\n")[0].trim() === name);
  return exact.length ? exact : like;
}

/** A reminder must be named as far as its "of", since "Refund of 12.40 KSD" can be drawn before a sale's "Refund". @param {string} name */
function controlsCalled(name) {
  return allCalled("main :is(a, button, summary)", name).filter((control) => name.includes(" of") || !control.matches("[href^='#order']"));
}

/** @param {HTMLElement[]} found */
function only(found) {
  if (found.length !== 1) throw new Error(`${found.length} match: ${JSON.stringify(found.map(({ innerText }) => innerText))}`);
  return found[0];
}

/** Returns once all that the page has begun to save is saved, since a read waits for every earlier write. */
async function savesEnd() {
  if (!isSecureContext || !location.protocol.startsWith("http")) return;
  const done = (/** @type {IDBRequest} */ request) => new Promise((resolve, reject) => Object.assign(request, { onsuccess: () => resolve(request.result), onerror: reject }));
  for (const { name = "" } of await indexedDB.databases()) {
    const database = await done(indexedDB.open(name));
    for (const store of database.objectStoreNames) await done(database.transaction(store).objectStore(store).count());
    database.close();
  }
}

/** Whether one service worker is about to take another's place. A page that loads just then can keep the old one at work. */
async function isChangingWorker() {
  if (!isSecureContext || !location.protocol.startsWith("http")) return false;
  const workers = await navigator.serviceWorker?.getRegistration();
  return Boolean(workers?.active && (workers.installing ?? workers.waiting));
}

/** Gives a fetch that a starved node cannot turn away, for a story in which only one copy of an order arrives. @param {typeof fetch} send @returns {typeof fetch} */
function untilTaken(send) {
  return async (url, options) => {
    const response = await send(url, options);
    return response.status === 503 ? untilTaken(send)(url, options) : response;
  };
}
