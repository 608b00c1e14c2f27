import { AsyncLocalStorage } from "node:async_hooks";
import type { WriteScope } from "../activity-output.js";
import type { AttemptGraphs } from "./attempt-graphs.js";
import { createItemEntry, INTERRUPT_MODE } from "./entries.js";
import type { Chunk, StreamEvent } from "./internals.js";
import { Emission, findScope, type Scope } from "./scopes.js";

/** The stream that `stream` and `streamEvents` return. */
export type ItemStream = ReadableStream & AsyncIterator<unknown>;

/** @internal The queue of the innermost `streamEvents` that the caller runs for. */
export const eventQueueStorage = new AsyncLocalStorage<ItemQueue>();

/** Mirrors one of LangGraph's streams, and attributes the writes of the loop over it to its items. */
export class ItemQueue {
  /** The scope of the loop's body. */
  readonly scope: Scope | undefined;
  readonly depth: number;
  modes: ReadonlySet<string> = new Set([""]);
  /** The items that the loop has yet to get. If a pipe reads the stream, these are all. */
  readonly items: Emission[] = [];
  currentItem: Emission | undefined;
  /** Passes an item to LangGraph's stream. */
  sendValue: (value: never) => void = () => {};
  hasLoop = false;
  isPiped = false;
  isClosed = false;
  /** Whether the loop has read it to its end. */
  isExhausted = false;
  /** Whether the loop has ended by a `break`, as opposed to an error or a timeout. */
  isLoopLeft = false;
  readonly #graphs: AttemptGraphs;
  /** By the id of their message. */
  readonly #messages = new Map<unknown, Emission[]>();
  #writeScope: WriteScope | undefined;
  #isReading = false;

  constructor(
    graphs: AttemptGraphs,
    readonly kind: "items" | "events",
  ) {
    this.#graphs = graphs;
    this.scope = findScope(graphs.output.findSavepoint());
    this.depth = this.scope?.run.depth ?? 0;
    graphs.queues.push(this);
  }

  /** Runs in the emitting context, because an item does not name its try. Returns whether the loop gets it. */
  captureItem(value: Chunk | StreamEvent): boolean {
    const graphs = this.#graphs;
    const source = graphs.output.findSavepoint();
    const sourceScope = findScope(source);
    // A replay does not supply what the loop's own scope emits, because that scope runs again.
    const scope = sourceScope && sourceScope.run.depth > this.depth ? sourceScope : undefined;
    const startedTaskId = scope === scope?.run.scope ? findStartedTaskId(value) : undefined;
    if (scope?.mutedQueues.includes(this) || scope?.run.isStartReplayed(startedTaskId)) {
      return false;
    }
    const serde = scope?.run.findJournal(this.depth)?.checkpointer.serde;
    const fields = { kind: this.kind, depth: this.depth, mode: selectMode(value), value };
    const entry = serde && createItemEntry(serde, { id: graphs.createId(), ...fields });
    const emission = new Emission(graphs, source, entry, this);
    emission.taskId = scope?.task?.id;
    scope?.addEmission(emission);
    if (startedTaskId !== undefined && entry !== undefined) {
      scope!.run.addStartEntry(startedTaskId, entry);
    }
    if (scope !== undefined && this.kind === "events") {
      graphs.replay.runActions("events");
    }
    this.#addItem(emission, value);
    return true;
  }

  replayItem(emission: Emission): void {
    if (emission.storedRecords === undefined) {
      this.#addItem(emission, emission.entry!.value as Chunk | StreamEvent);
      this.sendValue(emission.entry!.value as never);
    } else {
      this.items.push(emission);
      this.#appendStoredRecords();
    }
  }

  #addItem(emission: Emission, value: Chunk | StreamEvent): void {
    if (Array.isArray(value)) {
      const [, mode, data] = value;
      emission.identity = data;
      emission.payload = mode === "messages" ? (data as unknown[])[0] : mode === "custom" ? data : undefined;
      if (mode === "messages") {
        this.addMessage(emission);
      }
    } else {
      emission.identity = value;
      const isToken = value.event === "on_chat_model_stream";
      emission.payload = isToken
        ? value.data?.chunk
        : value.event === "on_custom_event"
          ? value.data
          : undefined;
    }
    this.items.push(emission);
  }

  addMessage(emission: Emission): void {
    const id = (emission.payload as { id?: string } | undefined)?.id;
    (this.#messages.get(id) ?? this.#messages.set(id, []).get(id)!).push(emission);
  }

  /** LangGraph omits the messages that it has `seen` from a node's result. Those of a replay count, and failed ones do not. */
  watchSeenMessages(seen: object): object {
    // A task that has outlived its failed caller is rolled back, but its result is saved.
    const isSeen = ({ isRolledBack }: Emission) =>
      !isRolledBack || this.#graphs.output.findSavepoint()?.isRolledBack;
    return new Proxy(seen, {
      get: (target, id): unknown =>
        this.#messages.has(id) ? this.#messages.get(id)!.findLast(isSeen)?.payload : Reflect.get(target, id),
    });
  }

  /** Makes the writes of a loop over `stream` belong to the item that the loop handles. */
  watchStream(stream: ItemStream, readNext: () => Promise<IteratorResult<unknown>>): void {
    stream.next = async () => {
      this.hasLoop = this.#isReading = true;
      this.#endItem();
      // Before the first `await`, this changes the caller's context, in which the loop's body continues.
      const writeScope = this.#graphs.output.enterScope();
      try {
        const result = await readNext();
        if (result.done) {
          this.isExhausted = !this.isClosed;
          this.#skipItems(this.isExhausted ? this.items.length : 0);
          this.closeQueue();
          await this.#graphs.saveLoopRecords(this);
        } else {
          this.#startItem(result.value, writeScope);
        }
        return result;
      } catch (error) {
        this.closeQueue();
        await this.#graphs.saveLoopRecords(this);
        throw error;
      } finally {
        this.#isReading = false;
      }
    };
    const methods = stream as unknown as Record<string, (...parameters: unknown[]) => unknown>;
    for (const name of ["return", "throw", "cancel"]) {
      const method = methods[name]!.bind(stream);
      methods[name] = (...parameters) => {
        this.isLoopLeft ||= !this.#isReading && !this.isClosed;
        this.closeQueue();
        return method(...parameters);
      };
    }
  }

  closeQueue(): void {
    this.isClosed = true;
    this.#leaveItem();
    this.#graphs.replay.runActions();
  }

  #startItem(value: unknown, writeScope: WriteScope): void {
    const lastElement: unknown = Array.isArray(value) ? value.at(-1) : value;
    const index = this.items.findIndex(
      ({ identity, storedRecords }) =>
        !storedRecords && (Object.is(identity, value) || Object.is(identity, lastElement)),
    );
    if (index >= 0 && !this.isClosed) {
      this.#skipItems(index);
      const item = (this.currentItem = this.items.shift()!);
      item.isDelivered = true;
      this.#writeScope = Object.assign(writeScope, { savepoint: item });
      if (this.scope === undefined && item.payload !== undefined) {
        this.#graphs.deliveredItems.addItem(item);
      }
    }
  }

  /** LangGraph and the runnables around a graph do not pass on every item. */
  #skipItems(count: number): void {
    for (const item of this.items.splice(0, count)) {
      this.#graphs.appendStoredRecords(item);
      this.#graphs.replay.runActions();
    }
  }

  #endItem(): void {
    if (this.currentItem !== undefined) {
      this.currentItem.isHandled = true;
    }
    this.#leaveItem();
    this.#graphs.replay.runActions();
    this.#appendStoredRecords();
  }

  #appendStoredRecords(): void {
    while (this.currentItem === undefined && !this.isClosed && this.items[0]?.storedRecords) {
      this.#skipItems(1);
    }
  }

  /** The tasks that the loop's body has started return to the loop's own savepoint. */
  #leaveItem(): void {
    if (this.#writeScope !== undefined) {
      this.#writeScope.savepoint = undefined;
    }
    this.currentItem = this.#writeScope = undefined;
  }
}

/** Returns the task whose start an item of the mode `tasks` or `debug` announces. */
function findStartedTaskId(value: Chunk | StreamEvent): string | undefined {
  if (!Array.isArray(value) || (value[1] !== "tasks" && value[1] !== "debug")) {
    return undefined;
  }
  const task = (value[1] === "debug" ? (value[2] as { payload: unknown }).payload : value[2]) as {
    id: string;
  };
  return "triggers" in task ? task.id : undefined;
}

function selectMode(value: Chunk | StreamEvent): string {
  const [, mode, data] = Array.isArray(value) ? value : [[], "", undefined];
  const isState = (mode === "updates" || mode === "values") && typeof data === "object" && data !== null;
  return isState && "__interrupt__" in data ? INTERRUPT_MODE : mode;
}
