import type { ChainStartCache } from "./chain-start-cache.js";
import { EpochStreamError, hasCode } from "./error.js";
import type { Epoch, PreparedAttempt } from "./events.js";
import { getUtf8Length, serializeRecord } from "./json.js";
import { type NodePool, waitForBackoff } from "./node-pool.js";
import { MAX_REQUEST_BYTES } from "./operation-requests.js";
import type { OperationSender } from "./operation-sender.js";
import { waitForResolver } from "./resolver-wait.js";
import { Savepoint, type SequenceBounds } from "./savepoint.js";
import {
  DEFAULT_PRODUCER,
  describeAttempt,
  type Outcome,
  type SeedPolicy,
  StreamAdmin,
  type WriterId,
} from "./stream-admin.js";
import { awaitCallback } from "./timeout.js";

/** The server's limit on the prepared attempts in one reply. */
const MAX_LISTED_ATTEMPTS = 1024;
/** Covers the default limits of a stream, and ends the listing if attempts keep preparing. */
const MAX_LISTING_COUNT = 70;
/** How long a `prepare` queries the attempts of one list before it checks which are still prepared. */
const RELISTING_INTERVAL_MS = 1_000;
/** A shorter `getOutcome` call does not count toward `writeTimeoutMs`, because a list can be long. */
const SLOW_QUERY_THRESHOLD_MS = 1_000;
/** Ends a cycle of streams that name each other as `next`. */
const MAX_REDIRECTS = 64;

export interface AttemptOptions {
  stream: string;
  epoch: Epoch;
  /** When the engine started this attempt, in Unix milliseconds. */
  startedAtMs: number;
  /** Default: `workflow`. */
  producer?: string;
  /** The lower tasks of this run that were pending when this task was scheduled. */
  concurrentTasks?: readonly number[];
  /** The attempt is withdrawn if it is unprepared this long after it opens. Default: one hour. */
  timeoutMs?: number;
  /** Records are JSON values (the default), strings for `text/*`, and otherwise base64 strings. */
  contentType?: string;
  /** Opaque text for `getOutcome` and the resolver, such as a run id. */
  reference?: string;
  /** Default: `none`. The `open` waits up to `writeTimeoutMs` for the seed. */
  seed?: SeedPolicy;
  /**
   * When the engine started the generation's first run. After a restore, it shows whether commits may be lost.
   * Default: the start of an earlier task of the run that this client has opened.
   */
  chainStartedAtMs?: number;
  /** Asks the engine about a predecessor whose commit was lost. Without it, `prepare` waits for a resolver. */
  getOutcome?: (attempt: PreparedAttempt) => Outcome | Promise<Outcome>;
}

/**
 * Writes one attempt. One append request is in flight at a time, and carries the records that
 * accumulated during the previous one. After an append fails, `append`, `flush` and `prepare` reject.
 */
export class AttemptWriter<T = unknown> {
  /** Store `id.writer`, or all of `id`, atomically with the engine's completion. */
  readonly id: WriterId;
  readonly #pool: NodePool;
  readonly #sender: OperationSender;
  readonly #options: AttemptOptions;
  /** The start of each append's JSON text. */
  readonly #appendPrefix: string;
  /** The last batch, as long as it can take more records. */
  #openBatch: { records: string[]; sizeBytes: number } | undefined;
  /** Settles when all batches are acknowledged or one has failed. */
  #lastRequest: Promise<void> = Promise.resolve();
  #unacknowledgedBytes = 0;
  /** The sequences below this one skip the interval: the first, and those that `flush` waits for. */
  #urgentEndSequence = 1;
  /** The next sequence. A rollback counts as a record. */
  #recordCount = 0;
  /** The time that the current `prepare` has waited for slow `getOutcome` calls that decided nothing. */
  #outcomeWaitMs = 0;
  /** The attempts that were prepared when this one opened. */
  #listedAttempts: PreparedAttempt[] = [];
  #state: "open" | "failed" | "sealed" = "open";

  private constructor(pool: NodePool, sender: OperationSender, options: AttemptOptions) {
    this.#pool = pool;
    this.#sender = sender;
    // The caller may change `options` before `prepare` resends the `open`. A spread omits inherited properties.
    const { stream, producer = DEFAULT_PRODUCER, startedAtMs, timeoutMs, contentType, reference } = options;
    const { seed, chainStartedAtMs } = options;
    const fields = { startedAtMs, timeoutMs, contentType, reference, seed, chainStartedAtMs };
    this.#options = { ...options, ...fields, epoch: [...options.epoch] };
    if (options.concurrentTasks) {
      this.#options.concurrentTasks = [...options.concurrentTasks];
    }
    if (options.getOutcome) {
      this.#options.getOutcome = options.getOutcome.bind(options);
    }
    // Browsers have crypto.randomUUID only in secure contexts.
    const writer = crypto.getRandomValues(new Uint32Array(4)).join("-");
    this.id = { stream, producer, epoch: this.#options.epoch, writer };
    const appendFields = { op: "append", ...this.id, contentType: contentType ?? "application/json" };
    this.#appendPrefix = JSON.stringify(appendFields).slice(0, -1);
  }

  static async openAttempt<T>(
    pool: NodePool,
    sender: OperationSender,
    chainStarts: ChainStartCache,
    options: AttemptOptions,
  ): Promise<AttemptWriter<T>> {
    let writer = new AttemptWriter<T>(pool, sender, options);
    writer.#options.chainStartedAtMs ??= chainStarts.findDefault(writer.id, writer.#options.startedAtMs);
    for (let redirectCount = 0; ; redirectCount++) {
      try {
        writer.#listedAttempts = await waitForResolver("NOT_SEEDED", pool.writeTimeoutMs, () =>
          writer.#sendOpen(),
        );
        return writer;
      } catch (error) {
        if (!hasCode(error, "SUPERSEDED") || !error.problem.next || redirectCount === MAX_REDIRECTS) {
          throw error;
        }
        chainStarts.removeEntry(writer.id);
        const [ownRun, task, attempt] = writer.id.epoch;
        const { next: stream, producer = writer.id.producer, run = ownRun } = error.problem;
        const successor = { stream, producer, epoch: [run, task, attempt] as const, seed: undefined };
        writer = new AttemptWriter<T>(pool, sender, { ...writer.#options, ...successor });
      }
    }
  }

  /** Queues a copy of `record`. Resolves at once unless the queue is full; `flush` waits for durability. */
  async append(record: T): Promise<void> {
    await this.appendJson(serializeRecord(record));
  }

  /** @internal Queues a result of `serializeRecord`. */
  async appendJson(json: string): Promise<void> {
    if (this.#state === "failed") {
      return this.flush();
    }
    if (this.#state === "sealed") {
      throw new Error(`append to ${this.id.stream} after prepare or abort`);
    }
    const sizeBytes = getUtf8Length(json) + ",".length;
    if (this.#openBatch === undefined || this.#openBatch.sizeBytes + sizeBytes > MAX_REQUEST_BYTES) {
      this.#openBatch = this.#scheduleBatch();
    }
    this.#openBatch.records.push(json);
    this.#openBatch.sizeBytes += sizeBytes;
    this.#unacknowledgedBytes += sizeBytes;
    this.#recordCount++;
    if (this.#unacknowledgedBytes > 2 * MAX_REQUEST_BYTES) {
      await this.flush();
    }
  }

  /** Returns a savepoint, whose records can be withdrawn until `prepare`. */
  createSavepoint(): Savepoint<T> {
    return new Savepoint(this);
  }

  /** @internal */
  get nextSequence(): number {
    return this.#recordCount;
  }

  /** @internal */
  async rollBackSequences(sequences: SequenceBounds): Promise<void> {
    if (this.#state === "failed") {
      return this.flush();
    }
    if (this.#state === "sealed") {
      throw new Error(`rollback in ${this.id.stream} after prepare or abort`);
    }
    const sequence = this.#recordCount++;
    this.#openBatch = undefined;
    this.#queueRequest(() => this.#sendOperation("rollback", { sequence, sequences }));
  }

  /** Resolves once the cluster has acknowledged all appended records. */
  flush(): Promise<void> {
    if (this.#unacknowledgedBytes > 0) {
      this.#urgentEndSequence = this.#recordCount;
      this.#sender.endInterval();
    }
    return this.#lastRequest;
  }

  /**
   * Seals the attempt. Report completion to the engine only after this resolves.
   * With `close`, the commit also closes the stream. With `ordered`, a resolver instead of `getOutcome`
   * decides the prepared attempts, of all producers, that may precede this one.
   */
  async prepare({ close = false, ordered = false } = {}): Promise<void> {
    this.#state = "sealed";
    this.#outcomeWaitMs = 0;
    await this.flush();
    if (ordered) {
      const fields = { recordCount: this.#recordCount, close, ordered };
      return waitForResolver("IN_DOUBT", this.#pool.writeTimeoutMs, async () => {
        await this.#sendOperation("prepare", fields);
      });
    }
    // The store orders only one producer's tasks, so a parent's reaction could precede its child's output.
    await this.#resolveOtherProducers();
    const deadlineMs = performance.now() + this.#pool.writeTimeoutMs;
    for (let failureCount = 0; ; failureCount++) {
      try {
        await this.#sendOperation("prepare", { recordCount: this.#recordCount, close });
        return;
      } catch (error) {
        if (!hasCode(error, "IN_DOUBT") || performance.now() >= deadlineMs) {
          throw error;
        }
        for (const predecessor of error.problem.prepared ?? []) {
          await this.#resolvePredecessor(predecessor);
        }
        await waitForBackoff(failureCount);
      }
    }
  }

  /** Publishes the records. Call it only after the engine has accepted the completion. */
  commit(): Promise<{ offset: number; recordCount: number }> {
    return this.#sendOperation("commit", {});
  }

  /** Withdraws the records. Call it only if the attempt certainly did not complete. */
  async abort(): Promise<void> {
    this.#state = "sealed";
    const { startedAtMs, contentType } = this.#options;
    await this.#sendOperation("abort", { startedAtMs, contentType });
  }

  #scheduleBatch() {
    const batch = { records: [] as string[], sizeBytes: 0 };
    const sequence = this.#recordCount;
    this.#queueRequest(async () => {
      if (sequence >= this.#urgentEndSequence) {
        await this.#sender.waitForInterval();
      }
      if (this.#openBatch === batch) {
        this.#openBatch = undefined;
      }
      await this.#sendRecords(sequence, batch.records);
      this.#unacknowledgedBytes -= batch.sizeBytes;
    });
    return batch;
  }

  #queueRequest(sendRequest: () => Promise<void>): void {
    this.#lastRequest = this.#lastRequest.then(sendRequest);
    this.#lastRequest.catch(() => (this.#state = "failed"));
  }

  /** Splits a request that exceeds the limit of a node or a proxy. */
  async #sendRecords(sequence: number, records: string[]): Promise<void> {
    const json = `${this.#appendPrefix},"sequence":${sequence},"records":[${records.join(",")}]}`;
    try {
      await this.#sender.sendOperation("append", json);
    } catch (error) {
      if (!(error instanceof EpochStreamError && error.problem.status === 413) || records.length === 1) {
        throw error;
      }
      const halfCount = records.length >> 1;
      await this.#sendRecords(sequence, records.slice(0, halfCount));
      await this.#sendRecords(sequence + halfCount, records.slice(halfCount));
    }
  }

  async #sendOpen(): Promise<PreparedAttempt[]> {
    return (await this.#sendOperation<{ prepared: PreparedAttempt[] }>("open", this.#options)).prepared;
  }

  /** Resends the `open` for more attempts, as long as its list is full and changes. */
  async #resolveOtherProducers(): Promise<void> {
    const getIds = (attempts: PreparedAttempt[]) => JSON.stringify(attempts, ["producer", "epoch"]);
    for (let listingCount = 0; listingCount < MAX_LISTING_COUNT; listingCount++) {
      const listed = this.#listedAttempts;
      const others = listed.filter(({ producer }) => producer !== this.id.producer);
      await this.#resolveListedAttempts(others);
      if (listed.length < MAX_LISTED_ATTEMPTS || others.length === 0) {
        return;
      }
      this.#listedAttempts = await this.#sendOpen();
      if (getIds(this.#listedAttempts) === getIds(listed)) {
        return;
      }
    }
  }

  /** Skips the attempts that other clients decide meanwhile. */
  async #resolveListedAttempts(attempts: PreparedAttempt[]): Promise<void> {
    const getId = (attempt: PreparedAttempt) => JSON.stringify(attempt, ["producer", "epoch"]);
    let remaining = [...attempts];
    let listedAtMs = performance.now();
    while (remaining.length > 0) {
      await this.#resolvePredecessor(remaining.shift()!);
      if (remaining.length > 0 && performance.now() - listedAtMs >= RELISTING_INTERVAL_MS) {
        const prepared = await this.#sendOpen();
        listedAtMs = performance.now();
        if (prepared.length < MAX_LISTED_ATTEMPTS) {
          const preparedIds = new Set(prepared.map(getId));
          remaining = remaining.filter((attempt) => preparedIds.has(getId(attempt)));
        }
      }
    }
  }

  async #resolvePredecessor(attempt: PreparedAttempt): Promise<void> {
    const timeoutMs = this.#pool.writeTimeoutMs;
    const createError = () =>
      new EpochStreamError({
        status: 409,
        code: "IN_DOUBT",
        detail: `the getOutcome calls took over ${timeoutMs} ms, the last one for ${describeAttempt(attempt)}`,
        prepared: [attempt],
      });
    const startMs = performance.now();
    const remainingMs = Math.max(0, timeoutMs - this.#outcomeWaitMs);
    const outcome = await awaitCallback(this.#options.getOutcome?.(attempt), remainingMs, createError);
    const elapsedMs = performance.now() - startMs;
    if (outcome !== "completed" && outcome !== "failed" && elapsedMs >= SLOW_QUERY_THRESHOLD_MS) {
      this.#outcomeWaitMs += elapsedMs;
    }
    await new StreamAdmin(this.#pool).deliverOutcome(attempt, outcome ?? "unknown");
  }

  #sendOperation<Reply>(operation: string, fields: object): Promise<Reply> {
    // A delete erases the evidence of an outcome that an unanswered copy delivered.
    const ambiguousCodes = ["commit", "abort"].includes(operation) ? ["STREAM_NOT_FOUND", "NOT_OPEN"] : [];
    const json = JSON.stringify({ op: operation, ...this.id, ...fields });
    return this.#sender.sendOperation(operation, json, ambiguousCodes);
  }
}
