// The charter has no coordinates, so this is a diagram: our island in the middle, the others round it in charter order.

import { svg } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { span } from "/lib/words.js";

const width = 860;

export function chart({ network, status, peers }) {
  const { places, height, size } = layOut(peers.length);
  const middle = { x: width / 2, y: height / 2 - 10 };
  const placed = peers.map((peer, i) => ({ ...peer, x: middle.x + places[i].x, y: middle.y + places[i].y }));
  const heard = (peer) => (peer.last_heard ? `heard ${contact(peer, status.time)}` : "never heard");
  const caption = (peer) => (["linked", "halted"].includes(peer.state) ? peer.state : heard(peer));
  const linked = peers.filter(({ state }) => state === "linked").length;
  return svg(
    "svg.map",
    {
      viewBox: `0 0 ${width} ${height}`,
      class: size < 20 && "crowded",
      role: "img",
      "aria-label": `${linked} of ${peers.length} islands are linked. The table of links gives each.`,
    },
    placed.map((peer) => course(middle, peer)),
    placed.map((peer) => island(peer, size, peer.state, peer.title, caption(peer), peer.pending_amount + peer.inbound)),
    island(
      { ...middle, name: network.here.name },
      size * 1.2 + 8,
      "here",
      network.here.title,
      size > 20 && "You are here",
    ),
  );
}

export function contact({ last_heard }, now) {
  return last_heard ? `${span(now - last_heard)} ago` : "never";
}

// A few islands sit on one ring. Many take the cells of a staggered grid nearest the middle, so that no labels collide.
function layOut(count) {
  if (count <= 8) {
    const angle = (i) => (2 * Math.PI * i) / count - 0.4;
    const places = Array.from({ length: count }, (_, i) => ({
      x: 280 * Math.cos(angle(i)),
      y: 190 * Math.sin(angle(i)) - 10,
    }));
    return { places, height: count <= 2 ? 480 : 600, size: count <= 4 ? 48 : 28 };
  }
  const cells = [];
  for (let row = -count; row <= count; row++) {
    for (let column = row % 2 ? -2.5 : -3; column <= 3; column++) cells.push({ x: column * 120, y: row * 88 });
  }
  const distance = ({ x, y }) => Math.hypot(x / 1.4, y);
  const bearing = ({ x, y }) => Math.atan2(-x, y);
  const places = cells
    .filter(distance)
    .sort((a, b) => distance(a) - distance(b))
    .slice(0, count)
    .sort((a, b) => bearing(a) - bearing(b));
  return { places, height: 2 * Math.max(...places.map(({ y }) => Math.abs(y))) + 124, size: 15 };
}

function course(from, to) {
  const bend = { x: (from.x + to.x) / 2 - (to.y - from.y) / 6, y: (from.y + to.y) / 2 + (to.x - from.x) / 6 };
  return svg(`path.course.${to.state}`, { d: `M${from.x} ${from.y}Q${bend.x} ${bend.y} ${to.x} ${to.y}` });
}

function island({ x, y, name }, size, state, title, caption, inFlight) {
  const crowded = size < 28;
  const value = crowded ? money.digits(inFlight) : `${money.format(inFlight)} in flight`;
  const label = (kind, text) => text && svg("tspan", { class: kind, x: 0, dy: "1.25em" }, text);
  return svg(
    `g.island.${state}`,
    { transform: `translate(${x} ${y})` },
    svg("path.shoal", { d: coast(name, size * 1.35) }),
    svg("path.land", { d: coast(name, size) }),
    !crowded && svg("path.hill", { d: coast(name, size * 0.5) }),
    svg(
      "text",
      { y: crowded ? size - 5 : size + 10 },
      label("name", title),
      label("caption", caption),
      inFlight > 0 && label("laden", value),
    ),
  );
}

/** An outline that is the same for a name every time. */
function coast(name, size) {
  const seed = [...name].reduce((hash, letter) => (hash * 31 + letter.charCodeAt(0)) % 9973, 7);
  const points = Array.from({ length: 60 }, (_, i) => {
    const angle = (i * Math.PI) / 30;
    const reach =
      size * [2, 3, 5, 7].reduce((sum, waves) => sum + (0.3 / waves) * Math.sin(waves * angle + seed / waves), 0.92);
    return `${(1.2 * reach * Math.cos(angle)).toFixed(1)} ${(0.85 * reach * Math.sin(angle)).toFixed(1)}`;
  });
  return `M${points.join("L")}z`;
}
