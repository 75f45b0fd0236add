// What a device keeps, in IndexedDB: the one store that holds a key without revealing it, and that syncs to disk.

const finished = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

export class Shelf {
  #database;

  static async open(name) {
    const request = indexedDB.open(name);
    request.onupgradeneeded = () => request.result.createObjectStore("shelf");
    const shelf = new Shelf();
    shelf.#database = await finished(request);
    return shelf;
  }

  get(name) {
    return finished(this.#reader().get(name));
  }

  under(prefix) {
    return finished(this.#reader().getAll(IDBKeyRange.bound(prefix, `${prefix}\uffff`)));
  }

  put(name, value) {
    return this.update(name, () => value);
  }

  /** Stores what change makes of the present value, or nothing for undefined. No other tab comes between the two. */
  update(name, change) {
    return new Promise((resolve, reject) => {
      const transaction = this.#database.transaction("shelf", "readwrite", { durability: "strict" });
      const store = transaction.objectStore("shelf");
      let value;
      store.get(name).onsuccess = ({ target }) => {
        value = change(target.result);
        if (value === undefined) store.delete(name);
        else store.put(value, name);
      };
      transaction.oncomplete = () => resolve(value);
      transaction.onabort = () => reject(new Error("This device could not save anything. Is its storage full?"));
    });
  }

  #reader() {
    return this.#database.transaction("shelf").objectStore("shelf");
  }
}
