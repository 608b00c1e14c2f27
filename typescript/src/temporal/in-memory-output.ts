import type { ActivityInterceptorsFactory } from "@temporalio/worker";
import { parseJson } from "../json.js";
import { createOutputInterceptor } from "./activity-output.js";

/** Collects what activities write, for tests without a cluster. It refuses the same uses as the plugin. */
export class InMemoryOutput<T = unknown> {
  readonly #runningAttempts = new Set<T[]>();
  readonly #completedAttempts: T[][] = [];
  readonly #failedAttempts: T[][] = [];

  /** Pass it in the `interceptors` of a `MockActivityEnvironment`, or in a worker's `interceptors.activity`. */
  readonly interceptor: ActivityInterceptorsFactory = createOutputInterceptor(() => {
    const records: T[] = [];
    this.#runningAttempts.add(records);
    const endAttempt = (destination: T[][], value: unknown) => {
      this.#runningAttempts.delete(records);
      destination.push(records);
      return Promise.resolve(value);
    };
    return {
      appendJson: (json) => Promise.resolve(void records.push(parseJson(json) as T)),
      completeAttempt: (result) => endAttempt(this.#completedAttempts, result),
      failAttempt: (error) => endAttempt(this.#failedAttempts, error),
    };
  });

  /** Returns the records of the attempts that returned, as a reader would parse them, in the order of those returns. */
  getRecords(): T[] {
    return this.#completedAttempts.flat();
  }

  /** Returns the records of the attempts that threw. */
  getWithdrawnRecords(): T[] {
    return this.#failedAttempts.flat();
  }

  /** Returns the records of the attempts that are still running. */
  getProvisionalRecords(): T[] {
    return [...this.#runningAttempts].flat();
  }
}
