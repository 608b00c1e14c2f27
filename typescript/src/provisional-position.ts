import { type AttemptId, getAttemptKey, type StreamEvent } from "./events.js";

/** Proxies limit the length of a URL. A resume without the position starts with a `reset` event. */
const MAX_ENCODED_LENGTH = 4096;

/** How many provisional records of each attempt a read has yielded, so that a resume sends none of them again. */
export class ProvisionalPosition {
  readonly #attemptsByStream = new Map<string, Map<string, AttemptId & { recordCount: number }>>();
  /** The streams of which the caller may hold records from an earlier read. */
  readonly #unknownStreams: Set<string>;

  constructor(resumedStreams: readonly string[]) {
    this.#unknownStreams = new Set(resumedStreams);
  }

  applyEvent(event: StreamEvent): void {
    switch (event.type) {
      case "provisional": {
        const { stream, producer, epoch } = event;
        const attempts =
          this.#attemptsByStream.get(stream) ?? new Map<string, AttemptId & { recordCount: number }>();
        attempts.set(getAttemptKey(event), {
          producer,
          epoch,
          recordCount: event.sequence + event.records.length,
        });
        this.#attemptsByStream.set(stream, attempts);
        break;
      }
      case "records":
      case "commit":
      case "withdraw":
        this.#attemptsByStream.get(event.stream)?.delete(getAttemptKey(event));
        break;
      case "reset":
      case "end":
        this.#attemptsByStream.delete(event.stream);
        this.#unknownStreams.delete(event.stream);
        break;
    }
  }

  /** Sets or removes the parameter `provisional` of `query`. */
  updateQuery(query: URLSearchParams): void {
    const json = JSON.stringify(
      [...this.#attemptsByStream].flatMap(([stream, attempts]) =>
        [...attempts.values()].map((attempt) => ({ stream, ...attempt })),
      ),
    );
    if (this.#unknownStreams.size === 0 && encodeURIComponent(json).length <= MAX_ENCODED_LENGTH) {
      query.set("provisional", json);
    } else {
      query.delete("provisional");
    }
  }
}
