// A PIN guards every order that a key gives from these pages. It stops whoever picks up an unlocked phone. It does not
// stop one who can run scripts in its browser: against them there is the key's daily limit, which the ledger keeps.

import { fromHex, randomHex, toHex, utf8 } from "/lib/bytes.js";
import { latinDigits, t } from "/lib/language.js";

// One guess in a thousand at four digits, and yet a member with cold hands is not locked out.
const mostTries = 10;
// People use their PINs elsewhere too, so it is not kept as it is. This takes a cheap phone about a tenth of a second.
const rounds = 100_000;

export class Pin {
  #shelf;
  #name;
  /** { salt, digest, wrong }, or undefined if the key has no PIN. */
  #kept;

  static async open(shelf, key) {
    const pin = new Pin();
    pin.#shelf = shelf;
    pin.#name = `pin/${key.id}`;
    pin.#kept = await shelf.get(pin.#name);
    return pin;
  }

  get isSet() {
    return Boolean(this.#kept);
  }

  /** Throws unless there is no PIN, or this is it. A try is counted before it is judged, so no reload can hide one. */
  async check(given) {
    const tried = (kept) => (kept && given ? { ...kept, wrong: kept.wrong + 1 } : kept);
    this.#kept = (await this.#shelf.get(this.#name)) && (await this.#shelf.update(this.#name, tried));
    if (!this.#kept) return;
    if (given === undefined) throw new Error(t`A PIN has been set since this screen opened. Open it again.`);
    if (!given) throw new Error(t`Enter your PIN.`);
    const { salt, digest, wrong } = this.#kept;
    if (wrong <= mostTries && (await digestOf(given, salt)) === digest)
      return void (await this.#shelf.update(this.#name, (kept) => kept && { ...kept, wrong: 0 }));
    if (wrong >= mostTries) throw new Error(t`Too many wrong PINs. This device is locked, and must be set up again.`);
    throw new Error(t`That is not the PIN. Tries left: ${mostTries - wrong}.`);
  }

  async change(old, fresh) {
    if (!/^\d{4,12}$/.test(latinDigits(fresh))) throw new Error(t`A PIN is from 4 to 12 digits.`);
    await this.check(old);
    const salt = randomHex(16);
    this.#kept = await this.#shelf.put(this.#name, { salt, digest: await digestOf(fresh, salt), wrong: 0 });
  }
}

async function digestOf(pin, salt) {
  const material = await crypto.subtle.importKey("raw", utf8(latinDigits(pin)), "PBKDF2", false, ["deriveBits"]);
  const method = { name: "PBKDF2", hash: "SHA-256", salt: fromHex(salt), iterations: rounds };
  return toHex(await crypto.subtle.deriveBits(method, material, 256));
}
