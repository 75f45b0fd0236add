// A request for payment, as docs/shops.md specifies it.

import { base32, type Charter, checkAmount, formatAmount } from "./charter.js";
import { text } from "./order.js";
import type { Event } from "./webhook.js";

export interface Sale {
  /** Eight hexadecimal digits, which end the memo of its payment. */
  sale: string;
  amount: number;
  /** Opens the buyer's wallet. Show it as a link or as a QR code. */
  link: string;
  /** For a buyer who types it, with the amount. */
  code: string;
}

export function requestOf(charter: Charter, wallet: string, to: string, amount: number, item: string, sale: string): Sale {
  if (!/^[0-9a-f]{8}$/.test(sale)) throw new RangeError("a sale's reference is eight hexadecimal digits, in lower case");
  text(`${item} #${sale}`);
  const query = new URLSearchParams({ to, amount: formatAmount(charter, checkAmount(amount)), memo: `#${sale}`, sale, ...(item && { item }) });
  const reference = parseInt(sale, 16);
  const tail = base32(reference * 256 + ((reference + (amount % 251)) % 251), 8) + (amount % 251 ? "" : base32(String(amount).length, 1));
  return { sale, amount, link: `${wallet}#pay?${query.toString()}`, code: `${to}-${tail.slice(0, 4)}-${tail.slice(4)}` };
}

/** The buyer writes the memo, so a reference counts only together with the exact amount. */
export const pays = ({ type, data }: Event, { sale, amount }: Pick<Sale, "sale" | "amount">): boolean =>
  type === "payment.received" && data.sale === sale && data.amount === amount;
