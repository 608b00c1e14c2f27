import type { WriterId } from "./stream-admin.js";

const MAX_ENTRY_COUNT = 16_384;

/**
 * Supplies the default of `chainStartedAtMs`: the start of an earlier task of the same run that this
 * client has opened. A restore may have lost that task's commit with its stream.
 */
export class ChainStartCache {
  /** In the order of their last use. */
  readonly #firstTasks = new Map<string, { run: number; task: number; startedAtMs: number }>();

  /** Returns the default for an attempt, or else records it as its run's first task. */
  findDefault(id: WriterId, startedAtMs: number): number | undefined {
    const [run, task] = id.epoch;
    const key = getKey(id);
    const known = this.#firstTasks.get(key);
    const first = known?.run === run && known.task < task ? known : undefined;
    this.#firstTasks.delete(key);
    this.#firstTasks.set(key, first ?? { run, task, startedAtMs });
    if (this.#firstTasks.size > MAX_ENTRY_COUNT) {
      this.#firstTasks.delete(this.#firstTasks.keys().next().value!);
    }
    return first?.startedAtMs;
  }

  /** The stream of `id` shows its loss, which a later stream of that name does not have. */
  removeEntry(id: WriterId): void {
    this.#firstTasks.delete(getKey(id));
  }
}

function getKey({ stream, producer }: WriterId): string {
  return JSON.stringify([stream, producer]);
}
