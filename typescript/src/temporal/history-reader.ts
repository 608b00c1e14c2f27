import type { WorkflowService } from "@temporalio/client";
import type { google, temporal } from "@temporalio/proto";
import { PromiseCache } from "./promise-cache.js";
import { type ClaimState, formatReference, type Run } from "./reference.js";
import { findOwnerId, NO_WRITER, readStamp, SELF_OWNER } from "./stamp.js";

export type HistoryEvent = temporal.api.history.v1.IHistoryEvent;

/** The immutable properties of a run. */
export interface RunInfo {
  /** Increases from run to run of one workflow id. */
  runNumber: number;
  firstRunId: string;
  isReset: boolean;
  /** The run that continued as this one or was retried by it, or an empty string. */
  previousRunId: string;
  /** The run that a reset run was created from, or an empty string. */
  baseRunId: string;
  /** The top-level ancestor of a child workflow. */
  root: Run | undefined;
  /** The run that started a child workflow. */
  parent: Run | undefined;
  /** The first run ids of the children that a reset run's base run started before the reset point. */
  inheritedChildRunIds: string[];
  /** The `initiationKey` of each child that was initiated but not yet started at the reset point. */
  pendingInitiationKeys: Set<string>;
  /** Identifies a child's StartChildWorkflowExecutionInitiated event within its parent's history. */
  initiationKey: string;
  /** The run that wrote the first event. A reset run shares it with its base run. */
  originalRunId: string;
  /** The time of the run's first own event. */
  createdAtMs: number;
}

export interface RunStatus {
  runId: string;
  firstRunId: string;
  startedAtMs: number;
  /** Also true for a paused run. */
  isRunning: boolean;
  /** Absent for a run that is running or has continued as new. */
  endReason: string | undefined;
  /** The run that the latest reset from this one created, or an empty string. */
  resetRunId: string;
  pendingActivities: temporal.api.workflow.v1.IPendingActivityInfo[];
}

/** The closing event of a run. */
export interface RunEnd {
  runId: string;
  /** The successor by continue-as-new, retry or cron schedule, or an empty string. */
  nextRunId: string;
  /** The end marker's reason, if `nextRunId` is empty. */
  reason: string;
  /** Whether a reset terminated the run. */
  isCausedByReset: boolean;
  endedAtMs: number;
  /** Exceeds the number of this run, and is below that of any run that starts later. */
  taskId: number;
}

export interface StampedWriter {
  writer: string;
  /** Whether a reset point follows the stamp, so that the history may lack later stamps. */
  precedesReset: boolean;
}

/** By the number of the `WorkflowExecutionStatus`. */
export const END_REASONS: Record<number, string> = {
  2: "completed",
  3: "failed",
  4: "canceled",
  5: "terminated",
  7: "timed-out",
};
const STATUS_RUNNING = 1;
const STATUS_PAUSED = 8;
/** Temporal's other terminations, such as by a parent's close, have other identities. */
const RESETTER_IDENTITY = "history-resetter";
const GRPC_NOT_FOUND = 5;
/** The worker's connection reports a broken transport as `CANCELLED`, `UNKNOWN` or `INTERNAL` too. */
const TRANSIENT_GRPC_CODES = {
  CANCELLED: 1,
  UNKNOWN: 2,
  DEADLINE_EXCEEDED: 4,
  RESOURCE_EXHAUSTED: 8,
  INTERNAL: 13,
  UNAVAILABLE: 14,
};
/** Most reads need only the first page, and events can hold large payloads. */
export const FIRST_PAGE_SIZE = 4;
const PAGE_SIZE = 64;
/** Bounds the descriptions that are read to find the run that a reset started from. */
const MAX_BASE_RUNS = 64;
/** Bounds the histories that a write reads in each direction, unless it finds a reset run. */
const MAX_NEARBY_RUNS = 16;
/** Bounds the histories that a lookup reads to find the time of a run's last output. */
const MAX_OUTPUT_RUNS = 64;
/** Shorter than it takes to delete a namespace and create it again, with another id. */
const NAMESPACE_ID_LIFETIME_MS = 1_000;

/** Reads from Temporal. The SDK's connection retries transient failures. */
export class HistoryReader {
  readonly #getService: () => WorkflowService;
  readonly #runs = new PromiseCache<RunInfo>();
  readonly #runEnds = new PromiseCache<RunEnd | undefined>();
  /** The arguments for which `findEndBefore` followed a reset and found no end. */
  readonly #searchesWithoutEnd = new PromiseCache<void>();
  readonly #namespaceIds = new PromiseCache<string>();
  readonly #namespaceIdsByRun = new PromiseCache<string>();

  constructor(getService: () => WorkflowService) {
    this.#getService = getService;
  }

  getRunInfo(run: Run): Promise<RunInfo> {
    return this.#runs.getOrLoad(run.runId, () => this.#readRunInfo(run));
  }

  /** Resolves to `undefined` if Temporal no longer retains `run`. */
  findRunInfo(run: Run): Promise<RunInfo | undefined> {
    return this.getRunInfo(run).catch(ignoreNotFound);
  }

  getNamespaceId(namespace: string): Promise<string> {
    return this.#namespaceIds.getOrLoad(namespace, async () => {
      const { namespaceInfo } = await this.#getService().describeNamespace({ namespace });
      setTimeout(() => this.#namespaceIds.delete(namespace), NAMESPACE_ID_LIFETIME_MS).unref();
      return namespaceInfo?.id ?? "";
    });
  }

  /** Resolves to `Infinity` if the server does not advertise its limit. */
  async getMaxResultBytes(namespace: string): Promise<number> {
    const { namespaceInfo } = await this.#getService().describeNamespace({ namespace });
    return Number(namespaceInfo?.limits?.blobSizeLimitError ?? 0) || Infinity;
  }

  /** Returns whether an activity with `activityId` is pending under another attempt counter. */
  async hasOtherPendingAttempt(
    run: Run,
    { activityId, attempt }: { activityId: string; attempt: number },
  ): Promise<boolean> {
    const { pendingActivities } = await this.describeRun(run);
    return pendingActivities.some(
      (pending) => pending.activityId === activityId && pending.attempt !== attempt,
    );
  }

  /** Resolves to the current start-to-close timeout, or to 0 unless this attempt is the pending one. */
  async readActivityTimeoutMs(
    run: Run,
    { activityId, attempt }: { activityId: string; attempt: number },
  ): Promise<number> {
    const { pendingActivities } = await this.describeRun(run);
    const timeout = pendingActivities.find(
      (pending) => pending.activityId === activityId && pending.attempt === attempt,
    )?.activityOptions?.startToCloseTimeout;
    return timeout ? toMilliseconds(timeout) : 0;
  }

  async getReference(run: Run, state: ClaimState = "confirmed"): Promise<string> {
    const [namespaceId, { firstRunId }] = await Promise.all([
      this.#namespaceIdsByRun.getOrLoad(run.runId, () => this.getNamespaceId(run.namespace)),
      this.getRunInfo(run),
    ]);
    return formatReference({ run, namespaceId, firstRunId }, state);
  }

  async describeRun({ namespace, ...execution }: Run): Promise<RunStatus> {
    const description = await this.#getService().describeWorkflowExecution({ namespace, execution });
    const info = description.workflowExecutionInfo!;
    const status = Number(info.status);
    return {
      runId: info.execution!.runId!,
      firstRunId: info.firstRunId!,
      startedAtMs: toMilliseconds(info.startTime!),
      isRunning: status === STATUS_RUNNING || status === STATUS_PAUSED,
      endReason: END_REASONS[status],
      resetRunId: description.workflowExtendedInfo?.resetRunId ?? "",
      pendingActivities: description.pendingActivities,
    };
  }

  /** Resolves to the latest run of the chain of `run`, or to `undefined` if that chain has ended. */
  async findCurrentRun(run: Run): Promise<Run | undefined> {
    const { runId, firstRunId, endReason } = await this.describeRun({ ...run, runId: "" });
    const isRunning = endReason === undefined && firstRunId === (await this.getRunInfo(run)).firstRunId;
    return isRunning ? { ...run, runId } : undefined;
  }

  /**
   * Resolves to the end of the runs from `earlierRun` on, if they ended by themselves and `laterRun` is not
   * one of them. Only a reset can then have led to it. Reads at most `maxRunCount` runs.
   */
  async findEndBeforeReset(
    earlierRun: Run,
    laterRun: Run,
    maxRunCount = Infinity,
  ): Promise<RunEnd | undefined> {
    return this.findEndBefore(earlierRun, (await this.getRunInfo(laterRun)).runNumber, maxRunCount);
  }

  /**
   * Like `findEndBeforeReset`, but at a bounded cost for a chain that was never reset. Misses an end unless it
   * is within `MAX_NEARBY_RUNS` of `earlierRun`, or the reset is within that many runs of `laterRun`.
   */
  async findNearbyEndBeforeReset(earlierRun: Run, laterRun: Run): Promise<RunEnd | undefined> {
    const { runNumber: earlierRunNumber } = await this.getRunInfo(earlierRun);
    let runBeforeReset: Run | undefined;
    let info: RunInfo | undefined = await this.getRunInfo(laterRun);
    for (let runCount = 0; info !== undefined && runCount < MAX_NEARBY_RUNS; runCount++) {
      const previousRun: Run = { ...laterRun, runId: info.previousRunId };
      const found = previousRun.runId === "" ? undefined : await this.findRunInfo(previousRun);
      const previousInfo = found && found.runNumber > earlierRunNumber ? found : undefined;
      if (info.isReset) {
        runBeforeReset = previousInfo === undefined ? earlierRun : previousRun;
      } else if (runBeforeReset === undefined && previousRun.runId === earlierRun.runId) {
        return undefined;
      }
      info = previousInfo;
    }
    const end = await this.findEndBeforeReset(earlierRun, laterRun, MAX_NEARBY_RUNS);
    return end ?? (runBeforeReset && this.findEndBeforeReset(runBeforeReset, laterRun));
  }

  /**
   * Resolves to the end of the runs from `earlierRun` on, if it precedes `runNumber`. A run that a reset
   * terminated continues in the latest reset run of the runs so far. Temporal links no earlier one.
   */
  async findEndBefore(earlierRun: Run, runNumber: number, maxRunCount: number): Promise<RunEnd | undefined> {
    const searchKey = `${earlierRun.runId}/${runNumber}/${maxRunCount}`;
    if (this.#searchesWithoutEnd.has(searchKey)) {
      return undefined;
    }
    let isCacheable = false;
    const visitedRuns: Run[] = [];
    for (let run: Run | undefined = earlierRun; run !== undefined && visitedRuns.length < maxRunCount;) {
      visitedRuns.push(run);
      const end = await this.#findRunEnd(run);
      if (end === undefined || end.taskId > runNumber) {
        // A run below `runNumber` has ended, even if a stale read does not show that.
        isCacheable &&= (await this.getRunInfo(run)).runNumber >= runNumber;
        break;
      }
      if (end.isCausedByReset) {
        // A further reset links only to a run above `runNumber`, so it cannot add an end before it.
        isCacheable = runNumber !== Infinity;
        run = await this.#findResetRun(visitedRuns, (await this.getRunInfo(run)).runNumber);
      } else if (end.nextRunId === "") {
        return end;
      } else {
        run = { ...earlierRun, runId: end.nextRunId };
      }
    }
    if (isCacheable) {
      await this.#searchesWithoutEnd.getOrLoad(searchKey, () => Promise.resolve());
    }
    return undefined;
  }

  async #findResetRun(baseRuns: Run[], afterRunNumber: number): Promise<Run | undefined> {
    for (const base of baseRuns.slice(-MAX_BASE_RUNS).reverse()) {
      const run = { ...base, runId: (await this.describeRun(base)).resetRunId };
      if (run.runId !== "" && (await this.getRunInfo(run)).runNumber > afterRunNumber) {
        return run;
      }
    }
    return undefined;
  }

  /**
   * Resolves to the last end of the chain of `run`, if no history of its runs and their descendants has a stamp
   * with a writer id.
   */
  async findEndWithoutOutput(run: Run): Promise<RunEnd | undefined> {
    const { firstRunId } = await this.getRunInfo(run);
    // The iteration of a map includes the keys that are added during it, once each.
    const runsById = new Map([
      [firstRunId, { ...run, runId: firstRunId }],
      [run.runId, run],
    ]);
    let lastEnd: RunEnd | undefined;
    for (const next of runsById.values()) {
      // The end is read first, so that no event can follow the scan of an ended run.
      const end = await this.#findRunEnd(next);
      const info = await this.getRunInfo(next);
      if (info.firstRunId === firstRunId) {
        if (end === undefined) {
          return undefined;
        }
        lastEnd = lastEnd === undefined || end.taskId > lastEnd.taskId ? end : lastEnd;
      }
      for await (const event of this.#readEvents(next, "getWorkflowExecutionHistory")) {
        if (readStamp(event) !== NO_WRITER) {
          return undefined;
        }
        const child = event.childWorkflowExecutionStartedEventAttributes?.workflowExecution;
        if (child) {
          runsById.set(child.runId!, { ...run, workflowId: child.workflowId!, runId: child.runId! });
        }
      }
      for (const runId of [info.previousRunId, end?.nextRunId, (await this.describeRun(next)).resetRunId]) {
        if (runId) {
          runsById.set(runId, { ...next, runId });
        }
      }
    }
    return lastEnd?.nextRunId === "" && !lastEnd.isCausedByReset ? lastEnd : undefined;
  }

  /** Resolves to whether a reset started from `run`. */
  async #hasResetRun(run: Run): Promise<boolean> {
    return (await this.describeRun(run)).resetRunId !== "";
  }

  /**
   * Resolves to the reset run after `afterRun` that inherited `child` or its ancestor from `root`, if that run or
   * one of its successors is running.
   */
  async findInheritingRun(root: Run, child: Run, afterRun: Run): Promise<Run | undefined> {
    let run = await this.findCurrentRun(root);
    const { runNumber: rootRunNumber, originalRunId } = await this.getRunInfo(root);
    const afterRunNumber = Math.max(rootRunNumber, (await this.findRunInfo(afterRun))?.runNumber ?? 0);
    let runCount = 0;
    while (run !== undefined && (await this.getRunInfo(run)).runNumber > afterRunNumber) {
      if (runCount++ === MAX_NEARBY_RUNS && !(await this.#hasResetRun(root))) {
        break;
      }
      const info = await this.getRunInfo(run);
      const { inheritedChildRunIds, pendingInitiationKeys, previousRunId } = info;
      if (inheritedChildRunIds.length > 0 || pendingInitiationKeys.size > 0) {
        const { firstRunId, initiationKey } = await this.#getTopChildInfo(child);
        if (
          inheritedChildRunIds.includes(firstRunId) ||
          (info.originalRunId === originalRunId && pendingInitiationKeys.has(initiationKey))
        ) {
          return run;
        }
      }
      run = previousRunId === "" ? undefined : { ...run, runId: previousRunId };
    }
    return undefined;
  }

  /** Resolves to the properties of the root's child that is `child` or its ancestor. */
  async #getTopChildInfo(child: Run): Promise<RunInfo> {
    let info = await this.getRunInfo(child);
    while (info.parent && (await this.getRunInfo(info.parent)).parent) {
      info = await this.getRunInfo(info.parent);
    }
    return info;
  }

  /**
   * Resolves to the last stamped writer id of the closed `run`. If it has none and its successors have ended,
   * resolves to the last one in the `MAX_NEARBY_RUNS` runs that lead to that end.
   */
  async findLastWriter(run: Run): Promise<StampedWriter | undefined> {
    let writer = await this.#findLastWriterInRun(run);
    if (writer !== undefined) {
      return writer;
    }
    let runId = (await this.findEndBefore(run, Infinity, MAX_BASE_RUNS))?.runId ?? "";
    let hasPassedReset = false;
    for (let runCount = 0; writer === undefined && runId !== "" && runCount < MAX_NEARBY_RUNS; runCount++) {
      if (runId !== run.runId) {
        writer = await this.#findLastWriterInRun({ ...run, runId });
      }
      const { isReset, previousRunId } = await this.getRunInfo({ ...run, runId });
      hasPassedReset ||= isReset && writer === undefined;
      runId = previousRunId;
    }
    return writer && { ...writer, precedesReset: writer.precedesReset || hasPassedReset };
  }

  /**
   * Resolves to the run of the root's workflow that the nearest stamp in the predecessors, successors and
   * descendants of `child` names. Searches only if `root` was reset, because no other run can be named otherwise.
   * Skips a reset run that was created after the end of `child`, and so has inherited only its descendants.
   */
  async findOwnerInRelatedRuns(root: Run, child: Run): Promise<Run | undefined> {
    if (!(await this.#hasResetRun(root))) {
      return undefined;
    }
    const end = await this.findEndBefore(child, Infinity, MAX_BASE_RUNS).catch(ignoreNotFound);
    const endedAtMs = end?.endedAtMs ?? Infinity;
    const runsById = new Map([[child.runId, child]]);
    for (const next of runsById.values()) {
      for await (const event of this.readEventsInReverse(next)) {
        const ownerId = findOwnerId(readStamp(event));
        if (ownerId !== undefined && ownerId !== SELF_OWNER) {
          const owner = { ...root, runId: ownerId };
          const info = await this.findRunInfo(owner);
          if (info === undefined || info.createdAtMs <= endedAtMs) {
            return info && owner;
          }
        }
        const started = event.childWorkflowExecutionStartedEventAttributes?.workflowExecution;
        if (started) {
          runsById.set(started.runId!, { ...next, workflowId: started.workflowId!, runId: started.runId! });
        }
      }
      const { previousRunId } = await this.getRunInfo(next);
      for (const runId of [previousRunId, (await this.#findRunEnd(next))?.nextRunId]) {
        if (runId) {
          runsById.set(runId, { ...next, runId });
        }
      }
    }
    return undefined;
  }

  /**
   * Resolves to the time of the last stamp with a writer id in the runs from `run` to `end` and their
   * descendants, except those of descendants that name another stream. Resolves to `undefined` if there are
   * over `MAX_OUTPUT_RUNS` runs.
   */
  async findLastOutputTimeMs(run: Run, end: RunEnd): Promise<number | undefined> {
    const runsById = new Map([[run.runId, run]]);
    let lastTimeMs: number | undefined;
    for (const next of runsById.values()) {
      if (runsById.size > MAX_OUTPUT_RUNS) {
        return undefined;
      }
      for await (const event of this.#readEvents(next, "getWorkflowExecutionHistory")) {
        const writer = readStamp(event);
        if (
          writer !== NO_WRITER &&
          (next.workflowId === run.workflowId || !(await this.#namesOtherStream(writer, run, end)))
        ) {
          lastTimeMs = Math.max(lastTimeMs ?? 0, toMilliseconds(event.eventTime!));
        }
        const child = event.childWorkflowExecutionStartedEventAttributes?.workflowExecution;
        if (child) {
          runsById.set(child.runId!, { ...run, workflowId: child.workflowId!, runId: child.runId! });
        }
      }
      const nextRunId = (await this.#findRunEnd(next))?.nextRunId;
      for (const runId of [nextRunId, (await this.describeRun(next)).resetRunId]) {
        if (
          runId &&
          (next.workflowId !== run.workflowId ||
            (await this.getRunInfo({ ...next, runId })).runNumber < end.taskId)
        ) {
          runsById.set(runId, { ...next, runId });
        }
      }
    }
    return lastTimeMs;
  }

  /**
   * Resolves to whether a worker of release 0.2.0 or earlier completed a write after `end`, for a descendant of
   * the runs that a reset started after it. Reads at most `MAX_NEARBY_RUNS` histories, from the latest run on.
   */
  async hasChildStampWithoutOwner(run: Run, end: RunEnd): Promise<boolean> {
    const latestRun = (await this.findCurrentRun(run).catch(ignoreNotFound)) ?? run;
    const runsById = new Map([[latestRun.runId, latestRun]]);
    let runCount = 0;
    for (const next of runsById.values()) {
      if (runCount++ === MAX_NEARBY_RUNS) {
        break;
      }
      const info = await this.findRunInfo(next);
      const isDescendant = next.workflowId !== run.workflowId;
      if (info === undefined || (!isDescendant && info.runNumber < end.taskId)) {
        continue;
      }
      for await (const event of this.readEventsInReverse(next)) {
        const writer = readStamp(event) ?? NO_WRITER;
        if (
          isDescendant &&
          writer !== NO_WRITER &&
          findOwnerId(writer) === undefined &&
          toMilliseconds(event.eventTime!) > end.endedAtMs
        ) {
          return true;
        }
        const child = event.childWorkflowExecutionStartedEventAttributes?.workflowExecution;
        if (child) {
          runsById.set(child.runId!, { ...run, workflowId: child.workflowId!, runId: child.runId! });
        }
      }
      const runId = isDescendant ? (await this.#findRunEnd(next))?.nextRunId : info.previousRunId;
      if (runId) {
        runsById.set(runId, { ...next, runId });
      }
    }
    return false;
  }

  /** Resolves to whether the `writer` of a descendant of `run` names an owner other than the runs up to `end`. */
  async #namesOtherStream(writer: string | undefined, run: Run, end: RunEnd): Promise<boolean> {
    const ownerId = findOwnerId(writer);
    return (
      ownerId !== undefined &&
      (ownerId === SELF_OWNER ||
        (await this.getRunInfo(run)).root !== undefined ||
        (await this.getRunInfo({ ...run, runId: ownerId })).runNumber > end.taskId)
    );
  }

  async #findLastWriterInRun(run: Run): Promise<StampedWriter | undefined> {
    for await (const event of this.readEventsInReverse(run)) {
      const writer = readStamp(event);
      if (writer !== undefined && writer !== NO_WRITER) {
        const { runNumber, baseRunId } = await this.getRunInfo(run);
        const precedesReset = Number(event.taskId) < runNumber;
        const baseWriter = precedesReset
          ? await this.#findLastWriterFromBase({ ...run, runId: baseRunId }).catch(ignoreNotFound)
          : undefined;
        return { writer: baseWriter ?? writer, precedesReset };
      }
    }
    return undefined;
  }

  /** Resolves to the last stamped writer id in the `MAX_NEARBY_RUNS` runs from `base` on, if it names a run. */
  async #findLastWriterFromBase(base: Run): Promise<string | undefined> {
    let writer: string | undefined;
    for (let run = base, runCount = 0; run.runId !== "" && runCount < MAX_NEARBY_RUNS; runCount++) {
      writer = (await this.#findLastWriterInRun(run))?.writer ?? writer;
      run = { ...base, runId: (await this.#findRunEnd(run))?.nextRunId ?? "" };
    }
    return (findOwnerId(writer) ?? SELF_OWNER) === SELF_OWNER ? undefined : writer;
  }

  /** Resolves to `undefined` while `run` is running. */
  async #findRunEnd(run: Run): Promise<RunEnd | undefined> {
    const end = await this.#runEnds.getOrLoad(run.runId, async () =>
      toRunEnd(run.runId, (await this.readEventsInReverse(run).next()).value!),
    );
    if (end === undefined) {
      this.#runEnds.delete(run.runId);
    }
    return end;
  }

  /** Returns the id of the newest event that scheduled `activityId`. */
  async getScheduledEventId(run: Run, activityId: string): Promise<number> {
    for await (const event of this.readEventsInReverse(run)) {
      if (event.activityTaskScheduledEventAttributes?.activityId === activityId) {
        return Number(event.eventId);
      }
    }
    throw new Error(`run ${run.runId} has not scheduled the activity id ${activityId}`);
  }

  /** Starts at the newest event, so the cost of finding a recent event is independent of the history's length. */
  readEventsInReverse(run: Run): AsyncGenerator<HistoryEvent, void> {
    return this.#readEvents(run, "getWorkflowExecutionHistoryReverse");
  }

  async *#readEvents(
    { namespace, ...execution }: Run,
    method: "getWorkflowExecutionHistory" | "getWorkflowExecutionHistoryReverse",
  ): AsyncGenerator<HistoryEvent, void> {
    let nextPageToken: Uint8Array | undefined;
    do {
      const maximumPageSize = nextPageToken ? PAGE_SIZE : FIRST_PAGE_SIZE;
      const page = await this.#getService()[method]({ namespace, execution, maximumPageSize, nextPageToken });
      yield* page.history?.events ?? [];
      nextPageToken = page.nextPageToken;
    } while (nextPageToken.length > 0);
  }

  /**
   * Temporal has no run ordinal, but the task ids of events increase across runs. A reset run shares
   * a prefix with its base run, so its first own event is the one that names it.
   */
  async #readRunInfo(run: Run): Promise<RunInfo> {
    const events = this.#readEvents(run, "getWorkflowExecutionHistory");
    let firstOwnEvent = (await events.next()).value!;
    const started = firstOwnEvent.workflowExecutionStartedEventAttributes!;
    const isReset = started.originalExecutionRunId !== run.runId;
    const inheritedChildRunIds: string[] = [];
    const pendingInitiations = new Map<number, string>();
    if (isReset) {
      for await (const event of events) {
        if (event.workflowTaskFailedEventAttributes?.newRunId === run.runId) {
          firstOwnEvent = event;
          break;
        }
        const child = event.childWorkflowExecutionStartedEventAttributes?.workflowExecution;
        if (child) {
          inheritedChildRunIds.push(child.runId!);
        }
        const initiated = event.startChildWorkflowExecutionInitiatedEventAttributes;
        const startResult =
          event.childWorkflowExecutionStartedEventAttributes ??
          event.startChildWorkflowExecutionFailedEventAttributes;
        if (initiated) {
          const eventId = Number(event.eventId);
          pendingInitiations.set(eventId, formatInitiationKey(eventId, initiated.workflowId!));
        } else if (startResult) {
          pendingInitiations.delete(Number(startResult.initiatedEventId));
        }
      }
    }
    const runNumber = Number(firstOwnEvent.taskId);
    if (!(runNumber > 0)) {
      throw new Error(`the first event of run ${run.runId} has no task id`);
    }
    const parent = started.parentWorkflowExecution;
    const root = parent && started.rootWorkflowExecution;
    return {
      runNumber,
      firstRunId: started.firstExecutionRunId!,
      isReset,
      previousRunId: started.continuedExecutionRunId ?? "",
      baseRunId: firstOwnEvent.workflowTaskFailedEventAttributes?.baseRunId ?? "",
      root: root ? { namespace: run.namespace, workflowId: root.workflowId!, runId: root.runId! } : undefined,
      parent: root ? { ...run, workflowId: parent.workflowId!, runId: parent.runId! } : undefined,
      inheritedChildRunIds,
      pendingInitiationKeys: new Set(pendingInitiations.values()),
      initiationKey: formatInitiationKey(Number(started.parentInitiatedEventId), run.workflowId),
      originalRunId: started.originalExecutionRunId!,
      createdAtMs: toMilliseconds(firstOwnEvent.eventTime!),
    };
  }
}

function formatInitiationKey(initiatedEventId: number, childWorkflowId: string): string {
  return `${initiatedEventId}/${childWorkflowId}`;
}

function toRunEnd(runId: string, event: HistoryEvent): RunEnd | undefined {
  const reason =
    (event.workflowExecutionCompletedEventAttributes && "completed") ??
    (event.workflowExecutionFailedEventAttributes && "failed") ??
    (event.workflowExecutionCanceledEventAttributes && "canceled") ??
    (event.workflowExecutionTerminatedEventAttributes && "terminated") ??
    (event.workflowExecutionTimedOutEventAttributes && "timed-out") ??
    "";
  const nextRunId =
    (
      event.workflowExecutionContinuedAsNewEventAttributes ??
      event.workflowExecutionCompletedEventAttributes ??
      event.workflowExecutionFailedEventAttributes ??
      event.workflowExecutionTimedOutEventAttributes
    )?.newExecutionRunId ?? "";
  const isCausedByReset = event.workflowExecutionTerminatedEventAttributes?.identity === RESETTER_IDENTITY;
  return reason || nextRunId
    ? {
        runId,
        nextRunId,
        reason,
        isCausedByReset,
        endedAtMs: toMilliseconds(event.eventTime!),
        taskId: Number(event.taskId),
      }
    : undefined;
}

export function ignoreNotFound(error: unknown): undefined {
  if ((error as { code?: unknown }).code !== GRPC_NOT_FOUND) {
    throw error;
  }
}

/** Returns whether `error` shows that Temporal is unreachable, slow or overloaded. */
export function isTransientFailure(error: unknown): boolean {
  return Object.values<unknown>(TRANSIENT_GRPC_CODES).includes((error as { code?: unknown }).code);
}

export function toMilliseconds({ seconds, nanos }: google.protobuf.ITimestamp): number {
  return Number(seconds) * 1000 + Math.floor((nanos ?? 0) / 1e6);
}
