import { openKey, readKeyFile } from "/console/key-file.js";
import { lockIfIdle, mostIdleMs, unlocked } from "/console/unlocked.js";
import { randomHex } from "/lib/bytes.js";
import { h, show } from "/lib/dom.js";
import { fingerprint, keyFromSeed } from "/lib/keys.js";
import * as orders from "/lib/orders.js";
import { copyButton, field, form, note, qr } from "/lib/parts.js";
import { link, restart } from "/lib/router.js";

function rolesOf({ operators, treasurers, registrars }, key) {
  const [treasurer, registrar] = [treasurers?.includes(key.id), registrars?.includes(key.id)];
  return { overseer: treasurer || operators?.includes(key.id), treasurer, registrar, approver: treasurer || registrar };
}

const officesOf = (region, key) => ["operator", "treasurer", "registrar"].filter((office) => region[`${office}s`]?.includes(key.id));

/** Whoever signs in takes the place of any other holder of her office, so that she acts under her own key. The newest is last. */
function signedIn(region, held) {
  const shareOffice = (a, b) => officesOf(region, a).some((office) => officesOf(region, b).includes(office));
  return held.filter((key, i) => !held.slice(i + 1).some((later) => shareOffice(key, later)));
}

/** Returns { overseer, treasurer, registrar, approver }: whichever of those keys this browser holds, and `all` of them, by the charter as it is now. Those that are `locked` need their passphrases. */
export async function officerKeys({ demo, here, shelf }) {
  const samples = demo?.regions.find(({ name }) => name === here.name);
  const lent = samples ? await Promise.all([samples.operator, samples.registrar, samples.treasurer].map(keyFromSeed)) : [];
  const listed = signedIn(here, await listedOn(shelf)).reverse();
  for (const id of unlocked.keys()) if (!listed.some((key) => key.id === id)) unlocked.delete(id);
  const own = listed.filter(({ id }) => unlocked.has(id)).map((key) => ({ ...key, secret: unlocked.get(key.id) }));
  const held = [...own, ...lent.map((key) => ({ ...key, isSample: true }))];
  const holding = (role) => held.find((key) => rolesOf(here, key)[role]);
  const roles = ["overseer", "treasurer", "registrar", "approver"];
  return { ...Object.fromEntries(roles.map((role) => [role, holding(role)])), all: held, locked: listed.filter(({ id, locked }) => locked && !unlocked.has(id)) };
}

/** Who is signed in. An earlier release kept their secrets there too, and those are erased. */
async function listedOn(shelf) {
  const listed = (await shelf.get("officers")) ?? [];
  return listed.some((key) => key.secret) ? shelf.update("officers", (held = []) => held.filter((key) => !key.secret)) : listed;
}

export function signIn({ network, keys, changeKeys }) {
  const load = async ({ file, passphrase }) => admit(await readKeyFile(file, passphrase), file.name);
  const unlocking = (held) =>
    h(
      "section.card",
      form(
        async ({ again }) => admit(await openKey(held, again), held.fileName),
        field(`The passphrase of ${held.fileName}`, { type: "password", name: "again", required: true }),
        h("button", "Unlock"),
      ),
    );
  async function admit({ secret, ...key }, fileName) {
    if (!Object.values(rolesOf(network.here, key)).includes(true))
      throw new Error(`The charter gives that key no office on ${network.here.title}.`);
    await changeKeys(async () => {
      await network.shelf.update("officers", (held = []) => signedIn(network.here, [...held, { ...key, fileName }]));
      unlocked.set(key.id, secret);
    });
  }
  return h(
    "div.stack.narrow",
    h(
      "section.sea",
      h("p", network.charter.name),
      h("h1", `${network.here.title} console`),
      h("p", "For operators, treasurers and registrars."),
    ),
    keys.locked.length > 0 && [note("plain", "The console is locked."), keys.locked.map(unlocking), signOut(network)],
    h(
      "section.card",
      form(
        load,
        field(
          "Your key file",
          { type: "file", name: "file", required: true },
          `It is sent nowhere. The console locks when it is closed or reloaded, and after ${mostIdleMs / 60_000} idle minutes.`,
        ),
        field("Its passphrase, if it has one", { type: "password", name: "passphrase" }),
        h("button", "Sign in"),
      ),
    ),
  );
}

/** Names the keys under which this browser acts. */
export function whoIsSignedIn({ here }, keys) {
  const own = keys.all.filter((key) => !key.isSample && officesOf(here, key).length);
  const named = (key, i) => [i > 0 && ", and as ", `${officesOf(here, key).join(" and ")} ${fingerprint(key.id)}`, key.fileName && [" (", h("bdi", key.fileName), ")"]];
  return own.length > 0 && h("p.signed-in.aside.unprinted", "Signed in as ", own.map(named), ". ", h("a", { href: "#sign-in" }, "Use another key"));
}

export const signOut = ({ shelf }) =>
  form(() => shelf.put("officers", undefined).then(() => restart()), h("button.quiet", "Sign out"));

/** Starts the page again if it has been idle, or if another tab has signed out of any of these keys. Returns whether it does. */
export async function leaveIfSignedOut({ shelf }, ...keys) {
  if (lockIfIdle()) return true;
  const held = (await shelf.get("officers")) ?? [];
  const signedOut = keys.some((key) => key && !key.isSample && !held.some(({ id }) => id === key.id));
  if (signedOut) restart();
  return signedOut;
}

export function invitations(network, key) {
  const { here } = network;
  if (!key) return h("p", "Only a registrar may invite. ", h("a", { href: "#sign-in" }, "Add a registrar's key"));
  const made = h("div.stack.centred", { "aria-live": "polite" });
  // An invitation that is never shown is known to nobody, so one left in doubt can simply be dropped.
  async function invite({ name }) {
    show(made);
    if (await leaveIfSignedOut(network, key)) return;
    if (!/[^\s\p{C}\p{Default_Ignorable_Code_Point}]/u.test(name)) throw new Error("Give the member's name. Nobody was invited.");
    const seed = randomHex(32);
    const body = orders.invite((await keyFromSeed(seed)).id, name.trim(), 30);
    await here.ask("/v1/orders", {
      body: await orders.signOrder({ region: here, number: 0, key }, orders.newID(), body),
    });
    const url = `${location.origin}/wallet${link("enrol", { invitation: `${here.name}.${seed}` })}`;
    show(
      made,
      qr(url, "The invitation's link"),
      note("plain", "Show this to ", h("b", h("bdi", name)), " alone. It works once, within 30 days, and is not kept."),
      copyButton("Copy the link", url),
    );
  }
  return [
    form(
      invite,
      field("Name", { name: "name", required: true, maxlength: 140 }, "Shown to those who pay them."),
      h("button", "Make an invitation"),
    ),
    made,
  ];
}
