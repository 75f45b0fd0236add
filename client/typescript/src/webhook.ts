import { createHmac, timingSafeEqual } from "node:crypto";
import type { Line } from "./account.js";

/** What `islandline webhooks` sends. Each may come more than once. */
export interface Event {
  type: "payment.received" | "line.added" | "line.forgotten";
  timestamp: string;
  /** `id` names the line, in the event that forgets it too. */
  data: Line & { id: string; account: string; sale?: string };
}

const toleranceSeconds = 5 * 60;

/** Returns the event in a request's body, as it came, or throws unless it was signed with the secret in the last five minutes. */
export function verifyWebhook(secret: string, headers: Headers | Record<string, string | string[] | undefined>, body: string | Buffer): Event {
  const entries = headers instanceof Headers ? [...headers] : Object.entries(headers);
  const header = (name: string) => entries.flatMap(([given, value]) => (given.toLowerCase() === name ? (value ?? []) : [])).join(" ");
  const key = Buffer.from(secret.trim().replace(/^whsec_/, ""), "base64");
  if (!key.length) throw new TypeError("the webhooks' secret is empty");
  const timestamp = header("webhook-timestamp");
  const mac = createHmac("sha256", key).update(`${header("webhook-id")}.${timestamp}.`).update(body);
  const right = Buffer.from(`v1,${mac.digest("base64")}`);
  const given = header("webhook-signature").split(" ").map((signature) => Buffer.from(signature));
  if (!given.some((signature) => signature.length === right.length && timingSafeEqual(signature, right))) throw new Error("the webhook's signature is wrong");
  if (!(Math.abs(Date.now() / 1000 - Number(timestamp)) <= toleranceSeconds)) throw new Error("the webhook is too old, or a clock is wrong");
  return JSON.parse(body.toString()) as Event;
}
