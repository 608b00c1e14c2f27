// Continues a read in the successors of superseded streams. Each successor has a connection of its own, because
// a node's event id is valid only for one set of streams.
import type { StreamEvent } from "./events.js";
import { GeneratorMerger } from "./generator-merger.js";
import type { ReadOptions } from "./reader.js";

type ReadConnection<T> = (
  streams: readonly string[],
  options: ReadOptions,
) => AsyncGenerator<StreamEvent<T>, void>;

/** Separates a node's event id from the JSON of the successors' positions. */
const ID_SEPARATOR = "|";

/** A read's position: a node's id for the requested streams, and one for each successor. */
class ReadPosition {
  eventId: string | undefined;
  /** By the requested name. `eventId` is absent before the successor's first event. */
  readonly successors: Map<string, { next: string; eventId?: string }>;

  constructor(lastEventId: string | undefined) {
    const [eventId, encodedSuccessors = "[]"] = lastEventId?.split(ID_SEPARATOR) ?? [];
    this.eventId = eventId;
    try {
      this.successors = new Map(JSON.parse(decodeURIComponent(encodedSuccessors)) as []);
    } catch (cause) {
      throw new TypeError(`lastEventId ${JSON.stringify(lastEventId)} is not an event's id`, { cause });
    }
  }

  formatId(): string {
    const suffix =
      this.successors.size === 0 ? [] : [encodeURIComponent(JSON.stringify([...this.successors]))];
    return [this.eventId, ...suffix].join(ID_SEPARATOR);
  }
}

export async function* followGenerations<T>(
  readConnection: ReadConnection<T>,
  streams: readonly string[],
  options: ReadOptions,
): AsyncGenerator<StreamEvent<T>, void> {
  const position = new ReadPosition(options.lastEventId);
  const controller = new AbortController();
  const { signal } = controller;
  const abortConnections = () => controller.abort(options.signal?.reason);
  const connections = new GeneratorMerger<StreamEvent<T>, string | undefined>();
  const readSuccessor = (stream: string) => {
    const { next, eventId: lastEventId } = position.successors.get(stream)!;
    connections.addSource(
      stream,
      readConnection([next], { ...options, offset: undefined, lastEventId, signal }),
    );
  };

  options.signal?.throwIfAborted();
  options.signal?.addEventListener("abort", abortConnections);
  try {
    if (streams.length === 0 || !streams.every((stream) => position.successors.has(stream))) {
      connections.addSource(
        undefined,
        readConnection(streams, { ...options, lastEventId: position.eventId, signal }),
      );
    }
    streams.filter((stream) => position.successors.has(stream)).forEach(readSuccessor);
    for await (const [supersededStream, event] of connections.mergeSources()) {
      const stream = supersededStream ?? event.stream;
      const cursor = supersededStream === undefined ? position : position.successors.get(stream)!;
      cursor.eventId = event.id ?? cursor.eventId;
      if (event.type === "end" && event.reason === "superseded" && event.next !== undefined) {
        position.successors.set(stream, { next: event.next });
        yield { type: "superseded", stream, id: position.formatId(), offset: event.offset, next: event.next };
        readSuccessor(stream);
      } else {
        yield { ...event, stream, id: position.formatId() };
      }
    }
  } finally {
    options.signal?.removeEventListener("abort", abortConnections);
    abortConnections();
  }
}
