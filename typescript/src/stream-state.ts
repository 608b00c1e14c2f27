import { EpochStreamError } from "./error.js";
import { type AttemptId, type CommittedAttempt, getAttemptKey, type StreamEvent } from "./events.js";
import { getPageIncarnation, type HistoryPage } from "./history-page.js";
import { findIncarnation } from "./read-position.js";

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
  /** The attempt of each committed record. Neighbors are one attempt exactly if their keys are equal. */
  #committedAttempts: { attempt: CommittedAttempt; key: string }[] = [];
  /** What the `superseded` events have discarded, which an earlier page may still contain. */
  readonly #discardedRanges: [from: number, to: number][] = [];
  readonly #attemptsByRecords = new WeakMap<T[], AttemptId>();
  /** The incarnation to which the offsets refer. */
  #incarnation: number | undefined;

  /** Returns the committed records, followed by the provisional ones. */
  getRecords(): T[] {
    return this.committed.concat(...this.provisional.values());
  }

  /** Like `getRecords`, grouped by attempt, so that a page can show each source's records apart. */
  getAttempts(): (CommittedAttempt & { isCommitted: boolean; records: T[] })[] {
    const attempts: (CommittedAttempt & { isCommitted: boolean; records: T[] })[] = [];
    this.#committedAttempts.forEach(({ attempt, key }, index) => {
      if (key !== this.#committedAttempts[index - 1]?.key) {
        attempts.push({ ...attempt, isCommitted: true, records: [] });
      }
      attempts.at(-1)!.records.push(this.committed[index]!);
    });
    for (const records of this.provisional.values()) {
      attempts.push({ ...this.#attemptsByRecords.get(records)!, isCommitted: false, records: [...records] });
    }
    return attempts;
  }

  /** Puts the records of a page of `readHistory` before the committed ones, unless it is of another incarnation. */
  prependHistory(page: HistoryPage<T>): void {
    const earlier = new StreamState<T>();
    page.events.forEach((event) => earlier.applyEvent(event));
    earlier.#discardRecords([...this.#discardedRanges, [this.#offsets[0] ?? Infinity, Infinity]]);
    const incarnation = getPageIncarnation(page);
    if (earlier.committed.length > 0 && incarnation !== (this.#incarnation ??= incarnation)) {
      throw new EpochStreamError({
        status: 410,
        code: "STREAM_REPLACED",
        detail: `the page has incarnation ${incarnation}, but the state has ${this.#incarnation}; pass a page's startOffset as before, or read the generation by its full name`,
      });
    }
    this.#discardedRanges.push(...earlier.#discardedRanges);
    this.#offsets = earlier.#offsets.concat(this.#offsets);
    this.#committedAttempts = earlier.#committedAttempts.concat(this.#committedAttempts);
    earlier.committed.concat(this.committed.splice(0)).forEach((record) => this.committed.push(record));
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
        this.#incarnation = this.#offsets.length === 0 ? findIncarnation(event) : this.#incarnation;
        const { producer, epoch, committedAtMs } = event;
        const attempt = { producer, epoch, ...(committedAtMs !== undefined && { committedAtMs }) };
        const key = JSON.stringify([getAttemptKey(event), committedAtMs, event.generation]);
        event.records.forEach((record, index) => {
          this.committed.push(record);
          this.#offsets.push(event.offset + index);
          this.#committedAttempts.push({ attempt, key });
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
      case "superseded": {
        const ranges = event.discarded ?? [[0, Infinity]];
        this.provisional.clear();
        this.#discardedRanges.push(...ranges);
        this.#discardRecords(ranges);
        break;
      }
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
