import { type AttemptId, getAttemptKey, type StreamEvent } from "./events.js";

/** The contents of one stream or conversation, built from its events in either view. */
export class StreamState<T = unknown> {
  /** In offset order. It shrinks only at a `superseded` event. */
  readonly committed: T[] = [];
  /** The records of each undecided attempt, in the order of the attempts' first records. */
  readonly provisional = new Map<string, T[]>();
  /** Undefined until the end marker. */
  endReason: string | undefined;
  /** The offset of each committed record. */
  #offsets: number[] = [];
  /** The attempt of each committed record, and of each key of `provisional`. */
  #committedAttempts: AttemptId[] = [];
  readonly #attemptsByRecords = new WeakMap<T[], AttemptId>();

  /** Returns the committed records, followed by the provisional ones. */
  getRecords(): T[] {
    return this.committed.concat(...this.provisional.values());
  }

  /** Like `getRecords`, grouped by attempt, so that a page can show each source's records apart. */
  getAttempts(): (AttemptId & { isCommitted: boolean; records: T[] })[] {
    const attempts: (AttemptId & { isCommitted: boolean; records: T[] })[] = [];
    this.#committedAttempts.forEach((attempt, index) => {
      const previous = this.#committedAttempts[index - 1];
      if (previous !== attempt && (!previous || getAttemptKey(previous) !== getAttemptKey(attempt))) {
        attempts.push({ ...attempt, isCommitted: true, records: [] });
      }
      attempts.at(-1)!.records.push(this.committed[index]!);
    });
    for (const records of this.provisional.values()) {
      attempts.push({ ...this.#attemptsByRecords.get(records)!, isCommitted: false, records: [...records] });
    }
    return attempts;
  }

  applyEvent(event: StreamEvent<T>): void {
    switch (event.type) {
      case "provisional": {
        const key = getAttemptKey(event);
        const records = this.provisional.get(key) ?? [];
        this.provisional.set(key, records);
        this.#attemptsByRecords.set(records, { producer: event.producer, epoch: event.epoch });
        event.records.forEach((record) => records.push(record));
        break;
      }
      case "commit": {
        const records = this.provisional.get(getAttemptKey(event)) ?? [];
        if (records.length !== event.recordCount) {
          throw new Error(
            `commit of ${getAttemptKey(event)} has recordCount ${event.recordCount}, but ${records.length} provisional records were applied`,
          );
        }
        this.applyEvent({ ...event, type: "records", records });
        break;
      }
      case "records": {
        const attempt = { producer: event.producer, epoch: event.epoch };
        event.records.forEach((record, index) => {
          this.committed.push(record);
          this.#offsets.push(event.offset + index);
          this.#committedAttempts.push(attempt);
        });
        this.provisional.delete(getAttemptKey(event));
        break;
      }
      case "withdraw":
        this.provisional.delete(getAttemptKey(event));
        break;
      case "failure":
      case "reset":
        this.provisional.clear();
        break;
      case "superseded":
        this.provisional.clear();
        this.#discardRecords(event.discarded ?? [[0, Infinity]]);
        break;
      case "end":
        this.provisional.clear();
        this.endReason = event.reason;
        break;
    }
  }

  #discardRecords(ranges: [from: number, to: number][]): void {
    const isKept = this.#offsets.map((offset) => !ranges.some(([from, to]) => offset >= from && offset < to));
    this.#offsets = this.#offsets.filter((_, index) => isKept[index]);
    this.#committedAttempts = this.#committedAttempts.filter((_, index) => isKept[index]);
    this.committed.splice(0).forEach((record, index) => isKept[index] && this.committed.push(record));
  }
}
