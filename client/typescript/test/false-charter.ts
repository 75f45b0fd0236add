// typescript_test.go gives a charter, and amendments to it that are true and false. A stolen node offers each in turn.

import assert from "node:assert/strict";
import { mock } from "node:test";
import { Account, Key, type Options } from "../src/index.js";
import { type Call, Region } from "../src/region.js";

const papers = JSON.parse(process.env.PAPERS ?? "") as { charter: string; address: string; handOver: string; move: string; forged: Record<string, string> };
const key = new Key(JSON.stringify({ secret: "01".repeat(32) }));
let offered: string[] = [];
mock.method(Region.prototype, "learnGeneration", () => Promise.resolve());
mock.method(Region.prototype, "call", ({ path }: Call) => {
  assert.notEqual(path, "/v1/charter");
  return Promise.resolve({ answer: "applied", value: { notices: offered.map((notice) => Buffer.from(notice).toString("base64")) } });
});

async function walletAfter(notices: string[], options: Partial<Options> = {}): Promise<string> {
  offered = notices;
  const account = await Account.open({ nodes: ["https://node.example"], authority: "", charter: papers.charter, address: papers.address, key, ...options });
  return new URL(account.request({ amount: 1 }).link).hostname;
}

assert.equal(await walletAfter([]), "founded.example");
assert.equal(await walletAfter([papers.handOver, papers.move, "T a statement"]), "moved.example");
assert.equal(await walletAfter([], { charter: papers.charter + papers.handOver + papers.move }), "moved.example", "a node took an amendment back");
await assert.rejects(walletAfter([papers.move]), /does not follow/);
for (const [how, forged] of Object.entries(papers.forged))
  await assert.rejects(walletAfter([papers.handOver, forged]), /trustees' signatures|does not follow/, `it took an amendment ${how}`);
await assert.rejects(walletAfter([], { charter: papers.charter.replace("founded.example", "false.example") }), /trustees' signatures/, "it took a charter that nobody signed");
await assert.rejects(walletAfter([], { charter: "{}" }), /file of that name/);
await assert.rejects(walletAfter([], { charter: undefined as never }), /file of that name/);
