import { serializeRecord } from "./json.js";

/** Ascending ranges of sequences: the start and the exclusive end of each. */
export type SequenceBounds = number[];

/** The attempt that savepoints write to. Each record and each rollback takes its `nextSequence`. */
export interface SavepointTarget {
  readonly nextSequence: number;
  appendJson(json: string): Promise<void>;
  rollBackSequences(sequences: SequenceBounds): Promise<void>;
}

/**
 * A part of an attempt's records that can be withdrawn by itself. The records of several savepoints may
 * interleave. One that is kept needs no cleanup.
 */
export class Savepoint<T = unknown> {
  /** @internal */
  readonly parent: Savepoint<T> | undefined;
  /** @internal Whether anything was written in it, even if that is withdrawn or discarded. */
  hasWrites = false;
  readonly #target: SavepointTarget;
  /** Whether a write after the rollback is discarded, instead of being an error. */
  readonly #isLenient: boolean;
  #ranges: [start: number, end: number][] = [];
  #children: Savepoint<T>[] = [];
  #isRolledBack = false;

  /** @internal */
  constructor(target: SavepointTarget, parent?: Savepoint<T>, isLenient = false) {
    this.#target = target;
    this.parent = parent;
    this.#isLenient = isLenient || (parent !== undefined && parent.#isLenient);
    if (parent !== undefined) {
      this.#isRolledBack = parent.#isRolledBack;
      this.#checkWritable();
      parent.#children.push(this);
    }
  }

  /** @internal */
  get isRolledBack(): boolean {
    return this.#isRolledBack;
  }

  /** Like `AttemptWriter.append`. It rejects after a rollback of this savepoint or of an enclosing one. */
  async append(record: T): Promise<void> {
    await this.appendJson(serializeRecord(record));
  }

  /** @internal */
  async appendJson(json: string): Promise<void> {
    this.#checkWritable();
    this.#markWritten();
    if (this.#isRolledBack) {
      return;
    }
    const sequence = this.#target.nextSequence;
    const result = this.#target.appendJson(json);
    if (this.#target.nextSequence > sequence) {
      const start = this.#ranges.at(-1)?.[1] === sequence ? this.#ranges.pop()![0] : sequence;
      this.#ranges.push([start, sequence + 1]);
    }
    await result;
  }

  /** Returns a nested savepoint, whose records a rollback of this one also withdraws. */
  createSavepoint(): Savepoint<T> {
    return new Savepoint(this.#target, this);
  }

  /** Withdraws the records. It is queued like an append, and a repeated call does nothing. */
  async rollBack(): Promise<void> {
    const sequences = this.listSequences();
    const sequence = this.#target.nextSequence;
    const result = sequences.length > 0 ? this.#target.rollBackSequences(sequences) : undefined;
    if (result === undefined || this.#target.nextSequence > sequence) {
      this.#markRolledBack();
    }
    await result;
  }

  /** @internal Returns what a rollback would withdraw. */
  listSequences(): SequenceBounds {
    const bounds: SequenceBounds = [];
    for (const [start, end] of this.#listRanges().sort(([left], [right]) => left - right)) {
      if (bounds.at(-1) === start) {
        bounds[bounds.length - 1] = end;
      } else {
        bounds.push(start, end);
      }
    }
    return bounds;
  }

  /** @internal Every savepoint is within itself and within `undefined`. */
  isWithin(ancestor: Savepoint<T> | undefined): boolean {
    return this === ancestor || (this.parent?.isWithin(ancestor) ?? ancestor === undefined);
  }

  #listRanges(): [number, number][] {
    return this.#ranges.concat(this.#children.flatMap((child) => child.#listRanges()));
  }

  #markWritten(): void {
    if (!this.hasWrites) {
      this.hasWrites = true;
      if (this.parent !== undefined) {
        this.parent.#markWritten();
      }
    }
  }

  #markRolledBack(): void {
    this.#isRolledBack = true;
    this.#children.forEach((child) => child.#markRolledBack());
    this.#ranges = [];
    this.#children = [];
  }

  #checkWritable(): void {
    if (this.#isRolledBack && !this.#isLenient) {
      throw new Error("cannot write to a savepoint after its rollback");
    }
  }
}

export function* iterateSequences(bounds: SequenceBounds): Generator<number> {
  for (let index = 0; index < bounds.length; index += 2) {
    for (let sequence = bounds[index]!; sequence < bounds[index + 1]!; sequence++) {
      yield sequence;
    }
  }
}
