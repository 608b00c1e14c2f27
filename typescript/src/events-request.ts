import { createQuery } from "./node-pool.js";
import type { ProvisionalPosition } from "./provisional-position.js";
import type { ReadPosition } from "./read-position.js";
import type { ReadOptions } from "./reader.js";
import type { ReaderTimeouts } from "./reader-timeouts.js";

/** Proxies limit the length of a URL. A resume without the provisional position starts with a `reset` event. */
const MAX_PROVISIONAL_LENGTH = 4096;

/** Returns a GET for one stream. For several it returns a POST, in which each has its own ids and failures. */
export function createEventsRequest(
  position: ReadPosition,
  provisional: ProvisionalPosition | undefined,
  options: ReadOptions,
  timeouts: ReaderTimeouts,
  isMovable: boolean,
): { path: string; body?: string } {
  const query = createQuery(options, ["view", "offset", "last", "lastAttempts", "caughtUp", "conversation"]);
  const streams = position.listPositions().map(({ name, eventId, next }) => ({
    stream: next ?? name,
    name: next && name,
    lastEventId: eventId,
    // The start options belong to the superseded stream, and so do the earlier pages of `readHistory`.
    offset: next && "-1",
    provisional: eventId === undefined ? undefined : provisional?.listAttempts(name),
  }));
  if (streams.length === 1) {
    const { stream, lastEventId, offset, provisional: attempts } = streams[0]!;
    const json = attempts && JSON.stringify(attempts.map((attempt) => ({ stream, ...attempt })));
    const fits = json !== undefined && encodeURIComponent(json).length <= MAX_PROVISIONAL_LENGTH;
    const parameters = {
      stream,
      lastEventId,
      offset,
      movable: isMovable ? "true" : undefined,
      provisional: fits ? json : undefined,
    };
    if (offset !== undefined) {
      query.delete("last");
      query.delete("lastAttempts");
    }
    Object.entries(parameters).forEach(([name, value]) => value !== undefined && query.set(name, value));
  }
  query.set("earlyHeaders", "true");
  query.set("keepAliveMs", String(timeouts.keepAliveMs));
  if (options.view === "provisional") {
    query.set("activeKeepAliveMs", String(timeouts.activeKeepAliveMs));
  }
  const body =
    streams.length === 1 ? undefined : JSON.stringify({ streams, lastEventId: position.sharedEventId });
  return { path: `/v1/events?${query}`, body };
}
