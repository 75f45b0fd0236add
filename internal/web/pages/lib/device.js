// A holder is { key, address }: what makes this device a wallet or a till. Each page has its own.
//
// No key is ever deleted. One that an account no longer takes may still be the only way to a purse, so a holder that gives
// way to another joins the `former` ones, and can be taken up again.

import { cursor, largestPage } from "/lib/account.js";
import { sha256 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import { fingerprint, keyFromSeed, newKey } from "/lib/keys.js";
import { copyButton, facts, field, form, heading, note, qr } from "/lib/parts.js";
import { chosenPin, newPinFields, Pin } from "/lib/pin.js";
import { link, restart } from "/lib/router.js";
import { checkedAddress } from "/lib/typed-address.js";
import { poll } from "/lib/wait.js";
import { capital, rich, t, told } from "/lib/words.js";

/** In the demo, "?as=baker" makes one tab a sample member, and leaves the device's own key alone. */
export async function holder(network, page) {
  const name = new URLSearchParams(location.search).get("as");
  const member = network.demo?.members.find((member) => member.name === name && member.region === network.here.name);
  if (member) return { key: await keyFromSeed(member.secret), address: member.address };
  return network.shelf.get(`holder/${page}`);
}

export function sampleMembers(network) {
  const members = network.demo?.members.filter(({ region }) => region === network.here.name);
  const button = ({ name }) => h("a.button.quiet", { href: `?as=${name}${location.hash}` }, capital(told(`the ${name}`)));
  return (
    members && h("section.card.stack", h("h2", t("Try it as a sample member")), h("div.buttons", members.map(button)))
  );
}

/** Returns what to save so that `next` takes the place of the holder that is saved. Either may lack an address, or a key. */
function succeed({ former = [], ...present } = {}, next) {
  const isNext = ({ key, address }) => key.id === next.key?.id && (!address || address === next.address);
  return { ...next, former: [...former, present].filter((held) => held.key && !isNext(held)) };
}

/** The key is saved before any node hears of it, so that no account is ever given to a key that was not kept. */
export async function deviceKey(network, page) {
  const fresh = { key: await newKey() };
  navigator.storage?.persist?.();
  // Registrars may be recovering an account to a key that was shown and then put aside.
  const unused = (held) => held?.former.find(({ address }) => !address);
  const withKey = (held) => (held?.key ? held : succeed(held, unused(held) ?? fresh));
  return (await network.shelf.update(`holder/${page}`, withKey)).key;
}

export async function hold(network, page, { key, address }) {
  await network.shelf.update(`holder/${page}`, (held) => succeed(held, { key, address }));
  restart();
}

/** Puts a key aside, and opens a screen of a device that has none. */
export function startAgain(network, page, key, screen) {
  // Another tab may have set the device up again meanwhile.
  const unlessReplaced = (held) => (held?.key?.id === key.id ? succeed(held, {}) : held);
  return network.shelf.update(`holder/${page}`, unlessReplaced).then(() => restart(screen));
}

/** Why a key may not read its account. */
export const whyRemoved = ({ mayBeForgotten }) =>
  mayBeForgotten
    ? t("This device has been removed from the account, or the island was restored from a backup that does not know it. Ask a registrar at once: a restore can also bring back a lost or stolen phone.")
    : t("This device has been removed from the account.");

/** For a device whose key may not read its account. */
export function revoked(network, page, account) {
  return [
    note("bad", whyRemoved(account), account.summary?.purses.length > 0 && ` ${t("It keeps its key, which a travel purse accepts only until its island hears of this.")}`),
    form(() => startAgain(network, page, account.key), h("button", t("Set this device up again"))),
  ];
}

async function formerHolders(network, page) {
  const { former = [] } = (await network.shelf.get(`holder/${page}`)) ?? {};
  return former.filter(({ address }) => address);
}

const hasHeld = async (network, page, address) => (await formerHolders(network, page)).some((held) => held.address === address);

/** Offers a way back to each key and account that this device has held. */
export async function earlierKeys(network, page, signal) {
  const former = await formerHolders(network, page);
  const offer = (held) =>
    consentForm(
      () => hold(network, page, held),
      { consent: t("I mean to use this key for now"), signal },
      facts([t("Address"), held.address], [t("Check code"), fingerprint(held.key.id)]),
      h("button.quiet", t("Go back to {address}", { address: held.address })),
    );
  return former.length > 0 && h("section.card.stack", h("h2", t("Earlier keys on this device")), former.map(offer));
}

/**
 * Returns a test of whether an account is the one that a member came to recover. A registrar who is shown the key can add
 * it to an account of his own under the member's name, but it takes two to write a recovery into an account's history.
 */
export function recoveredOnly(network, page) {
  const verdicts = new Map(); // An account takes a key only once.
  return async (key, address) => {
    if (await hasHeld(network, page, address)) return true;
    if (!verdicts.has(address)) verdicts.set(address, await wasRecoveredTo(network.here, key, address));
    return verdicts.get(address);
  };
}

async function wasRecoveredTo(region, key, address) {
  const gaveKey = ({ kind, memo }) => memo === key.id && ["recovered", "key_added"].includes(kind);
  let oldest;
  let inReach = true; // The line is likely to be recent, and then needs no archive.
  do {
    const path = `/v1/accounts/${address}/history?newest_first=true&limit=${largestPage}&${cursor("before", oldest)}`;
    const { lines, out_of_reach: isShort } = await region.ask(`${path}&in_reach=${inReach}`, { key });
    const line = lines.find(gaveKey);
    if (line) return line.kind === "recovered";
    oldest = lines.at(-1) ?? (isShort ? oldest : undefined);
    inReach = !isShort;
  } while (!inReach || oldest?.seq > 1);
  return false;
}

/**
 * Like awaitAccount, for a member who has the account on another device. Whoever sees the key can add it to an account of his
 * own, and names prove nothing, so the member gives the address.
 */
export function awaitOwnAccount({ network, page }, signal, title, instructions) {
  const question = field(
    t("Your account's address"),
    { class: "code", autocapitalize: "none", spellcheck: "false", placeholder: `${network.here.name}-1042-7kq2` },
    t("Copy it from the other device's own screen, and not from anyone who tells it to you."),
  );
  const typed = checkedAddress(network, question.control, signal);
  const fits = async (_, address) => typed.address === address || hasHeld(network, page, address);
  return awaitAccount({ network, page, fits, waiting: typed.status }, signal, title, instructions, h("section.card", question));
}

/** Returns an element that shows `waiting` until an account that `fits` takes a key, and then offers that account. */
export function offerAccount({ network, page, fits, waiting }, key, signal) {
  const found = h("div.stack", { "aria-live": "polite" }, waiting);
  const mayPay = (keys) => !keys.find((held) => held.key === key.id)?.read_only;
  async function take(address, fields) {
    if ("newPin" in fields) await new Pin(network.shelf, key).set(chosenPin(fields));
    await hold(network, page, { key, address });
  }
  const offer = ({ name, address, keys }) =>
    h(
      "section.card.stack",
      h("h2", t("Is this your account?")),
      facts([t("Name"), name], [t("Address"), address]),
      form((fields) => take(address, fields), mayPay(keys) && newPinFields(), h("button", t("Yes, use this account"))),
    );
  // Each is drawn once, or its form would lose what has been typed, and any complaint about that.
  const offers = new Map();
  poll(signal, 1000, async () => {
    const { addresses } = await network.here.ask("/v1/accounts", { key });
    const read = async (address) => (await fits(key, address)) && network.here.ask(`/v1/accounts/${address}`, { key });
    const accounts = (await Promise.all(addresses.map(read))).filter(Boolean);
    for (const account of accounts) if (!offers.has(account.address)) offers.set(account.address, offer(account));
    if (accounts.length) show(found, accounts.map(({ address }) => offers.get(address)));
  });
  return found;
}

/** Shows this device's key, and waits for an account to take it. */
export async function awaitAccount(app, signal, title, ...instructions) {
  const { network, page } = app;
  const key = await deviceKey(network, page);
  const checksum = (await sha256(key.id)).slice(0, 8);
  const found = offerAccount(app, key, signal);
  const code = qr(`${location.origin}/wallet${link("add-device", { key: key.id, for: page })}`, t("Link that adds this device"));
  return [
    heading(title),
    instructions,
    found,
    h(
      "section.card.stack.centred",
      code,
      h("p", rich("Check code {code}", { code: h("b.code", fingerprint(key.id)) })),
      h("p.code.aside", { id: "key" }, key.id),
      h("p.aside", rich("Checksum, for a registrar who types it: {checksum}", { checksum: h("span.code", { id: "checksum" }, checksum) })),
      copyButton(t("Copy this device's key"), key.id),
    ),
  ];
}
