import type { EpochStreamClient } from "../client.js";
import { getAttemptKey, type StreamEvent } from "../events.js";
import type { ReadOptions } from "../reader.js";
import type { Chunk } from "./chunks.js";

type RecordsEvent = Extract<StreamEvent<Chunk>, { type: "records" }>;

/**
 * Joins the `records` events of a large attempt from a tool call to the end of its step. Only the
 * step's end shows whether the page may run the call, or whether a stop has ended it. While the
 * read catches up, it also joins all later records, since other attempts can commit before the workflow's `abort`.
 */
export async function* joinToolCallPages(
  client: EpochStreamClient,
  stream: string,
  options: ReadOptions,
): AsyncGenerator<StreamEvent<Chunk>, void> {
  // While false, another event is certain: each connection sends `caught-up` or `end`.
  let isCaughtUp = false;
  const reader = openEventReader(client, stream, {
    ...options,
    caughtUp: true,
    onRetry(error) {
      isCaughtUp = false;
      options.onRetry?.(error);
    },
  });
  let held: RecordsEvent | undefined;
  let nextEvent: Promise<StreamEvent<Chunk> | undefined> | undefined;
  try {
    for (let event: StreamEvent<Chunk> | undefined; (event = await (nextEvent ?? reader.readEvent()));) {
      nextEvent = undefined;
      if (held !== undefined && event.type !== "reset") {
        if (event.type === "records" && getAttemptKey(event) === getAttemptKey(held)) {
          event = { ...event, offset: held.offset, records: held.records.concat(event.records) };
        } else if (event.type === "records" && event.records[0]?.type === "abort") {
          yield { ...held, records: [...held.records, event.records[0]] };
          event = { ...event, offset: event.offset + 1, records: event.records.slice(1) };
        } else if (event.type === "records" && !isCaughtUp) {
          // The joined event has the later attempt's key, so this one ends the preview of `held`.
          yield { ...held, records: [] };
          event = { ...event, offset: held.offset, records: held.records.concat(event.records) };
        } else {
          yield held;
        }
        held = undefined;
      }
      if (event.type === "caught-up") {
        isCaughtUp = true;
        continue;
      }
      if (event.type === "records" && !isCaughtUp) {
        held = event.records.some(({ type }) => type === "tool-input-available") ? event : undefined;
      } else if (event.type === "records" && endsInStepWithCall(event.records)) {
        nextEvent = reader.readEvent();
        held = (await hasLaterEvent(client, event, nextEvent, options)) ? event : undefined;
      }
      if (held !== event) {
        yield event;
      }
    }
  } finally {
    reader.close();
  }
}

function endsInStepWithCall(chunks: Chunk[]): boolean {
  const last = chunks.findLast(({ type }) => /^(tool-input-available|finish-step|finish|abort)$/.test(type));
  return last?.type === "tool-input-available";
}

/**
 * Returns whether `nextEvent` has arrived or is certain to. Holding a call otherwise could stall an answer
 * that waits for the page's result. A page's proxy may forward no path other than `/v1/events`.
 */
async function hasLaterEvent(
  client: EpochStreamClient,
  { stream, offset, records }: RecordsEvent,
  nextEvent: Promise<unknown>,
  options: ReadOptions,
): Promise<boolean> {
  const tailReader = openEventReader(client, stream, {
    ...options,
    view: "committed",
    offset: "now",
    caughtUp: true,
  });
  try {
    return await Promise.race([
      nextEvent.then(() => true),
      tailReader
        .readEvent()
        .then((tail) => tail?.type !== "caught-up" || tail.offset > offset + records.length),
    ]);
  } finally {
    tailReader.close();
  }
}

/** Unlike a generator's `return`, `close` also ends a pending `readEvent`. */
function openEventReader(client: EpochStreamClient, stream: string, { signal, ...options }: ReadOptions) {
  signal?.throwIfAborted();
  const controller = new AbortController();
  const abortRead = () => controller.abort(signal?.reason);
  signal?.addEventListener("abort", abortRead);
  const events = client.readEvents<Chunk>(stream, { ...options, signal: controller.signal });
  return {
    readEvent: async () => (await events.next()).value ?? undefined,
    close() {
      signal?.removeEventListener("abort", abortRead);
      abortRead();
    },
  };
}
