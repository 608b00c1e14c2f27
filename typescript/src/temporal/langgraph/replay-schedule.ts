import type { ItemQueue } from "./item-queue.js";
import type { Emission } from "./scopes.js";

/** Each with the replayed items that their loops must handle first. */
type Actions = [Emission[], () => void][];

/** Keeps replayed items, events and records in order, although they take different paths. */
export class ReplaySchedule {
  readonly #actions: { events: Actions; records: Actions } = { events: [], records: [] };
  /** The last replayed item of each queue. */
  readonly #lastItems = new Map<ItemQueue, Emission>();

  /** A graph's own events derive from its items, so other events wait for those. */
  addItem(item: Emission, deliver: () => void): void {
    const queue = item.queue!;
    if (queue.kind === "events") {
      this.#actions.events.push([
        [...this.#lastItems.values()].filter(
          (last) => last.queue!.kind !== "events" && last.queue!.depth >= queue.depth,
        ),
        deliver,
      ]);
    } else {
      deliver();
    }
    if (!this.#lastItems.has(queue)) {
      // A loop starts as soon as the stream has an item, and nothing reports a pipe's progress.
      setImmediate(() => {
        queue.isPiped = !queue.hasLoop;
        this.runActions();
      });
    }
    this.#lastItems.set(queue, item);
  }

  addRecord(append: () => void): void {
    this.#actions.records.push([[...this.#lastItems.values()], append]);
  }

  isPending(): boolean {
    return this.#actions.records.length > 0 || [...this.#lastItems.values()].some(isUnhandled);
  }

  runActions(forcedKind?: "events" | "records"): void {
    for (const [kind, actions] of Object.entries(this.#actions)) {
      while (actions.length > 0 && (kind === forcedKind || !actions[0]![0].some(isUnhandled))) {
        actions.shift()![1]();
      }
    }
  }
}

function isUnhandled({ isHandled, queue }: Emission): boolean {
  return !isHandled && !queue!.isClosed && !queue!.isPiped;
}
