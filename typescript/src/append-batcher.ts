import { EpochStreamError } from "./error.js";
import { getUtf8Length } from "./json.js";
import { createUnknownResultError, isAccessRefusal, type NodePool } from "./node-pool.js";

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
    const statuses = appends.length === 1 ? Promise.resolve([]) : this.#sendBatch(appends);
    // An append that the batch did not acknowledge is sent alone, and gets its own resends or error.
    appends.forEach(({ fields, settle }, index) =>
      settle(statuses.then((values) => values[index] === 200 || this.#sendAlone(fields, values[index]))),
    );
  }

  /** Returns each append's status, or none if one of them may have caused the request's refusal. */
  async #sendBatch(appends: PendingAppend[]): Promise<number[]> {
    const operations = appends.map(({ fields }) => `{"op":"append",${fields}}`).join(",");
    try {
      const { results } = await this.#pool.postJson<{ results: { status: number }[] }>(
        "/v1/attempts/batch",
        `{"operations":[${operations}]}`,
      );
      return results.map(({ status }) => status);
    } catch (error) {
      if (error instanceof EpochStreamError && !error.isRetryable) {
        return [];
      }
      throw error;
    }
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
