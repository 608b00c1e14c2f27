import { createUnavailableError, EpochStreamError, type Problem, readResponseError } from "./error.js";
import { type EventFields, EventParser } from "./event-parser.js";
import type { StreamEvent } from "./events.js";
import { type NumberParser, parseJson } from "./json.js";
import { createHeaders, type NodePool, waitForBackoff } from "./node-pool.js";

export interface ReadOptions {
  /** Default: `committed`. */
  view?: "committed" | "provisional";
  /** An offset token or `now`. Default: the earliest retained record. */
  offset?: string;
  /** The `id` of an event from a read of the same streams. It overrides `offset`. */
  lastEventId?: string;
  /** Adds a `caught-up` event for each stream on each connection. */
  caughtUp?: boolean;
  /** The time without any byte after which the reader reconnects. At least 300; default: 15,000. */
  idleTimeoutMs?: number;
  /** Converts a number whose digits a double would change. Default: a `bigint` for an integer, else a double. */
  parseNumber?: NumberParser;
  /** Ends the read, which then throws the signal's reason. */
  signal?: AbortSignal;
  /** Called before each reconnect. Reconnects never stop by themselves; throw here to end the read. */
  onRetry?: (error: EpochStreamError) => void;
}

const KEEP_ALIVES_PER_TIMEOUT = 3;
const MIN_IDLE_TIMEOUT_MS = 300;
const MAX_IDLE_TIMEOUT_MS = 900_000;

export async function* readEvents<T>(
  pool: NodePool,
  streams: readonly string[],
  options: ReadOptions,
): AsyncGenerator<StreamEvent<T>, void> {
  const { idleTimeoutMs = 15_000, signal } = options;
  const query = createQuery(streams, options, idleTimeoutMs);
  const openStreams = new Set(streams);
  let error: EpochStreamError | undefined;
  let failureCount = 0;
  for (;;) {
    const target = await pool.getTarget();
    const headers = createHeaders(target, { Accept: "text/event-stream" });
    signal?.throwIfAborted();
    try {
      const url = `${target.url}/v1/events?${query}`;
      let lastEventType: string | undefined;
      for await (const fields of fetchEvents(url, headers, idleTimeoutMs, signal)) {
        signal?.throwIfAborted();
        if (fields === "no-content") {
          return;
        }
        if (fields.event === "failure") {
          throw new EpochStreamError(JSON.parse(fields.data!) as Problem);
        }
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
      options.onRetry?.(error);
      await waitForBackoff(failureCount++, signal);
    }
  }
}

function createQuery(
  streams: readonly string[],
  options: ReadOptions,
  idleTimeoutMs: number,
): URLSearchParams {
  if (!(idleTimeoutMs >= MIN_IDLE_TIMEOUT_MS && idleTimeoutMs <= MAX_IDLE_TIMEOUT_MS)) {
    throw new RangeError(
      `idleTimeoutMs is ${idleTimeoutMs}, but must be from ${MIN_IDLE_TIMEOUT_MS} to ${MAX_IDLE_TIMEOUT_MS}`,
    );
  }
  const query = new URLSearchParams(streams.map((stream) => ["stream", stream]));
  query.set("keepAliveMs", String(Math.floor(idleTimeoutMs / KEEP_ALIVES_PER_TIMEOUT)));
  for (const name of ["view", "offset", "lastEventId", "caughtUp"] as const) {
    if (options[name] !== undefined) {
      query.set(name, String(options[name]));
    }
  }
  return query;
}

/** Yields the events of one response, or `no-content` for status 204, which means that all streams ended. */
async function* fetchEvents(
  url: string,
  headers: Headers,
  idleTimeoutMs: number,
  signal: AbortSignal | undefined,
): AsyncGenerator<EventFields | "no-content"> {
  const controller = new AbortController();
  const abortRequest = () => controller.abort();
  // The timer runs only during network waits, so a slow consumer does not cause a reconnect.
  const awaitWithTimeout = <Result>(promise: Promise<Result>) => {
    const timer = setTimeout(() => {
      controller.abort(createUnavailableError(`${new URL(url).origin} sent nothing for ${idleTimeoutMs} ms`));
    }, idleTimeoutMs);
    return promise.finally(() => clearTimeout(timer));
  };
  signal?.addEventListener("abort", abortRequest);
  try {
    const response = await awaitWithTimeout(fetch(url, { headers, signal: controller.signal }));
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
