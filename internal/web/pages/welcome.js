import { h } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";
import { t } from "/lib/words.js";

const pages = [
  ["wallet", t("Wallet"), t("Pay, be paid, and carry money to another island.")],
  ["till", t("Till"), t("Take payments at a stall or a counter.")],
  ["console", t("Console"), t("For operators, treasurers and registrars.")],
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
      h("h1", t("Welcome to {island}", { island: network.here.title })),
      h("p", t("Payments here work whatever the link is doing.")),
    ),
    h("ul.card.rows", pages.map(door)),
  ];
}

start((network) => route({ network }, { "": welcome }));
