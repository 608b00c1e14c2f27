/** Yields the items of several generators as they arrive. It requests a source's next item only after the last is consumed. */
export class GeneratorMerger<Item, Key> {
  readonly #settledReads: {
    key: Key;
    source: AsyncGenerator<Item, void>;
    read: Promise<IteratorResult<Item, void>>;
  }[] = [];
  #sourceCount = 0;
  #wakeConsumer: (() => void) | undefined;

  addSource(key: Key, source: AsyncGenerator<Item, void>): void {
    const read = source.next();
    const enqueueRead = () => {
      this.#settledReads.push({ key, source, read });
      this.#wakeConsumer?.();
    };
    this.#sourceCount++;
    read.then(enqueueRead, enqueueRead);
  }

  async *mergeSources(): AsyncGenerator<[Key, Item], void> {
    for (; this.#sourceCount > 0; this.#sourceCount--) {
      if (this.#settledReads.length === 0) {
        await new Promise<void>((resolve) => (this.#wakeConsumer = resolve));
      }
      const { key, source, read } = this.#settledReads.shift()!;
      const result = await read;
      if (!result.done) {
        yield [key, result.value];
        this.addSource(key, source);
      }
    }
  }
}
