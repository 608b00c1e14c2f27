// Connects DBOS to epochstream. docs/adapting-an-engine.md explains each choice.
/** @import { DBOSClient, StepConfig } from "@dbos-inc/dbos-sdk" */
/** @import { Epoch, EpochStreamClient, Outcome, PreparedAttempt, StreamEvent, WriterId } from "epochstream" */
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
const CONCURRENT_OPEN_CODES = ["FENCED", "STREAM_CLOSED", "WRITER_CONFLICT"];
/** A step id that never has a checkpoint. */
const UNUSED_STEP_ID = Number.MAX_SAFE_INTEGER;
/** Exceeds every run of a `dbos2` reference, which was a time in milliseconds. */
const MAX_DBOS2_RUN = 2 ** 48;
/** @type {WeakMap<DBOSClient, string>} */
const databaseIds = new WeakMap();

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
    const { workflow, isDeleted, stepId } = await this.#findWorkflow(reference);
    const steps = workflow && (await this.#dbos.listWorkflowSteps(workflow.workflowID));
    if (!workflow || !steps) {
      return isDeleted ? "lost" : "unknown";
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
    const { workflow, isDeleted } = await this.#findWorkflow(reference);
    return isDeleted ? "unknown" : workflow && END_REASONS[workflow.status];
  }

  /** @param {string} reference */
  async #findWorkflow(reference) {
    const { databaseId, stepId, workflowId } = parseReference(reference);
    const workflow = workflowId ? await this.#dbos.getWorkflow(workflowId) : undefined;
    // An absent workflow was deleted only if the reference names this database.
    const versions = !workflow && databaseId ? await this.#dbos.listApplicationVersions() : [];
    return { workflow, isDeleted: versions.some(({ versionId }) => versionId === databaseId), stepId };
  }
}

/**
 * @param {string} reference `dbos3/RUN/DATABASE_ID/STEP_ID/WORKFLOW_ID`. `dbos2` lacks the run, and `dbos1`
 *   also the database.
 */
function parseReference(reference) {
  const [, run, databaseId, stepId, workflowId] =
    /^dbos(?:1|(?:2|3\/(\d+))\/([^/]*))\/(\d+)\/(.+)$/s.exec(reference) ?? [];
  return { run: run === undefined ? undefined : Number(run), databaseId, stepId: Number(stepId), workflowId };
}

/**
 * Identifies the system database by the random id of an application version, or by "" if none is available.
 *
 * @param {DBOSClient} dbos
 * @param {number} run
 * @param {number} stepId
 * @param {string} workflowId
 */
async function createReference(dbos, run, stepId, workflowId) {
  // DBOS does not retry this query, and its failure must not fail a step.
  const databaseId =
    databaseIds.get(dbos) || ((await dbos.listApplicationVersions().catch(() => []))[0]?.versionId ?? "");
  databaseIds.set(dbos, databaseId);
  return `dbos3/${run}/${databaseId}/${stepId}/${workflowId}`;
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
      chainStartedAtMs: workflow.createdAt,
      reference: await createReference(dbos, 0, UNUSED_STEP_ID, workflowId),
    });
    await writer.abort();
  } catch (error) {
    // The workflow or another caller has opened an attempt meanwhile.
    if (!isConcurrentOpenError(error)) {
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
  if (workflow === undefined || !DBOS.isInWorkflow()) {
    throw new Error("openWorkflowStream must be called in a DBOS workflow, and not in a step");
  }
  const { workflowID } = workflow;
  const source = new DbosOutcomeSource(dbos);
  /** The steps that earlier executions have checkpointed. They can add no more, because this one owns the workflow. */
  const earlierStepIds = new Set((await dbos.listWorkflowSteps(workflowID))?.map((step) => step.functionID));
  /** @type {Set<number>} */
  const pendingTasks = new Set();
  let taskCount = 0;
  /** The tasks whose `runStep` call has thrown, and task 0, which never commits. */
  const failedTasks = new Set([0]);

  /**
   * Also decides the attempts that can no longer get a checkpoint, although the workflow runs.
   *
   * @param {number} ownRun
   * @param {PreparedAttempt} attempt
   * @returns {Promise<Outcome>}
   */
  const getPredecessorOutcome = async (ownRun, attempt) => {
    await assertStillOwnsWorkflow(workflowID);
    const [run, task] = attempt.epoch;
    const { workflowId, stepId } = parseReference(attempt.reference);
    if (workflowId === workflowID && run !== ownRun && !earlierStepIds.has(stepId)) {
      return "failed";
    }
    const outcome = await source.getOutcome(attempt);
    return outcome === "running" && run === ownRun && failedTasks.has(task) ? "failed" : outcome;
  };

  /**
   * @param {Epoch} epoch
   * @param {number} stepId
   * @param {number[]} concurrentTasks
   */
  const openAttempt = async (epoch, stepId, concurrentTasks) =>
    client.openAttempt({
      stream,
      epoch,
      concurrentTasks,
      startedAtMs: workflow.dequeuedAt ?? workflow.createdAt,
      chainStartedAtMs: workflow.createdAt,
      timeoutMs: ATTEMPT_TIMEOUT_MS,
      reference: await createReference(dbos, epoch[0], stepId, workflowID),
      getOutcome: (attempt) => getPredecessorOutcome(epoch[0], attempt),
    });

  /**
   * Takes the run after the stream's highest, whose task 0 only one writer can open. The ownership check follows
   * the read of that run, so a zombie never takes a higher one than its successor.
   *
   * @returns {Promise<number>}
   */
  const claimRun = async () => {
    /** @param {number} runAfterDbos2 */
    const readNextRun = async (runAfterDbos2) => {
      const { run, workflowId } = parseReference(
        (await client.admin.describeStream(stream))?.reference ?? "",
      );
      return run === undefined && workflowId ? runAfterDbos2 : (run ?? 0) + 1;
    };
    // This is the run that an adapter with `dbos2` references would take, so such a worker can recover the workflow.
    const dbos2Run = (workflow.dequeuedAt ?? 0) + (workflow.recoveryAttempts ?? 0);
    for (let run = await readNextRun(dbos2Run); ;) {
      await assertStillOwnsWorkflow(workflowID);
      try {
        const writer = await openAttempt([run, 0, 1], UNUSED_STEP_ID, []);
        // The prepare decides the attempts of earlier runs, which provisional readers would otherwise still see.
        await Promise.resolve(run > 1 && writer.prepare()).finally(() =>
          writer.abort().catch(logLostOutcome),
        );
        return run;
      } catch (error) {
        const nextRun = isConcurrentOpenError(error) ? await readNextRun(MAX_DBOS2_RUN + 1) : run;
        if (nextRun === run) {
          throw error;
        }
        run = nextRun;
      }
    }
  };

  /** @type {Promise<number> | undefined} */
  let runClaim;
  const getRun = () =>
    (runClaim ??= claimRun().catch((error) => {
      runClaim = undefined;
      throw error;
    }));
  // An error here would fail the workflow without a retry, so the first step repeats a failed claim.
  await getRun().catch(() => void createStreamWithRetries(client, dbos, stream, workflowID));

  /** @type {Map<string, Commit[]>} */
  const commitsByStream = new Map();

  /** @type {ReturnType<typeof readCommittedTasks> | undefined} */
  let earlierOutput;

  /**
   * A fork inherits the checkpoints of earlier steps, whose records are in another workflow's stream.
   *
   * @param {WriterId} original
   * @param {number} task
   * @param {number[]} concurrentTasks
   * @param {boolean} close
   */
  const copyInheritedStep = async (original, task, concurrentTasks, close) => {
    if ((await client.admin.describeStream(stream))?.closed) {
      return;
    }
    // The claim has decided the copies of all earlier executions.
    const run = await getRun();
    const { tasks, isTrimmed } = await (earlierOutput ??= readCommittedTasks(client, stream));
    // A trim may have removed the copy, which follows the earlier steps and precedes the later ones.
    if (tasks.some((other) => other === task || (isTrimmed && other > task))) {
      return;
    }
    if (isTrimmed && tasks.every((other) => concurrentTasks.includes(other))) {
      throw new Error(`the fork cannot tell whether a trim of stream ${stream} has removed task ${task}`);
    }
    const records = await readStepRecords(client, original, commitsByStream);
    const writer = await openAttempt([run, task, 0], UNUSED_STEP_ID, concurrentTasks);
    for (const record of records) {
      await writer.append(record);
    }
    await writer.prepare({ close });
    await writer.commit();
  };

  return {
    /**
     * Like `DBOS.runStep`. The records that `step` writes commit if and only if DBOS checkpoints its result.
     * Call it only in workflow code. A step passes `write` to the functions that it calls.
     *
     * @template Result
     * @param {(write: (record: unknown) => Promise<void>) => Promise<Result>} step
     * @param {StepConfig & { name: string, close?: boolean }} config With `close`, the commit ends the stream.
     * @returns {Promise<Result>}
     */
    async runStep(step, { close = false, ...config }) {
      // DBOS would call the step as a function, without a checkpoint that could decide its records.
      if (!DBOS.isInWorkflow() || DBOS.workflowID !== workflowID) {
        throw new Error(
          `runStep ${config.name} must be called in the code of workflow ${workflowID}, and not in a step or a callback; pass a step's write function instead`,
        );
      }
      const task = ++taskCount;
      const concurrentTasks = [...pendingTasks];
      const runAttempt = async () => {
        const run = await getRun();
        // DBOS checks ownership only at the checkpoint, so it lets a zombie start further steps.
        await assertStillOwnsWorkflow(workflowID);
        const { currentAttempt = 1, stepID = UNUSED_STEP_ID } = DBOS.stepStatus ?? {};
        const writer = await openAttempt([run, task, currentAttempt], stepID, concurrentTasks);
        try {
          const result = await step((record) => writer.append(record));
          // A delete of the workflow would lose the outcome of a prepared attempt.
          await assertStillOwnsWorkflow(workflowID);
          await writer.prepare({ close });
          return { result, writerId: writer.id };
        } catch (error) {
          await writer.abort().catch(logLostOutcome);
          throw error;
        }
      };

      pendingTasks.add(task);
      try {
        const { result, writerId } = await DBOS.runStep(runAttempt, config);
        if (workflow.forkedFrom && removeLossSuffix(writerId.stream) !== stream) {
          await copyInheritedStep(writerId, task, concurrentTasks, close);
          return result;
        }
        pendingTasks.delete(task);
        // Replay repeats the commit, which delivers one that a crash lost.
        await client.admin.deliverOutcome(writerId, "completed").catch(logLostOutcome);
        return result;
      } catch (error) {
        failedTasks.add(task);
        throw error;
      } finally {
        pendingTasks.delete(task);
      }
    },
  };
}

/** @typedef {Extract<StreamEvent, { type: "records" }>} Commit */

/**
 * @param {EpochStreamClient} client
 * @param {string} stream
 */
async function readCommits(client, stream) {
  const { events } = await client.readHistory(stream, { lastAttempts: Number.MAX_SAFE_INTEGER });
  return events.filter((event) => event.type === "records");
}

/**
 * @param {EpochStreamClient} client
 * @param {string} stream
 */
async function readCommittedTasks(client, stream) {
  const tasks = (await readCommits(client, stream)).map(({ epoch }) => epoch[1]);
  return { tasks, isTrimmed: ((await client.admin.describeStream(stream))?.firstOffset ?? 0) > 0 };
}

/**
 * Returns the records of a checkpointed step. Throws if its stream may have lost some.
 *
 * @param {EpochStreamClient} client
 * @param {WriterId} writerId
 * @param {Map<string, Commit[]>} commitsByStream A cache.
 */
async function readStepRecords(client, writerId, commitsByStream) {
  const { stream, epoch } = writerId;
  const findCommits = () =>
    commitsByStream.get(stream)?.filter((item) => `${item.epoch}` === `${epoch}`) ?? [];
  if (findCommits().length === 0) {
    await client.admin.deliverOutcome(writerId, "completed");
    commitsByStream.set(stream, await readCommits(client, stream));
  }
  const commits = findCommits();
  const description = await client.admin.describeStream(stream);
  const mayBeTrimmed =
    !description || (description.firstOffset > 0 && (commits[0]?.offset ?? 0) <= description.firstOffset);
  if (mayBeTrimmed || (commits.length === 0 && description.endReason?.endsWith("-lost"))) {
    throw new Error(`the fork cannot copy task ${epoch[1]}, because stream ${stream} may lack its records`);
  }
  return commits.flatMap(({ records }) => records);
}

/**
 * After a data loss, a workflow writes to a continuation of its stream.
 *
 * @param {string} stream
 */
function removeLossSuffix(stream) {
  return stream.replace(/\p{Cc}?~after-\w+$/u, "");
}

/** @type {typeof createWorkflowStream} */
async function createStreamWithRetries(client, dbos, stream, workflowId) {
  try {
    await createWorkflowStream(client, dbos, stream, workflowId);
  } catch (error) {
    DBOS.logger.warn(`Stream ${stream} was not created before the first step: ${error}`);
    if (error instanceof EpochStreamError && error.isRetryable) {
      const retry = () => void createStreamWithRetries(client, dbos, stream, workflowId);
      setTimeout(retry, CREATION_RETRY_DELAY_MS).unref();
    }
  }
}

/** @param {unknown} error */
function isConcurrentOpenError(error) {
  return error instanceof EpochStreamError && CONCURRENT_OPEN_CODES.includes(error.code);
}

/** @param {unknown} error */
function logLostOutcome(error) {
  DBOS.logger.warn(`An outcome was not delivered, and is left to the next step or the resolver: ${error}`);
}
