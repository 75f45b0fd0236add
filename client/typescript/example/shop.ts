// A shop that sells herring. It asks for each payment with one call, and hears of it by a webhook.
// ../README.md says how to run it. A real one would keep its orders in its database, in the same order of steps.

import { randomUUID } from "node:crypto";
import { closeSync, existsSync, fsyncSync, openSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { dirname } from "node:path";
import { buffer } from "node:stream/consumers";
import { Account, type Event, Key, pays, type Sale, verifyWebhook } from "../src/index.js";

function setting(name: string): string {
  const value = process.env[name];
  if (!value) throw new Error(`set ${name}; see client/typescript/README.md`);
  return value;
}

const price = 12_40;
const account = await Account.open({
  nodes: setting("NODES").split(","),
  authority: readFileSync(setting("AUTHORITY")),
  charter: readFileSync(setting("CHARTER")),
  address: setting("ADDRESS"),
  key: new Key(readFileSync(setting("KEY"), "utf8")),
  wallet: process.env.WALLET,
});
const secret = readFileSync(setting("SECRET"), "utf8");

/**
 * `payments` has the id of each line that paid it. So a webhook that comes twice changes nothing. `forgotten` has the export
 * and payer of each payment from abroad that a restore took back. `inDoubt` means that the buyer may have paid all the same.
 */
type Order = Sale & { page: string; payments: string[]; forgotten?: string[]; inDoubt?: boolean };

const ordersFile = process.env.ORDERS ?? "orders.json";
const orders = existsSync(ordersFile) ? (JSON.parse(readFileSync(ordersFile, "utf8")) as Order[]) : [];

function save(): void {
  writeFileSync(`${ordersFile}.new`, JSON.stringify(orders), { flush: true });
  renameSync(`${ordersFile}.new`, ordersFile);
  // Until the directory is synced, a power cut undoes the rename. Windows syncs only what is open for writing.
  const directory = openSync(dirname(ordersFile), process.platform === "win32" ? "r+" : "r");
  try {
    fsyncSync(directory);
  } finally {
    closeSync(directory);
  }
}

function newOrder(): Order {
  const sale = account.request({ amount: price, item: "Herring" });
  if (orders.some((order) => order.sale === sale.sale)) return newOrder();
  const order = { ...sale, page: `/orders/${randomUUID()}`, payments: [] };
  orders.push(order);
  save();
  return order;
}

function hear(event: Event): void {
  const { type, data } = event;
  const { export: exported, counterparty } = data.corrects ?? data;
  const crossing = `${exported} ${counterparty}`;
  // The trustees make a forgotten payment good by a correction, which names its export and not its sale.
  const priced = type === "line.added" && data.corrects && data.purpose === "payment" ? orders.filter(({ amount }) => amount === data.amount) : [];
  const madeGood = priced.find(({ forgotten }) => forgotten?.includes(crossing));
  if (!madeGood) for (const order of priced) order.inDoubt ||= !order.payments.length;
  for (const order of orders) {
    if (pays(event, order) || order === madeGood) order.payments = [...new Set([...order.payments, data.id])];
    if (type !== "line.forgotten" || !order.payments.includes(data.id)) continue;
    order.payments = order.payments.filter((id) => id !== data.id);
    order.inDoubt = true;
    if (exported) order.forgotten = [...(order.forgotten ?? []), crossing];
  }
  save();
}

function describe({ payments, inDoubt, link, code, amount }: Order): string {
  if (payments.length) return `<h2>Paid</h2><p>Thank you.${payments.length > 1 ? " It was paid more than once: ask us for a refund." : ""}`;
  if (inDoubt) return `<meta http-equiv="refresh" content="2"><h2>Not confirmed</h2><p>The ledger has been restored, and this may have been paid. Ask us before you pay again.`;
  return `<meta http-equiv="refresh" content="2"><h2>Waiting for payment</h2>
    <p><a href="${link.replaceAll("&", "&amp;")}" target="_blank">Pay ${account.format(amount)} in your wallet</a><p>Or type <b>${code}</b>`;
}

async function serve(request: IncomingMessage, response: ServerResponse): Promise<void> {
  if (request.method === "POST" && request.url === "/webhook") {
    if (!(Number(request.headers["content-length"]) < 10_000)) throw new Error("no webhook is so long");
    hear(verifyWebhook(secret, request.headers, await buffer(request)));
    response.writeHead(204).end(); // Only once it is saved.
  } else if (request.method === "POST" && request.url === "/orders") {
    response.writeHead(303, { Location: newOrder().page }).end();
  } else {
    const order = orders.find(({ page }) => page === request.url);
    const content = order ? describe(order) : `<form method="post" action="/orders"><button>Buy for ${account.format(price)}</button></form>`;
    response.writeHead(200, { "Content-Type": "text/html; charset=utf-8" });
    response.end(`<!doctype html><meta name="viewport" content="width=device-width"><title>Herring</title><h1>Herring</h1>${content}`);
  }
}

const server = createServer((request, response) => {
  serve(request, response).catch((error: Error) => {
    console.error(error.message);
    response.writeHead(400).end();
  });
});
server.listen(Number(process.env.PORT ?? 8080), "127.0.0.1", () => {
  console.log(`ready: http://127.0.0.1:${(server.address() as { port: number }).port}`);
});
