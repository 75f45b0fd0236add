import { crc32 } from "node:zlib";

/** What this client needs of a charter. */
export interface Charter {
  network: string;
  currency: { code: string; decimals: number };
  regions: { id: number; name: string; hostname: string; generation?: number }[];
}

export interface Address {
  region: number;
  account: number;
}

export const alphabet = "0123456789abcdefghjkmnpqrstvwxyz";

/** Writes a number in so many characters of that alphabet, dropping any higher bits. */
export const base32 = (value: number, width: number): string =>
  Array.from(value.toString(32).padStart(width, "0").slice(-width), (digit) => alphabet[parseInt(digit, 32)]).join("");

/** Writes an address as a region does, however its case and its check characters were typed. */
export const canonicalAddress = (text: string): string =>
  text.trim().toLowerCase().replace(/\w{4}$/, (check) => check.replace(/o/g, "0").replace(/[il]/g, "1"));

/** Reads an address such as skerry-1042-7kq2, and throws if it has a typo. */
export function parseAddress(charter: Charter, text: string): Address {
  const [, name, number, check = ""] = /^([a-z0-9]+)-(\d{1,10})-(\w{4})$/.exec(canonicalAddress(text)) ?? [];
  const region = charter.regions.find((region) => region.name === name);
  const sum = crc32(`${name}-${number}`, crc32(Buffer.from(charter.network, "hex")));
  if (!region || check !== base32(sum, 4))
    throw new RangeError(`${JSON.stringify(text)} has a typo, or is no address in this network`);
  return { region: region.id, account: Number(number) };
}

export function checkAmount(amount: number): number {
  if (!Number.isSafeInteger(amount) || amount < 1) throw new RangeError(`an amount is a whole number of minor units above zero, and not ${amount}`);
  return amount;
}

/** Writes minor units as a wallet reads them, such as 12.40. */
export function formatAmount({ currency: { decimals } }: Charter, amount: number): string {
  if (!Number.isSafeInteger(amount)) throw new RangeError(`an amount is a whole number of minor units, and not ${amount}`);
  const digits = String(Math.abs(amount)).padStart(decimals + 1, "0");
  return (amount < 0 ? "-" : "") + (decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits);
}
