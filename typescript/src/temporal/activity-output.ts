import { asyncLocalStorage, CompleteAsyncError, type Context } from "@temporalio/activity";
import { ApplicationFailure, type Payload, type SerializationContext } from "@temporalio/common";
import type { ActivityExecuteInput, ActivityInboundCallsInterceptor } from "@temporalio/worker";
import { type AttemptWriter, serializeRecord } from "../attempt-writer.js";
import { EpochStreamError } from "../error.js";
import { HEADER_NAME } from "./header.js";
import type { OutcomeDelivery } from "./outcome-delivery.js";
import type { Run } from "./reference.js";
import { NO_WRITER, ResultStamp } from "./stamp.js";
import type { WorkflowStreams } from "./workflow-streams.js";

const outputs = new WeakMap<Context, ActivityOutput>();

/**
 * Writes a copy of `record`, as one JSON value, from an activity. It is committed if and only if Temporal
 * records the completion of the calling attempt. Await the result for backpressure. Records keep their
 * order without that, and a refused write fails the attempt even if its rejection is ignored.
 */
export function write(record: unknown): Promise<void> {
  return getWriter()(record);
}

/** Returns `write` bound to the calling activity, for callbacks that run outside its asynchronous context. */
export function getWriter(): (record: unknown) => Promise<void> {
  const output = findOutput();
  if (output === undefined) {
    throw new Error(
      "write must be called in an activity of a worker that has EpochStreamPlugin in its plugins",
    );
  }
  return (record) => output.writeRecord(record);
}

/** Returns the stamp for a payload that is encoded in `serialization`, if that is an activity's result. */
export function findStamp(serialization?: SerializationContext): ResultStamp | undefined {
  return serialization?.type === "activity" ? findOutput()?.findStamp(serialization) : undefined;
}

function findOutput(): ActivityOutput | undefined {
  const context = asyncLocalStorage.getStore();
  return context && outputs.get(context);
}

/** Writes the output of one activity attempt, and prepares it before the SDK reports completion. */
export class ActivityOutput implements ActivityInboundCallsInterceptor {
  readonly #context: Context;
  readonly #streams: WorkflowStreams;
  readonly #delivery: OutcomeDelivery;
  #header: Payload | undefined;
  /** Opens at the first write, so an activity without output does not depend on the cluster. */
  #writer: Promise<AttemptWriter> | undefined;
  #hasReturned = false;
  #hasTimedOut = false;
  #cancelTimeout: (() => void) | undefined;
  #stamp: ResultStamp | undefined;

  constructor(context: Context, streams: WorkflowStreams, delivery: OutcomeDelivery) {
    this.#context = context;
    this.#streams = streams;
    this.#delivery = delivery;
    outputs.set(context, this);
  }

  async execute(
    input: ActivityExecuteInput,
    next: (input: ActivityExecuteInput) => Promise<unknown>,
  ): Promise<unknown> {
    this.#header = input.headers[HEADER_NAME];
    try {
      const result = await next(input);
      this.#hasReturned = true;
      this.#cancelTimeout?.();
      this.#stamp = await this.#prepareOutput();
      return result;
    } catch (error) {
      this.#hasReturned = true;
      this.#cancelTimeout?.();
      if (this.#writer === undefined) {
        throw error;
      }
      this.#writer
        .then((writer) => writer.abort().catch(() => this.#delivery.retryAbort(this.#getRun(), writer.id)))
        .catch(() => {});
      throw error instanceof CompleteAsyncError
        ? createUsageFailure("an activity that writes to a stream cannot complete asynchronously")
        : error;
    }
  }

  writeRecord(record: unknown): Promise<void> {
    const run = this.#getRun();
    // The abort of a timed-out attempt may not have reached the cluster yet.
    if (this.#hasReturned || this.#hasTimedOut) {
      const refused = Promise.reject(
        this.#hasReturned
          ? new Error(`write after the activity ${this.#context.info.activityType} returned`)
          : createTimeoutError(),
      );
      // A callback may ignore the result, and an unhandled rejection would end the worker's process.
      refused.catch(() => {});
      return refused;
    }
    // The caller may change the record while the attempt opens.
    const json = serializeRecord(record);
    this.#writer ??= this.#openAttempt(run);
    const written = this.#writer.then((writer) => writer.appendJson(json));
    // `prepare` rejects with the same error.
    written.catch(() => {});
    return written;
  }

  findStamp({
    workflowId,
    activityId,
  }: {
    workflowId?: string;
    activityId?: string;
  }): ResultStamp | undefined {
    const { info } = this.#context;
    const isOwnPayload = workflowId === info.workflowExecution?.workflowId && activityId === info.activityId;
    return isOwnPayload && !info.isLocal ? this.#stamp : undefined;
  }

  async #openAttempt(run: Run): Promise<AttemptWriter> {
    const { info, cancellationSignal } = this.#context;
    const writer = await this.#streams.openAttempt(run, info, this.#header, cancellationSignal);
    if (!this.#hasReturned) {
      this.#cancelTimeout = this.#delivery.scheduleTimeout(
        run,
        info,
        writer.id,
        () => (this.#hasTimedOut = true),
      );
    }
    return writer;
  }

  /** Returns the stamp for the completion. */
  async #prepareOutput(): Promise<ResultStamp> {
    if (this.#writer === undefined) {
      return new ResultStamp(NO_WRITER);
    }
    // A `prepare` could overtake the abort.
    if (this.#hasTimedOut) {
      throw createTimeoutError();
    }
    const writer = await this.#writer;
    await this.#delivery.checkAttemptIsCurrent(this.#getRun(), this.#context.info);
    await writer.prepare();
    const stamp = new ResultStamp(writer.id.writer);
    this.#delivery.settleAttempt(this.#getRun(), this.#context.info, writer.id, stamp);
    return stamp;
  }

  #getRun(): Run {
    const { namespace, workflowExecution, isLocal, activityType } = this.#context.info;
    if (isLocal) {
      throw createUsageFailure(
        `the local activity ${activityType} cannot write; call it with proxyActivities`,
      );
    }
    if (workflowExecution === undefined) {
      throw createUsageFailure(
        `the standalone activity ${activityType} has no stream; call it from a workflow`,
      );
    }
    return { namespace, workflowId: workflowExecution.workflowId, runId: workflowExecution.runId };
  }
}

function createTimeoutError(): EpochStreamError {
  const detail = "the attempt exceeded its start-to-close timeout";
  return new EpochStreamError({ status: 409, code: "FENCED", detail });
}

function createUsageFailure(message: string): ApplicationFailure {
  return ApplicationFailure.nonRetryable(message, "EpochStreamUnsupportedWrite");
}
