// Runs one program against Temporal and the cluster, and compares what readers get with the oracle.
import { setTimeout } from "node:timers/promises";
import { HistoryCache, StallError } from "./history-cache.js";
import { computeExpectedStream, findViolations } from "./oracle.js";
import { waitUntil } from "./wait-until.js";

const END_MARKER_TIMEOUT_MS = 90_000;
const GRPC_NOT_FOUND = 5;

export class ProgramRun {
  /** Each has a `kind` and a `detail`. */
  violations = [];
  counts = {
    resets: 0,
    deletedHistories: 0,
    deletedStreams: 0,
    streams: 0,
    attempts: 0,
    liveReads: 0,
    liveReadsBeforeReset: 0,
  };
  #system;
  #upgrade;
  #workflowId;
  #histories;
  #handle;
  #reads = [];
  #readers = new AbortController();

  /** With `upgrade`, the program starts under a release, and only its `releaseActions` precede the upgrade. */
  constructor(system, workflowId, upgrade) {
    this.#system = system;
    this.#upgrade = upgrade;
    this.#workflowId = workflowId;
    this.#histories = new HistoryCache(system.temporalClient);
    this.#handle = system.temporalClient.workflow.getHandle(workflowId);
  }

  async runProgram({ executions }) {
    try {
      const results = [];
      for (const execution of executions) {
        results.push(await this.#runExecution(execution, results.at(-1)));
      }
      for (const { stream, expected, isDeleted } of results.slice(0, -1)) {
        await (isDeleted
          ? this.#checkDeletedStream(stream)
          : this.#checkStream("reused id", stream, expected));
      }
    } catch (error) {
      this.violations.push({ kind: error instanceof StallError ? "stall" : "error", detail: error.stack });
      await this.#handle.terminate().catch(() => {});
    } finally {
      this.#readers.abort();
    }
  }

  /** Returns the histories and the reads so far, which explain a violation. */
  collectEvidence() {
    return { histories: this.#histories.listHistories(), reads: this.#reads };
  }

  async #runExecution(execution, previous) {
    const { temporalClient, streamPrefix } = this.#system;
    const getStreamName = (run) => this.#system.getStreamName(run);
    await setTimeout(execution.startDelayMs);
    const workflowId = this.#workflowId;
    const { taskQueue, steps, maximumAttempts } = execution;
    const { firstExecutionRunId } = await temporalClient.workflow.start("runSteps", {
      workflowId,
      taskQueue,
      args: [steps],
      workflowTaskTimeout: 2_000,
      retry: maximumAttempts > 1 ? { initialInterval: 50, maximumAttempts } : undefined,
    });
    const firstRun = { workflowId, runId: firstExecutionRunId };
    const lookup = getStreamName(firstRun).then((name) => this.#readStream(name, "provisional"));
    const runIds = [firstExecutionRunId];
    const performReleaseActions = async (read) => {
      for (const action of execution.releaseActions) {
        await this.#performAction(action, runIds);
      }
      return read;
    };
    const liveRead = await lookup.then(performReleaseActions).finally(() => this.#upgrade?.waitForUpgrade());
    if (previous?.deletesStream) {
      await this.#deleteStream(previous);
    }
    if (execution.deletesHistories) {
      await this.#deleteContinuedRun(firstRun);
    }
    for (const action of execution.actions) {
      await this.#performAction(action, runIds);
    }

    const lastRun = await this.#histories.waitForLastRun(firstRun);
    const expected = await computeExpectedStream(this.#histories, lastRun);
    const stream = await getStreamName(lastRun);
    await this.#checkStream("stream", stream, expected);
    const isResetAfterEnd = hasEndedBeforeReset(await this.#waitForEndMarker(liveRead), stream, execution);
    this.counts[isResetAfterEnd ? "liveReadsBeforeReset" : "liveReads"]++;
    if (!isResetAfterEnd) {
      this.#addViolations("live reader", liveRead.stream, findViolations(expected, liveRead));
    }
    // The plain name selects the execution that wrote last, unless it names an ended stream that a release stored.
    if (expected.attempts.size > 0 && !(this.#upgrade && isResetAfterEnd)) {
      await this.#checkStream("plain name", streamPrefix + workflowId, expected);
    }
    if (execution.deletesHistories) {
      await this.#deleteHistory(lastRun);
    }
    await this.#checkSeparateChildren(expected);
    return { stream, expected, deletesStream: execution.deletesStream };
  }

  async #performAction({ type, delayMs, runFraction, taskFraction }, runIds) {
    const workflowId = this.#workflowId;
    await (type === "resetAfterEnd" ? this.#histories.waitForLastRun({ workflowId }) : undefined);
    await setTimeout(delayMs);
    if (type === "terminate") {
      return this.#handle
        .terminate()
        .catch((error) => error.name === "WorkflowNotFoundError" || Promise.reject(error));
    }
    runIds.push((await this.#handle.describe()).runId);
    const runId = runFraction === undefined ? runIds.at(-1) : selectItem(runIds, runFraction);
    const events = await this.#histories.readEvents({ workflowId, runId });
    const task = selectItem(
      events.filter((event) => event.workflowTaskCompletedEventAttributes),
      taskFraction,
    );
    if (task !== undefined) {
      const { temporalClient } = this.#system;
      const reply = await temporalClient.workflowService.resetWorkflowExecution({
        namespace: temporalClient.options.namespace,
        workflowExecution: { workflowId, runId },
        workflowTaskFinishEventId: task.eventId,
        requestId: crypto.randomUUID(),
        reason: "conformance",
      });
      runIds.push(reply.runId);
      this.counts.resets++;
    }
  }

  /** Deletes the history of `run` if it continues as new, as the retention does while a long chain runs. */
  async #deleteContinuedRun(run) {
    const { temporalClient, client, streamPrefix } = this.#system;
    const handle = temporalClient.workflow.getHandle(run.workflowId, run.runId, { followRuns: false });
    await waitUntil(async () => (await handle.describe()).closeTime, `run ${run.runId} has closed`);
    if ((await this.#histories.readEvents(run)).at(-1).workflowExecutionContinuedAsNewEventAttributes) {
      // Only a history can decide an attempt, and a real retention is far longer than that takes.
      const listing = () => client.admin.listAttempts({ prefix: streamPrefix + run.workflowId });
      await waitUntil(async () => {
        for await (const { reference } of listing()) {
          if (reference.includes(`/${run.runId}/${run.workflowId}`)) {
            return false;
          }
        }
        return true;
      }, `the attempts of run ${run.runId} are decided`);
      await this.#deleteHistory(run);
    }
  }

  async #deleteHistory(run) {
    const { workflowService, options } = this.#system.temporalClient;
    const { namespace } = options;
    await this.#histories.readEvents(run);
    await workflowService.deleteWorkflowExecution({ namespace, workflowExecution: run });
    const isDeleted = () =>
      workflowService.describeWorkflowExecution({ namespace, execution: run }).then(
        () => false,
        (error) => error.code === GRPC_NOT_FOUND,
      );
    await waitUntil(isDeleted, `Temporal has deleted run ${run.runId}`);
    this.counts.deletedHistories++;
  }

  /** Deletes an earlier execution's stream while a later one with the same workflow id runs. */
  async #deleteStream(result) {
    const { admin } = this.#system.client;
    await admin.deleteStream(await admin.describeStream(result.stream));
    result.isDeleted = true;
    this.counts.deletedStreams++;
  }

  async #checkDeletedStream(stream) {
    if ((await this.#system.client.admin.describeStream(stream)) !== undefined) {
      this.violations.push({ kind: "delete", detail: `the deleted stream ${JSON.stringify(stream)} exists` });
    }
  }

  async #checkSeparateChildren({ separateChildren }) {
    for (const child of separateChildren) {
      const lastRun = await this.#histories.waitForLastRun(child);
      const expected = await computeExpectedStream(this.#histories, lastRun);
      await this.#checkStream("child", await this.#system.getStreamName(lastRun), expected);
      await this.#checkSeparateChildren(expected);
    }
  }

  async #checkStream(subject, stream, expected) {
    const read = await this.#waitForEndMarker(this.#readStream(stream, "committed"));
    this.#addViolations(subject, stream, findViolations(expected, read));
    this.counts.streams += subject === "stream" || subject === "child" ? 1 : 0;
    this.counts.attempts += subject === "stream" || subject === "child" ? expected.attempts.size : 0;
  }

  #addViolations(subject, stream, violations) {
    for (const { kind, detail } of violations) {
      this.violations.push({ kind, subject, detail: `${JSON.stringify(stream)}: ${detail}` });
    }
  }

  /** Returns the reader's state, which changes until its promise `finished` resolves. */
  #readStream(stream, view) {
    const { client, StreamState } = this.#system;
    const state = new StreamState();
    const read = { stream, records: [] };
    this.#reads.push(read);
    read.finished = (async () => {
      for await (const event of client.readEvents(stream, { view, signal: this.#readers.signal })) {
        state.applyEvent(event);
        Object.assign(read, {
          stream: event.type === "superseded" ? event.next : read.stream,
          records: state.committed,
          endReason: state.endReason,
        });
      }
    })().catch((error) => (read.endReason = String(error)));
    return read;
  }

  async #waitForEndMarker(read) {
    await Promise.race([read.finished, setTimeout(END_MARKER_TIMEOUT_MS, undefined, { ref: false })]);
    return read;
  }
}

/** The reader that started with the execution must follow every fork, unless a reset came after its end marker. */
function hasEndedBeforeReset({ stream, endReason }, lastStream, { actions }) {
  const isWorkflowEnd =
    ["completed", "failed"].includes(endReason) ||
    (endReason === "terminated" && actions.some(({ type }) => type !== "reset"));
  return isWorkflowEnd && stream !== lastStream && actions.length > 0;
}

function selectItem(items, fraction) {
  return items[Math.floor(fraction * items.length)];
}
