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
  /** @param {number} account @param {string} key @param {string} proof */
  claim: (account, key, proof) => concat([44], u32(account), fromHex(key), fromHex(proof)),
  /** @param {string} invitation */
  withdraw: (invitation) => concat([38], fromHex(invitation)),
  /** A recovery's note with no draft takes the place of the one that waits. @param {number} account @returns {Uint8Array} */
  withdrawHandover: (account) => bodies.note("recovery", account, ""),
  /** @param {number} account @param {string} number @param {string} phone */
  card: (account, number, phone) => concat([41, 1], u32(account), text(number), text(phone)),
  /** @param {string} errand @param {number} account @param {string} words @param {Uint8Array} [draft] */
  note: (errand, account, words, draft = new Uint8Array()) => concat([42], u8(errands.indexOf(errand)), u32(account), text(words), counted(draft)),
};

/** @param {Console} app @param {Uint8Array} bytes */
export async function send({ network, keys }, bytes) {
  const [problem] = await sendAll(network, keys.registrar, [bytes], () => bytes);
  if (problem) throw declined(problem) ? problem : new Error(`${problem.message} It is safe to try again.`, { cause: problem });
}

/** Returns an order's id and its bytes. @param {Console} app @param {Uint8Array} body */
export async function signOrder({ network, keys }, body) {
  await network.here.catchUp();
  const { id } = newPart(body);
  const bytes = await new Signer(network, keys.registrar, network.here.generation).sign(id, body);
  return { id, bytes };
}

/** Signs and sends an order. @param {Console} app @param {Uint8Array} body */
export async function give(app, body) {
  const order = await signOrder(app, body);
  await send(app, order.bytes);
  return order;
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

/** @param {Console} app @returns {Promise<Kept[]>} */
const allKept = async ({ network }) => (await network.shelf.get("protections")) ?? [];

/**
 * Sends a freeze or a recovery, and keeps it, since a restore that forgets one lets a thief back in.
 * It is kept first, because it may be in force though no answer comes.
 *
 * @param {Console} app
 * @param {Omit<Kept, "time">} kept
 */
export async function protect(app, kept) {
  const isThis = (/** @type {Kept} */ other) => isSameOrder(other, kept);
  const isNew = !(await allKept(app)).some(isThis);
  // It replaces an earlier one only once it is confirmed.
  if (isNew) await changeKept(app, (all) => [...all, { ...kept, time: app.network.here.clock.now() }]);
  try {
    await send(app, kept.bytes);
  } catch (problem) {
    if (isNew && declined(problem)) await changeKept(app, (all) => all.filter((other) => !isThis(other)));
    throw problem;
  }
  await keep(app, kept);
}

/** @param {Console} app @param {Omit<Kept, "time">} kept */
function keep(app, kept) {
  const time = app.network.here.clock.now();
  return changeKept(app, (all) => [...all.filter((other) => time - other.time < keptFor && !isSame(other, kept)), { ...kept, time }]);
}

/** @typedef {Pick<Kept, "address" | "what">} Subject */
const isSame = (/** @type {Subject} */ a, /** @type {Subject} */ b) => a.address === b.address && a.what === b.what;
/** @param {Pick<Kept, "bytes">} a @param {Pick<Kept, "bytes">} b */
const isSameOrder = (a, b) => a.bytes.join() === b.bytes.join();

/** @param {Console} app @param {Subject} subject */
export const letGo = (app, subject) => changeKept(app, (all) => all.filter((other) => !isSame(other, subject)));

/** Returns those kept that a restore has forgotten. An order that the region remembers only gets its first answer again. @param {Console} app */
export async function forgotten(app) {
  const all = await allKept(app);
  const { history } = all.length ? await ask(app, all[0].address) : { history: undefined };
  /** @type {Kept[]} */
  const lost = [];
  for (const kept of all.filter((kept) => kept.history !== history)) {
    try {
      await send(app, kept.bytes);
      await changeKept(app, (all) => all.map((other) => (isSameOrder(other, kept) ? { ...other, history } : other)));
    } catch (problem) {
      if (!declined(problem)) throw problem;
      if (!lost.some((other) => isSame(other, kept))) lost.push(kept);
    }
  }
  return lost;
}
