// What a device keeps, in IndexedDB: the one store that holds a key without revealing it, and that syncs to disk.

import { t } from "/lib/words.js";

const identityName = "identity";

const finished = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

export class Shelf {
  #name;
  #database;
  /** A random name, by which this store is told from one that was made after the site's data was cleared. */
  #identity;

  static async open(name) {
    const shelf = new Shelf();
    shelf.#name = name;
    shelf.#database = await shelf.#connect();
    // A device that is too full to save it can still open.
    const named = () => shelf.update(identityName, (kept = crypto.randomUUID()) => kept).catch(console.debug);
    shelf.#identity = (await shelf.get(identityName)) ?? (await named());
    return shelf;
  }

  #connect() {
    const request = indexedDB.open(this.#name);
    request.onupgradeneeded = () => request.result.createObjectStore("shelf");
    return finished(request);
  }

  /**
   * Clearing the site's data closes the connection too. The page then still has its key, but no PIN and none of its
   * saved orders. So it starts again, and whatever asked for the shelf goes no further.
   */
  async #reconnect() {
    const database = await this.#connect();
    const identity = await finished(database.transaction("shelf").objectStore("shelf").get(identityName));
    if (!identity || identity !== this.#identity) await new Promise(() => location.reload());
    this.#database = database;
  }

  /**
   * A phone may close the connection of a page in the background. No transaction then begins, so another is opened.
   *
   * @param {IDBTransactionMode} mode
   * @param {(store: IDBObjectStore) => Promise<any>} use
   */
  async #transact(mode, use) {
    const begin = () => this.#database.transaction("shelf", mode, { durability: "strict" }).objectStore("shelf");
    let store;
    try {
      store = begin();
    } catch {
      await this.#reconnect();
      store = begin();
    }
    return use(store);
  }

  get(name) {
    return this.#transact("readonly", (store) => finished(store.get(name)));
  }

  under(prefix) {
    return this.#transact("readonly", (store) => finished(store.getAll(IDBKeyRange.bound(prefix, `${prefix}\uffff`))));
  }

  put(name, value) {
    return this.update(name, () => value);
  }

  /** Stores what change makes of the present value, or nothing for undefined. No other tab comes between the two. */
  update(name, change) {
    return this.#transact("readwrite", (store) => new Promise((resolve, reject) => {
      const { transaction } = store;
      let value;
      store.get(name).onsuccess = ({ target }) => {
        value = change(target.result);
        if (value === undefined) store.delete(name);
        else store.put(value, name);
      };
      transaction.oncomplete = () => resolve(value);
      transaction.onabort = () => reject(new Error(t("This device could not save anything. Is its storage full?")));
    }));
  }
}
