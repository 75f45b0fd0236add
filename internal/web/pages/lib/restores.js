// @ts-check
// When a region is restored, its old machines may still run, with good certificates and no idea that they were given up.
// A device that has seen the trustees' amendment knows better. It takes their answers for silence, and hands them the
// amendment, which stops them for everyone.

import { fromBase64, utf8 } from "/lib/bytes.js";
import { declined } from "/lib/problem.js";

// Old machines go on answering after they have been stopped, and need not be told at every request.
const tellEvery = 10 * 1000;

/** @typedef {Record<number, number>} Generations by the region's id */
/** @typedef {{ number: number, fence?: number, region?: { id: number, generation: number } }} Amendment */

/** What a device knows of the network's restores. */
export class Restores {
  /** @type {Generations} the newest of which the amendments have been read */
  #read = {};
  /** @type {Generations} those that each region's last restore began */
  #begun = {};
  /** @type {Map<string, number>} when each door was last told */
  #told = new Map();
  #shelf;

  /** @param {any} shelf */
  static async open(shelf) {
    const restores = new Restores(shelf);
    await restores.#recall();
    return restores;
  }

  /** @param {any} shelf */
  constructor(shelf) {
    this.#shelf = shelf;
    this.#tabs.onmessage = () => this.#recall();
  }

  #tabs = new BroadcastChannel("restores");

  /** The lowest generation that is still a region's. @param {{ id: number }} region */
  begun({ id }) {
    return this.#begun[id] ?? 0;
  }

  /** Whether a generation may be of a restore that the device has yet to read of. @param {{ id: number, generation?: number }} entry */
  isNews({ id, generation = 0 }) {
    return generation > (this.#read[id] ?? 0);
  }

  /**
   * Fetches and keeps a region's amendments, if its charter shows a new generation anywhere.
   *
   * @param {any} region
   * @param {{ amendments: number, regions: { id: number, generation?: number }[] }} charter
   */
  async learn(region, charter) {
    if (!charter.regions.some((entry) => this.isNews(entry))) return;
    /** @type {{ notices: string[] }} */
    const { notices } = await region.ask("/v1/notices");
    const documents = notices.map((notice) => new TextDecoder().decode(fromBase64(notice)));
    // An old machine may have given the list. The generation then stays news, and the next answer has it asked for again.
    // A migrated network has generations and no amendment.
    if (charter.amendments > 0 && !documents.some((document) => readAmendment(document).number >= charter.amendments)) return;
    const longer = (kept = documents) => (kept.length > documents.length ? kept : documents);
    await this.#shelf.update("amendments", longer);
    await this.#recall();
    for (const { id, generation = 0 } of charter.regions.filter((entry) => this.isNews(entry))) this.#read[id] = generation;
    for (const { fence, region } of documents.map(readAmendment)) {
      if (fence && region) this.#begun[region.id] = Math.max(region.generation, this.begun(region));
    }
    await this.#save();
  }

  /**
   * Hands the machines behind a door the amendments that they lack.
   *
   * @param {any} region
   * @param {string} door
   */
  async tell(region, door) {
    if (performance.now() < (this.#told.get(door) ?? -Infinity) + tellEvery) return;
    this.#told.set(door, performance.now());
    const request = { door, evenIfOld: true };
    const { amendments: held } = await region.attempt("/v1/charter?brief", request);
    /** @type {string[]} */
    const documents = await this.#shelf.get("amendments");
    for (const document of documents.filter((document) => readAmendment(document).number > held)) {
      try {
        await region.attempt("/v1/notices", { ...request, body: utf8(document) });
      } catch (problem) {
        // The device checks no signatures, so a captured node could have made the restore up.
        if (declined(problem) && /trustees' signatures/.test(/** @type {any} */ (problem).detail)) await this.#forget();
        throw problem;
      }
    }
  }

  async #forget() {
    [this.#read, this.#begun] = [{}, {}];
    await this.#save();
    await this.#shelf.put("amendments", []);
  }

  async #recall() {
    const { read = {}, begun = {} } = (await this.#shelf.get("restores")) ?? {};
    [this.#read, this.#begun] = [read, begun];
  }

  async #save() {
    await this.#shelf.put("restores", { read: this.#read, begun: this.#begun });
    this.#tabs.postMessage("changed");
  }
}

/**
 * A document is a heading, JSON, an empty line, and signatures.
 *
 * @param {string} document
 * @returns {Amendment}
 */
const readAmendment = (document) => JSON.parse(document.slice(document.indexOf("\n"), document.lastIndexOf("\n\n")));
