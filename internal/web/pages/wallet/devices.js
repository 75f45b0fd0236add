import { h } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { fingerprint, isKey } from "/lib/keys.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { choice, facts, field, form, heading, languageChoice, note } from "/lib/parts.js";
import { go, link, replace } from "/lib/router.js";
import { keeping } from "/wallet/keeping.js";

function rightsOf({ read_only: readOnly, daily, left }) {
  if (daily) return t`Can pay ${money.digits(daily)} a day, and ${money.digits(left)} now`;
  return readOnly ? t`Can only look` : t`Can do everything`;
}

const particulars = (wallet, key) => [
  [t`Device`, wallet.devices.of(key)],
  [t`Check code`, fingerprint(key)],
];

function mustBeKey(key) {
  if (!isKey(key)) throw new Error(t`That link has no device's key in it.`);
}

const nameField = (value) =>
  field(
    t`Name it`,
    { name: "name", value, maxlength: 40 },
    t`Such as “Kitchen tablet”. Only this device keeps the name.`,
  );

const dailyField = (daily) =>
  field(t`Most in a day, in ${money.code()}`, {
    name: "daily",
    inputmode: "decimal",
    value: daily && money.plain(daily),
  });

export async function devices(wallet) {
  await wallet.home.refresh();
  const { keys } = wallet.home.summary;
  const row = (held) =>
    h(
      "li",
      h(
        "a.row",
        { href: link("device", { key: held.key }) },
        h("span.disc", icon("device")),
        h(
          "span.what",
          h("b", h("bdi", wallet.devices.of(held.key) ?? fingerprint(held.key))),
          h("small", held.key === wallet.key.id && [t`This device`, " · "], rightsOf(held)),
        ),
        icon("next"),
      ),
    );
  return [
    heading(t`Devices`),
    h("ul.card.rows", keys.map(row)),
    keys.length === 1 &&
      note(
        "plain",
        t`With a second device you keep your account if this one is lost, and can give this one a daily limit.`,
      ),
    h("a.button.quiet", { href: "#pin" }, wallet.pin.isSet ? t`Change this device's PIN` : t`Set a PIN on this device`),
    await keeping(),
    wallet.home.manages ? invitation() : note("plain", t`Only a device that can do everything may change these.`),
    languageChoice(),
    h("a", { href: "#family" }, t`Share this device with your family`),
    h("a", { href: "#lost-key" }, t`What to do if a phone or its key is lost`),
  ];
}

function invitation() {
  function review({ key }) {
    if (!isKey(key.trim())) throw new Error(t`A device's key is 64 letters and digits.`);
    go("add-device", { key: key.trim() });
  }
  return h(
    "section.card.stack",
    h("h2", t`Add a device`),
    h("p", t`On the new device, open ${location.host}/wallet and choose “I have a wallet on another device”.`),
    h("a.button.quiet", { href: "#scan" }, t`Scan its code`),
    form(
      review,
      field(t`Or paste its key`, { name: "key", class: "code", required: true }),
      h("button.quiet", t`Review`),
    ),
  );
}

export async function device(wallet, { key }) {
  await wallet.home.refresh();
  const held = wallet.home.summary.keys.find((held) => held.key === key);
  if (!held) throw new Error(t`The account has no such device.`);
  const rename = ({ name }) => wallet.devices.give(key, name.trim()).then(() => replace("devices"));
  const button = (screen, label) => h("a.button.quiet", { href: link(screen, { key }) }, label);
  return [
    heading(key === wallet.key.id ? t`This device` : t`Another device`, "#devices"),
    h(
      "section.card.stack",
      h("p", h("b", rightsOf(held))),
      facts([t`Check code`, fingerprint(key)]),
      form(rename, nameField(wallet.devices.of(key)), h("button.quiet", t`Save the name`)),
    ),
    wallet.home.manages && [
      !held.read_only && button("limit-device", held.daily ? t`Change its daily limit` : t`Give it a daily limit`),
      key !== wallet.key.id && button("remove-device", t`Remove`),
    ],
  ];
}

export function addDevice(wallet, { key }, signal) {
  mustBeKey(key);
  function compose({ rights, daily, name }) {
    const body =
      rights === "limit" ? orders.addLimitedKey(key, money.parse(daily)) : orders.addKey(key, rights !== "pay");
    wallet.devices.give(key, name.trim()).catch(console.warn);
    const details = [
      [t`Device`, name.trim()],
      [t`Check code`, fingerprint(key)],
    ];
    return [wallet.home, body, { title: t`New device`, done: t`Device added`, facts: details }];
  }
  const rights = choice(t`It may`, "rights", [
    ["look", t`Only look, and take payments as a till`],
    ["limit", t`Only pay, up to a daily limit`],
    ["pay", t`Pay, and do all that this device can`],
  ]);
  const daily = dailyField();
  daily.hidden = true;
  rights.addEventListener("change", ({ target }) => (daily.hidden = target.value !== "limit"));
  return [
    heading(t`Add a device`, "#devices"),
    note(
      "bad",
      t`Go on only if the device is yours, is in front of you, and shows the same check code. Nobody needs this in order to pay you.`,
    ),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t`That device is mine, and is in front of me`, signal },
        facts([t`Check code`, fingerprint(key)]),
        nameField(),
        rights,
        daily,
        h("button", t`Add this device`),
      ),
    ),
  ];
}

export function limitDevice(wallet, { key }, signal) {
  mustBeKey(key);
  const present = wallet.home.summary?.keys.find((held) => held.key === key)?.daily;
  function compose(fields) {
    const daily = money.parse(fields.daily);
    const details = [...particulars(wallet, key), [t`Daily limit`, money.format(daily)]];
    return [wallet.home, orders.limitKey(key, daily), { title: t`Daily limit`, done: t`Limit set`, facts: details }];
  }
  return [
    heading(t`Daily limit`, link("device", { key })),
    h("p", t`Whoever has the device can pay no more than this in any 24 hours, even if they know its PIN.`),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t`I want that device limited`, signal },
        facts(...particulars(wallet, key)),
        dailyField(present),
        !present &&
          note(
            "wait",
            t`It will never again be able to change devices or limits, or use a travel purse. Another device must do those.`,
          ),
        h("button", t`Set the limit`),
      ),
    ),
  ];
}

export function removeDevice(wallet, { key }, signal) {
  mustBeKey(key);
  const about = {
    title: t`Removing a device`,
    done: t`Device removed`,
    lasting: true,
    facts: particulars(wallet, key),
  };
  return [
    heading(t`Remove a device`, "#devices"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose: () => [wallet.home, orders.revokeKey(key), about], consent: t`I want that device removed`, signal },
        facts(...about.facts),
        h(
          "p",
          t`It stops working here at once, and for your travel purses when the next link or boat tells their islands.`,
        ),
        h("button", t`Remove it`),
      ),
    ),
  ];
}

export const lostKey = () => [heading(t`If a key is lost`, "#devices"), recoverySteps()];

export function recoverySteps() {
  return h(
    "section.card.stack",
    h("p", t`Your money is in the cooperative's ledger, not in the phone.`),
    h(
      "ol.steps",
      h("li", h("b", t`If you have another device,`), t` open Devices there and remove the lost one.`),
      h(
        "li",
        h("b", t`If not, tell a registrar at once.`),
        t` They can freeze the account so that nobody spends from it.`,
      ),
      h(
        "li",
        h("b", t`Take a new phone to the office,`),
        t` and choose “I have lost my phone or my key”. Two registrars who know you give the account to that phone's key.`,
      ),
    ),
  );
}
