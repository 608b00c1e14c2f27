import { createUnavailableError, EpochStreamError, type Problem, readResponseError } from "./error.js";
import { type EventFields, EventParser } from "./event-parser.js";
import type { StreamEvent } from "./events.js";
import { type NumberParser, parseJson } from "./json.js";
import { createHeaders, createQuery, type NodePool, type Target, waitForBackoff } from "./node-pool.js";

export interface ReadOptions {
  /** Default: `committed`. */
  view?: "committed" | "provisional";
  /** An offset token or `now`. Default: the earliest retained record. */
  offset?: string;
  /** Instead of `offset`: starts with the last N committed records of each stream. */
  last?: number;
  /** The `id` of an event from a read of the same streams. It overrides `offset` and `last`. */
  lastEventId?: string;
  /** Adds a `caught-up` event for each stream on each connection. */
  caughtUp?: boolean;
  /** The time without any byte after which the reader reconnects. At least 300; default: 2,100. */
  idleTimeoutMs?: number;
  /** Converts a number whose digits a double would change. Default: a `bigint` for an integer, else a double. */
  parseNumber?: NumberParser;
  /** Ends the read, which then throws the signal's reason. */
  signal?: AbortSignal;
  /** Called before each reconnect. Reconnects never stop by themselves; throw here to end the read. */
  onRetry?: (error: EpochStreamError) => void;
}

/** Leaves 900 ms to catch up through another node within 3 s of a failure. */
const DEFAULT_IDLE_TIMEOUT_MS = 2_100;
const KEEP_ALIVES_PER_TIMEOUT = 1.5;
/** The wait for a response doubles up to this, which a slow network or an overloaded node may need. */
const MAX_RESPONSE_TIMEOUT_MS = 16_000;
const MAX_KEEP_ALIVE_MS = 300_000;
const READ_GRACE_MS = 50;
const MIN_IDLE_TIMEOUT_MS = 300;
const MAX_IDLE_TIMEOUT_MS = 900_000;

export async function* readEvents<T>(
  pool: NodePool,
  streams: readonly string[],
  options: ReadOptions,
): AsyncGenerator<StreamEvent<T>, void> {
  const { idleTimeoutMs = DEFAULT_IDLE_TIMEOUT_MS, signal } = options;
  const query = createEventsQuery(streams, options, idleTimeoutMs);
  const openStreams = new Set(streams);
  let error: EpochStreamError | undefined;
  let failureCount = 0;
  let failedUrl: string | undefined;
  for (;;) {
    signal?.throwIfAborted();
    let target: Target | undefined;
    try {
      target = await pool.getTarget(signal);
      signal?.throwIfAborted();
      const headers = createHeaders(target, { Accept: "text/event-stream" });
      const responseTimeoutMs = getResponseTimeoutMs(idleTimeoutMs, failureCount, target.url === failedUrl);
      const url = `${target.url}/v1/events?${query}`;
      let lastEventType: string | undefined;
      for await (const fields of fetchEvents(url, headers, { responseTimeoutMs, idleTimeoutMs }, signal)) {
        signal?.throwIfAborted();
        if (fields === "no-content") {
          return;
        }
        if (fields.event === "failure") {
          throw new EpochStreamError(JSON.parse(fields.data!) as Problem);
        }
        pool.handleSuccess();
        error = undefined;
        lastEventType = fields.event;
        if (fields.id !== undefined) {
          query.set("lastEventId", fields.id);
        }
        // A response's initial id is not progress: a node that fails after sending it needs backoff.
        if (fields.id === undefined || (fields.data !== undefined && fields.event !== "reset")) {
          failureCount = 0;
        }
        if (fields.data !== undefined) {
          const data = parseJson(fields.data, options.parseNumber) as object;
          const event = { ...data, type: fields.event, id: fields.id } as StreamEvent<T>;
          yield event;
          if (event.type === "end" && openStreams.delete(event.stream) && openStreams.size === 0) {
            return;
          }
        }
      }
      // After an end marker, the other streams may have ended before `lastEventId`. A resume confirms it.
      if (lastEventType !== "end") {
        throw createUnavailableError(`the response from ${target.url} ended before the end marker`);
      }
    } catch (cause) {
      signal?.throwIfAborted();
      error = pool.handleFailure(target, cause, error);
      failedUrl = error.problem.status === 401 ? undefined : target?.url;
      options.onRetry?.(error);
      await waitForBackoff(failureCount++, signal);
    }
  }
}

/** The first retry of the same URL is brief, because a proxy may route it to the same silent node. */
function getResponseTimeoutMs(idleTimeoutMs: number, failureCount: number, isSameUrl: boolean): number {
  const doublingCount = failureCount === 0 ? 0 : failureCount - (isSameUrl ? 3 : 1);
  return Math.min(idleTimeoutMs * 2 ** doublingCount, Math.max(idleTimeoutMs, MAX_RESPONSE_TIMEOUT_MS));
}

function createEventsQuery(
  streams: readonly string[],
  options: ReadOptions,
  idleTimeoutMs: number,
): URLSearchParams {
  if (!(idleTimeoutMs >= MIN_IDLE_TIMEOUT_MS && idleTimeoutMs <= MAX_IDLE_TIMEOUT_MS)) {
    throw new RangeError(
      `idleTimeoutMs is ${idleTimeoutMs}, but must be from ${MIN_IDLE_TIMEOUT_MS} to ${MAX_IDLE_TIMEOUT_MS}`,
    );
  }
  const query = createQuery(options, ["view", "offset", "last", "lastEventId", "caughtUp"]);
  streams.forEach((stream) => query.append("stream", stream));
  query.set(
    "keepAliveMs",
    String(Math.min(MAX_KEEP_ALIVE_MS, Math.floor(idleTimeoutMs / KEEP_ALIVES_PER_TIMEOUT))),
  );
  return query;
}

/** Yields the events of one response, or `no-content` for status 204, which means that all streams ended. */
async function* fetchEvents(
  url: string,
  headers: Headers,
  { responseTimeoutMs, idleTimeoutMs }: { responseTimeoutMs: number; idleTimeoutMs: number },
  signal: AbortSignal | undefined,
): AsyncGenerator<EventFields | "no-content"> {
  const controller = new AbortController();
  const abortRequest = () => controller.abort();
  // The timer runs only during network waits, so a slow consumer does not cause a reconnect.
  const awaitWithTimeout = <Result>(promise: Promise<Result>, timeoutMs = idleTimeoutMs) => {
    const failRequest = () =>
      controller.abort(createUnavailableError(`${new URL(url).origin} sent nothing for ${timeoutMs} ms`));
    // If this thread was blocked, the second timer lets it read the bytes that arrived meanwhile.
    let timer = setTimeout(() => (timer = setTimeout(failRequest, READ_GRACE_MS)), timeoutMs - READ_GRACE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  signal?.addEventListener("abort", abortRequest);
  try {
    const response = await awaitWithTimeout(
      fetch(url, { headers, signal: controller.signal }),
      responseTimeoutMs,
    );
    if (response.status === 204) {
      yield "no-content";
      return;
    }
    if (!response.ok || !response.headers.get("Content-Type")?.startsWith("text/event-stream")) {
      throw await awaitWithTimeout(readResponseError(response));
    }
    const body = response.body!.getReader();
    const parser = new EventParser();
    for (;;) {
      const chunk = await awaitWithTimeout(body.read());
      if (chunk.done) {
        return;
      }
      yield* parser.parseChunk(chunk.value);
    }
  } finally {
    signal?.removeEventListener("abort", abortRequest);
    abortRequest();
  }
}
