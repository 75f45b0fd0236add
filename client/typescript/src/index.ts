export { Account, type Attempt, type Line, type Options, type Summary } from "./account.js";
export { Key, newID, type SignedOrder } from "./order.js";
export { type Answer, type Outcome, type Problem, type Receipt, RegionError } from "./region.js";
export { pays, type Sale } from "./sale.js";
export { type Event, verifyWebhook } from "./webhook.js";
