import { createUnavailableError, EpochStreamError } from "./error.js";
import type { NodePool, RequestCopy } from "./node-pool.js";
import {
  OperationBatcher,
  parseLines,
  type ResultLine,
  settleOperation,
  type Waiter,
} from "./operation-batch.js";
import { ISOLATES_INVOCATIONS } from "./runtime.js";

/** A request stays below 1 MiB, which is the default limit of nginx, unless a single record exceeds that. */
export const MAX_REQUEST_BYTES = 1 << 19;
/**
 * By the number of unanswered requests, the time between two of them. On a slow link, appends and their resends
 * thus share few requests, which fit a browser's six connections.
 */
const INTERVALS_MS = [0, 5, 20, 80, 320];
const RESULT_LINES_TYPE = "application/x-ndjson";

interface QueuedAppend extends Waiter<object> {
  json: string;
  copy: RequestCopy;
}

/** Sends operations without a WebSocket. Appends share requests, and each result arrives when it is ready. */
export class OperationRequests {
  readonly #pool: NodePool;
  readonly #batcher = new OperationBatcher<QueuedAppend>(
    MAX_REQUEST_BYTES,
    (send) => this.#scheduleSend(send),
    (appends) => void this.#sendAppends(appends),
  );
  #unansweredCount = 0;

  constructor(pool: NodePool) {
    this.#pool = pool;
  }

  /** Sends one copy of an operation, and resolves to its reply. */
  sendOperation(operation: string, json: string, sizeBytes: number, copy: RequestCopy): Promise<object> {
    if (operation !== "append" || ISOLATES_INVOCATIONS) {
      return this.#sendAlone(operation, json, copy);
    }
    return new Promise((resolve, reject) =>
      this.#batcher.addOperation({ json, copy, resolve, reject }, sizeBytes),
    );
  }

  #scheduleSend(send: () => void): void {
    const intervalMs = INTERVALS_MS[this.#unansweredCount] ?? INTERVALS_MS.at(-1)!;
    const delayMs = this.#batcher.lastSendMs + intervalMs - performance.now();
    if (delayMs > 0) {
      setTimeout(send, delayMs);
    } else {
      send();
    }
  }

  async #sendAlone(operation: string, json: string, copy: RequestCopy): Promise<object> {
    return JSON.parse(
      (await this.#pool.fetchCopy(copy, "POST", `/v1/attempts/${operation}`, json)).text,
    ) as object;
  }

  async #sendAppends(appends: QueuedAppend[]): Promise<void> {
    const sendSeparately = ({ json, copy, resolve, reject }: QueuedAppend) =>
      this.#sendAlone("append", json, copy).then(resolve, reject);
    const unanswered = new Map(appends.entries());
    this.#unansweredCount++;
    try {
      await (appends.length === 1 ? sendSeparately(appends[0]!) : this.#sendBatch(unanswered));
    } catch (error) {
      // One append, or their total size, may have caused a refusal of the request.
      const isRefusal = error instanceof EpochStreamError && [400, 403, 413].includes(error.problem.status);
      unanswered.forEach((append) => (isRefusal ? void sendSeparately(append) : append.reject(error)));
    } finally {
      this.#unansweredCount--;
    }
  }

  /** Removes each append that it settles, and throws if any is left. */
  async #sendBatch(unanswered: Map<number, QueuedAppend>): Promise<void> {
    const appends = [...unanswered.values()];
    // The last append has the latest node and token.
    const { target } = appends.at(-1)!.copy;
    appends.forEach(({ copy }) => Object.assign(copy.target, target));
    const getMax = (name: "timeoutMs" | "deadlineMs") => Math.max(...appends.map(({ copy }) => copy[name]));
    const copy = { target, timeoutMs: getMax("timeoutMs"), deadlineMs: getMax("deadlineMs") };
    const body = `{"operations":[${appends.map(({ json }) => json).join(",")}]}`;
    const hasLines = (headers: Headers) => headers.get("Content-Type")?.startsWith(RESULT_LINES_TYPE);
    let parsedLength = 0;
    const settleLines = (headers: Headers, text: string) => {
      if (hasLines(headers)) {
        const lines = text.slice(parsedLength, text.lastIndexOf("\n") + 1);
        parsedLength += lines.length;
        parseLines(lines).forEach((line) => settleOperation(unanswered, line));
      }
    };
    const accept = { Accept: `application/json, ${RESULT_LINES_TYPE}` };
    const reply = await this.#pool.fetchCopy(copy, "POST", "/v1/attempts/batch", body, accept, settleLines);
    if (!hasLines(reply.headers)) {
      const { results } = JSON.parse(reply.text) as { results: ResultLine[] };
      results.forEach((result, index) => settleOperation(unanswered, { ...result, index }));
    }
    if (unanswered.size > 0) {
      throw createUnavailableError(`the response of ${target.url} lacks ${unanswered.size} results`);
    }
  }
}
