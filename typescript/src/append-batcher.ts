import { createUnavailableError, EpochStreamError } from "./error.js";
import { getUtf8Length } from "./json.js";
import { canResend, type NodePool, type ResendState } from "./node-pool.js";

interface PendingAppend {
  /** The JSON members of the operation, without braces. */
  fields: string;
  settle: (result: Promise<unknown>) => void;
}

const BATCH_INTERVAL_MS = 5;
const MAX_OPERATION_COUNT = 1000;
/** A request stays below 1 MiB, which is the default limit of nginx, unless a single record exceeds that. */
export const MAX_BATCH_BYTES = 1 << 19;

/** These runtimes cancel the timers and requests of a finished invocation, so invocations cannot share them. */
const ISOLATES_INVOCATIONS =
  globalThis.navigator?.userAgent === "Cloudflare-Workers" || "EdgeRuntime" in globalThis;

/**
 * Lets the appends of a client's attempts share requests, since a `fetch` costs far more than a record.
 * An idle client sends at once. A busy one sends about one request per `BATCH_INTERVAL_MS`, without
 * waiting for earlier replies, so a stalled stream delays only the appends that share its request.
 */
export class AppendBatcher {
  readonly #pool: NodePool;
  #pending: PendingAppend[] = [];
  #pendingBytes = 0;
  #lastSendMs = -Infinity;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(pool: NodePool) {
    this.#pool = pool;
  }

  /** Resolves once the append is acknowledged. An attempt must have only one in progress. */
  sendAppend(fields: string): Promise<unknown> {
    const sizeBytes = getUtf8Length(fields);
    if (ISOLATES_INVOCATIONS || sizeBytes >= MAX_BATCH_BYTES / 2) {
      return this.#sendAlone(fields);
    }
    return new Promise((settle) => {
      this.#pending.push({ fields, settle });
      this.#pendingBytes += sizeBytes;
      const delayMs = this.#lastSendMs + BATCH_INTERVAL_MS - performance.now();
      if (
        delayMs <= 0 ||
        this.#pending.length >= MAX_OPERATION_COUNT ||
        this.#pendingBytes >= MAX_BATCH_BYTES
      ) {
        this.#sendPending();
      } else {
        this.#timer ??= setTimeout(() => this.#sendPending(), delayMs);
      }
    });
  }

  #sendPending(): void {
    const appends = this.#pending;
    this.#pending = [];
    this.#pendingBytes = 0;
    this.#lastSendMs = performance.now();
    clearTimeout(this.#timer);
    this.#timer = undefined;
    if (appends.length === 1) {
      appends[0]!.settle(this.#sendAlone(appends[0]!.fields));
      return;
    }
    const state = { ...this.#pool.createResendState(), isBatch: true };
    const statuses = this.#sendBatch(appends, state);
    appends.forEach(({ fields, settle }, index) =>
      settle(
        statuses.then((values) => values[index] === 200 || this.#resendAlone(fields, values[index], state)),
      ),
    );
  }

  /** Returns each append's status, or none if one of them may have caused the request's refusal. */
  async #sendBatch(appends: PendingAppend[], state: ResendState): Promise<number[]> {
    const operations = appends.map(({ fields }) => `{"op":"append",${fields}}`).join(",");
    try {
      const { results } = await this.#pool.postJson<{ results: { status: number }[] }>(
        "/v1/attempts/batch",
        `{"operations":[${operations}]}`,
        [],
        state,
      );
      return results.map(({ status }) => status);
    } catch (error) {
      if (error instanceof EpochStreamError && !error.isRetryable) {
        return [];
      }
      throw error;
    }
  }

  /** Gives an append that its batch did not acknowledge its own resends or error, until the batch's deadline. */
  #resendAlone(fields: string, status: number | undefined, batchState: ResendState): Promise<unknown> {
    if (!canResend(batchState)) {
      throw createUnavailableError(
        `the append was not acknowledged within writeTimeoutMs (${this.#pool.writeTimeoutMs})`,
      );
    }
    const { deadlineMs, sendCount, maybeApplied } = batchState;
    return this.#sendAlone(fields, { deadlineMs, sendCount, maybeApplied: maybeApplied || status === 503 });
  }

  #sendAlone(fields: string, state?: ResendState): Promise<unknown> {
    return this.#pool.postJson("/v1/attempts/append", `{${fields}}`, [], state);
  }
}
