import { setImmediate } from "node:timers/promises";
import type { Savepoint } from "../../savepoint.js";
import type { ActivityOutput } from "../activity-output.js";
import { getGraphs, type RunState } from "./attempt-graphs.js";
import type { StreamItem } from "./item-queue.js";
import type { StoredOutput, TaskLog } from "./task-log.js";

/** The output of a task's try, or that of the updates or the values of one step. */
export interface Output extends Pick<StoredOutput, "step" | "position" | "isCall"> {
  name: string;
  savepoint: Savepoint;
}

/** Stores the outputs of one call of a graph, and restores those that a resume skips. */
export class GraphOutputs {
  readonly #activityOutput: ActivityOutput;
  readonly #run: RunState;
  readonly #log: TaskLog;
  readonly #graphId: string;
  readonly #unsavedOutputs = new Set<Output>();
  /** The stored outputs with items that the loop had yet to handle. */
  readonly #outputsWithUnreadItems = new Set<Output>();
  /** The items that this call does not emit again, because the records that follow them are restored. */
  #writtenItemIds = new Set<string>();

  constructor(activityOutput: ActivityOutput, run: RunState, log: TaskLog, graphId: string) {
    this.#activityOutput = activityOutput;
    this.#run = run;
    this.#log = log;
    this.#graphId = graphId;
  }

  /** Replaces what this attempt has of an earlier try, also from an earlier call of the graph. */
  startOutput({ name, savepoint }: Output): void {
    this.#withdrawOutput(this.#getKey(name));
    this.#log.savepoints.set(this.#getKey(name), savepoint);
  }

  finishOutput(output: Output): void {
    if (!output.savepoint.isRolledBack) {
      this.#unsavedOutputs.add(output);
    }
  }

  /** Adds the finished outputs within `savepoint` to the log's next save. */
  storeOutputs(savepoint?: Savepoint): void {
    for (const output of this.#unsavedOutputs) {
      if (output.savepoint.isWithin(savepoint)) {
        this.#unsavedOutputs.delete(output);
        this.#storeOutput(output);
      }
    }
  }

  /** LangGraph may save a result or a checkpoint only after this resolves, because a resume then skips the tasks. */
  async saveOutputs(): Promise<void> {
    // Most loops handle the last items meanwhile, and records are smaller than items.
    await setImmediate();
    for (const { outputs } of getGraphs(this.#activityOutput).runs) {
      if (outputs !== undefined && outputs.#log === this.#log) {
        outputs.#storeHandledOutputs();
      }
    }
    this.storeOutputs();
    await this.#log.saveChanges();
  }

  /** Restores the steps before `step`, unless this attempt has their output, and none of `lostItems` is part of it. */
  async restoreSteps(step: number, lostItems: StreamItem[], skippedTaskIds: string[]): Promise<void> {
    this.#writtenItemIds = this.#collectWrittenItemIds(step, skippedTaskIds);
    for (const [key, output] of this.#listOutputs()) {
      const savepoint = this.#log.savepoints.get(key);
      if (typeof savepoint === "object" && lostItems.some((item) => item.savepoint.isWithin(savepoint))) {
        this.#withdrawOutput(key);
      }
      if (output.step < step && !output.isCall && this.#restoreOutput(key) && output.items.length > 0) {
        await this.#waitForLoops();
      }
    }
  }

  restoreTask(taskId: string): void {
    this.#restoreOutput(this.#getKey(taskId));
  }

  /** A restored functional task follows what its caller has emitted so far. */
  async prepareCall(): Promise<void> {
    if (this.#listOutputs().some(([key, { isCall }]) => isCall && !this.#log.isVisible(key))) {
      await this.#waitForLoops();
    }
  }

  /** Deletes the outputs of earlier attempts that this call of the graph does not build on. */
  deleteHiddenOutputs(): void {
    // The failure of the parent task has also hidden the outputs that this call has restored.
    if (this.#run.savepoint.isRolledBack) {
      return;
    }
    for (const [key, { isCall }] of this.#listOutputs()) {
      if (!isCall && !this.#log.isVisible(key)) {
        this.#log.setOutput(key, undefined);
      }
    }
  }

  /** Returns the `writtenItemIds` of the outputs that a resume at `step` keeps. */
  #collectWrittenItemIds(step: number, skippedTaskIds: string[]): Set<string> {
    const skippedKeys = new Set(skippedTaskIds.map((taskId) => this.#getKey(taskId)));
    const keptOutputs = [...this.#log.outputs].filter(
      ([key, output]) => output.graphId !== this.#graphId || output.step < step || skippedKeys.has(key),
    );
    // A restored task replaces the outputs of its subgraphs, whose `graphId` has the task's id.
    const restoredNames = keptOutputs
      .filter(([key, { graphId }]) => graphId === this.#graphId || this.#log.isVisible(key))
      .map(([key, { graphId }]) => key.slice(graphId.length + 1));
    const isReplaced = ({ graphId }: StoredOutput) =>
      graphId !== this.#graphId && restoredNames.some((name) => graphId.includes(name));
    return new Set(keptOutputs.flatMap(([, output]) => (isReplaced(output) ? [] : output.writtenItemIds)));
  }

  /** Stores those outputs again whose items the loop has handled meanwhile, because later batches build on that. */
  #storeHandledOutputs(): void {
    for (const output of this.#outputsWithUnreadItems) {
      if (!output.savepoint.isRolledBack && !this.#hasUnreadItems(output.savepoint)) {
        this.#storeOutput(output);
      }
    }
  }

  #hasUnreadItems(savepoint: Savepoint): boolean {
    return this.#run.queues.some(
      ({ hasLoop, hasLoopStarted, unreadItems }) =>
        (hasLoop || hasLoopStarted) && unreadItems.some((item) => item.savepoint.isWithin(savepoint)),
    );
  }

  #storeOutput(output: Output): void {
    const { name, savepoint, ...fields } = output;
    const graphs = getGraphs(this.#activityOutput);
    const isContained = (inner: Savepoint | undefined) =>
      inner !== undefined && !inner.isRolledBack && inner.isWithin(savepoint);
    const restoredOutputs = [...graphs.restoredOutputs].flatMap(([inner, stored]) =>
      isContained(inner) ? [stored] : [],
    );
    const queuedItems = this.#run.queues.flatMap((queue, index) =>
      [...queue.bufferedItems, ...queue.listPendingItems()]
        .filter((item) => isContained(item.savepoint) && !isContained(item.batchSavepoint))
        .map((item) => ({ index, ...item })),
    );
    const writtenItemIds = this.#run.queues
      .flatMap(({ bufferedItems }) => bufferedItems)
      .filter((item) => isContained(item.batchSavepoint) && !isContained(item.savepoint))
      .map(({ id }) => id)
      .concat(restoredOutputs.flatMap((stored) => stored.writtenItemIds));
    const batchedTaskIds = [
      ...new Set([
        ...graphs.listBatchedTaskIds(savepoint),
        ...restoredOutputs.flatMap((stored) => stored.batchedTaskIds),
      ]),
    ];
    const refusal = graphs.describeRestoredBatch() ?? graphs.describeMixedBatch();
    // The replay of an item repeats what the loop has written or emitted for it.
    const itemSavepoints = new Set(queuedItems.map((item) => item.savepoint));
    const items = queuedItems
      .filter((item) => !itemSavepoints.has(item.savepoint.parent!))
      .map(({ index, value, id }): [number, unknown, string] => [index, value, id]);
    const records = this.#activityOutput.listRecords(savepoint, [...itemSavepoints]);
    const isEmpty = records.length === 0 && items.length === 0 && refusal === undefined;
    this.#log.setOutput(
      this.#getKey(name),
      isEmpty
        ? undefined
        : {
            graphId: this.#graphId,
            ...fields,
            records,
            items,
            writtenItemIds,
            batchedTaskIds,
            ...(refusal && { refusal }),
          },
    );
    this.#outputsWithUnreadItems[this.#hasUnreadItems(savepoint) ? "add" : "delete"](output);
  }

  /** Returns whether there was anything to restore. */
  #restoreOutput(key: string): boolean {
    const stored = this.#log.outputs.get(key);
    if (stored === undefined || this.#log.isVisible(key)) {
      return false;
    }
    const savepoint = this.#activityOutput.createLenientSavepoint(
      stored.isCall ? undefined : this.#run.savepoint,
    );
    this.#log.savepoints.set(key, savepoint);
    getGraphs(this.#activityOutput).restoredOutputs.set(savepoint, stored);
    const items = stored.items.filter(([, , id]) => !this.#writtenItemIds.has(id));
    // A refused write fails the attempt.
    stored.records.forEach((json) => void savepoint.appendJson(json).catch(() => {}));
    this.#activityOutput.runInSavepoint(savepoint, () => {
      items.forEach(([index, value]) => this.#run.queues[index]?.emitValue(value as never));
    });
    if (items.length > 0) {
      const { step, position, isCall } = stored;
      this.#outputsWithUnreadItems.add({
        name: key.slice(this.#getKey("").length),
        savepoint,
        step,
        position,
        isCall,
      });
    }
    return true;
  }

  #withdrawOutput(key: string): void {
    const savepoint = this.#log.savepoints.get(key);
    this.#activityOutput.rollBackSavepoint(savepoint === true ? undefined : savepoint);
  }

  async #waitForLoops(): Promise<void> {
    for (const queue of this.#run.queues) {
      await queue.waitForLoop();
    }
  }

  #listOutputs(): [key: string, output: StoredOutput][] {
    return [...this.#log.outputs]
      .filter(([, { graphId }]) => graphId === this.#graphId)
      .sort(([, left], [, right]) => left.step - right.step || left.position - right.position);
  }

  #getKey(name: string): string {
    return `${this.#graphId} ${name}`;
  }
}
