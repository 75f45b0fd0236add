// @ts-check
// A roll's letters, a ream at a time. The ledger is told of each ream before it is shown, so none that is printed is void.

import { sendAll, Signer } from "/console/spending.js";
import { plural } from "/console/words.js";
import { concat, fromHex, u32, varint } from "/lib/bytes.js";
import { h, show } from "/lib/dom.js";
import { newPress } from "/lib/letters.js";
import * as money from "/lib/money.js";
import { newID } from "/lib/orders.js";
import { choice, facts, form, note } from "/lib/parts.js";
import { count } from "/lib/words.js";

/** @typedef {{ number: string, name: string, address: string, balance: number, owed?: number, post?: string, serial: number, generation?: number, key?: string }} Letter */

const ream = 500;

/** @param {any} network @param {any} officer @param {{ letters?: Letter[], letter?: string[], generation: number }} plan */
export function letters(network, officer, { letters: all = [], letter: paragraphs = [], generation }) {
  const [pages, progress] = [h("div"), h("p", { role: "status" })];
  const copies = all.filter(({ key }) => key).length;

  /** @param {Letter[]} some */
  async function withSecrets(some) {
    const press = await newPress(officer, network.here);
    return Promise.all(
      some.map(async (letter) => {
        const account = network.locate(letter.address).number;
        const made = await press(account, letter.generation ?? 0, letter.serial);
        if (letter.key && letter.key !== made.key) throw new Error(`This browser cannot copy the letter of ${letter.address}. Give its member number, to replace it.`);
        return { letter, account, ...made };
      }),
    );
  }
  /** @param {Awaited<ReturnType<typeof withSecrets>>} fresh */
  async function give(fresh) {
    const body = concat([43], varint(fresh.length), ...fresh.map(({ account, letter, key }) => concat(u32(account), u32(letter.serial), fromHex(key))));
    const [problem] = await sendAll(network, officer, [body], () => new Signer(network, officer, generation).sign(newID(), body));
    if (problem) throw new Error(`${problem.message} Prepare the letters again.`, { cause: problem });
    for (const { letter, key } of fresh) letter.key = key;
  }
  /** @param {{ letter: Letter, secret: string }} made */
  const page = ({ letter: { number, name, address, balance, owed, post }, secret }) =>
    h(
      "article.card.stack.letter",
      h("address", h("bdi", name), "\n", h("bdi", post)),
      h("h2", "Your account is ready"),
      facts(["Member number", number], ["Opening balance", money.format(balance)], ["Still owed from the old books", owed ? money.format(owed) : ""], ["Account", address], ["Secret", secret]),
      paragraphs.map((text) => h("p", text)),
    );
  /** @param {Record<string, string>} fields */
  async function turnTo({ from }) {
    pages.replaceChildren();
    show(progress, "Working out the secrets…");
    try {
      const made = await withSecrets(all.slice(Number(from), Number(from) + ream));
      const fresh = made.filter(({ letter }) => !letter.key);
      if (fresh.length) await give(fresh);
      pages.replaceChildren(h("button.unprinted", { onclick: () => print() }, "Print these"), ...made.map(page));
    } finally {
      show(progress);
    }
  }
  const starts = Array.from({ length: Math.ceil(all.length / ream) }, (_, i) => i * ream);
  const which = choice(plural(all.length, "letter"), "from", starts.map((from) => [from, `${count(from + 1)} to ${count(Math.min(all.length, from + ream))}`]), 0);
  const ofCopies = copies > 0 && note("plain", `Copies of letters that you gave before come last: ${count(copies)}.`);
  return [h("section.card.stack.unprinted", ofCopies, form(turnTo, which, progress, h("button", "Show these"))), pages];
}
