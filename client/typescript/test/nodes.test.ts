// typescript_test.go starts the real nodes that these need, and gives two accounts of 100.00 each.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { IncomingMessage, ServerResponse } from "node:http";
import { createServer, request } from "node:https";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { Account, Key, newID, type Options, type Outcome } from "../src/index.js";
import { refund } from "../src/order.js";
import { type Call, Region } from "../src/region.js";

const world = JSON.parse(process.env.WORLD ?? "") as { nodes: string[]; authority: string; charter: string; certificate: string; restart: string; ada: string; bram: string; secret: string; looker: string };
const authority = readFileSync(world.authority);
const keyOf = (secret: string) => new Key(JSON.stringify({ secret }));

async function open(t: TestContext, options: Partial<Options> = {}): Promise<Account> {
  const account = await Account.open({ nodes: world.nodes, authority, charter: readFileSync(world.charter), address: world.ada, key: keyOf(world.secret), patienceMs: 120_000, ...options });
  t.after(() => account.close());
  return account;
}

const said = (outcome: Outcome) => (outcome.answer === "applied" ? "applied" : `${outcome.answer} ${outcome.code}`);

/** What a proxy does with an order. `forward` has a real node answer it. */
type Mishap = (response: ServerResponse, forward: () => Promise<IncomingMessage>) => unknown;

const loseAnswer: Mishap = (response, forward) => forward().then((answer) => [answer.destroy(), response.destroy()]);
const say = (status: number, body: object): Mishap => (response) => response.writeHead(status).end(JSON.stringify(body));
const busy = say(503, { answer: "busy", code: "busy", detail: "a queue is full" });
const fenced = say(409, { answer: "not_now", code: "fenced", detail: "the region is read-only" });

/** Returns options that lead through a proxy, at which orders meet the mishaps in turn, and the orders that it has seen. */
async function behindProxy(t: TestContext, ...mishaps: Mishap[]) {
  const [pem, seen] = [readFileSync(world.certificate), new Array<string>()];
  const proxy = createServer({ cert: pem, key: pem }, (asked, response) => {
    void buffer(asked).then(async (body) => {
      const forward = () =>
        new Promise<IncomingMessage>((resolve, reject) => {
          const options = { method: asked.method, headers: { ...asked.headers, host: "127.0.0.1", connection: "close" }, ca: authority, agent: false };
          request(new URL(asked.url ?? "", world.nodes.at(-1)), options, resolve).on("error", reject).end(body);
        });
      if (body.length) seen.push(body.toString("hex"));
      const mishap = body.length && mishaps.shift();
      if (mishap) return mishap(response, forward);
      const answer = await forward();
      return answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
    }).catch(() => response.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close().closeAllConnections());
  return { seen, options: { nodes: [`https://127.0.0.1:${(proxy.address() as AddressInfo).port}`], authority: pem } };
}

test("clients that leave a dead node spread over the others", async (t) => {
  const pem = readFileSync(world.certificate);
  let asked: number[] = [];
  const nodes = await Promise.all([0, 1, 2].map(async (n) => {
    const server = createServer({ cert: pem, key: pem }, (_, response) => (asked.push(n), n ? response.end("{}") : response.destroy()));
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }));
  // A fair draw brings each heir once in six, so misses one in all these once in 10^15.
  const heirs = new Set<number | undefined>();
  for (let n = 0; n < 200 && heirs.size < 2; n++) {
    const region = new Region(nodes, pem, 120_000, 0);
    asked = [];
    await region.call({ path: "/v1/status", inDoubt: false });
    region.close();
    if (asked[0] === 0) heirs.add(asked[1]);
  }
  assert.deepEqual([...heirs].sort(), [1, 2]);
});

/** Starts five servers that answer alike, each knowing its number. */
const fiveThat = (t: TestContext, answer: (n: number, response: ServerResponse) => unknown) =>
  Promise.all([0, 1, 2, 3, 4].map(async (n) => {
    const pem = readFileSync(world.certificate);
    const server = createServer({ cert: pem, key: pem }, (_, response) => answer(n, response));
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }));

test("calls that have patience for one try take the nodes in turn", async (t) => {
  const asked: number[] = [];
  // An answer that names a long wait ends a call at once, as silence does in the end.
  const nodes = await fiveThat(t, (n, response) => (asked.push(n), response.writeHead(503).end(JSON.stringify({ answer: "busy", code: "busy", detail: "", retry_after: 1000 }))));
  const region = new Region(nodes, readFileSync(world.certificate), 120_000, 0);
  t.after(() => region.close());
  while (asked.length < nodes.length) await region.call({ path: "/v1/status" });
  assert.equal(new Set(asked).size, nodes.length);
});

test("a failure names the node that was asked", async (t) => {
  const nodes = await fiveThat(t, (n, response) => response.writeHead(590 + n).end("{}"));
  for (let [told, patience] = [0, 100]; told < 10; ) {
    const region = new Region(nodes, readFileSync(world.certificate), patience, 0);
    const { detail } = (await region.call({ path: "/v1/status" })) as { detail?: string };
    region.close();
    const [, named, n] = /^(.*): HTTP status 59(\d)/.exec(detail ?? "") ?? [];
    if (named) assert.equal(named, nodes[Number(n)]);
    if (named) told++;
    else patience += 100; // The last try ran out of time.
  }
});

test("a payment goes round a dead node, is paid once, and can be refunded", async (t) => {
  const [ada, bram] = [await open(t), await open(t, { address: world.bram })];
  const before = await bram.summary();
  const order = await ada.signPayment({ to: world.bram, amount: 12_40, memo: "é".repeat(70) });
  for (let n = 0; n < 8; n++) assert.equal(said(await (await open(t)).resend(JSON.parse(JSON.stringify(order)) as typeof order)), "applied");
  const { lines } = await bram.history(before);
  const [line] = lines;
  assert.ok(line && lines.length === 1);
  assert.deepEqual([line.amount, line.order, line.memo], [12_40, order.id, "é".repeat(70)]);

  await assert.rejects(bram.signRefund({ ...line, order: newID() }), /not that payment/);
  const dated = await bram.signRefund(line);
  assert.ok(dated.bytes.includes(refund(line.seq, line.amount, line.memo, line.time).toString("hex")));
  assert.equal(said(await bram.send(dated)), "applied");
  assert.equal(said(await bram.resend(await bram.signRefund(line))), "refused refund_too_large");
  assert.equal((await bram.summary()).balance, before.balance);
});

test("a refusal is final, and has its receipt", async (t) => {
  const ada = await open(t);
  const outcome = await ada.send(await ada.signPayment({ to: world.bram, amount: 1_000_00 }));
  assert.deepEqual([said(outcome), outcome.receipt?.refusal], ["refused insufficient_funds", "insufficient_funds"]);
});

test("a key that may only look is told not now, and a stranger's cannot open the account", async (t) => {
  const looker = await open(t, { key: keyOf(world.looker) });
  const order = await looker.signPayment({ to: world.bram, amount: 1 });
  // On a starved machine an attempt may go unanswered, which rightly makes that call's answer unknown.
  let outcome: Outcome;
  do outcome = await looker.send(order);
  while (outcome.answer === "unknown");
  assert.equal(said(outcome), "not_now not_entitled");
  assert.equal(said(await looker.resend(order)), "unknown unknown");
  await assert.rejects(open(t, { key: keyOf("09".repeat(32)) }), /forbidden/);
});

test("lost answers and a proxy's own are met with the same bytes, and it is paid once", async (t) => {
  const { options, seen } = await behindProxy(t, say(200, {}), say(200, { id: newID() }), say(502, {}), loseAnswer, busy);
  const ada = await open(t, options);
  const { balance } = await ada.summary();
  const order = await ada.signPayment({ to: world.bram, amount: 1_00 });
  const outcome = await ada.send(order);
  assert.deepEqual([said(outcome), outcome.receipt?.id, outcome.receipt?.balance], ["applied", order.id, balance - 1_00]);
  assert.ok(seen.length >= 6 && seen.every((bytes) => bytes === order.bytes));
  assert.equal((await ada.summary()).balance, balance - 1_00);
});

test("once an answer is lost, a later not now leaves the order unknown", async (t) => {
  const ada = await open(t, (await behindProxy(t, (response) => response.destroy(), ...new Array<Mishap>(100).fill(fenced))).options);
  assert.equal(said(await ada.send(await ada.signPayment({ to: world.bram, amount: 1 }))), "unknown unknown");
});

test("an order that a restore has voided says so, and is not resent for ever", async (t) => {
  const voided = say(409, { answer: "not_now", code: "before_restore", detail: "restored" });
  const ada = await open(t, (await behindProxy(t, ...new Array<Mishap>(100).fill(voided))).options);
  assert.equal(said(await ada.resend(await ada.signPayment({ to: world.bram, amount: 1 }))), "unknown before_restore");
});

test("after a restore, only an id that is surely new is signed for the new generation", async (t) => {
  const payment = { to: world.bram, amount: 1 };
  const [ada, saved, used] = [await open(t), "0a".repeat(16), newID()];
  const before = [await ada.signPayment({ ...payment, id: saved }), await ada.signPayment({ ...payment, id: used })];

  const notices = [world.restart];
  t.mock.method(Region.prototype, "call", ({ path }: Call) => Promise.resolve({ answer: "applied", value: path === "/v1/notices" ? { notices } : { address: world.ada } }));
  const restored = await open(t);
  for (const order of before) assert.deepEqual(await restored.signPayment({ ...payment, id: order.id }), order);
  for (const attempt of [{}, { id: newID() }, { id: saved, generation: await restored.generation() }])
    assert.match((await restored.signPayment({ ...payment, ...attempt })).bytes, /0000000101.{192}$/);
});

test("an order that no node takes is busy", async (t) => {
  const overBudget = say(429, { answer: "busy", code: "over_budget", detail: "wait", retry_after: 1000 });
  const { options } = await behindProxy(t, ...new Array<Mishap>(100).fill(overBudget));
  const ada = await open(t, options);
  const order = await ada.signPayment({ to: world.bram, amount: 1 });
  let outcome: Outcome;
  do outcome = await ada.send(order);
  while (outcome.answer === "unknown");
  assert.equal(said(outcome), "busy over_budget");
});

test("a wrong clock does not stop reads", async (t) => {
  const now = Date.now;
  const ada = await open(t);
  t.mock.method(Date, "now", () => now() - 365 * 86_400_000);
  assert.equal((await ada.summary()).address, world.ada);
});

test("a node of another authority, or of an earlier generation, is not believed", async (t) => {
  await assert.rejects(open(t, { authority: readFileSync(world.certificate), patienceMs: 300 }), /unavailable/);
  await assert.rejects(open(t, { generation: 1, patienceMs: 300 }), /unavailable/);
});

/** Returns options that lead to made-up nodes in some generations. Each gives its generation as the balance, and another's address. */
async function madeUpNodes(t: TestContext, ...generations: number[]): Promise<Partial<Options>> {
  const pem = readFileSync(world.certificate);
  const nodes = generations.map(async (generation) => {
    const node = createServer({ cert: pem, key: pem }, ({ url }, response) => {
      response.writeHead(200, { "Region-Generation": generation });
      response.end(JSON.stringify(url === "/v1/notices" ? { notices: [] } : { address: world.bram, balance: generation }));
    });
    await once(node.listen(0, "127.0.0.1"), "listening");
    t.after(() => node.close().closeAllConnections());
    return `https://127.0.0.1:${(node.address() as AddressInfo).port}`;
  });
  return { nodes: await Promise.all(nodes), authority: pem, patienceMs: 600_000 };
}

test("three old machines are not believed beside two of the restored region", async (t) => {
  const options = await madeUpNodes(t, 0, 0, 0, 1, 1);
  for (let n = 0; n < 12; n++) assert.equal((await (await open(t, options)).summary()).balance, 1);
});

test("a node cannot change the address that buyers pay", async (t) => {
  const ada = await open(t, { ...(await madeUpNodes(t, 0)), address: ` ${world.ada.toUpperCase()}` });
  assert.ok(ada.request({ amount: 1 }).code.startsWith(`${world.ada}-`));
});

test("an order that was decided under another deadline gets that answer", async (t) => {
  const conflict = (earlier: object) => say(409, { answer: "refused", code: "id_conflict", detail: "only its deadline differs", earlier });
  const id = newID();
  const { options } = await behindProxy(t, conflict({ id, time: 1 }), conflict({ id, time: 1, refusal: "insufficient_funds" }));
  const ada = await open(t, options);
  const order = await ada.signPayment({ to: world.bram, amount: 1, id });
  assert.equal(said(await ada.resend(order)), "applied");
  assert.equal(said(await ada.resend(order)), "refused insufficient_funds");
});
