import type { Savepoint } from "../../savepoint.js";
import type { AttemptGraphs } from "./attempt-graphs.js";
import { type Entry, INTERRUPT_MODE, listVisibleEmissions, UnrestorableValue } from "./entries.js";
import type { Checkpointer, CheckpointTuple, PregelTask, Writes } from "./internals.js";
import { hasResult, isControlFlow } from "./internals.js";
import type { ItemQueue } from "./item-queue.js";
import { type Journal, MARKER_CHANNEL } from "./journal.js";
import { Emission, findScope, type Operation, Scope } from "./scopes.js";

export interface GraphCall {
  /** A new run with the values of a failed one is its retry, as by `withRetry`. */
  values: unknown[];
  signal: AbortSignal | undefined;
  /** Absent for `invoke`, which needs only the final state. */
  queue: ItemQueue | undefined;
  eventQueues: ItemQueue[];
}

/** Follows one call of a graph. It journals what each save depends on, and replays it at a resume. */
export class GraphRun {
  readonly caller: Scope | undefined;
  readonly depth: number;
  readonly scope: Scope;
  readonly queue: ItemQueue | undefined;
  /** Those that its items and events can reach. */
  readonly queues: ItemQueue[];
  threadId: string | undefined;
  namespace = "";
  journal: Journal | undefined;
  /** The last try of each task. */
  readonly tries = new Map<string, Scope>();
  /** By task id, the value to save with the task's result. */
  readonly markers = new Map<string, string>();
  /** The tasks whose result must not be saved, because a canceled stream has thrown at one of its items. */
  readonly incompleteTaskIds = new Set<unknown>();
  readonly #call: GraphCall;
  /** LangGraph does not announce the tasks of a step again if all have finished, so their results hold these. */
  readonly #startEntries = new Map<string, Entry[]>();
  /** For each skipped task, whether this activity's journal has its items. */
  readonly #skippedTasks = new Map<string | undefined, boolean>();
  #manifestId: string | null = null;
  #stepStartIndex = 0;
  /** The run that this one continues, until it is known what this one keeps of its output. */
  #previousRun: GraphRun | undefined;
  #hasSucceeded = false;
  /** Whether another run of this attempt continues it. A functional task can start after its graph's end. */
  #isResumed = false;

  constructor(
    readonly graphs: AttemptGraphs,
    call: GraphCall,
  ) {
    const savepoint = graphs.output.findSavepoint();
    this.#call = call;
    this.caller = findScope(savepoint);
    this.depth = (this.caller?.run.depth ?? 0) + 1;
    this.scope = new Scope(this, savepoint);
    this.scope.isAwaited = true;
    this.queue = call.queue;
    this.queues = [...new Set([call.queue ?? [], call.eventQueues, this.caller?.run.queues ?? []].flat())];
  }

  /** Searches the graphs whose resume can replay an item to a loop at `loopDepth`. */
  findJournal(loopDepth = 0): Journal | undefined {
    return this.depth > loopDepth ? (this.journal ?? this.caller?.run.findJournal(loopDepth)) : undefined;
  }

  isSettled(): boolean {
    const isRead = ({ scope, hasLoop, isClosed }: ItemQueue) => scope === this.caller && hasLoop && !isClosed;
    return this.scope.hasEnded && !this.queues.some(isRead);
  }

  /** Whether the activity has aborted the graph, or a loop has left it. Either keeps the partial output. */
  isStopped(): boolean {
    return (
      this.scope.isLeft() || (this.caller ? this.caller.run.isStopped() : this.#call.signal?.aborted === true)
    );
  }

  withdrawFailure(operation: Operation): void {
    operation.isCanceled = this.isStopped();
    if (!operation.isCanceled) {
      this.graphs.output.rollBackSavepoint(operation);
    }
  }

  startGraph(checkpointer: Checkpointer | undefined, threadId: string | undefined, namespace: string): void {
    this.threadId = threadId?.toString();
    this.namespace = namespace;
    if (checkpointer !== undefined && threadId !== undefined) {
      this.journal = this.graphs.getJournal(checkpointer, threadId);
      this.journal.isRequired ||= this.queues.some(({ modes }) => modes.has("values"));
      this.#previousRun = this.graphs.runs.findLast(
        (run) => run.threadId === this.threadId && run.namespace === namespace && run.caller === this.caller,
      );
    }
    if (this.caller && this.#previousRun?.scope.isAwaited) {
      this.graphs.output.rollBackSavepoint(this.#previousRun.scope);
    }
    this.graphs.runs.push(this);
  }

  /** Loads what led to the checkpoint `saved`, which LangGraph has just read. */
  async loadCheckpoint(
    saved: Required<Omit<CheckpointTuple, "parentConfig">>,
    isResuming: boolean,
  ): Promise<void> {
    const [journal, { manifests }] = [this.journal!, this.graphs.index];
    const checkpointId = (this.#manifestId = saved.checkpoint.id);
    await journal.loadRows(
      checkpointId,
      saved.pendingWrites,
      isResuming || this.graphs.output.info.attempt > 1,
    );
    if (
      ["update", "fork"].includes(saved.metadata.source) &&
      manifests.size > 0 &&
      !manifests.has(checkpointId)
    ) {
      await journal.linkUpdates(await journal.checkpointer.getTuple(saved.config));
    }
    if (journal.legacyLog !== undefined && !manifests.has(checkpointId)) {
      const skippedTaskIds = saved.pendingWrites.flatMap(([taskId, ...write]) =>
        hasResult([write]) ? [taskId] : [],
      );
      journal.addManifest(
        checkpointId,
        null,
        journal.legacyLog.listStepEntries(this, saved.metadata.step + 1, skippedTaskIds),
      );
    }
  }

  #listCheckpointEntries(): Entry[] {
    return this.graphs.index.manifests.has(this.#manifestId)
      ? this.graphs.listManifestEntries(this.#manifestId!)
      : [];
  }

  /** New input restores nothing, so the graph keeps only what this attempt shows. */
  acceptInput(): void {
    for (const run of this.graphs.runs) {
      const isSameCall = run.#call.values.every((value, index) => value === this.#call.values[index]);
      if (isSameCall && run.threadId === this.threadId && run.scope.hasFailed) {
        this.graphs.output.rollBackSavepoint(run.scope);
      }
    }
    const entries = [
      ...(this.caller ? [] : this.#listCheckpointEntries()),
      ...(this.#previousRun?.scope.listEntries() ?? []),
    ];
    this.scope.emissions = [...new Set(entries)].flatMap(listVisibleEmissions);
    this.#manifestId = null;
    this.#previousRun = undefined;
  }

  /** Replays the checkpoint's output. Returns the scope for the values that LangGraph emits. */
  resumeGraph(isAtInput: boolean, hasUpdate: boolean): Scope {
    // This precedes the replay, which would otherwise count the output of those tries as shown.
    if (this.#previousRun !== undefined) {
      this.#previousRun.#isResumed = true;
      for (const lastTry of this.#previousRun.tries.values()) {
        if (!lastTry.hasEnded) {
          this.graphs.output.rollBackSavepoint(lastTry);
        }
      }
    }
    const replayed = this.#replayEntries(this.#listCheckpointEntries(), this.scope, "replay");
    this.#stepStartIndex = this.scope.emissions.length;
    const scope = new Scope(this, this.scope);
    if (this.graphs.index.manifests.get(this.#manifestId)?.coversValues && !hasUpdate) {
      // A loop without a replayed item may need the state, but its records would repeat.
      this.graphs.output.rollBackSavepoint(scope);
      const valuesItems = replayed.filter(
        ({ entry, storedRecords }) => entry!.mode === "values" && !storedRecords,
      );
      scope.mutedQueues = isAtInput ? this.queues : valuesItems.map(({ queue }) => queue!);
    }
    return scope;
  }

  /** Runs once a resumed graph has skipped the finished tasks of its first step. */
  withdrawDiscardedOutput(): void {
    if (this.#previousRun !== undefined) {
      const keptEmissions = new Set(this.scope.emissions);
      for (const emission of this.#previousRun.scope.emissions) {
        if (emission.entry === undefined || keptEmissions.has(emission)) {
          continue;
        }
        if (emission.entry.mode === INTERRUPT_MODE && emission.entry.depth < this.depth) {
          this.scope.addEmission(emission);
        } else {
          emission.discardDepth = this.depth;
          this.graphs.output.rollBackSavepoint(emission);
        }
      }
    }
    this.#previousRun = undefined;
  }

  /**
   * Runs before LangGraph saves the checkpoint. It emits the step's values only afterwards, so those belong to the
   * next step, and a resume's own item replaces them. A fork has no `emitsValues` of its own.
   */
  endStep(checkpointId: string, emitsValues: boolean | undefined): void {
    const parent = this.graphs.index.manifests.get(this.#manifestId);
    const coversValues = emitsValues === undefined ? parent?.coversValues : !emitsValues;
    this.journal?.addManifest(
      checkpointId,
      this.#manifestId,
      this.scope.listEntries(this.#stepStartIndex),
      coversValues,
    );
    this.#manifestId = checkpointId;
    this.#stepStartIndex = this.scope.emissions.length;
  }

  addStartEntry(taskId: string, entry: Entry): void {
    this.#startEntries.set(taskId, [...(this.#startEntries.get(taskId) ?? []), entry]);
  }

  isStartReplayed(taskId: string | undefined): boolean {
    return this.#skippedTasks.get(taskId) === true;
  }

  /** Restores a task that LangGraph skips. Returns whether its result's items are included. */
  replayTask(taskId: string, writes: Writes, parent: Savepoint | undefined): boolean {
    if (this.journal === undefined || this.tries.has(taskId) || this.#skippedTasks.has(taskId)) {
      return false;
    }
    // The checkpointer keeps the writes of the first attempt that saves the result.
    const marker = writes.find(([channel, value]) => channel === MARKER_CHANNEL && value)?.[1];
    const manifestId = this.graphs.parseMarker(marker);
    const legacyLog = marker === undefined ? this.journal.legacyLog : undefined;
    const entries = manifestId
      ? this.graphs.listManifestEntries(manifestId)
      : legacyLog?.listTaskEntries(this, taskId);
    this.#skippedTasks.set(taskId, manifestId !== undefined);
    this.#replayEntries(entries ?? [], new Scope(this, parent), taskId);
    return manifestId !== undefined;
  }

  /** Delivers the entries that this attempt does not show, and returns their emissions. */
  #replayEntries(entries: Entry[], scope: Scope, taskId: string): Emission[] {
    const { graphs } = this;
    const replayed = [];
    const replayedChannels = new Set<string>();
    for (const entry of entries) {
      const queue = this.queues.find(
        ({ kind, depth, modes }) => kind === entry.kind && depth === entry.depth && modes.has(entry.mode),
      );
      const [visible] = listVisibleEmissions(entry);
      // To keep the order, it follows a replayed entry, unless a heartbeat has restored it.
      if (visible && (!replayedChannels.has(entry.kind + entry.depth) || visible.parent === undefined)) {
        // The try that has emitted it lists it, and may not be this graph's caller.
        scope.addEmission(visible, visible.parent === undefined ? 1 : this.depth);
        if (entry.mode === "messages") {
          queue?.addMessage(visible);
        }
        continue;
      }
      graphs.output.rollBackSavepoint(visible);
      replayedChannels.add(entry.kind + entry.depth);
      const emission = new Emission(graphs, scope, entry, queue);
      emission.taskId = taskId;
      emission.storedRecords = this.#selectStoredRecords(entry, queue);
      scope.addEmission(emission);
      replayed.push(emission);
      if (queue === undefined) {
        graphs.replay.addRecord(() => graphs.appendStoredRecords(emission));
      } else {
        graphs.replay.addItem(emission, () => queue.replayItem(emission));
      }
    }
    graphs.replay.runActions();
    return replayed;
  }

  /** Returns the records that replace the entry, or undefined if `queue` can deliver it. */
  #selectStoredRecords(
    { id, kind, depth, mode, isExact, value }: Entry,
    queue: ItemQueue | undefined,
  ): string[] | undefined {
    const { loopRecords } = this.graphs.index;
    const records = kind === "records" ? [value as string] : loopRecords.get(id);
    // A loop may have collected an item for which it wrote nothing.
    if (queue !== undefined && !(value instanceof UnrestorableValue) && (isExact || !records?.length)) {
      return undefined;
    }
    if (queue !== undefined && records === undefined) {
      const { message } = value as UnrestorableValue;
      this.graphs.failRestore(`the checkpointer could not serialize an unread stream item: ${message}`);
    }
    if (records === undefined && depth === 0 && [...loopRecords.values()].some(({ length }) => length > 0)) {
      this.graphs.failRestore(
        `an earlier attempt had not handled all its ${mode || kind} items, which this attempt does not read; resume the graph with the same loop`,
      );
    }
    return records ?? [];
  }

  async runTry(
    task: PregelTask,
    runnable: object,
    parent: Savepoint | undefined,
    invoke: () => Promise<unknown>,
  ): Promise<unknown> {
    const { output } = this.graphs;
    this.journal?.legacyLog?.checkTask(task.id);
    // A try that has timed out may still run.
    output.rollBackSavepoint(this.tries.get(task.id));
    const scope = new Scope(this, parent, task, runnable);
    this.tries.set(task.id, scope);
    if (this.#isResumed) {
      output.rollBackSavepoint(scope);
    }
    try {
      const result = await output.runInSavepoint(scope, invoke);
      await Promise.all(scope.callbacks);
      return result;
    } catch (error) {
      scope.hasFailed = !isControlFlow(error);
      throw error;
    } finally {
      scope.hasEnded = true;
      if (scope.hasFailed) {
        this.withdrawFailure(scope);
      } else {
        const lostOperations = scope.operations.filter(
          (item) => (item.isAwaited && !item.isLeft()) || item.isCanceled,
        );
        lostOperations.forEach((operation) => output.rollBackSavepoint(operation));
      }
    }
  }

  /** `emitItems` makes LangGraph save a task's `writes`, and emit their items. */
  recordResult(taskId: string, writes: Writes, emitItems: () => void): void {
    const lastTry = this.tries.get(taskId);
    const scope = new Scope(this, lastTry?.parent ?? this.scope);
    if (lastTry?.hasEnded === false) {
      this.withdrawFailure(lastTry);
    }
    this.incompleteTaskIds.add(taskId);
    this.graphs.output.runInSavepoint(scope, emitItems);
    this.incompleteTaskIds.delete(taskId);
    if (this.journal !== undefined && hasResult(writes)) {
      const entries = [
        this.#startEntries.get(taskId) ?? [],
        lastTry?.listEntries() ?? [],
        scope.listEntries(),
      ].flat();
      if (entries.length > 0 || (lastTry && this.journal.legacyLog)) {
        const manifestId = this.graphs.createId();
        this.journal.isRequired = true;
        this.journal.addManifest(manifestId, null, entries);
        this.markers.set(taskId, this.graphs.formatMarker(manifestId));
      }
    }
  }

  /** Throws unless the attempt shows each entry of the last checkpoint once. */
  checkEntries(): void {
    for (const entry of this.#hasSucceeded && !this.scope.isRolledBack ? this.#listCheckpointEntries() : []) {
      const count = listVisibleEmissions(entry).length;
      const isUnread = entry.emissions.some(({ queue }) => queue?.isClosed && !queue.isExhausted);
      if (count > 1 || (count === 0 && !isUnread)) {
        this.graphs.failRestore(`entry ${entry.id} occurs ${count} times, expected 1`);
      }
    }
  }

  endGraph(error: unknown): void {
    this.scope.hasEnded = true;
    this.scope.isAwaited = false;
    this.scope.hasFailed = error !== undefined && !isControlFlow(error) && !this.scope.isLeft();
    this.#hasSucceeded = error === undefined;
    for (const lastTry of this.tries.values()) {
      if (!lastTry.hasEnded) {
        this.withdrawFailure(lastTry);
      }
    }
    if (this.caller !== undefined) {
      if (error !== undefined && !isControlFlow(error) && !this.scope.isLeft()) {
        this.caller.run.withdrawFailure(this.scope);
      }
      this.checkEntries();
    }
  }
}
