// Any page that ever ran at this origin could have changed the device's copy of the charter. So the copy is kept as the
// text that was served, and is believed only once a node has borne it out.

import { sha256 } from "/lib/bytes.js";

/** Only the console needs the officers' keys. Other pages keep the brief, which has none. */
export const form = location.pathname.startsWith("/console")
  ? { path: "/v1/charter", keptAs: "whole charter", isBrief: false }
  : { path: "/v1/charter?brief", keptAs: "charter", isBrief: true };

/** The version that a region's nodes name if they hold the charter in this text. docs/api.md has the rule. */
export async function versionOf(text, regionID) {
  const unversioned = text.replace(/"version":"\w*","here":\d+}\s*$/, `"version":"","here":${regionID}}`);
  return (await sha256(unversioned)).slice(0, 32);
}

/** Reads a copy that was kept. It has no version unless its contents bear that out. */
export async function readCopy(text) {
  const charter = JSON.parse(text);
  const isWhole = charter.version === (await versionOf(text, charter.here));
  return { ...charter, version: isWhole ? charter.version : undefined };
}

/** Whether two charters differ in what an order's bytes mean, which no amendment changes. */
export function contradict(ours, theirs) {
  const clashes = (a) => theirs.regions.some((b) => (a.id === b.id) !== (a.name === b.name));
  const sameCurrency = ["code", "decimals"].every((field) => ours.currency[field] === theirs.currency[field]);
  return ours.network !== theirs.network || !sameCurrency || ours.regions.some(clashes);
}
