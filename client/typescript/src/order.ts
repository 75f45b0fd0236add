// The signed orders of order/doc.go.

import { createPrivateKey, createPublicKey, type KeyObject, randomBytes, sign } from "node:crypto";
import { type Address, checkAmount } from "./charter.js";

/** What PKCS #8 puts before an Ed25519 seed. */
const beforeSeed = "302e020100300506032b657004220420";

export class Key {
  readonly #secret: KeyObject;
  /** In hexadecimal, as `islandline key add` takes it. */
  readonly public: string;

  /** Takes the text of a file from `islandline key new --no-passphrase`. */
  constructor(keyFile: string) {
    const seed = /"secret":\s*"([0-9a-f]{64})"/.exec(keyFile)?.[1];
    if (!seed) throw new TypeError("that is no key file, or it has a passphrase");
    this.#secret = createPrivateKey({ key: Buffer.from(beforeSeed + seed, "hex"), format: "der", type: "pkcs8" });
    this.public = createPublicKey(this.#secret).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
  }

  sign(message: Buffer): Buffer {
    return sign(null, message, this.#secret);
  }
}

/** Plain data, so that it can be saved as JSON. Save it before it is sent. */
export interface SignedOrder {
  id: string;
  /** In hexadecimal. */
  bytes: string;
}

export interface Order {
  network: string;
  from: Address;
  id: string;
  notAfter?: number;
  era?: number;
  generation?: number | undefined;
  body: Buffer;
}

function integer(value: number, width: number): Buffer {
  if (!Number.isSafeInteger(value) || value < 0 || value >= 256 ** width) throw new RangeError(`${value} does not fit ${width} bytes`);
  return Buffer.from(value.toString(16).padStart(2 * width, "0"), "hex");
}

/** Nothing here is long enough to need a varint's third byte. */
const counted = (bytes: Buffer): Buffer =>
  Buffer.concat([Buffer.from(bytes.length < 128 ? [bytes.length] : [bytes.length % 128 | 128, bytes.length >> 7]), bytes]);

export function text(memo: string): Buffer {
  const bytes = Buffer.from(memo);
  if (bytes.length > 140 || /[\p{Cc}\p{Cs}]/u.test(memo)) throw new RangeError("a memo is one line of at most 140 bytes");
  return counted(bytes);
}

const address = ({ region, account }: Address): Buffer => Buffer.concat([integer(region, 2), integer(account, 4)]);

export const pay = (to: Address, amount: number, memo = "", deliverBy = 0): Buffer =>
  Buffer.concat([integer(1, 1), address(to), integer(checkAmount(amount), 8), integer(deliverBy, 8), text(memo)]);

/** From level 3 it may give the time at which the payment was `received`, and is then of no other line with that number. */
export const refund = (seq: number, amount: number, memo = "", received = 0): Buffer =>
  Buffer.concat([integer(received ? 16 : 4, 1), integer(seq, 8), integer(checkAmount(amount), 8), text(memo), received ? integer(received, 8) : Buffer.alloc(0)]);

export function signOrder(key: Key, { network, from, id, notAfter = 0, era = 0, generation, body }: Order): SignedOrder {
  if (!/^[0-9a-f]{32}$/.test(id)) throw new RangeError("an id is 32 hexadecimal digits");
  const content = Buffer.concat([
    Buffer.from("islandline order v1\n"),
    Buffer.from(network, "hex"),
    address(from),
    Buffer.from(id, "hex"),
    integer(era, 2),
    integer(notAfter, 6),
    body,
    generation ? integer(generation, 4) : Buffer.alloc(0),
  ]);
  const bytes = Buffer.concat([counted(content), integer(1, 1), Buffer.from(key.public, "hex"), key.sign(content)]);
  return { id, bytes: bytes.toString("hex") };
}

/** The latest ids that this process made, each with when, and the generation for which it was first signed. */
const recent = new Map<string, { made: number; generation?: number }>();
const idsRemembered = 2 ** 15;
/** In milliseconds: less than it takes to send an order, lose its region and restore that. */
const tooSoonForRestore = 10_000;

/**
 * The generation for which to sign under an id, so that no restore can have it paid twice. The present one has been known since some time.
 * Only the process that made an id knows that it is new. This is `ID.FirstGeneration` of order/recent.go.
 */
export function firstGeneration(id: string, present: number, since: number): number {
  const use = recent.get(id);
  if (!use) return 0;
  use.generation ??= since - use.made > tooSoonForRestore ? 0 : present;
  return Math.min(use.generation, present);
}

/** A UUID of version 7, dated to the second, which costs a region least. */
export function newID(): string {
  const id = randomBytes(16);
  id.writeUIntBE(Math.floor(Date.now() / 1000) * 1000, 0, 6);
  id.writeUInt8(0x70 | (id.readUInt8(6) & 0x0f), 6);
  id.writeUInt8(0x80 | (id.readUInt8(8) & 0x3f), 8);
  recent.set(id.toString("hex"), { made: Date.now() });
  if (recent.size > idsRemembered) recent.delete(recent.keys().next().value ?? "");
  return id.toString("hex");
}
