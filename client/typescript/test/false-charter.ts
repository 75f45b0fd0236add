// An open bug: this fails for as long as the client takes the charter on a node's word.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock } from "node:test";
import type { Charter } from "../src/charter.js";
import { Account, Key } from "../src/index.js";
import { Region } from "../src/region.js";

const { charter, sales } = JSON.parse(readFileSync("../../internal/sale/testdata/vectors.json", "utf8")) as { charter: Charter; sales: [{ to: string }] };
const unsigned = { ...charter, regions: charter.regions.map((region) => ({ ...region, hostname: "false.example" })) };
mock.method(Region.prototype, "learnGeneration", () => Promise.resolve());
mock.method(Region.prototype, "call", () => Promise.resolve({ answer: "applied", value: unsigned }));
const key = new Key(JSON.stringify({ secret: "01".repeat(32) }));
await assert.rejects(Account.open({ nodes: ["https://node.example"], authority: "", address: sales[0].to, key }), "it took a charter that nobody signed");
