const MAX_ENTRY_COUNT = 20_000;

/** A least-recently-used cache. Concurrent callers share one load, and a failed load is not kept. */
export class PromiseCache<Value> {
  readonly #entries = new Map<string, Promise<Value>>();

  getOrLoad(key: string, loadValue: () => Promise<Value>): Promise<Value> {
    let value = this.#entries.get(key);
    if (value === undefined) {
      value = loadValue();
      value.catch(() => this.delete(key));
    }
    this.delete(key);
    this.#entries.set(key, value);
    if (this.#entries.size > MAX_ENTRY_COUNT) {
      this.delete(this.#entries.keys().next().value!);
    }
    return value;
  }

  has(key: string): boolean {
    return this.#entries.has(key);
  }

  delete(key: string): void {
    this.#entries.delete(key);
  }
}
