import { h } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";

const pages = [
  ["wallet", "Wallet", "Pay, be paid, and carry money to another island."],
  ["till", "Till", "Take payments at a stall or a counter."],
  ["console", "Console", "For operators, treasurers and registrars."],
];

function welcome({ network }) {
  const door = ([page, name, purpose]) =>
    h(
      "li",
      h(
        "a.row",
        { href: `/${page}` },
        h("span.disc", icon(page)),
        h("span.what", h("b", name), h("small", purpose)),
        icon("next"),
      ),
    );
  return [
    h(
      "section.sea",
      h("p", network.charter.name),
      h("h1", `Welcome to ${network.here.title}`),
      h("p", "Payments here work whatever the link is doing."),
    ),
    h("ul.card.rows", pages.map(door)),
  ];
}

start((network) => route({ network }, { "": welcome }));
