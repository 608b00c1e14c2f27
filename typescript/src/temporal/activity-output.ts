// The functions that activities call, and the rules that hold for every destination of their records.
import { AsyncLocalStorage } from "node:async_hooks";
import { asyncLocalStorage, CompleteAsyncError, type Context, type Info } from "@temporalio/activity";
import { ApplicationFailure } from "@temporalio/common";
import type { ActivityExecuteInput, ActivityInterceptorsFactory } from "@temporalio/worker";
import { serializeRecord } from "../json.js";
import { iterateSequences, Savepoint, type SavepointTarget, type SequenceBounds } from "../savepoint.js";

/** The destination of one activity attempt's records. */
export interface Attempt {
  appendJson(json: string): Promise<void>;
  /** Each record and each rollback takes the next sequence, from 0. */
  rollBackSequences(sequences: SequenceBounds): Promise<void>;
  /** Called when the activity has returned `result`. Its own result replaces the activity's. */
  completeAttempt(result: unknown): Promise<unknown>;
  /** Called when the activity has thrown `error`. Returns the error for Temporal. */
  failAttempt(error: unknown): Promise<unknown>;
}

/** An agent framework, which writes in savepoints of its own. */
export interface Framework {
  /** Returns the savepoint for `record`, given that of its caller. */
  selectSavepoint(record: unknown, savepoint: Savepoint | undefined): Savepoint | undefined;
  /** Returns the savepoints that a checkpoint must omit, like open ones. */
  listUnsettledSavepoints(): Savepoint[];
  /** Names the records outside `excluded` that the framework would restore too, unless a checkpoint has. */
  listCheckpointTags(excluded: Savepoint[]): string[];
  /** Also called after the attempt's end, when a framework's tasks may still save their results. */
  noteRollback(savepoint: Savepoint): void;
  /** Throws if the attempt's records are wrong. */
  checkRecords(): void;
}

/** Where an asynchronous context writes. Without a savepoint, `outerScope` applies. */
export interface WriteScope {
  readonly output: ActivityOutput;
  savepoint: Savepoint | undefined;
  readonly outerScope?: WriteScope;
}

const outputs = new WeakMap<Context, ActivityOutput>();
const scopeStorage = new AsyncLocalStorage<WriteScope>();

/**
 * Writes a copy of `record`, as one JSON value, from an activity. It is committed if and only if Temporal
 * records the completion of the calling attempt. Await the result for backpressure. Records keep their
 * order without that, and a refused write fails the attempt even if its rejection is ignored.
 */
export function write(record: unknown): Promise<void> {
  const output = getOutput("write");
  return output.writeRecord(record, output.findSavepoint());
}

/** Returns `write` bound to the calling activity and savepoint, for callbacks that run outside their asynchronous context. */
export function getWriter(): (record: unknown) => Promise<void> {
  const output = getOutput("write");
  const boundSavepoint = output.findSavepoint();
  return (record) => {
    const inner = output.findSavepoint();
    return output.writeRecord(record, inner?.isWithin(boundSavepoint) ? inner : boundSavepoint);
  };
}

/**
 * Runs `block`, and withdraws only its records if it throws. Those include the records of nested savepoints,
 * but not of code that runs beside it. A block that is still running when the activity returns is rolled back.
 */
export async function savepoint<Result>(block: () => Result | PromiseLike<Result>): Promise<Result> {
  if (typeof block !== "function") {
    throw new TypeError(`block must be a function, but has type ${typeof block}`);
  }
  const output = getOutput("savepoint");
  const savepoint = output.openSavepoint(output.findSavepoint());
  let hasFailed = true;
  try {
    const result = await output.runInSavepoint(savepoint, block);
    hasFailed = false;
    return result;
  } finally {
    output.closeSavepoint(savepoint, hasFailed);
  }
}

export function findOutput(): ActivityOutput | undefined {
  const context = asyncLocalStorage.getStore();
  return context && outputs.get(context);
}

export function getOutput(functionName: string): ActivityOutput {
  const output = findOutput();
  if (output === undefined) {
    throw new Error(
      `${functionName} must be called in an activity of a worker that has EpochStreamPlugin in its plugins; in a test, use the interceptor of an InMemoryOutput`,
    );
  }
  return output;
}

/** The writes of one activity attempt. The first starts it, so an activity without output needs no cluster. */
export class ActivityOutput implements SavepointTarget {
  nextSequence = 0;
  hasCheckpoints = false;
  /** By sequence, the records that are not rolled back. Undefined until something needs them. */
  retainedRecords: Map<number, string> | undefined;
  readonly openSavepoints = new Set<Savepoint>();
  framework: Framework | undefined;
  /** The framework's tags in the restored checkpoint. */
  restoredTags: ReadonlySet<string> = new Set();
  readonly #context: Context;
  readonly #startAttempt: () => Attempt;
  #attempt: Attempt | undefined;
  #hasReturned = false;

  constructor(
    context: Context,
    readonly headers: ActivityExecuteInput["headers"],
    startAttempt: () => Attempt,
  ) {
    this.#context = context;
    this.#startAttempt = startAttempt;
  }

  get info(): Info {
    return this.#context.info;
  }

  /** Returns the innermost savepoint of the caller. */
  findSavepoint(): Savepoint | undefined {
    return this.#findScope()?.savepoint;
  }

  #findScope(): WriteScope | undefined {
    let scope = scopeStorage.getStore();
    while (scope !== undefined && scope.savepoint === undefined) {
      scope = scope.outerScope;
    }
    return scope?.output === this ? scope : undefined;
  }

  runInSavepoint<Result>(savepoint: Savepoint, block: () => Result): Result {
    return scopeStorage.run({ output: this, savepoint }, block);
  }

  /** Gives the rest of the caller's execution a scope, which has no effect until it gets a savepoint. */
  enterScope(): WriteScope {
    const scope = { output: this, savepoint: undefined, outerScope: this.#findScope() };
    scopeStorage.enterWith(scope);
    return scope;
  }

  /** For a framework, whose callers cannot know when it rolls back. It needs no closing. */
  createLenientSavepoint(parent = this.findSavepoint()): Savepoint {
    return new Savepoint(this, parent, true);
  }

  /** Returns the retained records of `savepoint`, or else of the whole attempt, without those of `excluded`. */
  listRecords(savepoint: Savepoint | undefined, excluded: Savepoint[]): string[] {
    const records = this.retainedRecords!;
    const omitted = new Set(excluded.flatMap((item) => [...iterateSequences(item.listSequences())]));
    return [...(savepoint ? iterateSequences(savepoint.listSequences()) : records.keys())]
      .filter((sequence) => !omitted.has(sequence))
      .map((sequence) => records.get(sequence)!);
  }

  openSavepoint(parent: Savepoint | undefined): Savepoint {
    const savepoint = parent?.createSavepoint() ?? new Savepoint(this);
    this.openSavepoints.add(savepoint);
    return savepoint;
  }

  closeSavepoint(savepoint: Savepoint, rollsBack: boolean): void {
    if (this.openSavepoints.delete(savepoint) && rollsBack) {
      this.rollBackSavepoint(savepoint);
    }
  }

  rollBackSavepoint(savepoint: Savepoint | undefined): void {
    if (savepoint === undefined) {
      return;
    }
    this.framework?.noteRollback(savepoint);
    if (!this.#hasReturned) {
      // A refused rollback fails the attempt.
      savepoint.rollBack().catch(() => {});
    }
  }

  writeRecord(record: unknown, savepoint: Savepoint | undefined): Promise<void> {
    checkActivityCanWrite(this.#context);
    // The caller may change the record while the attempt opens.
    const json = serializeRecord(record);
    const written = (this.framework?.selectSavepoint(record, savepoint) ?? savepoint ?? this).appendJson(
      json,
    );
    // A callback may ignore the result, and an unhandled rejection would end the worker's process.
    written.catch(() => {});
    return written;
  }

  appendJson(json: string): Promise<void> {
    if (this.#hasReturned) {
      return Promise.reject(
        new Error(`write after the activity ${this.#context.info.activityType} returned`),
      );
    }
    this.retainedRecords?.set(this.nextSequence, json);
    this.nextSequence++;
    return (this.#attempt ??= this.#startAttempt()).appendJson(json);
  }

  rollBackSequences(sequences: SequenceBounds): Promise<void> {
    for (const sequence of this.retainedRecords ? iterateSequences(sequences) : []) {
      this.retainedRecords?.delete(sequence);
    }
    this.nextSequence++;
    return this.#attempt!.rollBackSequences(sequences);
  }

  async runActivity(execute: () => Promise<unknown>): Promise<unknown> {
    let result: unknown;
    try {
      result = await execute();
      this.framework?.checkRecords();
    } catch (error) {
      this.#hasReturned = true;
      throw this.#attempt === undefined
        ? error
        : await this.#attempt.failAttempt(
            error instanceof CompleteAsyncError
              ? createUsageFailure("an activity that writes to a stream cannot complete asynchronously")
              : error,
          );
    }
    // The loser of a race may leave its block only after the prepare.
    this.openSavepoints.forEach((savepoint) => this.closeSavepoint(savepoint, true));
    this.#hasReturned = true;
    return this.#attempt === undefined ? result : this.#attempt.completeAttempt(result);
  }
}

/** Activities start once `ready` has resolved, and fail if it has rejected. */
export function createOutputInterceptor(
  ready: Promise<void>,
  startAttempt: (context: Context, headers: ActivityExecuteInput["headers"]) => Attempt,
): ActivityInterceptorsFactory {
  ready.catch(() => {});
  return (context) => ({
    inbound: {
      execute(input, next) {
        const output = new ActivityOutput(context, input.headers, () => startAttempt(context, input.headers));
        outputs.set(context, output);
        return output.runActivity(() => ready.then(() => next(input)));
      },
    },
  });
}

function checkActivityCanWrite({ info: { isLocal, workflowExecution, activityType } }: Context): void {
  if (isLocal) {
    throw createUsageFailure(`the local activity ${activityType} cannot write; call it with proxyActivities`);
  }
  if (workflowExecution === undefined) {
    throw createUsageFailure(
      `the standalone activity ${activityType} has no stream; call it from a workflow`,
    );
  }
}

export function createUsageFailure(message: string): ApplicationFailure {
  return ApplicationFailure.nonRetryable(message, "EpochStreamUnsupportedWrite");
}
