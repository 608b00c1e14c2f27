import { createUnavailableError, EpochStreamError, type Problem, readResponseError } from "./error.js";
import { type EventFields, EventParser } from "./event-parser.js";
import type { StreamEvent } from "./events.js";
import { createEventsRequest } from "./events-request.js";
import { fetchHedged, type HedgedRequest } from "./hedged-fetch.js";
import { type NumberParser, parseJson } from "./json.js";
import { createHeaders, type NodePool, type Target, waitForBackoff } from "./node-pool.js";
import { ProvisionalPosition } from "./provisional-position.js";
import { ReadPosition } from "./read-position.js";
import {
  createTimeouts,
  getResponseTimeoutMs,
  getRetryLevel,
  HEDGE_DELAYS_MS,
  type ReaderTimeouts,
} from "./reader-timeouts.js";
import { createChunkReader } from "./response-body.js";
import { TextJoiner } from "./text-joiner.js";

export interface ReadOptions {
  /** Default: `committed`. */
  view?: "committed" | "provisional";
  /** An offset token or `now`. Default: the earliest retained record. */
  offset?: string;
  /** Instead of `offset`: starts with the last N committed records of each stream. */
  last?: number;
  /** Instead of `offset`: starts with the first record of each stream's Nth last committed attempt. */
  lastAttempts?: number;
  /** The `id` of an event. It overrides `offset`, `last` and `lastAttempts` for the streams that the earlier read had too. */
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
const FINAL_EVENTS = new Set<string | undefined>(["end", "failure"]);
const PREAMBLE_EVENTS = new Set<string | undefined>(["start", "reset", "generation"]);

export async function* readEvents<T>(
  pool: NodePool,
  names: string | readonly string[],
  options: ReadOptions,
): AsyncGenerator<StreamEvent<T>, void> {
  const streams = [names].flat();
  const { signal } = options;
  // A URL would carry U+FFFD instead, which names another stream.
  const malformedName = streams.find((stream) => /\p{Surrogate}/u.test(stream));
  if (malformedName !== undefined) {
    throw new TypeError(`the stream name ${JSON.stringify(malformedName)} has an unpaired surrogate`);
  }
  const timeouts = createTimeouts(options.idleTimeoutMs);
  const position = new ReadPosition(streams, typeof names !== "string", options.lastEventId);
  const provisional =
    options.view === "provisional" ? new ProvisionalPosition(options.lastEventId ? streams : []) : undefined;
  const textJoiner = new TextJoiner();
  const openStreams = new Set(streams);
  /** Each requested name, with each successor that it has led to. */
  const followedForks = new Set<string>();
  const onlyStream = openStreams.size === 1 ? streams[0] : undefined;
  let streamFailure: EpochStreamError | undefined;
  let error: EpochStreamError | undefined;
  let failureCount = 0;
  let failedUrl: string | undefined;
  /** The node that a `move` event has named, which replaces the pool's until it fails. */
  let movedUrl: string | undefined;
  connections: for (;;) {
    let isParsing = false;
    signal?.throwIfAborted();
    let target: Target | undefined;
    try {
      target = await pool.getTarget(signal);
      signal?.throwIfAborted();
      target.url = movedUrl ?? target.url;
      const headers = createHeaders(target, { Accept: "text/event-stream" });
      const retryLevel = getRetryLevel(failureCount, pool.urlCount);
      const responseTimeoutMs = getResponseTimeoutMs(
        timeouts.idleTimeoutMs,
        retryLevel,
        target.url === failedUrl,
      );
      const hedge = { hedgeUrl: pool.getOtherUrl(target.url), hedgeDelayMs: HEDGE_DELAYS_MS[retryLevel] };
      const request = {
        target,
        ...hedge,
        ...createEventsRequest(position, provisional, options, timeouts, pool.acceptsMoves),
        headers,
      };
      let lastEventType: string | undefined;
      for await (const fields of fetchEvents(request, { ...timeouts, responseTimeoutMs }, signal)) {
        signal?.throwIfAborted();
        if (fields === "no-content") {
          break connections;
        }
        // Only the failure of one stream among several has an id, and lets the response continue.
        if (fields.event === "failure" && (onlyStream !== undefined || fields.id === undefined)) {
          throw new EpochStreamError(JSON.parse(fields.data!) as Problem);
        }
        pool.handleSuccess(target);
        error = undefined;
        lastEventType = fields.event;
        // A response's initial id is not progress: a node that fails after sending it needs backoff.
        if (fields.id === undefined || (fields.data !== undefined && !PREAMBLE_EVENTS.has(fields.event))) {
          failureCount = 0;
        }
        isParsing = true;
        let data = (fields.data === undefined ? {} : parseJson(fields.data, options.parseNumber)) as {
          stream: string;
        };
        isParsing = false;
        const stream = onlyStream ?? data.stream;
        if (fields.id !== undefined) {
          position.setEventId(stream, fields.id);
        }
        if (fields.data === undefined || fields.event === "start") {
          continue;
        }

        if (fields.event === "move") {
          movedUrl = pool.resolveMove((data as { url?: string | null }).url) ?? target.url;
          continue connections;
        }

        let event = { ...data, stream, type: fields.event } as StreamEvent<T>;
        if (event.type === "end" && event.reason === "superseded" && event.next !== undefined) {
          const fork = JSON.stringify([stream, event.next]);
          if (followedForks.has(fork)) {
            const detail = `the successors of stream ${JSON.stringify(stream)} form a cycle`;
            data = { status: 409, code: "STREAM_CONFLICT", detail, stream } as typeof data;
            event = { ...data, type: "failure" } as StreamEvent<T>;
            if (onlyStream !== undefined) {
              throw new EpochStreamError(data as object as Problem);
            }
          } else {
            followedForks.add(fork);
            position.setPosition({ name: stream, next: event.next });
            event = { type: "superseded", stream, id: "", offset: event.offset, next: event.next };
          }
        }
        position.assignId(event);
        textJoiner.joinText(event);
        provisional?.applyEvent(event);
        yield event;
        if (event.type === "failure") {
          streamFailure ??= new EpochStreamError(data as object as Problem);
        }
        if (event.type === "superseded" && fields.event === "end") {
          continue connections;
        }
        if (FINAL_EVENTS.has(event.type) && openStreams.delete(stream) && openStreams.size === 0) {
          break connections;
        }
      }
      // After an end marker, the other streams may have ended before `lastEventId`. A resume confirms it.
      if (!FINAL_EVENTS.has(lastEventType)) {
        throw createUnavailableError(`the response from ${target.url} ended before the end marker`);
      }
    } catch (cause) {
      signal?.throwIfAborted();
      // A resume would skip the event, and a resend would fail again.
      if (isParsing) {
        throw cause;
      }
      movedUrl = undefined;
      error = pool.handleFailure(target, cause, error);
      failedUrl = error.problem.status === 401 ? undefined : target?.url;
      options.onRetry?.(error);
      await waitForBackoff(getRetryLevel(failureCount++, pool.urlCount), signal);
    }
  }
  if (streamFailure !== undefined) {
    throw streamFailure;
  }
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
    const readChunk = createChunkReader(response, controller.signal);
    const parser = new EventParser();
    let timeoutMs = idleTimeoutMs;
    for (;;) {
      const chunk = await awaitWithTimeout(readChunk(), timeoutMs);
      if (chunk === undefined) {
        return;
      }
      for (const fields of parser.parseChunk(chunk)) {
        timeoutMs = fields.event === "provisional" ? activeTimeoutMs : idleTimeoutMs;
        yield fields;
      }
    }
  } finally {
    signal?.removeEventListener("abort", abortRequest);
    abortRequest();
  }
}
