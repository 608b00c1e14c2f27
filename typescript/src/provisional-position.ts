import { type AttemptId, getAttemptKey, type StreamEvent } from "./events.js";

type HeldAttempt = AttemptId & { recordCount: number; rollbackCount?: number };

/** How many provisional records of each attempt a read has yielded, so that a resume sends none of them again. */
export class ProvisionalPosition {
  readonly #attemptsByStream = new Map<string, Map<string, HeldAttempt>>();
  /** The streams of which the caller may hold records from an earlier read. */
  readonly #unknownStreams: Set<string>;

  constructor(resumedStreams: readonly string[]) {
    this.#unknownStreams = new Set(resumedStreams);
  }

  applyEvent(event: StreamEvent): void {
    switch (event.type) {
      case "provisional": {
        const { stream, producer, epoch } = event;
        const attempts = this.#attemptsByStream.get(stream) ?? new Map<string, HeldAttempt>();
        attempts.set(getAttemptKey(event), {
          producer,
          epoch,
          recordCount: event.sequence + event.records.length,
          rollbackCount: event.rollbackCount,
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
      case "superseded":
      case "failure":
      case "end":
        this.#attemptsByStream.delete(event.stream);
        this.#unknownStreams.delete(event.stream);
        break;
    }
  }

  /** Returns undefined if the caller may hold other records of `stream`. */
  listAttempts(stream: string): HeldAttempt[] | undefined {
    return this.#unknownStreams.has(stream)
      ? undefined
      : [...(this.#attemptsByStream.get(stream)?.values() ?? [])];
  }
}
