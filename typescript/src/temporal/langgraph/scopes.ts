// The savepoints of a graph's parts. A savepoint's ancestors say which try it belongs to.
import { Savepoint } from "../../savepoint.js";
import type { AttemptGraphs } from "./attempt-graphs.js";
import type { Entry } from "./entries.js";
import type { GraphRun } from "./graph-run.js";
import type { PregelTask } from "./internals.js";
import type { ItemQueue } from "./item-queue.js";

/** One occurrence of a record or stream item in this attempt. It holds the resulting records. */
export class Emission extends Savepoint {
  /** What the loop gets, by itself or as the last element of an array. */
  identity: unknown;
  /** The custom data or the model's message within the item, if it has one. */
  payload: unknown;
  /** The same for all tries of the task that emitted it. */
  taskId: string | undefined;
  /** Replace an item that cannot be delivered again. */
  storedRecords: string[] | undefined;
  /** The depth of a resumed graph that has discarded it. A task that still runs within that graph keeps it. */
  discardDepth: number | undefined;
  isDelivered = false;
  isHandled = false;

  /** Without a `queue`, it needs no loop. */
  constructor(
    graphs: AttemptGraphs,
    parent: Savepoint | undefined,
    readonly entry: Entry | undefined,
    readonly queue?: ItemQueue,
  ) {
    super(graphs.output, parent, true);
    entry?.emissions.push(this);
  }

  /** Whether the attempt has its records, or will get them. */
  isVisible(): boolean {
    return !this.isRolledBack && (this.isDelivered || this.queue?.isClosed !== true);
  }
}

/** Work within a try: a model call, a tool, a runnable, a graph or a functional task. */
export class Operation extends Savepoint {
  hasEnded = false;
  hasFailed = false;
  /** Whether it failed while the graph was being stopped. Its try withdraws it by succeeding. */
  isCanceled = false;
  /** Whether its try waits for it. If so at the try's success, it has lost a race, as against a timeout. */
  isAwaited = false;

  constructor(graphs: AttemptGraphs, parent: Savepoint | undefined) {
    super(graphs.output, parent, true);
    findScope(parent)?.operations.push(this);
  }

  /** Whether a `break` has left the loop over it, or over a call around it. That keeps the partial output. */
  isLeft(): boolean {
    let savepoint = this.parent;
    while (savepoint !== undefined && !(savepoint instanceof Operation)) {
      savepoint = savepoint.parent;
    }
    return savepoint !== undefined && !(savepoint instanceof Scope) && savepoint.isLeft();
  }
}

/** A graph's run, one try of a task, or what LangGraph emits for a task's result. */
export class Scope extends Operation {
  readonly outerScope: Scope | undefined;
  /**
   * In order, and with those of nested scopes. An item for a loop within it counts like a record, so that a later
   * resume of the item's graph knows whether a kept try has read it.
   */
  emissions: Emission[] = [];
  readonly operations: Operation[] = [];
  /** The calls of token handlers in the background, which may still write. */
  readonly callbacks: Promise<void>[] = [];
  /** The queues that do not get its items, because a replay has delivered them. */
  mutedQueues: ItemQueue[] = [];

  /** A try has a `task`, which is LangGraph's, and that task's own `runnable`. */
  constructor(
    readonly run: GraphRun,
    parent: Savepoint | undefined,
    readonly task?: PregelTask,
    readonly runnable?: object,
  ) {
    super(run.graphs, parent);
    this.outerScope = findScope(parent);
  }

  override isLeft(): boolean {
    const { scope, caller, queues } = this.run;
    return (
      (this === scope && queues.some((queue) => queue.scope === caller && queue.isLoopLeft)) || super.isLeft()
    );
  }

  addEmission(emission: Emission, minDepth = 1): void {
    if (this.run.depth >= minDepth) {
      this.emissions.push(emission);
      this.outerScope?.addEmission(emission, minDepth);
    }
  }

  /** Whether the loop that reads `emission` is within this scope. */
  containsLoop({ queue }: Emission): boolean {
    return queue !== undefined && queue.depth >= this.run.depth;
  }

  /** Returns what survives if this scope does, even if it or its caller has failed. */
  listEntries(startIndex = 0): Entry[] {
    const emissions = this.emissions
      .slice(startIndex)
      .filter(
        (emission) => (emission.isDelivered || !this.containsLoop(emission)) && this.#containsKept(emission),
      );
    return [...new Set(emissions.flatMap(({ entry }) => entry ?? []))];
  }

  #containsKept(savepoint: Savepoint | undefined): boolean {
    if (savepoint instanceof Emission && savepoint.discardDepth !== undefined) {
      return savepoint.discardDepth <= this.run.depth && this.#containsKept(savepoint.parent);
    }
    return (
      savepoint === undefined ||
      savepoint === this ||
      (!this.run.graphs.withdrawnSavepoints.has(savepoint) && this.#containsKept(savepoint.parent))
    );
  }
}

/** The body of a loop belongs to the scope of that loop, and not to that of its item. */
export function findScope(savepoint: Savepoint | undefined): Scope | undefined {
  if (savepoint === undefined || savepoint instanceof Scope) {
    return savepoint;
  }
  return savepoint instanceof Emission && savepoint.queue
    ? savepoint.queue.scope
    : findScope(savepoint.parent);
}

export function isInLoopBody(savepoint: Savepoint | undefined): boolean {
  return (
    savepoint instanceof Emission ||
    (savepoint !== undefined && !(savepoint instanceof Scope) && isInLoopBody(savepoint.parent))
  );
}
