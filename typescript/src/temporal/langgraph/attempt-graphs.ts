import { randomBytes } from "node:crypto";
import { serializeRecord } from "../../json.js";
import type { Savepoint } from "../../savepoint.js";
import { type ActivityOutput, createUsageFailure, type Framework } from "../activity-output.js";
import { hashText } from "../stream-address.js";
import { CheckpointOwner } from "./checkpoint-owner.js";
import { DeliveredItems } from "./delivered-items.js";
import { createRecordEntry, type Entry, EntryIndex, listVisibleEmissions } from "./entries.js";
import type { GraphRun } from "./graph-run.js";
import type { CallbackHandler, Checkpointer } from "./internals.js";
import type { ItemQueue } from "./item-queue.js";
import { haveCommonText } from "./item-text.js";
import { Journal } from "./journal.js";
import { ReplaySchedule } from "./replay-schedule.js";
import { Emission, findScope, isInLoopBody } from "./scopes.js";

/** What the graphs of one activity attempt share. */
export class AttemptGraphs implements Framework {
  readonly index = new EntryIndex();
  readonly deliveredItems = new DeliveredItems();
  readonly runs: GraphRun[] = [];
  readonly queues: ItemQueue[] = [];
  /** By the handler that `streamEvents` adds. A graph and its subgraphs share one. */
  readonly eventQueues = new Map<CallbackHandler, ItemQueue>();
  /** Those whose own rollback was requested, and not only that of an enclosing savepoint. */
  readonly withdrawnSavepoints = new Set<Savepoint>();
  /** The entries in each state that the activity has read with `getState`. */
  readonly inspectedThreads = new Map<string, Entry[]>();
  readonly replay = new ReplaySchedule();
  readonly owner: CheckpointOwner;
  /** The inspected threads whose state is from a run that a reset or retry has discarded. */
  readonly supersededThreadIds = new Set<string>();
  readonly namespace: string;
  readonly legacyNamespace: string;
  /** Why no further write can be right. */
  refusal: string | undefined;
  readonly #journals = new Map<Checkpointer, Map<string, Journal>>();
  readonly #idPrefix = randomBytes(6).toString("hex");
  #idCount = 0;
  #restoreError: Error | undefined;

  constructor(readonly output: ActivityOutput) {
    output.retainedRecords ??= new Map();
    const name = `${output.info.workflowExecution?.runId}/${output.info.activityId}`;
    this.owner = new CheckpointOwner(output);
    this.legacyNamespace = `epochstream-${hashText(name)}`;
    // A workflow may reuse the id of an activity that has ended.
    this.namespace = `epochstream-${hashText(`${name}/${this.owner.taskNumber}`)}`;
  }

  createId(): string {
    return `${this.#idPrefix}.${this.#idCount++}`;
  }

  getJournal(checkpointer: Checkpointer, threadId: string | number): Journal {
    const journals = this.#journals.get(checkpointer) ?? new Map<string, Journal>();
    const journal = journals.get(String(threadId)) ?? new Journal(this, checkpointer, threadId);
    this.#journals.set(checkpointer, journals.set(String(threadId), journal));
    return journal;
  }

  formatMarker(manifestId: string): string {
    return `${this.namespace}/${manifestId}`;
  }

  /** Returns the id of a result's manifest, unless another activity saved the result. */
  parseMarker(marker: unknown): string | undefined {
    const [namespace, manifestId] = String(marker).split("/");
    return namespace === this.namespace ? manifestId : undefined;
  }

  getEntry(entryId: string): Entry {
    return this.index.entries.get(entryId) ?? this.#failMissingRow(entryId);
  }

  /** Returns the entries of the manifest and of its ancestors. */
  listManifestEntries(manifestId: string): Entry[] {
    return this.index.manifests.has(manifestId)
      ? this.index.listEntryIds(manifestId).map((entryId) => this.getEntry(entryId))
      : this.#failMissingRow(manifestId);
  }

  #failMissingRow(rowId: string): never {
    this.failRestore(`the checkpointer's namespace ${this.namespace} lacks row ${rowId}`);
  }

  /** The activity's return throws the error too, because a node or a loop may catch it. */
  failRestore(reason: string): never {
    throw (this.#restoreError = createUsageFailure(`cannot restore the graph's output: ${reason}`));
  }

  failReset(threadId: unknown): never {
    this.failRestore(
      `a workflow reset or retry has discarded the output that led to the state of thread ${String(threadId)}; pass new input, or put the workflow's run id into thread_id`,
    );
  }

  addLoadedEntry(entry: Entry): Entry {
    const [prefix, number] = splitEntryId(entry.id);
    for (const tag of this.index.entries.has(entry.id) ? [] : this.output.restoredTags) {
      const [, tagPrefix, start, end] = /^(.+)\.(\d+)-(\d+)$/.exec(tag) ?? [];
      if (tagPrefix === prefix && Number(start) <= number && number < Number(end)) {
        this.markRestored(entry);
      }
    }
    return this.index.addEntry(entry);
  }

  /** A heartbeat checkpoint has restored the entry's records. */
  markRestored(entry: Entry): void {
    if (entry.emissions.length === 0) {
      new Emission(this, undefined, entry).isDelivered = true;
    }
  }

  appendStoredRecords(emission: Emission): void {
    emission.isDelivered = emission.isHandled = true;
    // A refused write fails the attempt.
    emission.storedRecords?.forEach((json) => void emission.appendJson(json).catch(() => {}));
  }

  /** Returns the records of those entries that a loop has handled. */
  collectLoopRecords(entries: Iterable<Entry>): [string, string[]][] {
    // A graph's items reach the loop over its events as further events.
    const unreadEvents = this.queues.flatMap(({ kind, currentItem, items }) =>
      kind === "events" ? [currentItem, ...items] : [],
    );
    const unfinishedItems = new Set(unreadEvents.map((event) => event?.parent));
    const loopRecords = [...entries]
      .flatMap(listVisibleEmissions)
      .filter((emission) => emission.isHandled && !unfinishedItems.has(emission))
      .map((emission): [string, string[]] => [emission.entry!.id, this.output.listRecords(emission, [])]);
    loopRecords.forEach(([entryId, records]) => this.index.loopRecords.set(entryId, records));
    return loopRecords;
  }

  /** A retry needs them only if it cannot deliver their items, and throws without them. */
  async saveLoopRecords(queue: ItemQueue): Promise<void> {
    for (const { caller, queues, journal } of this.runs) {
      if (caller === undefined && queues.includes(queue)) {
        await journal?.saveRows().catch(() => {});
      }
    }
  }

  selectSavepoint(record: unknown, savepoint: Savepoint | undefined): Savepoint | undefined {
    if (this.refusal !== undefined) {
      throw createUsageFailure(this.refusal);
    }
    const scope = findScope(savepoint);
    this.replay.runActions();
    if (scope === undefined) {
      this.deliveredItems.endBatch(() => serializeRecord(record));
      return this.#findItemOfRecord(record, savepoint) ?? savepoint;
    }
    if (scope.run.findJournal() === undefined) {
      return savepoint;
    }
    const emission = new Emission(
      this,
      savepoint,
      createRecordEntry(this.createId(), serializeRecord(record)),
    );
    emission.isDelivered = emission.isHandled = true;
    scope.addEmission(emission);
    if (!this.replay.isPending() || isInLoopBody(savepoint)) {
      return emission;
    }
    // The record follows the replayed output, so its caller's own append is discarded.
    emission.storedRecords = [emission.entry!.value as string];
    this.replay.addRecord(() => this.appendStoredRecords(emission));
    const discarded = emission.createSavepoint();
    void discarded.rollBack();
    return discarded;
  }

  /** The caller of a generator around a loop does not inherit the loop's context, but writes the item's text. */
  #findItemOfRecord(record: unknown, savepoint: Savepoint | undefined): Emission | undefined {
    return this.queues
      .map(({ scope, currentItem }) => (scope === undefined ? currentItem : undefined))
      .find(
        (item) =>
          item?.hasWrites === false &&
          item !== savepoint &&
          item.isWithin(savepoint) &&
          haveCommonText(record, item.payload),
      );
  }

  noteRollback(savepoint: Savepoint): void {
    this.withdrawnSavepoints.add(savepoint);
  }

  listUnsettledSavepoints(): Savepoint[] {
    return this.runs.filter((run) => !run.isSettled()).map(({ scope }) => scope);
  }

  /** Each tag is a range of entry ids. */
  listCheckpointTags(excluded: Savepoint[]): string[] {
    const isHeld = (emission: Emission) =>
      emission.isVisible() &&
      emission.parent !== undefined &&
      !excluded.some((item) => emission.isWithin(item));
    const emissions = this.runs.flatMap(({ caller, scope }) =>
      caller ? [] : scope.emissions.filter(isHeld),
    );
    const entryIds = [...new Set(emissions.flatMap(({ entry }) => entry?.id ?? []))].map(splitEntryId);
    const ranges: [prefix: string, start: number, end: number][] = [];
    for (const [prefix, number] of entryIds.sort(
      (left, right) => left[0].localeCompare(right[0]) || left[1] - right[1],
    )) {
      const isAdjacent = ranges.at(-1)?.[0] === prefix && ranges.at(-1)![2] === number;
      ranges.push([prefix, isAdjacent ? ranges.pop()![1] : number, number + 1]);
    }
    return ranges.map(([prefix, start, end]) => `${prefix}.${start}-${end}`);
  }

  checkRecords(): void {
    if (this.#restoreError !== undefined) {
      throw this.#restoreError;
    }
    this.replay.runActions("records");
    const pipedItems = this.queues
      .flatMap(({ hasLoop, scope, items }) => (hasLoop || scope ? [] : items))
      .filter(({ payload }) => payload !== undefined);
    const graphSavepoints = this.runs.map(({ scope }) => scope);
    this.deliveredItems.checkRecords(pipedItems, () => this.output.listRecords(undefined, graphSavepoints));
    const outermostRuns = this.runs.filter(({ caller }) => caller === undefined);
    for (const run of new Map(outermostRuns.map((item) => [item.threadId, item])).values()) {
      if (run.queues.every(({ isExhausted }) => isExhausted)) {
        run.checkEntries();
      }
    }
    this.#checkInspectedThreads();
  }

  /** Only a graph's run can replay its entries. */
  #checkInspectedThreads(): void {
    const isLost = ({ id, emissions }: Entry) =>
      emissions.length === 0 && this.index.loopRecords.get(id)?.length !== 0;
    for (const [threadId, entries] of this.inspectedThreads) {
      if (this.runs.some((run) => run.threadId === threadId)) {
        continue;
      }
      if (this.supersededThreadIds.has(threadId)) {
        this.failReset(threadId);
      }
      if (entries.some(isLost)) {
        this.failRestore(
          `an earlier attempt ran the graph on thread ${threadId}, and this one has only read its state; call the graph with the input null, which restores the output of its finished nodes without running them`,
        );
      }
    }
  }
}

function splitEntryId(entryId: string): [prefix: string, number: number] {
  const index = entryId.lastIndexOf(".");
  return [entryId.slice(0, index), Number(entryId.slice(index + 1))];
}

export function getGraphs(output: ActivityOutput): AttemptGraphs {
  return (output.framework ??= new AttemptGraphs(output)) as AttemptGraphs;
}
