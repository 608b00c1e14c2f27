import { createUnavailableError, EpochStreamError, type Problem, readResponseError } from "./error.js";
import { type EventFields, EventParser } from "./event-parser.js";
import type { StreamEvent } from "./events.js";
import { fetchHedged, type HedgedRequest } from "./hedged-fetch.js";
import { type NumberParser, parseJson } from "./json.js";
import { createHeaders, createQuery, type NodePool, type Target, waitForBackoff } from "./node-pool.js";
import { ProvisionalPosition } from "./provisional-position.js";
import {
  createTimeouts,
  getResponseTimeoutMs,
  HEDGE_DELAYS_MS,
  type ReaderTimeouts,
} from "./reader-timeouts.js";
import { TextJoiner } from "./text-joiner.js";

export interface ReadOptions {
  /** Default: `committed`. */
  view?: "committed" | "provisional";
  /** An offset token or `now`. Default: the earliest retained record. */
  offset?: string;
  /** Instead of `offset`: starts with the last N committed records of each stream. */
  last?: number;
  /** The `id` of an event from a read of the same streams. It overrides `offset` and `last`. */
  lastEventId?: string;
  /** Reads the commits of all generations of each name, in the committed view and without an end. */
  conversation?: boolean;
  /** Adds a `caught-up` event for each stream on each connection. */
  caughtUp?: boolean;
  /**
   * The time without any byte after which the reader reconnects. At least 300. Default: 2,750, and 1,200
   * to 2,200 directly after a provisional event.
   */
  idleTimeoutMs?: number;
  /** Converts a number whose digits a double would change. Default: a `bigint` for an integer, else a double. */
  parseNumber?: NumberParser;
  /** Ends the read, which then throws the signal's reason. */
  signal?: AbortSignal;
  /** Called before each reconnect. Reconnects never stop by themselves; throw here to end the read. */
  onRetry?: (error: EpochStreamError) => void;
}

const READ_GRACE_MS = 50;
const PREAMBLE_EVENTS = new Set<string | undefined>(["start", "reset", "generation"]);

export async function* readEvents<T>(
  pool: NodePool,
  streams: readonly string[],
  options: ReadOptions,
): AsyncGenerator<StreamEvent<T>, void> {
  const { signal } = options;
  const timeouts = createTimeouts(options.idleTimeoutMs);
  const query = createEventsQuery(streams, options, timeouts);
  const openStreams = new Set(streams);
  const textJoiner = new TextJoiner();
  const position =
    options.view === "provisional" ? new ProvisionalPosition(options.lastEventId ? streams : []) : undefined;
  let error: EpochStreamError | undefined;
  let failureCount = 0;
  let failedUrl: string | undefined;
  for (;;) {
    let isParsing = false;
    signal?.throwIfAborted();
    let target: Target | undefined;
    try {
      target = await pool.getTarget(signal);
      signal?.throwIfAborted();
      const headers = createHeaders(target, { Accept: "text/event-stream" });
      const responseTimeoutMs = getResponseTimeoutMs(
        timeouts.idleTimeoutMs,
        failureCount,
        target.url === failedUrl,
      );
      const hedge = { hedgeUrl: pool.getNextUrl(), hedgeDelayMs: HEDGE_DELAYS_MS[failureCount] };
      if (query.get("lastEventId")) {
        position?.updateQuery(query);
      }
      const request = { target, ...hedge, path: `/v1/events?${query}`, headers };
      let lastEventType: string | undefined;
      for await (const fields of fetchEvents(request, { ...timeouts, responseTimeoutMs }, signal)) {
        signal?.throwIfAborted();
        if (fields === "no-content") {
          return;
        }
        if (fields.event === "failure") {
          throw new EpochStreamError(JSON.parse(fields.data!) as Problem);
        }
        pool.handleSuccess(target);
        error = undefined;
        lastEventType = fields.event;
        if (fields.id !== undefined) {
          query.set("lastEventId", fields.id);
        }
        // A response's initial id is not progress: a node that fails after sending it needs backoff.
        if (fields.id === undefined || (fields.data !== undefined && !PREAMBLE_EVENTS.has(fields.event))) {
          failureCount = 0;
        }
        if (fields.data !== undefined && fields.event !== "start") {
          isParsing = true;
          const data = parseJson(fields.data, options.parseNumber) as object;
          isParsing = false;
          const event = { ...data, type: fields.event, id: fields.id } as StreamEvent<T>;
          textJoiner.joinText(event);
          position?.applyEvent(event);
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
      // A resume would skip the event, and a resend would fail again.
      if (isParsing) {
        throw cause;
      }
      error = pool.handleFailure(target, cause, error);
      failedUrl = error.problem.status === 401 ? undefined : target?.url;
      options.onRetry?.(error);
      await waitForBackoff(failureCount++, signal);
    }
  }
}

function createEventsQuery(
  streams: readonly string[],
  options: ReadOptions,
  timeouts: ReaderTimeouts,
): URLSearchParams {
  const query = createQuery(options, ["view", "offset", "last", "lastEventId", "caughtUp", "conversation"]);
  for (const stream of streams) {
    // A URL would carry U+FFFD instead, which names another stream.
    if (/\p{Surrogate}/u.test(stream)) {
      throw new TypeError(`the stream name ${JSON.stringify(stream)} has an unpaired surrogate`);
    }
    query.append("stream", stream);
  }
  query.set("keepAliveMs", String(timeouts.keepAliveMs));
  if (options.view === "provisional") {
    query.set("activeKeepAliveMs", String(timeouts.activeKeepAliveMs));
  }
  return query;
}

/** Yields the events of one response, or `no-content` for status 204, which means that all streams ended. */
async function* fetchEvents(
  request: HedgedRequest,
  { responseTimeoutMs, idleTimeoutMs, activeTimeoutMs }: ReaderTimeouts & { responseTimeoutMs: number },
  signal: AbortSignal | undefined,
): AsyncGenerator<EventFields | "no-content"> {
  const controller = new AbortController();
  const abortRequest = () => controller.abort();
  // The timer runs only during network waits, so a slow consumer does not cause a reconnect.
  const awaitWithTimeout = <Result>(promise: Promise<Result>, timeoutMs = idleTimeoutMs) => {
    const failRequest = () =>
      controller.abort(
        createUnavailableError(`${new URL(request.target.url).origin} sent nothing for ${timeoutMs} ms`),
      );
    // If this thread was blocked, the second timer lets it read the bytes that arrived meanwhile.
    let timer = setTimeout(() => (timer = setTimeout(failRequest, READ_GRACE_MS)), timeoutMs - READ_GRACE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  signal?.addEventListener("abort", abortRequest);
  try {
    const response = await awaitWithTimeout(fetchHedged(request, controller.signal), responseTimeoutMs);
    if (response.status === 204) {
      yield "no-content";
      return;
    }
    if (!response.ok || !response.headers.get("Content-Type")?.startsWith("text/event-stream")) {
      throw await awaitWithTimeout(readResponseError(response));
    }
    const body = response.body!.getReader();
    const parser = new EventParser();
    let timeoutMs = idleTimeoutMs;
    for (;;) {
      const chunk = await awaitWithTimeout(body.read(), timeoutMs);
      if (chunk.done) {
        return;
      }
      for (const fields of parser.parseChunk(chunk.value)) {
        timeoutMs = fields.event === "provisional" ? activeTimeoutMs : idleTimeoutMs;
        yield fields;
      }
    }
  } finally {
    signal?.removeEventListener("abort", abortRequest);
    abortRequest();
  }
}
