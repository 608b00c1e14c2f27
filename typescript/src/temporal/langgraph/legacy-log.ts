// Reads the task log of 0.4.0 and earlier, for an activity that began on such a worker.
import { hashText } from "../stream-address.js";
import type { AttemptGraphs } from "./attempt-graphs.js";
import { createItemEntry, createRecordEntry, type Entry } from "./entries.js";
import type { GraphRun } from "./graph-run.js";
import type { Chunk, PendingWrite } from "./internals.js";
import type { ItemQueue } from "./item-queue.js";

export const LEGACY_CHANNEL = "epochstream1";
/** Lacks the field `id`, so an earlier worker fails its attempt instead of losing the output. */
export const INCOMPATIBLE_CHANGES = [
  { error: "this activity's graph output needs epochstream 0.5.0 or later" },
];

interface StoredOutput {
  /** Names the graph's call: its parent task and its namespace. */
  graphId: string;
  step: number;
  /** Orders the outputs of one step. */
  position: number;
  /** A functional task, which the graph's caller task starts. */
  isCall: boolean;
  records: string[];
  /** The stream items that had not become records, each with the index of its queue. */
  items: [queueIndex: number, value: unknown, id: string][];
  /** The other outputs' items that a loop may have buffered, and then written in `records`. */
  writtenItemIds: string[];
  /** The other tasks whose text `records` repeat. They must not run again after its restore. */
  batchedTaskIds: string[];
  /** The error message for a resume that restores this output. */
  refusal?: string;
}

interface Change {
  id?: string;
  key: string;
  /** Absent in a deletion. */
  output?: StoredOutput;
}

export class LegacyLog {
  readonly #batchedTaskIds = new Set<string>();
  readonly #writtenItemIds = new Set<string>();

  private constructor(
    private readonly graphs: AttemptGraphs,
    private readonly threadId: unknown,
    private readonly outputs: Map<string, StoredOutput & { id: string }>,
  ) {}

  static loadChanges(
    graphs: AttemptGraphs,
    threadId: unknown,
    writes: PendingWrite[],
  ): LegacyLog | undefined {
    const changes = writes.flatMap(([, , value]) => value as Change[]).filter(({ id }) => id !== undefined);
    const outputs = new Map<string, StoredOutput & { id: string }>();
    for (const { id, key, output } of changes.sort((left, right) => (left.id! < right.id! ? -1 : 1))) {
      outputs.delete(key);
      if (output !== undefined) {
        outputs.set(key, { ...output, id: id! });
      }
    }
    return outputs.size > 0 ? new LegacyLog(graphs, threadId, outputs) : undefined;
  }

  /** Returns the output of the graph's steps before `step`, given the tasks of `step` that have a result. */
  listStepEntries(run: GraphRun, step: number, skippedTaskIds: string[]): Entry[] {
    const graphId = formatGraphId(run);
    const outputs = [...this.outputs]
      .filter(([, output]) => output.graphId === graphId && output.step < step && !output.isCall)
      .sort(([, left], [, right]) => left.step - right.step || left.position - right.position);
    const keys = outputs.map(([key]) => key);
    const keptKeys = [...keys, ...skippedTaskIds.map((taskId) => `${graphId} ${taskId}`)];
    // A restored task replaces the outputs of its subgraphs, whose `graphId` has the task's id.
    const isReplaced = (output: StoredOutput) =>
      keptKeys.some((key) => output.graphId.includes(key.slice(graphId.length + 1)));
    for (const [key, output] of this.outputs) {
      if (
        output.graphId === graphId ? keptKeys.includes(key) : run.caller === undefined && !isReplaced(output)
      ) {
        output.writtenItemIds.forEach((itemId) => this.#writtenItemIds.add(itemId));
      }
    }
    return keys.flatMap((key) => this.#convertOutput(run, key));
  }

  listTaskEntries(run: GraphRun, taskId: string): Entry[] {
    return this.#convertOutput(run, `${formatGraphId(run)} ${taskId}`);
  }

  /** Throws if a restored record has the text of this task, which runs again. */
  checkTask(taskId: string): void {
    if (this.#batchedTaskIds.has(taskId)) {
      this.graphs.failRestore("a record that combines items has the text of a failed try");
    }
  }

  #convertOutput(run: GraphRun, key: string): Entry[] {
    const output = this.outputs.get(key);
    if (output === undefined) {
      return [];
    }
    if (output.refusal !== undefined) {
      this.graphs.failRestore(output.refusal);
    }
    output.batchedTaskIds.forEach((taskId) => this.#batchedTaskIds.add(taskId));
    const entries = output.records.map((json, index) => createRecordEntry(`${output.id}.${index}`, json));
    const queues = listLegacyQueues(run);
    for (const [index, [queueIndex, value, itemId]] of output.items.entries()) {
      const queue = queues[queueIndex];
      if (queue !== undefined && !this.#writtenItemIds.has(itemId)) {
        const { kind, depth } = queue;
        const id = `${output.id}.${output.records.length + index}`;
        const mode = kind === "items" ? (value as Chunk)[1] : "";
        entries.push(createItemEntry(run.journal!.checkpointer.serde, { id, kind, depth, mode, value }));
      }
    }
    const loadedEntries = entries.map((entry) => this.graphs.addLoadedEntry(entry));
    if (this.graphs.output.restoredTags.has(hashText(JSON.stringify([this.threadId, key])))) {
      loadedEntries.forEach((entry) => this.graphs.markRestored(entry));
    }
    return loadedEntries;
  }
}

function formatGraphId({ caller, namespace }: GraphRun): string {
  return `${caller?.task?.id ?? ""}|${namespace}`;
}

/** That log numbers the queues, and counts one for each graph, even if it has no loop. */
function listLegacyQueues(run: GraphRun): (ItemQueue | undefined)[] {
  const eventQueues = run.queues.filter(({ kind }) => kind === "events");
  const outerQueues = run.caller ? listLegacyQueues(run.caller.run) : [];
  return [run.queue, ...eventQueues, ...outerQueues.filter((queue) => queue?.kind !== "events")];
}
