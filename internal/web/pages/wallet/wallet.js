import { Account } from "/lib/account.js";
import { Outbox } from "/lib/outbox.js";
import { sleep } from "/lib/wait.js";
import { t } from "/lib/words.js";
import { noteReplaced } from "/wallet/anchors.js";
import { Moves } from "/wallet/moves.js";
import { whoPaid } from "/wallet/payer.js";
import { refundsOf } from "/wallet/sale.js";
import { Recent } from "/wallet/recent.js";

// An island that takes longer to say where a purse is may be out of reach, and the last address known will do.
const findWithin = 1000;

/** A member's home account and travel purses. Nothing about a purse needs home to answer. */
export class Wallet {
  #accounts = new Map();
  /** The addresses of home, and of each purse that has been found. */
  #own = new Set();

  static async open(network, { key, address }) {
    const wallet = Object.assign(new Wallet(), { network, key });
    wallet.#own = new Set([address, ...(await network.shelf.under(`purse/${address}/`))]);
    wallet.home = await wallet.account(address);
    wallet.outbox = await Outbox.open(network, { key, address });
    return wallet;
  }

  account(address) {
    if (!this.#accounts.has(address)) this.#accounts.set(address, this.#openAccount(address));
    return this.#accounts.get(address);
  }

  async #openAccount(address) {
    const account = await Account.open(this.network, this.key, address);
    return Object.assign(account, { recent: new Recent(this.network.shelf, account), moves: await Moves.open(this, account) });
  }

  owns(address) {
    return this.#own.has(address);
  }

  /** The region that a link names for a purse. */
  otherRegion(name) {
    const region = this.network.region(name);
    if (!region || region === this.home.region) throw new Error(t("That link names no island where you could have a purse."));
    return region;
  }

  /** What the member has in a region, in words. */
  describe(region) {
    return region === this.home.region ? t("Your account on {island}", { island: region.title }) : t("Your purse on {island}", { island: region.title });
  }

  /** The purse in a region, or undefined if none has arrived there for this device. Throws if that cannot be learned. */
  async purse(region) {
    const name = `purse/${this.home.address}/${region.name}`;
    const known = await this.network.shelf.get(name);
    // It is asked for every time, because home can replace a purse, and a restore can forget one.
    const found = this.#findPurse(region).then(async (address) => {
      if (address === known) return known;
      if (known) await noteReplaced(this, await this.account(known));
      return this.network.shelf.put(name, address);
    });
    const address = await (known ? Promise.race([found.catch(() => known), sleep(findWithin).then(() => known)]) : found);
    if (address) this.#own.add(address);
    return address && this.account(address);
  }

  /** The purse that this device last found in a region, without asking. */
  async knownPurse(region) {
    const address = await this.network.shelf.get(`purse/${this.home.address}/${region.name}`);
    return address && this.account(address);
  }

  /** The purses that one has replaced, and that this device may read, newest first. A feed's summary does not name them. */
  async earlierPurses(purse) {
    const { replaced = [] } = purse && purse !== this.home ? await purse.ask("") : {};
    return Promise.all(replaced.toReversed().map((address) => this.account(address)));
  }

  /** The member's account at an address, which may be a purse that has been replaced. For any other it is home. */
  async ownAccount(address) {
    if (this.owns(address)) return this.account(address);
    const region = this.purseRegions.find(({ name }) => address?.startsWith(`${name}-`));
    const earlier = await this.earlierPurses(region && (await this.knownPurse(region)));
    return earlier.find((purse) => purse.address === address) ?? this.home;
  }

  whoPaid(entry) {
    return whoPaid(this, entry);
  }

  /** @param {{ address: string, receipt: any }} entry */
  async refundsOf({ address, receipt }) {
    return refundsOf(await this.account(address), receipt);
  }

  /** Where purses have been sent, by home's last word and by what this device has sent since. */
  get purseRegions() {
    const loaded = this.outbox.entries.filter(({ state }) => state === "done").map(({ about }) => about.purse);
    const known = this.home.summary?.purses.map(({ region }) => region) ?? [];
    return this.network.regions.filter(({ name }) => loaded.includes(name) || known.includes(name));
  }

  /**
   * The purse in a region, even if another device loaded it since this one last heard from home. Either island can say,
   * so it waits for neither in particular.
   */
  async discoverPurse(region) {
    if (region === this.home.region) return undefined;
    const there = this.purse(region).catch(() => undefined);
    if (this.purseRegions.includes(region)) return there;
    const byHome = this.home.refresh().then(
      () => (this.purseRegions.includes(region) ? there : undefined),
      () => there,
    );
    return Promise.race([there.then((purse) => purse ?? byHome), byHome]);
  }

  async #findPurse(region) {
    const { key } = this;
    const { addresses } = await region.ask(`/v1/accounts?home=${this.home.address}`, { key });
    return addresses[0];
  }
}
