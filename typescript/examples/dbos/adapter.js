// Connects DBOS to epochstream. docs/adapting-an-engine.md explains each choice.
/** @import { DBOSClient, StepConfig } from "@dbos-inc/dbos-sdk" */
/** @import { EpochStreamClient, Outcome, PreparedAttempt, WriterId } from "epochstream" */
import { DBOS } from "@dbos-inc/dbos-sdk";
import { EpochStreamError } from "epochstream";

/** The attempt numbers that one execution of a workflow has for each step. */
const MAX_STEP_ATTEMPTS = 1000;
/** @type {Record<string, string | undefined>} */
const END_REASONS = {
  SUCCESS: "completed",
  ERROR: "failed",
  CANCELLED: "canceled",
  MAX_RECOVERY_ATTEMPTS_EXCEEDED: "failed",
};
const CREATION_RETRY_DELAY_MS = 1000;
const CONCURRENT_OPEN_CODES = ["FENCED", "STREAM_CLOSED", "WRITER_CONFLICT"];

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
    const { workflow } = await this.#findWorkflow(reference);
    return workflow && END_REASONS[workflow.status];
  }

  /** @param {string} reference */
  async #findWorkflow(reference) {
    const [, stepId, workflowId] = /^dbos1\/(\d+)\/(.+)$/s.exec(reference) ?? [];
    return {
      workflow: workflowId ? await this.#dbos.getWorkflow(workflowId) : undefined,
      stepId: Number(stepId),
    };
  }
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
      reference: `dbos1/0/${workflowId}`,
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
  // currentAttempt restarts at each recovery, and recoveryAttempts restarts at resumeWorkflow, which
  // dequeues the workflow again. Both are read only once, so a zombie keeps its own number.
  const executionNumber = (workflow.recoveryAttempts ?? 0) + (workflow.dequeuedAt ?? 0);
  /** @type {Set<number>} */
  const pendingTasks = new Set();
  let taskCount = 0;

  return {
    /**
     * Like `DBOS.runStep`. The records that `step` writes commit if and only if DBOS checkpoints its result.
     *
     * @template Result
     * @param {(write: (record: unknown) => Promise<void>) => Promise<Result>} step
     * @param {StepConfig & { name: string, close?: boolean }} config With `close`, the commit ends the stream.
     * @returns {Promise<Result>}
     */
    async runStep(step, { close, ...config }) {
      if ((config.maxAttempts ?? 0) > MAX_STEP_ATTEMPTS) {
        throw new RangeError(`maxAttempts must be at most ${MAX_STEP_ATTEMPTS}: ${config.maxAttempts}`);
      }
      const task = ++taskCount;
      const concurrentTasks = [...pendingTasks];
      const runAttempt = async () => {
        const writer = await client.openAttempt({
          stream,
          epoch: [0, task, executionNumber * MAX_STEP_ATTEMPTS + (DBOS.stepStatus?.currentAttempt ?? 1)],
          concurrentTasks,
          startedAtMs: workflow.dequeuedAt ?? workflow.createdAt,
          reference: `dbos1/${DBOS.stepID}/${workflow.workflowID}`,
          getOutcome: (attempt) => source.getOutcome(attempt),
        });
        try {
          const result = await step((record) => writer.append(record));
          await writer.prepare({ close });
          return { result, writerId: writer.id };
        } catch (error) {
          await writer.abort().catch(logLostOutcome);
          throw error;
        }
      };

      pendingTasks.add(task);
      const { result, writerId } = await DBOS.runStep(runAttempt, config).finally(() =>
        pendingTasks.delete(task),
      );
      // Replay repeats the commit, which delivers one that a crash lost.
      await client.admin.deliverOutcome(writerId, "completed").catch(logLostOutcome);
      return result;
    },
  };
}

/** @param {unknown} error */
function logLostOutcome(error) {
  DBOS.logger.warn(`An outcome was not delivered, and is left to the next step or the resolver: ${error}`);
}
