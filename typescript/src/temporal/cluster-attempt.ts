import { setTimeout } from "node:timers/promises";
import { CompleteAsyncError, type Info } from "@temporalio/activity";
import { ApplicationFailure, type Headers } from "@temporalio/common";
import type { AttemptOptions, AttemptWriter } from "../attempt-writer.js";
import { hasCode } from "../error.js";
import type { SequenceBounds } from "../savepoint.js";
import { TASKS_PER_ACTIVITY } from "../source.js";
import { MAX_TIMER_DELAY_MS } from "../timeout.js";
import type { Attempt } from "./activity-output.js";
import { decodePosition, POSITION_HEADER } from "./position.js";
import { computeActivityScope, type Scope, SCOPE_HEADER } from "./scope.js";
import { computeAddress, hashText } from "./stream-address.js";
import { encodeCompletion } from "./temporal-calls.js";
import type { WorkerSession } from "./worker-session.js";

const ATTEMPTS_PER_MILLISECOND = 1_000;
/** An operator can extend an activity's timeout but not an attempt's, so the resolver applies it instead. */
const ATTEMPT_TIMEOUT_MS = 3650 * 86_400_000;
/** Temporal answers OK to a result above its limit, and records a failure. No usable limit is below this. */
const MAX_TRUSTED_RESULT_BYTES = 64 * 1024;
const FIRST_HISTORY_DELAY_MS = 50;
const MAX_HISTORY_DELAY_MS = 15_000;
/** The cluster refuses a start time that is over an hour ahead, as those of a server that skips time can be. */
const MAX_START_TIME_LEAD_MS = 55 * 60_000;
/** INVALID_ARGUMENT and NOT_FOUND. After any other error, Temporal may still record the completion. */
const REFUSAL_CODES: unknown[] = [3, 5];

/** Writes one activity attempt to the cluster, sends its completion, and commits on the reply. */
export class ClusterAttempt implements Attempt {
  readonly #session: WorkerSession;
  readonly #activity: Info;
  readonly #writer: Promise<AttemptWriter>;
  readonly #timeoutTimer: ReturnType<typeof setInterval>;
  #stream: string | undefined;
  #refusal: unknown;

  constructor(session: WorkerSession, activity: Info, headers: Headers) {
    this.#session = session;
    this.#activity = activity;
    this.#writer = this.#openWriter(headers);
    // The resolver's scan finds only idle attempts, and one that has timed out may keep writing.
    const requestResolution = () =>
      session.startTask(activity, async () =>
        session.client.admin.requestResolution((await this.#writer).id),
      );
    const intervalMs = Math.min(activity.startToCloseTimeoutMs || Infinity, MAX_TIMER_DELAY_MS);
    this.#timeoutTimer = setInterval(requestResolution, intervalMs).unref();
  }

  async appendJson(json: string): Promise<void> {
    try {
      await (await this.#writer).appendJson(json);
    } catch (error) {
      throw (this.#refusal = error);
    }
  }

  async rollBackSequences(sequences: SequenceBounds): Promise<void> {
    await (await this.#writer).rollBackSequences(sequences);
  }

  async completeAttempt(result: unknown): Promise<never> {
    const { writer, completion, isReplyFinal } = await this.#prepareCompletion(result).catch(
      async (error) => {
        throw await this.failAttempt(error);
      },
    );
    clearInterval(this.#timeoutTimer);
    // From here on, an abort could withdraw an attempt that has completed.
    const session = this.#session;
    const requestResolution = (reported: boolean) =>
      session.startTask(this.#activity, () =>
        session.client.admin.requestResolution({ ...writer.id, reported }),
      );
    try {
      await session.calls.sendCompletion(completion);
    } catch (error) {
      // The SDK resends calls, so even NOT_FOUND can follow an accepted completion.
      requestResolution(REFUSAL_CODES.includes((error as { code?: number }).code));
      // Temporal ignores the failure unless this attempt is still running.
      throw error;
    }
    if (isReplyFinal) {
      session.startTask(this.#activity, () => writer.commit());
    } else {
      session.startTask(this.#activity, () =>
        this.#commitIfRecorded(writer, completion.identity!, () => requestResolution(true)),
      );
    }
    throw new CompleteAsyncError();
  }

  async failAttempt(error: unknown): Promise<unknown> {
    clearInterval(this.#timeoutTimer);
    this.#session.startTask(this.#activity, async () => (await this.#writer.catch(() => {}))?.abort());
    const closedError = [error, this.#refusal].find((cause) => hasCode(cause, "STREAM_CLOSED"));
    return closedError && (await this.#isStreamClosedPermanently())
      ? ApplicationFailure.nonRetryable(closedError.message, "EpochStreamClosed")
      : error;
  }

  /** Temporal buffers a completion's event while a workflow task runs. All else is left to the resolver. */
  async #commitIfRecorded(
    writer: AttemptWriter,
    identity: string,
    requestResolution: () => void,
  ): Promise<void> {
    for (let delayMs = FIRST_HISTORY_DELAY_MS; delayMs < MAX_HISTORY_DELAY_MS; delayMs *= 2) {
      if (await this.#session.calls.hasCompletionEvent(this.#activity, identity).catch(() => false)) {
        await writer.commit();
        return;
      }
      if (delayMs === FIRST_HISTORY_DELAY_MS) {
        requestResolution();
      }
      await setTimeout(delayMs, undefined, { ref: false });
    }
  }

  async #openWriter(headers: Headers): Promise<AttemptWriter> {
    const { client, calls, options } = this.#session;
    const {
      workflowExecution: run,
      attempt,
      currentAttemptScheduledTimestampMs: startedAtMs,
    } = this.#activity;
    const scope = computeActivityScope(run!, headers[SCOPE_HEADER]);
    const { task, ...position } = computePosition(this.#activity, scope, headers);
    const address = computeAddress(options, await calls.describeNamespace(), run!, scope);
    this.#stream = address.stream;
    const maxStartedAtMs = Date.now() + MAX_START_TIME_LEAD_MS;
    return client.openAttempt({
      ...address,
      ...position,
      // An activity reset restarts the attempt counter, so the counter only breaks ties.
      epoch: [scope.run, task, startedAtMs * ATTEMPTS_PER_MILLISECOND + (attempt % ATTEMPTS_PER_MILLISECOND)],
      // The SDK hides the attempt's start time. An earlier time can only fence more.
      startedAtMs: Math.min(startedAtMs, maxStartedAtMs),
      chainStartedAtMs: Math.min(scope.startedAtMs, maxStartedAtMs),
      timeoutMs: ATTEMPT_TIMEOUT_MS,
    });
  }

  /** Encodes before the `prepare`, so that an unusable result leaves nothing in doubt. */
  async #prepareCompletion(result: unknown) {
    const writer = await this.#writer;
    const completion = await encodeCompletion(this.#session.worker, this.#activity, result);
    completion.identity += ` epochstream1:${writer.id.writer}`;
    const { maxResultBytes } = await this.#session.calls.describeNamespace();
    const resultBytes = completion
      .result!.payloads!.flatMap(({ data, metadata }) => [data, ...Object.entries(metadata ?? {}).flat()])
      .reduce((byteCount, part) => byteCount + (part?.length ?? 0), 0);
    if (resultBytes > maxResultBytes) {
      throw new RangeError(
        `the result has ${resultBytes} bytes, above the namespace's limit of ${maxResultBytes}`,
      );
    }
    await writer.prepare({ ordered: true });
    // `resultBytes` lacks the message's framing.
    return {
      writer,
      completion,
      isReplyFinal: resultBytes <= Math.min(MAX_TRUSTED_RESULT_BYTES, maxResultBytes / 2),
    };
  }

  /** An expiry also closes a stream, but then deletes it, after which a retry succeeds. Only the end shows that. */
  async #isStreamClosedPermanently(): Promise<boolean> {
    const { admin } = this.#session.client;
    let description = await admin.describeStream(this.#stream!).catch(() => {});
    description = description?.next
      ? await admin.describeStream(description.next).catch(() => {})
      : description;
    return !!description?.endReason && description.endReason !== "expired";
  }
}

function computePosition(
  { workflowExecution, activityId, scheduledTimestampMs }: Info,
  { producer, run, detached }: Scope,
  headers: Headers,
): Pick<AttemptOptions, "producer" | "concurrentTasks"> & { task: number } {
  const header = headers[POSITION_HEADER];
  if (header === undefined) {
    // The workflow's worker lacks the plugin.
    return {
      producer: `activity/${workflowExecution!.runId}/${hashText(activityId)}`,
      task: scheduledTimestampMs,
    };
  }
  const { task, concurrentTasks } = decodePosition(header);
  return detached
    ? { producer: `${producer}#${run}.${task / TASKS_PER_ACTIVITY}`, task }
    : { producer, task, concurrentTasks };
}
