import type { ActivityInterceptorsFactory } from "@temporalio/worker";
import { parseJson } from "../json.js";
import { iterateSequences } from "../savepoint.js";
import { createOutputInterceptor } from "./activity-output.js";
import { installLangGraphHooks } from "./langgraph/hooks.js";

/** Collects what activities write, for tests without a cluster. It refuses the same uses as the plugin. */
export class InMemoryOutput<T = unknown> {
  readonly #runningAttempts = new Set<Map<number, T>>();
  readonly #completedAttempts: T[][] = [];
  readonly #withdrawnRecords: T[][] = [];

  /** Pass it in the `interceptors` of a `MockActivityEnvironment`, or in a worker's `interceptors.activity`. */
  readonly interceptor: ActivityInterceptorsFactory = createOutputInterceptor(installLangGraphHooks(), () => {
    const records = new Map<number, T>();
    let nextSequence = 0;
    this.#runningAttempts.add(records);
    const endAttempt = (destination: T[][], value: unknown) => {
      this.#runningAttempts.delete(records);
      destination.push([...records.values()]);
      return Promise.resolve(value);
    };
    return {
      appendJson: (json) => Promise.resolve(void records.set(nextSequence++, parseJson(json) as T)),
      rollBackSequences: (bounds) => {
        const sequences = [...iterateSequences(bounds)];
        this.#withdrawnRecords.push(sequences.map((sequence) => records.get(sequence)!));
        sequences.forEach((sequence) => records.delete(sequence));
        nextSequence++;
        return Promise.resolve();
      },
      completeAttempt: (result) => endAttempt(this.#completedAttempts, result),
      failAttempt: (error) => endAttempt(this.#withdrawnRecords, error),
    };
  });

  /** Returns the records of the attempts that returned, as a reader would parse them, in the order of those returns. */
  getRecords(): T[] {
    return this.#completedAttempts.flat();
  }

  /** Returns the records of the savepoints and the attempts that threw. */
  getWithdrawnRecords(): T[] {
    return this.#withdrawnRecords.flat();
  }

  /** Returns the records of the attempts that are still running. */
  getProvisionalRecords(): T[] {
    return [...this.#runningAttempts].flatMap((records) => [...records.values()]);
  }
}
