/** The fields of one server-sent event. The first of a response has only an `id`. */
export type EventFields = Partial<Record<"event" | "data" | "id", string>>;

/**
 * Parses the subset of server-sent events that nodes write: line feeds and one `data` line per event.
 * `eventsource-parser` 3 drops an id without data, which is the first resume point of a read.
 */
export class EventParser {
  readonly #decoder = new TextDecoder();
  #partialLine = "";
  #fields: EventFields = {};

  /** Yields the events that `bytes` completes. An event that a disconnect truncates is never yielded. */
  *parseChunk(bytes: Uint8Array): Generator<EventFields> {
    const lines = this.#decoder.decode(bytes, { stream: true }).split("\n");
    lines[0] = this.#partialLine + lines[0];
    this.#partialLine = lines.pop()!;
    for (const line of lines) {
      const name = (["event", "data", "id"] as const).find((field) => line.startsWith(`${field}: `));
      if (name !== undefined) {
        this.#fields[name] = line.slice(name.length + 2);
      } else if (line === "") {
        yield this.#fields;
        this.#fields = {};
      }
    }
  }
}
