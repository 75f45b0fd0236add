import { Account } from "/lib/account.js";
import { Outbox } from "/lib/outbox.js";
import { sleep } from "/lib/wait.js";
import { whoPaid } from "/wallet/payer.js";

// An island that takes longer to say where a purse is may be out of reach, and the last address known will do.
const findWithin = 1000;

/** A member's home account and travel purses. Nothing about a purse needs home to answer. */
export class Wallet {
  #accounts = new Map();

  static async open(network, { key, address }) {
    const wallet = Object.assign(new Wallet(), { network, key });
    wallet.home = await wallet.account(address);
    wallet.outbox = await Outbox.open(network, { key, address });
    return wallet;
  }

  account(address) {
    if (!this.#accounts.has(address)) this.#accounts.set(address, Account.open(this.network, this.key, address));
    return this.#accounts.get(address);
  }

  /** What the member has in a region, in words. */
  describe(region) {
    return region === this.home.region ? `Your account on ${region.title}` : `Your purse on ${region.title}`;
  }

  /** The purse in a region, or undefined if none has arrived there for this device. Throws if that cannot be learned. */
  async purse(region) {
    const name = `purse/${this.home.address}/${region.name}`;
    const known = await this.network.shelf.get(name);
    // It is asked for every time, because a restore can forget a purse, which then opens under another number.
    const found = this.#findPurse(region).then((address) => (address === known ? known : this.network.shelf.put(name, address)));
    const address = await (known ? Promise.race([found.catch(() => known), sleep(findWithin).then(() => known)]) : found);
    return address && this.account(address);
  }

  whoPaid(entry) {
    return whoPaid(this, entry);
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
