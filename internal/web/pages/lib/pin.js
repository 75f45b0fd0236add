// @ts-check
// A PIN guards every order that a key gives from these pages. It stops whoever picks up an unlocked phone. It does not
// stop one who can run scripts in its browser: against them there is the daily limit, which the ledger keeps.

import { fromHex, randomHex, toHex, utf8 } from "/lib/bytes.js";
import { field } from "/lib/parts.js";
import { plural, t } from "/lib/words.js";

// One guess in a thousand at four digits, and yet a member with cold hands is not locked out.
const mostTries = 10;
// No number of rounds would save four digits from a debugger, and every payment waits for these.
const rounds = 10_000;

/** @typedef {{ salt: string, digest: string, wrong: number }} Kept */

export class Pin {
  #shelf;
  #name;
  /** @type {Kept | undefined} */
  #kept;

  /** @param {any} shelf @param {{ id: string }} key */
  constructor(shelf, key) {
    this.#shelf = shelf;
    this.#name = `pin/${key.id}`;
  }

  /** @param {any} shelf @param {{ id: string }} key */
  static async open(shelf, key) {
    const pin = new Pin(shelf, key);
    pin.#kept = await shelf.get(pin.#name);
    return pin;
  }

  get isSet() {
    return Boolean(this.#kept);
  }

  get isLocked() {
    return (this.#kept?.wrong ?? 0) >= mostTries;
  }

  /** The field whose value `check` wants, if there is a PIN. */
  field(label = t("PIN")) {
    return this.isSet && pinField(label, "pin");
  }

  /** Throws unless there is no PIN, or this is it. A wrong try is on the disk before it is told. @param {string} [given] */
  async check(given) {
    const kept = (this.#kept = await this.#shelf.get(this.#name));
    if (!kept) return;
    if (given === undefined) throw new Error(t("A PIN has been set since this screen opened. Open it again."));
    const isRight = !this.isLocked && (await digestOf(given, kept.salt)) === kept.digest;
    if (!isRight || kept.wrong) {
      const count = (/** @type {Kept} */ now) => ({ ...now, wrong: isRight && now.wrong < mostTries ? 0 : now.wrong + 1 });
      this.#kept = await this.#shelf.update(this.#name, count);
    }
    if (this.isLocked) throw new Error(lockedOut);
    if (isRight) return;
    for (const input of document.getElementsByName("pin")) /** @type {HTMLInputElement} */ (input).value = "";
    throw new Error(plural(mostTries - (this.#kept?.wrong ?? 0), "That is not the PIN. The device locks after {count} more mistake.", "That is not the PIN. The device locks after {count} more mistakes."));
  }

  /**
   * Only the `present` PIN can replace itself. A tab that is still setting up may be given a key that has one.
   *
   * @param {string} digits from `chosenPin`
   */
  async set(digits, present = digits) {
    await this.check(present);
    const salt = randomHex(16);
    this.#kept = await this.#shelf.put(this.#name, { salt, digest: await digestOf(digits, salt), wrong: 0 });
  }
}

export const lockedOut = t("Too many wrong PINs. This device can no longer pay, and must be set up again under Safety.");

/** It is no password field, or the browser would offer to fill it in for a thief. @param {string} label @param {string} name */
const pinField = (label, name, hint = "") =>
  field(label, { name, class: "pin", inputmode: "numeric", maxlength: 12, required: true, spellcheck: "false" }, hint);

export const newPinFields = () => [
  pinField(t("Choose a PIN"), "newPin", t("4 to 12 digits. Each payment from this device will ask for it.")),
  pinField(t("The same PIN again"), "again"),
];

/** Reads `newPinFields`. @param {Record<string, string>} fields */
export function chosenPin({ newPin, again }) {
  if (!/^\d{4,12}$/.test(newPin)) throw new Error(t("A PIN is 4 to 12 digits."));
  if (/^(.)\1*$/.test(newPin) || ["01234567890", "09876543210"].some((run) => run.includes(newPin)))
    throw new Error(t("A thief would try that PIN first. Choose another."));
  if (newPin !== again) throw new Error(t("The two PINs differ. Type both again."));
  return newPin;
}

/** @param {string} pin @param {string} salt */
async function digestOf(pin, salt) {
  const material = await crypto.subtle.importKey("raw", utf8(pin), "PBKDF2", false, ["deriveBits"]);
  const method = { name: "PBKDF2", hash: "SHA-256", salt: fromHex(salt), iterations: rounds };
  return toHex(await crypto.subtle.deriveBits(method, material, 256));
}
