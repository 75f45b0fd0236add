import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { type Charter, formatAmount, parseAddress } from "../src/charter.js";
import { Key, newID, pay, refund, signOrder } from "../src/order.js";
import { type Answer, leavesDoubt } from "../src/region.js";
import { requestOf } from "../src/sale.js";
import { verifyWebhook } from "../src/webhook.js";

// The tests run in client/typescript.
const load = <Value>(path: string) => JSON.parse(readFileSync(`../../${path}`, "utf8")) as Value;

test("orders are the vectors' bytes", () => {
  const vectors = load<{ name: string; bytes: string }[]>("order/testdata/vectors.json");
  const key = new Key(JSON.stringify({ secret: "01".padEnd(64, "0") }));
  const order = { network: "07".padEnd(32, "0"), from: { region: 1, account: 42 }, id: "03".padEnd(32, "0"), notAfter: 99 };
  const payment = pay({ region: 2, account: 9 }, 1240, "herring", 5);
  for (const [name, body, generation] of [
    ["pay", payment, 0],
    ["refund", refund(1, 2, "stale"), 0],
    ["a relayed payment in generation 2", Buffer.from([11, ...pay({ region: 1, account: 9 }, 1240, "herring #0badcafe").subarray(1)]), 2],
  ] as const)
    assert.equal(signOrder(key, { ...order, body, generation }).bytes, vectors.find((vector) => vector.name === name)?.bytes, name);
});

const sales = load<{ charter: Charter; sales: { to: string; amount: number; item: string; sale: string; link: string; code: string }[] }>("internal/sale/testdata/vectors.json");

test("requests are the vectors' links and codes", () => {
  assert.ok(sales.sales.length);
  const queryOf = (link: string) => Object.fromEntries(new URLSearchParams(link.split("#pay?")[1]));
  for (const { to, amount, item, sale, link, code } of sales.sales) {
    const made = requestOf(sales.charter, "", to, amount, item, sale);
    assert.deepEqual([queryOf(made.link), made.code], [queryOf(link), code]);
    assert.deepEqual(parseAddress(sales.charter, ` ${to.toUpperCase()}`), parseAddress(sales.charter, to));
    assert.throws(() => parseAddress(sales.charter, to.replace(/-\d/, "$&0")), /typo/);
  }
});

test("what the ledger would misread is never signed", () => {
  const to = { region: 1, account: 1 };
  for (const amount of [0, -1, 12.4, NaN, 2 ** 53]) assert.throws(() => pay(to, amount), RangeError);
  for (const memo of ["a\nb", "é".repeat(71), "\ud800"]) assert.throws(() => pay(to, 1, memo), RangeError);
  assert.throws(() => new Key('{"locked": "YWdl"}'), /passphrase/);
  assert.equal(formatAmount(sales.charter, 5), "0.05");
  assert.match(newID(), /^[0-9a-f]{12}7[0-9a-f]{3}[89ab][0-9a-f]{15}$/);
});

test("a webhook is believed only with its signature, and only while it is fresh", (t) => {
  // The example that the convention's own libraries are tested with.
  const [secret, body] = ["whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", '{"test": 2432232314}'];
  const headers = {
    "webhook-id": "msg_p5jXN8AQM9LWM0D4loKWxJek",
    "webhook-timestamp": "1614265330",
    "webhook-signature": "v1,old v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=",
  };
  assert.throws(() => verifyWebhook(secret, headers, body), /too old/);
  mock.method(Date, "now", () => 1614265330_000);
  t.after(() => mock.restoreAll());
  assert.deepEqual(verifyWebhook(secret, new Headers(headers), body), { test: 2432232314 });
  const asSent = { "Webhook-Id": headers["webhook-id"], "WEBHOOK-TIMESTAMP": headers["webhook-timestamp"], "Webhook-Signature": headers["webhook-signature"].split(" ") };
  assert.deepEqual(verifyWebhook(secret, asSent, body), { test: 2432232314 });
  assert.throws(() => verifyWebhook(secret, headers, `${body} `), /signature/);
  assert.throws(() => verifyWebhook(secret, { ...headers, "webhook-id": "another" }, body), /signature/);
  assert.throws(() => verifyWebhook(secret, {}, body), /signature/);
  assert.throws(() => verifyWebhook("whsec_", headers, body), /empty/);
});

test("doubt ends as the vectors say, for a client that only ever resends the same bytes", () => {
  const { rows } = load<{ rows: { earlier: string; answer: Answer; verdict: string }[] }>("client/testdata/doubt.json");
  assert.ok(rows.length);
  for (const row of rows.filter(({ earlier }) => earlier !== "same id"))
    assert.equal(leavesDoubt(row.answer, row.earlier !== "none"), row.verdict === "unknown", JSON.stringify(row));
});

test("an empty balance and an outgoing line can be written", () => {
  assert.deepEqual([0, -5, -123].map((amount) => formatAmount(sales.charter, amount)), ["0.00", "-0.05", "-1.23"]);
  assert.throws(() => formatAmount(sales.charter, 12.4), RangeError);
});
