/** Where a read is in one of its streams. */
export interface StreamPosition {
  /** The name that the read requested. */
  readonly name: string;
  /** The node's id of the stream's last event. */
  readonly eventId?: string;
  /** The generation that has superseded the stream, and that `eventId` belongs to. */
  readonly next?: string;
}

/**
 * Where a read is in all its streams. Its id is the node's own for one name without a successor, and otherwise the
 * JSON of the positions, so that a read of another set of streams can resume from it.
 */
export class ReadPosition {
  /** A node's id for exactly this set of streams, which applies until each has its own. */
  readonly sharedEventId: string | undefined;
  readonly #positions: Map<string, StreamPosition>;
  /** Holds the current positions and some earlier ones. An array that an id refers to only grows. */
  #history: StreamPosition[];

  readonly #isSet: boolean;

  /** `isSet` is true for an array of any length, which a later read may extend. */
  constructor(streams: readonly string[], isSet: boolean, lastEventId: string | undefined) {
    this.#isSet = isSet;
    const isComposite = lastEventId?.startsWith("[");
    const stored = new Map(
      isComposite ? parseId(lastEventId!).map((position) => [position.name, position]) : [],
    );
    const nodeId = isComposite || lastEventId === "" ? undefined : lastEventId;
    const isSingle = new Set(streams).size === 1;
    this.sharedEventId = isSingle ? undefined : nodeId;
    this.#positions = new Map(
      streams.map((name) => [name, stored.get(name) ?? { name, eventId: isSingle ? nodeId : undefined }]),
    );
    this.#history = this.listPositions();
  }

  listPositions(): StreamPosition[] {
    return [...this.#positions.values()];
  }

  setEventId(name: string, eventId: string): void {
    const position = this.#positions.get(name);
    if (position !== undefined && position.eventId !== eventId) {
      this.setPosition({ ...position, eventId });
    }
  }

  setPosition(position: StreamPosition): void {
    this.#positions.set(position.name, position);
    if (this.#history.push(position) > 2 * this.#positions.size) {
      this.#history = this.listPositions();
    }
  }

  /** Sets `event.id`. That of many streams is large, so it is computed only when it is read. */
  assignId(event: object): void {
    const history = this.#history;
    const { length } = history;
    const last = history[length - 1]!;
    if (!this.#isSet && last.next === undefined) {
      Object.assign(event, { id: last.eventId });
    } else {
      const get = () =>
        JSON.stringify([
          ...new Map(history.slice(0, length).map((position) => [position.name, position])).values(),
        ]);
      Object.defineProperty(event, "id", { get, enumerable: true, configurable: true });
    }
  }
}

/** Returns the incarnation in which `event` is, unless its id is not a reader's. */
export function findIncarnation({ id, stream }: { id: string; stream: string }): number | undefined {
  const eventId = id?.startsWith("[") ? parseId(id).find(({ name }) => name === stream)?.eventId : id;
  const digits = /^\w+~(\w+)\.[^~]*$/.exec(eventId ?? "")?.[1];
  return digits === undefined ? undefined : parseInt(digits, 36);
}

function parseId(id: string): StreamPosition[] {
  try {
    return (JSON.parse(id) as StreamPosition[]).map(({ name, eventId, next }) => ({ name, eventId, next }));
  } catch (cause) {
    throw new TypeError(`lastEventId ${JSON.stringify(id)} is not an event's id`, { cause });
  }
}
