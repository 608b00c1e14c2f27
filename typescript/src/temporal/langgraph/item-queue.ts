import type { Savepoint } from "../../savepoint.js";
import type { ActivityOutput, WriteScope } from "../activity-output.js";

export interface StreamItem {
  id: string;
  /** A chunk in LangGraph's own form, or an event. */
  value: unknown;
  /** What the loop gets, by itself or as the last element of an array. */
  identity: unknown;
  /** The custom data or the model's message within `value`. */
  payload: unknown;
  /** The same for all tries of the task that emitted it. */
  taskId: string | undefined;
  /** Holds what the loop writes for it. It is nested in the savepoint that emitted it. */
  savepoint: Savepoint;
  /** If the loop wrote nothing for it, the savepoint of the next item for which it did. */
  batchSavepoint?: Savepoint;
}

/** The stream that `stream` and `streamEvents` return. */
export type ItemStream = ReadableStream & AsyncIterator<unknown>;

/** Mirrors one of LangGraph's streams, whose items do not say which try of which task emitted them. */
export class ItemQueue {
  /** Emits an item that an earlier attempt has stored. */
  emitValue: (value: never) => void = () => {};
  /** The items that the loop has yet to handle, including `currentItem`. */
  readonly unreadItems: StreamItem[] = [];
  /** The items with a payload, if the activity's own code reads them. */
  readonly payloadItems: StreamItem[] = [];
  /** Those of `payloadItems` that the loop has received since the activity's own code last wrote. */
  readonly batchItems: StreamItem[] = [];
  /** The items with a `batchSavepoint` that has another source, and can thus fail alone. */
  readonly bufferedItems: StreamItem[] = [];
  currentItem: StreamItem | undefined;
  hasLoopWrites = false;
  /** Whether a loop reads the items, or may yet do so. */
  hasLoop = false;
  hasLoopStarted = false;
  readonly #output: ActivityOutput;
  /** Those of `payloadItems` that the loop has handled since its body last wrote. */
  readonly #unwrittenItems: StreamItem[] = [];
  #scope: WriteScope | undefined;
  #drainListeners: (() => void)[] = [];

  constructor(
    output: ActivityOutput,
    readonly isOutermost: boolean,
  ) {
    this.#output = output;
  }

  addItem(item: StreamItem): void {
    this.unreadItems.push(item);
    if (this.isOutermost && item.payload !== undefined) {
      this.payloadItems.push(item);
    }
  }

  /** Returns the items that may yet become records. A loop may collect those for which it writes nothing. */
  listPendingItems(): StreamItem[] {
    const unreadItems = this.hasLoop || this.hasLoopStarted ? this.unreadItems : [];
    const unwrittenItems = this.hasLoopWrites ? this.#unwrittenItems : this.payloadItems;
    return [...new Set([...unwrittenItems, ...unreadItems])];
  }

  /** Resolves once the loop has handled all items, or has ended. */
  async waitForLoop(): Promise<void> {
    if (this.hasLoop && this.unreadItems.length > 0) {
      await new Promise<void>((resolve) => this.#drainListeners.push(resolve));
    }
  }

  /** Makes the writes of a loop over `stream` belong to the item that the loop handles. */
  watchStream<Stream extends ItemStream>(stream: Stream): Stream {
    const readNext = stream.next.bind(stream);
    stream.next = async () => {
      this.hasLoopStarted = true;
      this.#endItem();
      // Before the first `await`, this changes the caller's context, in which the loop's body continues.
      const scope = this.#output.enterScope();
      const result = await readNext().catch((error: unknown) => {
        this.endLoop();
        throw error;
      });
      if (result.done) {
        this.endLoop();
      } else {
        this.#startItem(result.value, scope);
      }
      return result;
    };
    // `next` itself calls `getReader`.
    const methods = stream as unknown as Record<string, (...parameters: unknown[]) => unknown>;
    for (const name of ["return", "throw", "cancel", "getReader", "pipeThrough", "pipeTo", "tee"]) {
      const method = methods[name]!.bind(stream);
      methods[name] = (...parameters) => {
        if (name !== "getReader" || !this.hasLoopStarted) {
          this.endLoop();
        }
        return method(...parameters);
      };
    }
    return stream;
  }

  /** The item at which the loop was left stays unread, because an exception may have left it. */
  endLoop(): void {
    this.hasLoop = false;
    this.#leaveItem();
    this.#notifyListeners();
  }

  #startItem(value: unknown, scope: WriteScope): void {
    const lastElement: unknown = Array.isArray(value) ? value.at(-1) : value;
    const index = this.unreadItems.findIndex(
      ({ identity }) => Object.is(identity, value) || Object.is(identity, lastElement),
    );
    if (index >= 0) {
      this.unreadItems.splice(0, index);
      this.currentItem = this.unreadItems[0]!;
      if (this.isOutermost && this.currentItem.payload !== undefined) {
        this.batchItems.push(this.currentItem);
      }
      this.#scope = Object.assign(scope, { savepoint: this.currentItem.savepoint });
    }
  }

  #endItem(): void {
    if (this.currentItem !== undefined) {
      this.unreadItems.shift();
      this.#trackBatch(this.currentItem);
      this.#leaveItem();
    }
    if (this.unreadItems.length === 0) {
      this.#notifyListeners();
    }
  }

  /** A record may hold earlier items too. A resume emits them again only if it does not restore that record. */
  #trackBatch(item: StreamItem): void {
    if (item.savepoint.hasWrites) {
      for (const unwrittenItem of this.#unwrittenItems.splice(0)) {
        unwrittenItem.batchSavepoint = item.savepoint;
        if (unwrittenItem.savepoint.parent !== item.savepoint.parent) {
          this.bufferedItems.push(unwrittenItem);
        }
      }
    } else if (this.isOutermost && item.payload !== undefined) {
      this.#unwrittenItems.push(item);
    }
  }

  /** The tasks that the loop's body has started return to the loop's own savepoint. */
  #leaveItem(): void {
    this.hasLoopWrites ||= this.currentItem?.savepoint.hasWrites ?? false;
    if (this.#scope !== undefined) {
      this.#scope.savepoint = undefined;
    }
    this.currentItem = this.#scope = undefined;
  }

  #notifyListeners(): void {
    this.#drainListeners.splice(0).forEach((resolve) => resolve());
  }
}
