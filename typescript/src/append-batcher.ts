import { createUnavailableError, EpochStreamError } from "./error.js";
import { getUtf8Length } from "./json.js";
import { createUnknownResultError, isAccessRefusal, type NodePool } from "./node-pool.js";

interface PendingAppend {
  /** The JSON members of the operation, without braces. */
  fields: string;
  settle: (result: unknown) => void;
  reject: (error: unknown) => void;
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
    return new Promise((settle, reject) => {
      this.#pending.push({ fields, settle, reject });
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
    void this.#sendAppends(appends);
  }

  /** Settles each append. `previousStatus` is 503 if all of them got that status in an earlier batch. */
  async #sendAppends(appends: PendingAppend[], previousStatus?: number): Promise<void> {
    const remaining = new Set(appends);
    const settleAppend = (append: PendingAppend, status?: number) => {
      if (remaining.delete(append)) {
        // A refused append is sent alone, and gets its own resends or error.
        append.settle(status === 200 || this.#sendAlone(append.fields, previousStatus));
      }
    };
    const handleReply = (text: string) => {
      const { results } = JSON.parse(text) as { results: { status: number }[] };
      for (const [index, append] of appends.entries()) {
        if (results[index]?.status !== 503) {
          settleAppend(append, results[index]?.status);
        }
      }
      if (previousStatus === 503 && remaining.size > 0) {
        throw createUnavailableError("the append got 503 in a batch, and its result is unknown");
      }
    };

    try {
      if (appends.length > 1) {
        const operations = appends.map(({ fields }) => `{"op":"append",${fields}}`).join(",");
        const body = `{"operations":[${operations}]}`;
        await this.#pool.sendRequest("POST", "/v1/attempts/batch", body, {}, [], handleReply);
        // Separate resends would time out in the queue for a browser's 6 connections.
        return await this.#sendAppends([...remaining], 503);
      }
    } catch (error) {
      // A single append may have caused a refusal of the request. Any other error applies to all.
      if (!(error instanceof EpochStreamError) || error.isRetryable) {
        remaining.forEach(({ reject }) => reject(error));
        return;
      }
    }
    appends.forEach((append) => settleAppend(append));
  }

  /** A copy whose `batchStatus` was 503 may have taken effect. */
  async #sendAlone(fields: string, batchStatus?: number): Promise<unknown> {
    try {
      return await this.#pool.postJson("/v1/attempts/append", `{${fields}}`);
    } catch (error) {
      throw batchStatus === 503 && isAccessRefusal(error) ? createUnknownResultError(error) : error;
    }
  }
}
