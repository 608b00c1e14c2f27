import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import type { Savepoint } from "../../savepoint.js";
import { type ActivityOutput, createUsageFailure, type Framework } from "../activity-output.js";
import type { GraphOutputs } from "./graph-outputs.js";
import type { CallbackHandler, Checkpointer, Chunk, LoopParameters, StreamEvent } from "./internals.js";
import { wrapMethod } from "./internals.js";
import { ItemQueue, type StreamItem } from "./item-queue.js";
import { findMixedText, haveCommonText, listJoinedItems, listTextsByField } from "./item-text.js";
import { type StoredOutput, TaskLog } from "./task-log.js";

export interface RunState {
  /** Holds all of the graph's records. */
  savepoint: Savepoint;
  /** The queues that its items can reach. */
  queues: ItemQueue[];
  status: "running" | "ended" | "failed";
  /** A new run with the values of a failed one is its retry, as by `withRetry`. */
  callValues: unknown[];
  /** Present if the graph has a checkpointer. */
  outputs?: GraphOutputs;
}

/** The task that the caller runs in. */
export const taskStorage: AsyncLocalStorage<{ run: RunState; taskId: string }> = new AsyncLocalStorage();

/** What the graphs of one activity attempt share. */
export class AttemptGraphs implements Framework {
  readonly runs: RunState[] = [];
  /** By the savepoint that holds each in this attempt. */
  readonly restoredOutputs: Map<Savepoint, StoredOutput> = new Map();
  readonly startedTaskIds: Set<string> = new Set();
  readonly #output: ActivityOutput;
  readonly #logs = new Map<Checkpointer, Map<unknown, TaskLog>>();
  readonly #eventQueues = new Map<CallbackHandler, ItemQueue>();
  readonly #outermostQueues: ItemQueue[] = [];
  /** By the run id of each model call, and by each message that it has streamed. */
  readonly #modelSavepoints = new Map<unknown, Savepoint>();
  /** The texts of each record that a loop wrote after several items, which it may combine. */
  readonly #batches: { texts: string[]; items: StreamItem[]; isInLoop: boolean }[] = [];
  #isRestoringItem = false;

  constructor(output: ActivityOutput) {
    this.#output = output;
    output.retainedRecords ??= new Map();
  }

  getLog(checkpointer: Checkpointer, threadId: unknown): TaskLog {
    const logs = this.#logs.get(checkpointer) ?? new Map<unknown, TaskLog>();
    const { info, restoredTags } = this.#output;
    const log = logs.get(threadId) ?? new TaskLog(checkpointer, threadId, info, restoredTags);
    this.#logs.set(checkpointer, logs.set(threadId, log));
    return log;
  }

  createQueue(isOutermost: boolean): ItemQueue {
    const queue = new ItemQueue(this.#output, isOutermost);
    if (isOutermost) {
      this.#outermostQueues.push(queue);
    }
    return queue;
  }

  /** Notes the source of each chunk that a graph emits. */
  watchChunks(stream: LoopParameters["stream"], queue: ItemQueue): void {
    queue.emitValue = (chunk: Chunk) => this.#restoreItem(() => stream.push(chunk));
    wrapMethod(stream, "push", (push) => (chunk) => {
      const [, mode, data] = chunk;
      if (stream.modes.has(mode)) {
        const payload = mode === "messages" ? (data as unknown[])[0] : mode === "custom" ? data : undefined;
        // For a token without a message, LangGraph creates one with the run's id.
        const runId = (payload as { id?: unknown } | undefined)?.id?.toString().replace(/^run-/, "");
        const modelKey = this.#modelSavepoints.has(payload) ? payload : runId;
        this.#addItem(queue, { value: chunk, identity: data, payload }, mode === "messages" && modelKey);
      }
      push(chunk);
    });
  }

  /** Notes the source of each event that `handler` emits. A graph and its subgraphs share one handler. */
  watchEvents(handler: CallbackHandler, createQueue: () => ItemQueue): ItemQueue {
    let queue = this.#eventQueues.get(handler);
    if (queue === undefined) {
      this.#eventQueues.set(handler, (queue = createQueue()));
      const writer = handler.writer!;
      queue.emitValue = (event: StreamEvent) =>
        this.#restoreItem(() => void writer.write(event).catch(() => {}));
      wrapMethod(writer, "write", (write) => (event) => {
        const isToken = event.event === "on_chat_model_stream";
        const payload = isToken
          ? event.data?.chunk
          : event.event === "on_custom_event"
            ? event.data
            : undefined;
        this.#addItem(queue!, { value: event, identity: event, payload }, event.run_id);
        return write(event);
      });
    }
    return queue;
  }

  /** Returns a handler that withdraws the tokens of a failed model call, which a fallback may replace. */
  createModelHandler(signal: AbortSignal | undefined): CallbackHandler {
    const savepoints = this.#modelSavepoints;
    const handler = {
      name: "epochstream",
      awaitHandlers: true,
      handleChatModelStart: (_model: unknown, _messages: unknown, runId: string) =>
        void savepoints.set(runId, this.#output.createLenientSavepoint()),
      handleLLMNewToken(...[, , runId, , , fields]: unknown[]) {
        const message = (fields as { chunk?: { message?: object } } | undefined)?.chunk?.message;
        if (message && savepoints.has(runId)) {
          savepoints.set(message, savepoints.get(runId)!);
        }
      },
      handleLLMError: (_error: unknown, runId: string) =>
        signal?.aborted || this.#output.rollBackSavepoint(savepoints.get(runId)),
    };
    return handler;
  }

  /** A restored token belongs to the restored output, because the savepoint of its model call is rolled back. */
  #restoreItem(emitItem: () => void): void {
    this.#isRestoringItem = true;
    try {
      emitItem();
    } finally {
      this.#isRestoringItem = false;
    }
  }

  #addItem(queue: ItemQueue, item: Pick<StreamItem, "value" | "identity" | "payload">, modelKey: unknown) {
    const modelSavepoint = this.#isRestoringItem ? undefined : this.#modelSavepoints.get(modelKey);
    const savepoint = this.#output.createLenientSavepoint(modelSavepoint);
    queue.addItem({ ...item, id: randomUUID(), taskId: taskStorage.getStore()?.taskId, savepoint });
  }

  /** Returns the items that an ended loop has not handled. A failed graph discards those that it has queued. */
  listLostItems(): StreamItem[] {
    return this.#outermostQueues
      .filter(({ hasLoop, hasLoopStarted }) => hasLoopStarted && !hasLoop)
      .flatMap(({ unreadItems }) => unreadItems);
  }

  /** The caller of a generator around a loop does not inherit the loop's context, but writes the item's text. */
  selectSavepoint(record: unknown, savepoint: Savepoint | undefined): Savepoint | undefined {
    if (taskStorage.getStore() === undefined) {
      this.#endBatches(record);
    }
    const isRecordOf = (item: StreamItem | undefined) =>
      item?.savepoint.hasWrites === false &&
      item.savepoint !== savepoint &&
      item.savepoint.isWithin(savepoint) &&
      taskStorage.getStore() === undefined &&
      haveCommonText(record, item.payload);
    return (
      this.#outermostQueues.map(({ currentItem }) => currentItem).find(isRecordOf)?.savepoint ?? savepoint
    );
  }

  #endBatches(record: unknown): void {
    for (const { batchItems, hasLoopWrites, currentItem } of this.#outermostQueues) {
      const items = batchItems.splice(0);
      if (items.length > 1) {
        const texts = [...listTextsByField([record]).values()].flat();
        this.#batches.push({ texts, items, isInLoop: hasLoopWrites || currentItem !== undefined });
      }
    }
  }

  /** A failed task's subgraphs and functional tasks keep their results, so a resume needs their output. */
  prepareRollback(savepoint: Savepoint): void {
    this.runs.forEach(({ outputs }) => outputs?.storeOutputs(savepoint));
  }

  listUnsettledSavepoints(): Savepoint[] {
    const isRead = ({ hasLoop, unreadItems }: ItemQueue) => hasLoop && unreadItems.length > 0;
    const runs = this.runs.filter(({ status, queues }) => status === "running" || queues.some(isRead));
    return runs.map(({ savepoint }) => savepoint);
  }

  listCheckpointTags(excluded: Savepoint[]): string[] {
    const isHeld = (savepoint: Savepoint | true) =>
      savepoint === true ||
      (savepoint.hasWrites && !savepoint.isRolledBack && !excluded.some((item) => savepoint.isWithin(item)));
    return [...this.#logs.values()]
      .flatMap((logs) => [...logs.values()])
      .flatMap((log) =>
        [...log.savepoints].flatMap(([key, value]) => (isHeld(value) ? log.formatTag(key) : [])),
      );
  }

  /** Returns the tasks outside `savepoint` whose text a batch within it repeats. */
  listBatchedTaskIds(savepoint: Savepoint): string[] {
    return this.#batches
      .filter(({ items }) => items.at(-1)!.savepoint.hasWrites && items.at(-1)!.savepoint.isWithin(savepoint))
      .flatMap(({ texts, items }) => listJoinedItems(texts, items))
      .flatMap((item) => (item.savepoint.isWithin(savepoint) ? [] : (item.taskId ?? [])));
  }

  /** Returns the error message for a restored batch with the text of a failed try. */
  describeRestoredBatch(): string | undefined {
    for (const { refusal, batchedTaskIds } of this.restoredOutputs.values()) {
      if (refusal !== undefined || batchedTaskIds.some((taskId) => this.startedTaskIds.has(taskId))) {
        return (
          refusal ??
          "a restored record that combines a graph's items has the text of a failed try; write each item by itself in the loop, or write the graph's result"
        );
      }
    }
    return undefined;
  }

  /** Returns the error message for a loop's batch with the text of a failed and a kept try. */
  describeMixedBatch(): string | undefined {
    // A resume repairs a withdrawn batch, unless it restores the output of a later item.
    const hasKeptSuccessor = (item: StreamItem) =>
      this.#outermostQueues.some(
        ({ payloadItems }) =>
          payloadItems.includes(item) && payloadItems.slice(payloadItems.indexOf(item)).some(isKept),
      );
    return this.#batches
      .filter(({ items, isInLoop }) => isInLoop && !items.every(isKept) && hasKeptSuccessor(items.at(-1)!))
      .map(({ texts, items }) => describeMixedText(texts, items))
      .find((message) => message !== undefined);
  }

  /** A record that combines items cannot be split, so one that repeats the text of a failed try fails the attempt. */
  checkRecords(): void {
    const refusal = this.describeRestoredBatch();
    if (refusal !== undefined) {
      throw createUsageFailure(refusal);
    }
    const items = this.#outermostQueues.flatMap(({ payloadItems }) => payloadItems);
    if (items.every(isKept)) {
      return;
    }
    const graphSavepoints = this.runs.map(({ savepoint }) => savepoint);
    const records = this.#output
      .listRecords(undefined, graphSavepoints)
      .map((json) => JSON.parse(json) as unknown);
    const taskIds = new Set(items.filter((item) => !isKept(item)).map(({ taskId }) => taskId));
    const checkTexts = (texts: unknown[], group: StreamItem[], isRestorable = false) => {
      const message = describeMixedText(texts, group);
      if (message !== undefined) {
        throw isRestorable ? createUsageFailure(message) : new Error(message);
      }
    };
    // A retry that resumes the graph would restore the records of its loop, and commit them.
    this.#batches.forEach((batch) =>
      checkTexts(batch.texts, batch.items, batch.isInLoop && this.#logs.size > 0),
    );
    checkTexts(records, items);
    taskIds.forEach((id) =>
      checkTexts(
        records,
        items.filter(({ taskId }) => taskId === id),
      ),
    );
  }
}

function isKept({ savepoint }: StreamItem): boolean {
  return !savepoint.isRolledBack;
}

function describeMixedText(texts: unknown[], items: StreamItem[]): string | undefined {
  const getPayload = ({ payload }: StreamItem) => payload;
  const text = findMixedText(texts, items.map(getPayload), items.filter(isKept).map(getPayload));
  return text === undefined
    ? undefined
    : `a record that combines a graph's items has the text of a failed try, in ${JSON.stringify(text.slice(0, 80))}; write each item by itself in the loop, or write the graph's result`;
}

export function getGraphs(output: ActivityOutput): AttemptGraphs {
  return (output.framework ??= new AttemptGraphs(output)) as AttemptGraphs;
}
