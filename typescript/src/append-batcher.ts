import { createUnavailableError, EpochStreamError } from "./error.js";
import { getUtf8Length } from "./json.js";
import { createUnknownResultError, isAccessRefusal, LINE_STREAM_TYPE, type NodePool } from "./node-pool.js";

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
 * waiting for earlier replies. A node sends each result when it is ready, so a stalled stream delays no other.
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

  /** Settles each append. Every resend has only those without a result, or with 503. */
  async #sendAppends(appends: PendingAppend[]): Promise<void> {
    const remaining = new Set(appends);
    let sent: PendingAppend[] = [];
    let copyCount = 0;
    const settleAppend = (append: PendingAppend | undefined, status?: number) => {
      if (append !== undefined && status !== 503 && remaining.delete(append)) {
        // A refused append is sent alone, and gets its own resends or error.
        append.settle(status === 200 || this.#sendAlone(append.fields, copyCount > 1));
      }
    };
    const encodeBody = () => {
      sent = [...remaining];
      copyCount++;
      return `{"operations":[${sent.map(({ fields }) => `{"op":"append",${fields}}`).join(",")}]}`;
    };
    const onLine = (line: string) => {
      const { index, status } = JSON.parse(line) as { index: number; status: number };
      settleAppend(sent[index], status);
    };
    const onEnd = (text: string) => {
      if (text !== "") {
        const { results } = JSON.parse(text) as { results: { status: number }[] };
        sent.forEach((append, index) => settleAppend(append, results[index]?.status));
      }
      if (remaining.size > 0) {
        throw createUnavailableError("the append got 503 in a batch, and its result is unknown");
      }
    };

    try {
      if (appends.length > 1) {
        // Separate resends would time out in the queue for a browser's 6 connections.
        const headers = { Accept: `${LINE_STREAM_TYPE}, application/json` };
        await this.#pool.sendRequest("POST", "/v1/attempts/batch", encodeBody, headers, [], {
          onLine,
          onEnd,
        });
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

  /** With `maybeApplied`, a copy in a batch has no definite result. */
  async #sendAlone(fields: string, maybeApplied = false): Promise<unknown> {
    try {
      return await this.#pool.postJson("/v1/attempts/append", `{${fields}}`);
    } catch (error) {
      throw maybeApplied && isAccessRefusal(error) ? createUnknownResultError(error) : error;
    }
  }
}
