// What a WebSocket message and a request to /v1/attempts/batch have in common.
import { EpochStreamError, type Problem } from "./error.js";

/** The node's limit. */
const MAX_OPERATIONS_PER_BATCH = 1000;

export interface Waiter<Value> {
  resolve: (value: Value) => void;
  reject: (error: unknown) => void;
}

/** An operation's result has its `index`. */
export interface ResultLine {
  index?: number;
  status?: number;
}

/** Collects operations until their batch is full, or until `scheduleSend` calls back. */
export class OperationBatcher<Operation> {
  readonly #maxBytes: number;
  readonly #scheduleSend: (send: () => void) => void;
  readonly #sendBatch: (operations: Operation[]) => void;
  #operations: Operation[] = [];
  #sizeBytes = 0;
  lastSendMs = performance.now();

  constructor(
    maxBytes: number,
    scheduleSend: (send: () => void) => void,
    sendBatch: (operations: Operation[]) => void,
  ) {
    this.#maxBytes = maxBytes;
    this.#scheduleSend = scheduleSend;
    this.#sendBatch = sendBatch;
  }

  get isEmpty(): boolean {
    return this.#operations.length === 0;
  }

  addOperation(operation: Operation, sizeBytes: number): void {
    if (
      this.#sizeBytes + sizeBytes >= this.#maxBytes ||
      this.#operations.length === MAX_OPERATIONS_PER_BATCH
    ) {
      this.#sendOperations();
    }
    // One byte separates two operations.
    this.#sizeBytes += sizeBytes + 1;
    if (this.#operations.push(operation) === 1) {
      this.#scheduleSend(() => this.#sendOperations());
    }
  }

  #sendOperations(): void {
    const operations = this.#operations;
    this.#operations = [];
    this.#sizeBytes = 0;
    if (operations.length > 0) {
      this.lastSendMs = performance.now();
      this.#sendBatch(operations);
    }
  }
}

/** Parses one JSON object per line. */
export function parseLines<Line extends ResultLine>(text: string): Line[] {
  return JSON.parse(`[${text.trimEnd().replaceAll("\n", ",")}]`) as Line[];
}

/** Removes the waiter with the result's `index`, and settles it with the reply or the refusal. */
export function settleOperation(
  waiters: Map<number, Waiter<object>>,
  { index, ...result }: ResultLine,
): void {
  const waiter = waiters.get(index!);
  waiters.delete(index!);
  const { status, ...reply } = result;
  return status === 200 ? waiter?.resolve(reply) : waiter?.reject(new EpochStreamError(result as Problem));
}
