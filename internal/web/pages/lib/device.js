// A holder is { key, address }: what makes this device a wallet or a till. Each page has its own.

import { sha256 } from "/lib/bytes.js";
import { h, show } from "/lib/dom.js";
import { fingerprint, keyFromSeed, newKey } from "/lib/keys.js";
import { copyButton, facts, form, heading, note, qr } from "/lib/parts.js";
import { link, restart } from "/lib/router.js";
import { poll } from "/lib/wait.js";

/** In the demo, "?as=baker" makes one tab a sample member, and leaves the device's own key alone. */
export async function holder(network, page) {
  const name = new URLSearchParams(location.search).get("as");
  const member = network.demo?.members.find((member) => member.name === name && member.region === network.here.name);
  if (member) return { key: await keyFromSeed(member.secret), address: member.address };
  return network.shelf.get(`holder/${page}`);
}

export function sampleMembers(network) {
  const members = network.demo?.members.filter(({ region }) => region === network.here.name);
  const button = ({ name }) => h("a.button.quiet", { href: `?as=${name}${location.hash}` }, `The ${name}`);
  return (
    members && h("section.card.stack", h("h2", "Try it as a sample member"), h("div.buttons", members.map(button)))
  );
}

/** The key is saved before any node hears of it, so that no account is ever given to a key that was not kept. */
export async function deviceKey(network, page) {
  const fresh = { key: await newKey() };
  navigator.storage?.persist?.();
  return (await network.shelf.update(`holder/${page}`, (held) => held ?? fresh)).key;
}

export async function hold(network, page, { key, address }) {
  await network.shelf.put(`holder/${page}`, { key, address });
  restart();
}

/** For a key that the account has revoked, and so will never take again. */
export function revoked(network, page, key) {
  // Another tab may have set the device up again meanwhile, and that key exists nowhere else.
  const unlessReplaced = (held) => (held?.key.id === key.id ? undefined : held);
  const startAgain = () => network.shelf.update(`holder/${page}`, unlessReplaced).then(() => restart());
  return [
    note("bad", "This device has been removed from the account. The money is still in the account."),
    form(startAgain, h("button", "Set this device up again")),
  ];
}

/** Shows this device's key, and waits for an account to take it. */
export async function awaitAccount({ network, page }, signal, title, ...instructions) {
  const key = await deviceKey(network, page);
  const checksum = (await sha256(key.id)).slice(0, 8);
  const found = h("div.stack", { "aria-live": "polite" }, h("p.aside", "Waiting for an account to add this device…"));
  // Anyone may add any key to their own account, so the member must say which one is theirs.
  const offer = ({ name, address }) =>
    h(
      "section.card.stack",
      h("h2", "Is this your account?"),
      facts(["Name", name], ["Address", address]),
      form(() => hold(network, page, { key, address }), h("button", "Yes, use this account")),
    );
  poll(signal, 1000, async () => {
    const { addresses } = await network.here.ask("/v1/accounts", { key });
    const accounts = await Promise.all(
      addresses.map((address) => network.here.ask(`/v1/accounts/${address}`, { key })),
    );
    if (accounts.length) show(found, accounts.map(offer));
  });
  const code = qr(`${location.origin}/wallet${link("add-device", { key: key.id })}`, "Link that adds this device");
  return [
    heading(title),
    instructions,
    found,
    h(
      "section.card.stack.centred",
      code,
      h("p", "Check code ", h("b.code", fingerprint(key.id))),
      h("p.code.aside", { id: "key" }, key.id),
      h("p.aside", "Checksum, for a registrar who types it: ", h("span.code", { id: "checksum" }, checksum)),
      copyButton("Copy this device's key", key.id),
    ),
  ];
}
