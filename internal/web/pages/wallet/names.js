/** The names of some things, such as addresses or devices, as this device alone keeps them. */
export class Names extends EventTarget {
  #shelf;
  #keptAs;
  #most;
  #names;

  /** Beyond `most`, it forgets the name that was given longest ago. */
  static async open(shelf, keptAs, most = Infinity) {
    const names = new Names();
    names.#shelf = shelf;
    names.#keptAs = keptAs;
    names.#most = most;
    names.#names = (await shelf.get(keptAs)) ?? new Map();
    return names;
  }

  of(thing) {
    return this.#names.get(thing);
  }

  /** Each [thing, name], the newest first. */
  get all() {
    return [...this.#names].reverse();
  }

  /** With no name, it forgets the thing. */
  async give(thing, name) {
    this.#names = await this.#shelf.update(this.#keptAs, (names = new Map()) => {
      names.delete(thing);
      if (name) names.set(thing, name);
      return new Map([...names].slice(-this.#most));
    });
    this.dispatchEvent(new Event("change"));
  }
}
