// Connects DBOS to epochstream. docs/adapting-an-engine.md explains each choice.
/** @import { DBOSClient, StepConfig } from "@dbos-inc/dbos-sdk" */
/** @import { AttemptWriter, EpochStreamClient, Outcome, PreparedAttempt, WriterId } from "epochstream" */
import { AsyncLocalStorage } from "node:async_hooks";
import { DBOS } from "@dbos-inc/dbos-sdk";
import { assertStillOwnsWorkflow } from "@dbos-inc/dbos-sdk/datasource";
import { EpochStreamError } from "epochstream";

/** DBOS applies a step's `timeoutMS` itself, and a step without one has no time limit. */
const ATTEMPT_TIMEOUT_MS = 3650 * 86_400_000;
/** @type {Record<string, string | undefined>} */
const END_REASONS = {
  SUCCESS: "completed",
  ERROR: "failed",
  CANCELLED: "canceled",
  MAX_RECOVERY_ATTEMPTS_EXCEEDED: "failed",
};
const CREATION_RETRY_DELAY_MS = 1000;
const MAX_PREPARE_RETRIES = 16;
const CONCURRENT_OPEN_CODES = ["FENCED", "STREAM_CLOSED", "WRITER_CONFLICT"];
/** A step id that never has a checkpoint. */
const UNUSED_STEP_ID = Number.MAX_SAFE_INTEGER;
/** @type {WeakMap<DBOSClient, string>} */
const databaseIds = new WeakMap();
/**
 * The attempts of the enclosing `runStep` calls, by `outputKey`. `DBOS.stepStatus` cannot identify
 * a caller, because sibling calls inside one plain step share it.
 *
 * @type {AsyncLocalStorage<Map<symbol, { write: (record: unknown) => Promise<void>, close: boolean }>>}
 */
const callerAttempts = new AsyncLocalStorage();

/** Decides attempts from the checkpoints in DBOS's system database. */
export class DbosOutcomeSource {
  #dbos;

  /** @param {DBOSClient} dbos */
  constructor(dbos) {
    this.#dbos = dbos;
  }

  /**
   * @param {PreparedAttempt} attempt
   * @returns {Promise<Outcome>}
   */
  async getOutcome({ reference, writer }) {
    // The status is read first: once a workflow has ended, it adds no checkpoint.
    const { workflow, stepId } = await this.#findWorkflow(reference);
    const steps = workflow && (await this.#dbos.listWorkflowSteps(workflow.workflowID));
    if (!workflow || !steps) {
      return "unknown";
    }
    const checkpoint = steps.find((step) => step.functionID === stepId);
    if (checkpoint === undefined) {
      return END_REASONS[workflow.status] ? "failed" : "running";
    }
    if (checkpoint.error) {
      return "failed";
    }
    const stamp = /** @type {{ writerId?: WriterId } | null} */ (checkpoint.output)?.writerId?.writer;
    if (stamp === undefined) {
      return "unknown";
    }
    return stamp === writer ? "completed" : "failed";
  }

  /**
   * @param {string} stream
   * @param {string} reference
   */
  async getEndReason(stream, reference) {
    const { workflow, databaseId } = await this.#findWorkflow(reference);
    if (workflow) {
      return END_REASONS[workflow.status];
    }
    // An absent workflow was deleted only if the reference names this database.
    const versions = databaseId ? await this.#dbos.listApplicationVersions() : [];
    return versions.some(({ versionId }) => versionId === databaseId) ? "unknown" : undefined;
  }

  /** @param {string} reference */
  async #findWorkflow(reference) {
    const { databaseId, stepId, workflowId } = parseReference(reference);
    return {
      workflow: workflowId ? await this.#dbos.getWorkflow(workflowId) : undefined,
      databaseId,
      stepId,
    };
  }
}

/** @param {string} reference `dbos2/DATABASE_ID/STEP_ID/WORKFLOW_ID` or `dbos1/STEP_ID/WORKFLOW_ID`. */
function parseReference(reference) {
  const [, databaseId, stepId, workflowId] = /^dbos(?:1|2\/([^/]*))\/(\d+)\/(.+)$/s.exec(reference) ?? [];
  return { databaseId, stepId: Number(stepId), workflowId };
}

/**
 * Identifies the system database by the random id of an application version, or by "" if none is available.
 *
 * @param {DBOSClient} dbos
 * @param {number} stepId
 * @param {string} workflowId
 */
async function createReference(dbos, stepId, workflowId) {
  // DBOS does not retry this query, and its failure must not fail a step.
  const databaseId =
    databaseIds.get(dbos) || ((await dbos.listApplicationVersions().catch(() => []))[0]?.versionId ?? "");
  databaseIds.set(dbos, databaseId);
  return `dbos2/${databaseId}/${stepId}/${workflowId}`;
}

/**
 * Creates the stream of a started or enqueued workflow, so that the resolver ends it even if no step writes.
 *
 * @param {EpochStreamClient} client
 * @param {DBOSClient} dbos
 * @param {string} stream
 * @param {string} workflowId
 */
export async function createWorkflowStream(client, dbos, stream, workflowId) {
  const workflow = await dbos.getWorkflow(workflowId);
  if (workflow === undefined) {
    throw new Error(`DBOS has no workflow with workflowId ${workflowId}`);
  }
  if ((await client.admin.describeStream(stream))?.reference) {
    return;
  }
  try {
    // Task 0 precedes every step. Only its reference remains.
    const writer = await client.openAttempt({
      stream,
      epoch: [0, 0, 0],
      startedAtMs: workflow.dequeuedAt ?? workflow.createdAt,
      reference: await createReference(dbos, 0, workflowId),
    });
    await writer.abort();
  } catch (error) {
    // The workflow or another caller has opened an attempt meanwhile.
    if (!(error instanceof EpochStreamError && CONCURRENT_OPEN_CODES.includes(error.code))) {
      throw error;
    }
  }
}

/**
 * Binds a stream to one execution of the calling workflow. Call it once, at the workflow's start.
 *
 * @param {EpochStreamClient} client
 * @param {DBOSClient} dbos Unlike the `DBOS` class, it does not checkpoint what it reads.
 * @param {string} stream
 */
export async function openWorkflowStream(client, dbos, stream) {
  const workflow = await dbos.getWorkflow(DBOS.workflowID ?? "");
  if (workflow === undefined) {
    throw new Error("openWorkflowStream must be called in a DBOS workflow");
  }
  // An error here would fail the workflow without a retry, so the resends continue in the background.
  /** @returns {Promise<void>} */
  const createStream = () =>
    createWorkflowStream(client, dbos, stream, workflow.workflowID).catch((error) => {
      DBOS.logger.warn(`Stream ${stream} was not created before the first step: ${error}`);
      if (error instanceof EpochStreamError && error.isRetryable) {
        setTimeout(() => void createStream(), CREATION_RETRY_DELAY_MS).unref();
      }
    });
  await createStream();
  const source = new DbosOutcomeSource(dbos);
  // recoveryAttempts restarts at resumeWorkflow, which dequeues the workflow again.
  // Both are read only once, so a zombie keeps its own number.
  const executionNumber = (workflow.recoveryAttempts ?? 0) + (workflow.dequeuedAt ?? 0);
  /** @type {Set<number>} */
  const pendingTasks = new Set();
  let taskCount = 0;
  /** The tasks whose `runStep` call has thrown, and task 0, which never commits. */
  const failedTasks = new Set([0]);
  const outputKey = Symbol(stream);

  /**
   * While this execution owns the workflow, an attempt without a checkpoint has failed
   * if it belongs to another execution or to `failedTasks`.
   *
   * @param {PreparedAttempt} attempt
   * @returns {Promise<Outcome>}
   */
  const getPredecessorOutcome = async (attempt) => {
    await assertStillOwnsWorkflow(workflow.workflowID);
    const [run, task] = attempt.epoch;
    const hasTaskEnded =
      parseReference(attempt.reference).workflowId === workflow.workflowID &&
      (run !== executionNumber || failedTasks.has(task));
    const outcome = await source.getOutcome(attempt);
    return outcome === "running" && hasTaskEnded ? "failed" : outcome;
  };

  /**
   * @param {number} task
   * @param {number} attemptNumber
   * @param {number} stepId
   * @param {number[]} concurrentTasks
   */
  const openAttempt = async (task, attemptNumber, stepId, concurrentTasks) =>
    client.openAttempt({
      stream,
      epoch: [executionNumber, task, attemptNumber],
      concurrentTasks,
      startedAtMs: workflow.dequeuedAt ?? workflow.createdAt,
      timeoutMs: ATTEMPT_TIMEOUT_MS,
      reference: await createReference(dbos, stepId, workflow.workflowID),
      getOutcome: getPredecessorOutcome,
    });

  /** @type {Promise<void> | undefined} */
  let earlierRunResolution = executionNumber > 1 ? undefined : Promise.resolve();
  let resolutionAttemptCount = 0;
  // Provisional readers see a prepared attempt of an earlier run until it has an outcome.
  // The prepare of an empty task 0 delivers those outcomes before this run's first record.
  const resolveEarlierRuns = async () => {
    try {
      const writer = await openAttempt(0, ++resolutionAttemptCount, UNUSED_STEP_ID, []);
      await prepareAttempt(writer).finally(() => writer.abort().catch(logLostOutcome));
    } catch (error) {
      earlierRunResolution = undefined;
      throw error;
    }
  };

  return {
    /**
     * Like `DBOS.runStep`. The records that `step` writes commit if and only if DBOS checkpoints its result.
     * Inside another `runStep` of this stream, the records and `close` belong to the caller's attempt.
     * Inside any other step, the records commit when `step` returns, once per attempt of the caller.
     *
     * @template Result
     * @param {(write: (record: unknown) => Promise<void>) => Promise<Result>} step
     * @param {StepConfig & { name: string, close?: boolean }} config With `close`, the commit ends the stream.
     * @returns {Promise<Result>}
     */
    async runStep(step, { close = false, ...config }) {
      // DBOS calls a nested step as a function, without a checkpoint, retries or a timeout.
      const callerAttempt = callerAttempts.getStore()?.get(outputKey);
      if (callerAttempt) {
        const result = await step(callerAttempt.write);
        callerAttempt.close ||= close;
        return result;
      }
      // DBOS does the same outside the workflow's async context, such as in a job queue's callback.
      const isNested = !DBOS.isInWorkflow();
      const task = ++taskCount;
      const concurrentTasks = [...pendingTasks];
      const runAttempt = async () => {
        // DBOS checks ownership only at the checkpoint, so it lets a zombie start further steps.
        await assertStillOwnsWorkflow(workflow.workflowID);
        await (earlierRunResolution ??= resolveEarlierRuns());
        const { currentAttempt = 1, stepID = UNUSED_STEP_ID } = DBOS.stepStatus ?? {};
        // In a nested step, stepID is the caller's, whose checkpoint cannot decide this attempt.
        const checkpointStepId = isNested ? UNUSED_STEP_ID : stepID;
        const writer = await openAttempt(task, currentAttempt, checkpointStepId, concurrentTasks);
        const attempt = { write: writer.append.bind(writer), close };
        const attempts = new Map(callerAttempts.getStore()).set(outputKey, attempt);
        try {
          const result = await callerAttempts.run(attempts, step, attempt.write);
          // A prepared attempt of a deleted workflow has no outcome, and would block the end marker.
          await assertStillOwnsWorkflow(workflow.workflowID);
          await prepareAttempt(writer, { close: attempt.close });
          return { result, writerId: writer.id };
        } catch (error) {
          await writer.abort().catch(logLostOutcome);
          throw error;
        }
      };

      pendingTasks.add(task);
      try {
        const { result, writerId } = await DBOS.runStep(runAttempt, config).finally(() =>
          pendingTasks.delete(task),
        );
        // Replay repeats the commit, which delivers one that a crash lost. A nested step has no checkpoint for that.
        const commit = client.admin.deliverOutcome(writerId, "completed");
        await (isNested ? commit : commit.catch(logLostOutcome));
        return result;
      } catch (error) {
        failedTasks.add(task);
        throw error;
      }
    },
  };
}

/**
 * Retries `prepare` after `OUTCOME_CONFLICT`. A nested step commits without a checkpoint, so a zombie's
 * or a timed-out commit can precede the abort that `prepare` sends. That predecessor is then decided.
 *
 * @param {AttemptWriter} writer
 * @param {{ close?: boolean }} [options]
 */
async function prepareAttempt(writer, options) {
  for (let retryCount = 0; ; retryCount++) {
    try {
      return await writer.prepare(options);
    } catch (error) {
      const isConflict = error instanceof EpochStreamError && error.code === "OUTCOME_CONFLICT";
      if (!isConflict || retryCount === MAX_PREPARE_RETRIES) {
        throw error;
      }
      DBOS.logger.warn(`Retrying prepare, because a predecessor was decided concurrently: ${error}`);
    }
  }
}

/** @param {unknown} error */
function logLostOutcome(error) {
  DBOS.logger.warn(`An outcome was not delivered, and is left to the next step or the resolver: ${error}`);
}
