// The functions that activities call, and the rules that hold for every destination of their records.
import { asyncLocalStorage, CompleteAsyncError, type Context } from "@temporalio/activity";
import { ApplicationFailure } from "@temporalio/common";
import type { ActivityExecuteInput, ActivityInterceptorsFactory } from "@temporalio/worker";
import { serializeRecord } from "../attempt-writer.js";

/** The destination of one activity attempt's records. */
export interface Attempt {
  appendJson(json: string): Promise<void>;
  /** Called when the activity has returned `result`. Its own result replaces the activity's. */
  completeAttempt(result: unknown): Promise<unknown>;
  /** Called when the activity has thrown `error`. Returns the error for Temporal. */
  failAttempt(error: unknown): Promise<unknown>;
}

type Writer = (record: unknown) => Promise<void>;

const writers = new WeakMap<Context, Writer>();

/**
 * Writes a copy of `record`, as one JSON value, from an activity. It is committed if and only if Temporal
 * records the completion of the calling attempt. Await the result for backpressure. Records keep their
 * order without that, and a refused write fails the attempt even if its rejection is ignored.
 */
export function write(record: unknown): Promise<void> {
  return getWriter()(record);
}

/** Returns `write` bound to the calling activity, for callbacks that run outside its asynchronous context. */
export function getWriter(): Writer {
  const context = asyncLocalStorage.getStore();
  const writer = context && writers.get(context);
  if (writer === undefined) {
    throw new Error(
      "write must be called in an activity of a worker that has EpochStreamPlugin in its plugins; in a test, use the interceptor of an InMemoryOutput",
    );
  }
  return writer;
}

/** `startAttempt` is called at an attempt's first write, so an activity without output does not depend on it. */
export function createOutputInterceptor(
  startAttempt: (context: Context, headers: ActivityExecuteInput["headers"]) => Attempt,
): ActivityInterceptorsFactory {
  return (context) => ({
    inbound: {
      async execute(input, next) {
        let attempt: Attempt | undefined;
        let hasReturned = false;
        writers.set(context, (record) => {
          checkActivityCanWrite(context);
          // The caller may change the record while the attempt opens.
          const json = serializeRecord(record);
          const written = hasReturned
            ? Promise.reject(new Error(`write after the activity ${context.info.activityType} returned`))
            : (attempt ??= startAttempt(context, input.headers)).appendJson(json);
          // A callback may ignore the result, and an unhandled rejection would end the worker's process.
          written.catch(() => {});
          return written;
        });
        let result: unknown;
        try {
          result = await next(input);
        } catch (error) {
          hasReturned = true;
          throw attempt === undefined
            ? error
            : await attempt.failAttempt(
                error instanceof CompleteAsyncError
                  ? createUsageFailure("an activity that writes to a stream cannot complete asynchronously")
                  : error,
              );
        }
        hasReturned = true;
        return attempt === undefined ? result : attempt.completeAttempt(result);
      },
    },
  });
}

function checkActivityCanWrite({ info: { isLocal, workflowExecution, activityType } }: Context): void {
  if (isLocal) {
    throw createUsageFailure(`the local activity ${activityType} cannot write; call it with proxyActivities`);
  }
  if (workflowExecution === undefined) {
    throw createUsageFailure(
      `the standalone activity ${activityType} has no stream; call it from a workflow`,
    );
  }
}

function createUsageFailure(message: string): ApplicationFailure {
  return ApplicationFailure.nonRetryable(message, "EpochStreamUnsupportedWrite");
}
