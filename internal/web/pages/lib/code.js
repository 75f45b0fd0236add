// A payment's code is a signed order as text, for a phone to show and a till to scan. docs/formats.md spells it.

import { toHex } from "/lib/bytes.js";
import { t } from "/lib/language.js";
import { label, relayedPay } from "/lib/orders.js";

const prefix = "ISLANDLINE";
const base32 = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";

const bitsOf = (numbers, width) => Array.from(numbers, (number) => number.toString(2).padStart(width, "0")).join("");

export function toCode(order) {
  const digit = (bits) => base32[parseInt(bits.padEnd(5, "0"), 2)];
  return (
    prefix +
    bitsOf(order, 8)
      .match(/.{1,5}/g)
      .map(digit)
      .join("")
  );
}

const notACode = () => new Error(t`That is not a payment's code, or it was not all read. Scan it again.`);

/**
 * Returns { bytes, network, region, account, to: { region, number }, amount, memo }, or throws unless the text is one
 * relayed payment. Whether it is truly signed is for the region to say.
 */
export function readCode(text) {
  const [, digits] = /^ISLANDLINE([A-Z2-7]{2,2000})$/.exec(text.trim().toUpperCase()) ?? [];
  if (!digits) throw notACode();
  const bits = bitsOf(
    [...digits].map((digit) => base32.indexOf(digit)),
    5,
  );
  const bytes = Uint8Array.from(bits.match(/.{8}/g), (byte) => parseInt(byte, 2));
  const signed = new Reader(bytes);
  const content = new Reader(signed.counted());
  signed.take(96 * signed.number(1));
  if (signed.left || content.text(label.length) !== label) throw notACode();

  const network = toHex(content.take(16));
  const region = content.number(2);
  const account = content.number(4);
  content.take(16 + 8); // The id and the deadline are the region's to judge.
  if (content.number(1) !== relayedPay) throw new Error(t`That order was not signed for a till to send.`);
  const to = { region: content.number(2), number: content.number(4) };
  const amount = content.number(8);
  content.take(8); // A payment within an island is delivered at once.
  const memo = content.text(content.varint());
  return { bytes, network, region, account, to, amount, memo };
}

class Reader {
  #rest;

  constructor(bytes) {
    this.#rest = bytes;
  }

  get left() {
    return this.#rest.length;
  }

  take(count) {
    if (!(count <= this.left)) throw notACode();
    const taken = this.#rest.slice(0, count);
    this.#rest = this.#rest.subarray(count);
    return taken;
  }

  number(width) {
    return this.take(width).reduce((number, byte) => number * 256 + byte, 0);
  }

  varint() {
    const byte = this.number(1);
    return byte < 128 ? byte : byte - 128 + 128 * this.varint();
  }

  counted() {
    return this.take(this.varint());
  }

  text(count) {
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(this.take(count));
  }
}
