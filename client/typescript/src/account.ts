import { randomBytes } from "node:crypto";
import { type Address, canonicalAddress, formatAmount, parseAddress } from "./charter.js";
import { firstGeneration, type Key, newID, pay, refund, type SignedOrder, signOrder } from "./order.js";
import { amended, openCharter, type SignedCharter } from "./papers.js";
import { type Call, type Outcome, type Receipt, Region, RegionError } from "./region.js";
import { requestOf, type Sale } from "./sale.js";

export interface Options {
  /** Such as https://node1.skerry.kestrel.internal:7400, for each of the region's nodes. */
  nodes: string[];
  /** The cooperative's authority.crt. No other authority is trusted. */
  authority: string | Buffer;
  /** The cooperative's file `charter`, from its office. A node can add only amendments that the trustees signed. */
  charter: string | Buffer;
  address: string;
  /** A key that may only look will do for all but payments and refunds. */
  key: Key;
  /** Where members open the wallet. The default is the region's hostname, at the first node's port. */
  wallet?: string | undefined;
  /** How long each call keeps trying. The default is 30 seconds. */
  patienceMs?: number;
  /** The generation that the region's last restore began, so that its old machines are never believed. */
  generation?: number;
}

/** /openapi.json describes these, and the fields that are left out here. */
export interface Line {
  seq: number;
  history?: string;
  time: number;
  kind: string;
  amount: number;
  balance: number;
  counterparty?: string;
  name?: string;
  order?: string;
  export?: string;
  refunds?: number;
  memo?: string;
  purpose?: string;
  sale?: string;
  about?: { payment: string; amount?: number };
  /** Set if the node lacks the old volume that tells the line's `purpose`, `about` or `refunds`. */
  incomplete?: boolean;
  corrects?: { export: string; counterparty: string };
}

export interface Summary {
  address: string;
  name?: string;
  state: "open" | "frozen" | "closed";
  /** Set also if the state is closed. */
  frozen?: boolean;
  balance: number;
  seq: number;
  history?: string;
}

/** An order's identity. With neither field it is a new order. */
export interface Attempt {
  id?: string;
  /** What `generation()` gave before the id was first used. After a restore, an id that is not fresh from `newID` needs it. */
  generation?: number;
}

const passLife = 10 * 60 * 1000;

async function read<Value>(region: Region, call: Call): Promise<Value> {
  const reply = await region.call<Value>(call);
  if (reply.answer !== "applied") throw new RegionError(reply);
  return reply.value;
}

async function withAmendments(charter: SignedCharter, region: Region): Promise<SignedCharter> {
  const { notices } = await read<{ notices: string[] }>(region, { path: "/v1/notices" });
  return amended(charter, notices.map((notice) => Buffer.from(notice, "base64").toString()));
}

/** One account, through one of its keys. Amounts are whole numbers of minor units. */
export class Account {
  readonly #own: Address;
  #generationKnownSince = Date.now();
  /** What the nodes called their charter when its amendments were last read. */
  #version: string | undefined;

  private constructor(
    private readonly options: Options,
    private readonly region: Region,
    private charter: SignedCharter,
  ) {
    this.#own = parseAddress(charter, options.address);
  }

  /** Throws unless the region answers, and the key may read the account. */
  static async open(options: Options): Promise<Account> {
    const charter = openCharter(options.charter);
    const region = new Region(options.nodes, options.authority, options.patienceMs ?? 30_000, options.generation ?? 0);
    await region.learnGeneration();
    const { version } = region; // It is read first, since an amendment may come meanwhile.
    const account = new Account({ ...options }, region, await withAmendments(charter, region));
    account.#version = version;
    // The buyers pay this address, so it is never a node's word.
    account.options.address = canonicalAddress(options.address);
    await account.summary();
    return account;
  }

  close(): void {
    this.region.close();
  }

  /** Such as "12.40 KSD". */
  format(amount: number): string {
    return `${formatAmount(this.charter, amount)} ${this.charter.currency.code}`;
  }

  summary(): Promise<Summary> {
    return this.#read("");
  }

  /** A page of the lines that follow one, or the oldest. It throws `stale_cursor` if the region has been restored since that line was read. */
  history(after: Pick<Line, "seq" | "history"> = { seq: 0 }, limit = 100): Promise<{ lines: Line[]; more: boolean }> {
    return this.#read(`/history?after=${after.seq}&history=${encodeURIComponent(after.history ?? "")}&limit=${limit}`);
  }

  /** Asks for a payment. It needs no network. Keep `sale` and `amount` with the order, and give no two orders one `sale`. */
  request({ amount, item = "", sale = randomBytes(4).toString("hex") }: { amount: number; item?: string; sale?: string }): Sale {
    const { nodes, wallet, address } = this.options;
    const usual = new URL("/wallet", nodes[0]);
    usual.hostname = this.#entry()?.hostname ?? usual.hostname;
    return requestOf(this.charter, wallet ?? usual.href, address, amount, item.trim(), sale);
  }

  /** The region's present generation, to be saved with an id of your own. */
  async generation(): Promise<number> {
    await this.summary();
    await this.#refreshCharter();
    return this.#entry()?.generation ?? 0;
  }

  /** Signs a payment, and sends nothing. */
  async signPayment({ to, amount, memo, ...attempt }: { to: string; amount: number; memo?: string } & Attempt): Promise<SignedOrder> {
    await this.#refreshCharter();
    return this.#sign(attempt, pay(parseAddress(this.charter, to), amount, memo));
  }

  /** Signs a refund of a payment received, and sends nothing. A restore gives a line's number to another, so it checks the line first. */
  async signRefund(line: Line, { amount = line.amount, ...attempt }: { amount?: number } & Attempt = {}): Promise<SignedOrder> {
    const summary = await this.summary();
    await this.#refreshCharter();
    const { level = 1 } = await read<{ level?: number }>(this.region, { path: "/v1/status" });
    const order = this.#sign(attempt, refund(line.seq, amount, line.memo, level >= 3 ? line.time : 0));
    const [now] = (await this.history({ ...summary, seq: line.seq - 1 }, 1)).lines;
    if (!(["time", "kind", "amount", "counterparty", "order", "export"] as const).every((field) => now?.[field] === line[field]))
      throw new RangeError(`line ${line.seq} of the history is not that payment, which a restore may have forgotten`);
    return order;
  }

  /** Sends an order for the first time, through as many nodes as it takes. */
  send(order: SignedOrder): Promise<Outcome> {
    return this.#submit(order, false);
  }

  /** Sends an order that may have been sent before, as after `unknown` or a crash. It stays `unknown` until it is `applied` or `refused`, or for ever if its code is `before_restore`. */
  resend(order: SignedOrder): Promise<Outcome> {
    return this.#submit(order, true);
  }

  async #submit({ id, bytes }: SignedOrder, inDoubt: boolean): Promise<Outcome> {
    const reply = await this.region.call<Receipt>({ path: "/v1/orders", order: { id, body: Buffer.from(bytes, "hex") }, pass: this.#pass, inDoubt });
    if (reply.answer === "applied") return { answer: "applied", receipt: reply.value };
    const { earlier: receipt, detail } = reply;
    if (!receipt) return reply;
    return receipt.refusal ? { answer: "refused", code: receipt.refusal, detail, receipt } : { answer: "applied", receipt };
  }

  #entry() {
    return this.charter.regions.find(({ id }) => id === this.#own.region);
  }

  async #refreshCharter(): Promise<void> {
    const { version } = this.region;
    if (version === this.#version) return;
    const known = this.#entry()?.generation;
    this.charter = await withAmendments(this.charter, this.region);
    this.#version = version;
    if (this.#entry()?.generation !== known) this.#generationKnownSince = Date.now();
  }

  #sign({ id = newID(), generation }: Attempt, body: Buffer): SignedOrder {
    generation ??= firstGeneration(id, this.#entry()?.generation ?? 0, this.#generationKnownSince);
    return signOrder(this.options.key, { network: this.charter.network, from: this.#own, id, generation, body });
  }

  #read<Value>(path: string): Promise<Value> {
    return read(this.region, { path: `/v1/accounts/${this.options.address.trim()}${path}`, pass: this.#pass });
  }

  readonly #pass = (now: number): string => {
    const [{ key }, until] = [this.options, now + passLife];
    const signature = key.sign(Buffer.from(`islandline pass v1\n${this.charter.network}\n${this.#own.region}\n${until}\n`));
    return `${key.public}.${until}.${signature.toString("hex")}`;
  };
}
