// Keeps an attempt's heartbeats and cancellation from leading to incomplete output.
import type { Context, Info } from "@temporalio/activity";
import type { PayloadConverter } from "@temporalio/common";
import type { ActivityInterceptorsFactory } from "@temporalio/worker";
import { type ActivityOutput, findOutput } from "./activity-output.js";

/** The properties through which an activity can learn of its cancellation, besides `sleep`. */
const CANCELLATION_PROPERTIES = ["cancelled", "cancellationSignal", "cancellationDetails", "client"] as const;

/** Returns one worker's interceptor. It must run within the one that creates the activity's output. */
export function createContextInterceptor(
  writingActivityTypes: ReadonlySet<string>,
  converter: PayloadConverter,
): ActivityInterceptorsFactory {
  return (context) => ({
    inbound: {
      async execute(input, next) {
        const attemptContext = new AttemptContext(context, findOutput()!, converter);
        const result = await next(input);
        // An attempt that is interrupted before its first write would complete with an empty answer. Its type may
        // also be one that never writes, which must not lose its last attempt.
        if (writingActivityTypes.has(context.info.activityType) || canRetryAndWrite(context.info)) {
          attemptContext.checkNotInterrupted();
        }
        return result;
      },
    },
  });
}

function canRetryAndWrite({ attempt, retryPolicy, isLocal, workflowExecution }: Info): boolean {
  return attempt < (retryPolicy?.maximumAttempts || Infinity) && !isLocal && workflowExecution !== undefined;
}

function isCheckpoint(details: unknown): boolean {
  return typeof details === "object" && details !== null && "epochstreamCheckpoint" in details;
}

/** The activity may change `details` later. Returns undefined for a checkpoint, or if no copy is possible. */
function copyDetails(details: unknown, converter: PayloadConverter): unknown {
  try {
    return isCheckpoint(details) ? undefined : converter.fromPayload(converter.toPayload(details));
  } catch {
    return undefined;
  }
}

/** Observes one activity's use of its context. */
class AttemptContext {
  #detailsBeforeWrite: unknown;
  #observesCancellation = false;
  readonly #context: Context;
  readonly #output: ActivityOutput;
  readonly #converter: PayloadConverter;

  constructor(context: Context, output: ActivityOutput, converter: PayloadConverter) {
    this.#converter = converter;
    this.#context = context;
    this.#output = output;
    this.#detailsBeforeWrite = copyDetails(context.info.heartbeatDetails, converter);
    const prototype = Object.getPrototypeOf(context) as object;
    const original = Object.create(prototype, Object.getOwnPropertyDescriptors(context)) as Context;
    for (const name of CANCELLATION_PROPERTIES) {
      Object.defineProperty(context, name, {
        configurable: true,
        get: () => {
          this.#observesCancellation = true;
          return original[name];
        },
      });
    }
    Object.assign(context, {
      heartbeat: (details?: unknown) => original.heartbeat(this.#selectDetails(details)),
      sleep: (duration: Parameters<Context["sleep"]>[0]) => {
        // The SDK's function reads `cancelled`, but only its rejection shows a cancellation.
        const observedBefore = this.#observesCancellation;
        const sleeping = original.sleep(duration);
        this.#observesCancellation = observedBefore;
        sleeping.catch(() => (this.#observesCancellation = true));
        return sleeping;
      },
    });
  }

  /**
   * A retry starts without records, so it must not resume from details that follow a write, unless they are a
   * checkpoint. Such a heartbeat repeats the last details before the first write instead.
   */
  #selectDetails(details: unknown): unknown {
    if (this.#output.nextSequence === 0) {
      this.#detailsBeforeWrite = copyDetails(details, this.#converter);
      // The SDK may encode the details later.
      return this.#detailsBeforeWrite ?? details;
    }
    return isCheckpoint(details) ? details : this.#detailsBeforeWrite;
  }

  /**
   * Throws the cancellation of an attempt that has returned, if nobody requested it, as at the worker's
   * shutdown. The output may then be partial, unless the activity cannot have noticed that cancellation.
   */
  checkNotInterrupted(): void {
    if (this.#observesCancellation && !this.#context.cancellationDetails?.cancelRequested) {
      this.#context.cancellationSignal.throwIfAborted();
    }
  }
}
