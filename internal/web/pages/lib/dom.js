// Elements are only ever built, never parsed, so text from a memo or a name stays text.

/** h("a.button", { href, onclick }, "Pay") makes an element. Attributes are optional, and empty children are dropped. */
export const h = (...args) => build("http://www.w3.org/1999/xhtml", ...args);
export const svg = (...args) => build("http://www.w3.org/2000/svg", ...args);

function build(namespace, selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  if (classes.length) element.classList.add(...classes);
  element.append(...nodes(children));
  return element;
}

// These turn the text that follows them round, or end the <bdi> that is meant to contain it.
const reordering = /[\u2028-\u202e\u2066-\u2069]/g;

/** Drops those, but for whole pairs of the marks that act as a <bdi> does. Such a pair can affect nothing outside it. */
export function contained(text) {
  let depth = 0;
  const kept = text.replace(reordering, (mark) => {
    const step = mark === "\u2068" ? 1 : mark === "\u2069" && depth > 0 ? -1 : 0;
    depth += step;
    return step ? mark : "";
  });
  return depth ? text.replace(reordering, "") : kept;
}

function nodes(children) {
  return children
    .flat(Infinity)
    .filter(Boolean)
    .map((child) => (child instanceof Node ? child : new Text(contained(String(child)))));
}

/** Replaces only the children that differ, so that a screen reader hears only news and the keyboard keeps its place. */
export function show(parent, ...children) {
  const fresh = nodes(children);
  const focused = parent.contains(document.activeElement) && document.activeElement;
  fresh.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
  if (focused && !focused.isConnected) {
    const twin = [...parent.querySelectorAll(focused.localName)].find((other) => other.isEqualNode(focused));
    twin?.focus({ preventScroll: true });
  }
}

/** Keeps an element filled with what draw returns, whenever a source (or one of a list) says "change". */
export function live(element, sources, signal, draw) {
  const redraw = () => show(element, draw());
  for (const source of [sources].flat()) source.addEventListener("change", redraw, { signal });
  redraw();
  return element;
}
