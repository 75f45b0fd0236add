// Asks a region's nodes in turn, and tells the four answers of docs/api.md apart.

import { randomInt } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * - `refused` is final: those bytes will never be applied.
 * - `not_now` and `busy`: nothing happened. The same order may be sent later.
 * - `unknown`: it may have been applied. Resend the same order, and never sign another in its place.
 */
export type Answer = "refused" | "not_now" | "busy" | "unknown";

export interface Receipt {
  id: string;
  time: number;
  refusal?: string;
  balance?: number;
  /** Set if the money has left for another region, where it has yet to arrive. */
  export?: string;
  replayed?: boolean;
}

export interface Problem {
  answer: Answer;
  code: string;
  detail: string;
  receipt?: Receipt;
  /** With `id_conflict`, if only a deadline differs: that order's receipt. `send` and `resend` give it as the answer. */
  earlier?: Receipt;
  retry_after?: number;
}

export type Outcome = { answer: "applied"; receipt: Receipt } | Problem;

/** Why a read failed. An order's answer is returned, and never thrown. */
export class RegionError extends Error {
  constructor(readonly problem: Problem) {
    super(`${problem.code}: ${problem.detail}`);
  }
}

export interface Call {
  path: string;
  order?: { id: string; body: Buffer };
  /** Makes a pass, given the region's time. */
  pass?: (now: number) => string;
  /** Whether an earlier call may have delivered the order. */
  inDoubt?: boolean;
}

type Reply<Value> = { answer: "applied"; value: Value } | Problem;

const answers: unknown[] = ["refused", "not_now", "busy", "unknown"];

/** Whether an order may have been applied. Only a refusal speaks for an earlier copy that got no answer. See client/testdata/doubt.json. */
export const leavesDoubt = (answer: Answer, afterDoubt = false): boolean => (afterDoubt ? answer !== "refused" : answer === "unknown");

// In milliseconds. A leader is replaced well within the first wait, which doubles in case the link is only slow.
const [firstWait, firstPause, longestPause] = [2000, 50, 2000];
const longestSurvey = 30_000;

export class Region {
  /** Of the charter, as the last answer gave it. */
  version: string | undefined;
  readonly #agent: Agent;
  /** In an order of this client's own. In any fixed one, all who leave a node would land on the same other. */
  readonly #ring: string[] = [];
  #node = 0;
  #skew = 0;

  constructor(
    readonly nodes: string[],
    authority: string | Buffer,
    readonly patience: number,
    private generation: number,
  ) {
    if (!nodes.length || !nodes.every((node) => new URL(node).protocol === "https:")) throw new TypeError("give the https URL of each node");
    // The second protocol tells a crowded node that no labelled hedge will follow this dial, as a wallet's would.
    this.#agent = new Agent({ ca: authority, keepAlive: true, ALPNProtocols: ["http/1.1", "islandline-program"] });
    for (const node of nodes) this.#ring.splice(randomInt(this.#ring.length + 1), 0, node);
  }

  close(): void {
    this.#agent.destroy();
  }

  /**
   * Asks every node for its generation, since three old machines of a restored region answer as if they were it.
   * It takes two nodes' word, so that one that was stolen cannot shut the others out.
   */
  async learnGeneration(): Promise<void> {
    const told = await Promise.all([...new Set(this.nodes)].map((node) => this.#generationOf(node)));
    this.generation = Math.max(this.generation, told.sort((a, b) => b - a)[1] ?? 0);
  }

  #generationOf(node: string): Promise<number> {
    return new Promise((resolve) => {
      const signal = AbortSignal.timeout(Math.ceil(Math.min(this.patience / 15, longestSurvey)));
      const sent = request(new URL("/healthz", node), { agent: this.#agent, signal }, (answer) => resolve(Number(answer.resume().headers["region-generation"]) || 0));
      sent.on("error", () => resolve(0)).end();
    });
  }

  /** Repeats one request until it is answered or declined, or patience ends. */
  async call<Value>(call: Call): Promise<Reply<Value>> {
    const end = performance.now() + this.patience;
    let inDoubt = call.inDoubt;
    for (let n = 0; ; n++) {
      const node = this.#node;
      const reply = await this.#attempt<Value>(node, call, Math.min(firstWait * 2 ** n, end - performance.now()));
      if (reply.answer === "applied") return reply;
      inDoubt = leavesDoubt(reply.answer, inDoubt);
      const pause = 1000 * (reply.retry_after ?? 0) + Math.min(firstPause * 2 ** n, longestPause) * (0.5 + Math.random() / 2);
      const declined = reply.answer === "refused" || (reply.answer === "not_now" && reply.code !== "pass_expired");
      // No later attempt can do better, so the caller must be able to tell this doubt from one that will end.
      if (inDoubt && reply.code === "before_restore") return { ...reply, answer: "unknown" };
      if (!declined) this.#node = (node + 1) % this.nodes.length; // Even if this call ends, the next must begin elsewhere.
      if (declined || performance.now() + pause >= end)
        return inDoubt && reply.answer !== "unknown"
          ? { answer: "unknown", code: "unknown", detail: `one attempt may have been applied, and another got ${reply.code}: ${reply.detail}` }
          : reply;
      await sleep(pause);
    }
  }

  async #attempt<Value>(node: number, { path, order, pass }: Call, wait: number): Promise<Reply<Value>> {
    const headers: Record<string, string> = { "Region-Generation": String(this.generation) };
    if (pass) headers.Authorization = `Bearer ${pass(Date.now() + this.#skew)}`;
    if (order) headers["Content-Type"] = "application/octet-stream";
    let connected = false;
    try {
      const response = await new Promise<IncomingMessage>((resolve, reject) => {
        const signal = AbortSignal.timeout(Math.max(1, Math.ceil(wait)));
        const sent = request(new URL(path, this.#ring[node]), { method: order ? "POST" : "GET", agent: this.#agent, headers, signal }, resolve);
        sent.on("socket", (socket) => {
          if (sent.reusedSocket) connected = true;
          else socket.once("secureConnect", () => (connected = true));
        });
        sent.on("error", reject).end(order?.body);
      });
      return this.#read(response, JSON.parse(await text(response)) as Partial<Problem & Receipt>, order?.id);
    } catch (error) {
      const detail = `${this.#ring[node]}: ${(error as Error).message}`;
      return order && connected ? { answer: "unknown", code: "unknown", detail } : { answer: "busy", code: "unavailable", detail };
    }
  }

  /** Throws unless the answer is surely that of one of the region's present nodes. A proxy cannot know what a node did. */
  #read<Value>({ statusCode, headers }: IncomingMessage, body: Partial<Problem & Receipt>, id?: string): Reply<Value> {
    const generation = Number(headers["region-generation"] ?? 0);
    if (generation < this.generation) throw new Error("it is an old machine of a region that has been restored");
    this.generation = generation;
    this.version = String(headers["region-node"]).split(" ")[1] ?? this.version;
    if (headers["region-time"]) this.#skew = Number(headers["region-time"]) - Date.now();
    if (answers.includes(body.answer)) return body as Problem;
    if (statusCode !== 200 || (id && (body.id !== id || body.refusal))) throw new Error(`HTTP status ${statusCode} from something other than a node`);
    return { answer: "applied", value: body as Value };
  }
}
