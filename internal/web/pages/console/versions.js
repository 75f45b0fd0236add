// @ts-check

import { facts } from "/lib/parts.js";

/** @typedef {{ node: number, version?: string, max_level?: number, level?: number, network_level?: number }} Status */

/**
 * Each answering node's program, and the levels in force. A program of level 1 names neither.
 *
 * @param {{ answering: Status[] }} watch
 */
export function versions({ answering }) {
  if (!answering.length) return undefined;
  /** @type {Map<string, number[]>} */
  const nodesOf = new Map();
  for (const { node, version, max_level: most } of answering) {
    const program = version ? `${version}, up to level ${most}` : "Level 1, no version";
    nodesOf.set(program, [...(nodesOf.get(program) ?? []), node]);
  }
  // A level only rises, and a node may be behind.
  const highest = (/** @type {"level" | "network_level"} */ name) => String(Math.max(...answering.map((status) => status[name] ?? 1)));
  return facts(
    ...[...nodesOf].map(([program, nodes]) => [`Node${nodes.length > 1 ? "s" : ""} ${nodes.join(", ")}`, program]),
    ["Region's level", highest("level")],
    ["Network's level", highest("network_level")],
  );
}
