// @ts-check
// A registrar's orders. Each is harmless if it is given twice, so one that is left in doubt is simply given again.

import { newPart, sendAll, Signer } from "/console/spending.js";
import { concat, counted, fromHex, u32, u8 } from "/lib/bytes.js";
import { text } from "/lib/orders.js";
import { declined } from "/lib/problem.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ address: string, what: string, bytes: Uint8Array, history?: string, time: number }} Kept */

const errands = ["search", "statement", "recovery", "inheritance"];
const none = "0".repeat(32);
const keptFor = 90 * 24 * 60 * 60 * 1000;

/** As docs/formats.md spells them. An account is given by its number. */
export const bodies = {
  /** @param {number} account @param {string} key @param {string} replaces */
  recover: (account, key, replaces) => concat([35], u32(account), fromHex(key), fromHex(replaces)),
  /** @param {number} account */
  freeze: (account) => concat([36], u32(account), [1], fromHex(none)),
  /** @param {number} account @param {string} replaces */
  thaw: (account, replaces) => concat([36], u32(account), [0], fromHex(replaces)),
  /** @param {number} account */
  close: (account) => concat([37], u32(account)),
  /** @param {string} invitation */
  withdraw: (invitation) => concat([38], fromHex(invitation)),
  /** @param {number} account @param {string} number @param {string} phone */
  card: (account, number, phone) => concat([41, 1], u32(account), text(number), text(phone)),
  /** @param {string} errand @param {number} account @param {string} words @param {Uint8Array} [draft] */
  note: (errand, account, words, draft = new Uint8Array()) => concat([42], u8(errands.indexOf(errand)), u32(account), text(words), counted(draft)),
};

/** @param {Console} app @param {Uint8Array} bytes */
export async function send({ network, keys }, bytes) {
  const [problem] = await sendAll(network, keys.registrar, [bytes], () => bytes);
  if (problem) throw declined(problem) ? problem : new Error(`${problem.message} It is safe to try again.`);
}

/** Signs and sends an order, and returns its id and its bytes. @param {Console} app @param {Uint8Array} body */
export async function give(app, body) {
  const { network, keys } = app;
  await network.here.catchUp();
  const { id } = newPart(body);
  const bytes = await new Signer(network, keys.registrar, network.here.generation).sign(id, body);
  await send(app, bytes);
  return { id, bytes };
}

/** @param {Console} app @param {string} path */
export const ask = ({ network, keys }, path) => network.here.ask(`/v1/registry/${path}`, { key: keys.registrar });

/** Puts a search on record, and returns what it finds. @param {Console} app @param {string} words */
export async function search(app, words) {
  const { id } = await give(app, bodies.note("search", 0, words));
  return ask(app, `searches/${id}`);
}

/** @param {Console} app @param {(all: Kept[]) => Kept[]} change */
const changeKept = ({ network }, change) => network.shelf.update("protections", (/** @type {Kept[]} */ all = []) => change(all));

/** Keeps a freeze or a recovery, since a restore that forgets one lets a thief back in. @param {Console} app @param {Omit<Kept, "time">} kept */
export function keep(app, kept) {
  const time = app.network.here.clock.now();
  return changeKept(app, (all) => [...all.filter((other) => time - other.time < keptFor && !isSame(other, kept)), { ...kept, time }]);
}

/** @typedef {Pick<Kept, "address" | "what">} Subject */
const isSame = (/** @type {Subject} */ a, /** @type {Subject} */ b) => a.address === b.address && a.what === b.what;

/** @param {Console} app @param {Subject} subject */
export const letGo = (app, subject) => changeKept(app, (all) => all.filter((other) => !isSame(other, subject)));

/** Returns those kept that a restore has forgotten. An order that the region remembers only gets its first answer again. @param {Console} app */
export async function forgotten(app) {
  /** @type {Kept[]} */
  const all = (await app.network.shelf.get("protections")) ?? [];
  const { history } = all.length ? await ask(app, all[0].address) : { history: undefined };
  const lost = [];
  for (const kept of all.filter((kept) => kept.history !== history)) {
    try {
      await send(app, kept.bytes);
      await keep(app, { ...kept, history });
    } catch (problem) {
      if (!declined(problem)) throw problem;
      lost.push(kept);
    }
  }
  return lost;
}
