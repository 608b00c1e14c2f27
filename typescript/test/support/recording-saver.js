// A checkpointer that records its saves, so that a test can restore the state after any of them.
import { setImmediate, setTimeout } from "node:timers/promises";
import { BaseCheckpointSaver } from "@langchain/langgraph";

/** Its calls take a random time, so concurrent saves finish in any order. */
export class RecordingSaver extends BaseCheckpointSaver {
  saves = [];
  /** Of the root checkpoint that its user has last saved, or read as the latest. */
  lastConfig;
  /** Discards the later saves of tasks that outlive their attempt. */
  isClosed = false;
  #storage;
  #random;
  #concurrentSaves;
  #lastCall = Promise.resolve();

  /** Applies `saves` at once, and `concurrentSaves` gradually, like an overlapping attempt. */
  constructor(storage, random, saves = [], concurrentSaves = []) {
    super(storage.serde);
    [this.#storage, this.#random, this.#concurrentSaves] = [storage, random, [...concurrentSaves]];
    saves.forEach((save) => this.#runInOrder(() => this.#applySave(save)));
  }

  async close() {
    await this.#runInOrder(() => (this.isClosed = true));
  }

  getNextVersion(current) {
    return this.#storage.getNextVersion(current);
  }

  async *list(config, options) {
    await this.#lastCall;
    yield* this.#storage.list(config, options);
  }

  getTuple(config) {
    return this.#runInOrder(async () => {
      const count = this.#concurrentSaves.length > 0 ? this.#random.choose([0, 1, 4]) : 0;
      for (const save of this.#concurrentSaves.splice(0, count)) {
        await this.#applySave(save);
      }
      const saved = await this.#storage.getTuple(config);
      if (saved && !config.configurable.checkpoint_ns && !config.configurable.checkpoint_id) {
        this.lastConfig = saved.config;
      }
      return saved;
    });
  }

  put(...parameters) {
    return this.#runSave("put", ...parameters);
  }

  putWrites(...parameters) {
    return this.#runSave("putWrites", ...parameters);
  }

  async #runSave(method, { configurable }, ...parameters) {
    const { thread_id, checkpoint_ns, checkpoint_id } = configurable;
    const config = { configurable: { thread_id, checkpoint_ns, checkpoint_id } };
    const save = { method, config, parameters: await this.serde.dumpsTyped(parameters) };
    await this.#random.choose([() => {}, () => {}, () => setImmediate(), () => setTimeout(2)])();
    return this.#runInOrder(async () => {
      if (this.isClosed) return config;
      const result = await this.#applySave(save);
      if (isRootCheckpoint(save)) this.lastConfig = result;
      return result;
    });
  }

  async #applySave(save) {
    this.saves.push(save);
    return this.#storage[save.method](save.config, ...(await this.serde.loadsTyped(...save.parameters)));
  }

  #runInOrder(call) {
    return (this.#lastCall = this.#lastCall.then(call));
  }
}

export function isRootCheckpoint({ method, config }) {
  return method === "put" && !config.configurable.checkpoint_ns;
}
