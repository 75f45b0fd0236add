// A screen is "#name?query". The fragment never reaches a node, so it may hold an invitation.

import { h } from "/lib/dom.js";
import { heading, note } from "/lib/parts.js";
import { t } from "/lib/words.js";

export function link(screen, query = {}) {
  const given = new URLSearchParams(Object.entries(query).filter(([, value]) => value)).toString();
  return given ? `#${screen}?${given}` : `#${screen}`;
}

export const go = (screen, query) => location.assign(link(screen, query));

/** Like go, but Back will not return to the screen that is being left. No link can give a screen its `state`. */
export function replace(screen, query, state = null) {
  history.replaceState(state, "", link(screen, query));
  dispatchEvent(new Event("hashchange"));
}

/** Opens a screen in a freshly loaded page. */
export function restart(screen = "", query) {
  history.replaceState(null, "", link(screen, query));
  location.reload();
}

/** A screen is called with the app, its query, and a signal that aborts when it is left. */
export function route(app, screens) {
  const main = document.querySelector("main");
  let leaving;
  async function open(event) {
    leaving?.abort();
    const { signal } = (leaving = new AbortController());
    const [name, query] = location.hash.slice(1).split(/\?(.*)/);
    const screen = Object.hasOwn(screens, name) ? screens[name] : screens[""];
    main.replaceChildren(h("p.loading", { role: "status" }, t("One moment…")));
    const content = await (async () => screen(app, Object.fromEntries(new URLSearchParams(query)), signal))().catch(
      trouble,
    );
    if (signal.aborted) return;
    main.replaceChildren(h("div.screen", content));
    if (event) announce(main);
  }
  addEventListener("hashchange", open);
  // A page that the browser keeps for Back has been left all the same, and must not carry on where it stopped.
  addEventListener("pagehide", ({ persisted }) => persisted && leaving.abort());
  addEventListener("pageshow", (event) => event.persisted && open(event));
  addEventListener("click", dropStrayTap, { capture: true });
  return open();
}

let lastTap;

/** The second half of a double tap on "Review" must not land on "Pay". A click made with a key has no `detail`, or in Firefox no pointer. */
function dropStrayTap(event) {
  if (!event.detail || event.pointerId === -1) return;
  const tap = { x: event.clientX, y: event.clientY, time: event.timeStamp, screen: location.hash };
  const double = lastTap && tap.time - lastTap.time < 400 && Math.hypot(tap.x - lastTap.x, tap.y - lastTap.y) < 16;
  if (double && tap.screen !== lastTap.screen) event.preventDefault();
  lastTap = tap;
}

export function trouble(error) {
  return [
    heading(t("This did not open")),
    note("wait", error.message),
    h("button.quiet", { onclick: () => location.reload() }, t("Try again")),
  ];
}

function announce(main) {
  const first = main.querySelector("[autofocus]") ?? main.querySelector("h1");
  if (first?.localName === "h1") first.tabIndex = -1;
  first?.focus();
  scrollTo(0, 0);
}
