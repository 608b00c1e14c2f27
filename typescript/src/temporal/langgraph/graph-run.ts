import { setImmediate } from "node:timers/promises";
import type { ActivityOutput } from "../activity-output.js";
import { getGraphs, type RunState, taskStorage } from "./attempt-graphs.js";
import { GraphOutputs, type Output } from "./graph-outputs.js";
import type { Cache, Checkpointer, LoopParameters, PregelLoop, PregelTask, Writes } from "./internals.js";
import { hasResult, isControlFlow, wrapMethod } from "./internals.js";
import type { ItemQueue } from "./item-queue.js";

/** A subgraph gets its parent's proxy. */
const checkpointersByProxy = new WeakMap<Checkpointer, Checkpointer>();

/** Gives each try of a task in one call of a graph a savepoint. */
export class GraphRun {
  readonly #output: ActivityOutput;
  readonly #state: RunState;
  readonly #signal: AbortSignal | undefined;
  /** By the `writes` of each task, its last try. */
  readonly #tries = new Map<Writes, Output>();
  readonly #watchedTasks = new WeakSet<PregelTask>();
  /** The last tries that have neither a result nor an interrupt. */
  readonly #unfinishedTries = new Set<Output>();
  /** LangGraph saves an error for a try that throws a command for the parent graph, although it has not failed. */
  readonly #controlFlowTries = new WeakSet<Output>();
  /** The tasks that finished after the rollback of their caller, and whose output is thus not stored. */
  readonly #discardedTries = new Map<unknown, Output>();
  readonly #stepOutputs = new Map<string, Output>();
  #outputCount = 0;

  constructor(output: ActivityOutput, { config }: LoopParameters, queues: ItemQueue[]) {
    this.#output = output;
    this.#signal = config.signal;
    this.#state = { savepoint: output.createLenientSavepoint(), queues, status: "running", callValues: [] };
  }

  /** Returns a cache that stores only the results without records, because a hit writes nothing. */
  filterCache(cache: Cache): Cache {
    const hasNoRecords = ({ value }: { value: Writes }) => {
      const lastTry = this.#tries.get(value);
      return lastTry !== undefined && !this.#mayHaveRecords(lastTry);
    };
    return {
      get: (keys) => cache.get(keys),
      clear: (namespaces) => cache.clear(namespaces),
      set: (entries) => setImmediate().then(() => cache.set(entries.filter(hasNoRecords))),
    };
  }

  #mayHaveRecords({ savepoint }: Pick<Output, "savepoint">): boolean {
    const items = this.#state.queues.flatMap((queue) => queue.listPendingItems());
    return savepoint.hasWrites || items.some((item) => item.savepoint.isWithin(savepoint));
  }

  async watchLoop(loop: PregelLoop, { input, nodes }: LoopParameters): Promise<void> {
    const graphs = getGraphs(this.#output);
    const { thread_id: threadId, checkpoint_ns: namespace = "" } = loop.config.configurable ?? {};
    this.#state.callValues = [nodes, input, threadId];
    for (const { status, callValues, savepoint } of loop.isResuming ? [] : graphs.runs) {
      if (
        status === "failed" &&
        callValues.every((value, index) => value === this.#state.callValues[index])
      ) {
        this.#output.rollBackSavepoint(savepoint);
      }
    }
    graphs.runs.push(this.#state);
    this.#watchTasks(loop);
    if (loop.checkpointer !== undefined && threadId !== undefined) {
      const checkpointer = checkpointersByProxy.get(loop.checkpointer) ?? loop.checkpointer;
      const log = graphs.getLog(checkpointer, threadId);
      await log.loaded;
      const graphId = `${taskStorage.getStore()?.taskId ?? ""}|${namespace}`;
      this.#state.outputs = new GraphOutputs(this.#output, this.#state, log, graphId);
      this.#watchCheckpoints(loop, checkpointer, this.#state.outputs);
    }
    this.#watchStepItems(loop);
  }

  /** A resume emits the updates and values of its step again, so those belong to the step, and not to a task. */
  #watchStepItems(loop: PregelLoop): void {
    const emitInStep = (mode: string, emitItems: () => void) =>
      this.#output.runInSavepoint(this.#getStepOutput(loop.step, mode).savepoint, emitItems);
    wrapMethod(loop, "_outputWrites", (outputWrites) => (taskId, writes, isSkipped) => {
      if (!hasResult(writes)) {
        return this.#output.runInSavepoint(this.#state.savepoint, () =>
          outputWrites(taskId, writes, isSkipped),
        );
      }
      if (isSkipped) {
        this.#state.outputs?.restoreTask(taskId);
      }
      emitInStep("updates", () => outputWrites(taskId, writes, isSkipped));
    });
    wrapMethod(
      loop,
      "_emitValuesWithCheckpointMeta",
      (emit) => (entries) => emitInStep("values", () => emit(entries)),
    );
  }

  #watchTasks(loop: PregelLoop): void {
    wrapMethod(loop, "tick", (tick) => async (options) => {
      const hasTasks = await tick(options);
      this.#finishStepOutputs(loop.step);
      Object.values(loop.tasks).forEach((task) => this.#watchTask(task, loop.step, false));
      return hasTasks;
    });
    wrapMethod(loop, "acceptPush", (acceptPush) => async (...parameters) => {
      await this.#state.outputs?.prepareCall();
      return this.#watchTask(await acceptPush(...parameters), loop.step, true);
    });
    wrapMethod(
      loop,
      "scheduleErrorHandler",
      (scheduleHandler) =>
        (...parameters) =>
          this.#watchTask(scheduleHandler(...parameters), loop.step, false),
    );
    wrapMethod(loop, "putWrites", (putWrites) => (taskId, writes, isCached) => {
      const lastTry = this.#tries.get(loop.tasks[taskId]?.writes ?? writes);
      if (lastTry !== undefined) {
        this.#unfinishedTries.delete(lastTry);
        const hasError = !hasResult(writes) && writes.some(([channel]) => channel === "__error__");
        if (hasError && !this.#controlFlowTries.has(lastTry)) {
          this.#withdrawFailedTry(lastTry);
        }
      }
      putWrites(taskId, writes, isCached);
    });
    wrapMethod(loop, "finishAndHandleError", (finishLoop) => (error) => {
      const hasFailed = error !== undefined && !isControlFlow(error) && !this.#signal?.aborted;
      this.#state.status = hasFailed ? "failed" : "ended";
      this.#unfinishedTries.forEach((lastTry) => hasFailed && this.#withdrawFailedTry(lastTry));
      return finishLoop(error);
    });
  }

  #watchCheckpoints(loop: PregelLoop, checkpointer: Checkpointer, outputs: GraphOutputs): void {
    const isSubgraph = taskStorage.getStore() !== undefined;
    loop.checkpointer = new Proxy(checkpointer, {
      get: (target, name) => {
        const member: unknown = Reflect.get(target, name);
        if (typeof member !== "function") {
          return member;
        }
        const method = member.bind(target) as (...parameters: unknown[]) => unknown;
        if (name !== "put" && name !== "putWrites") {
          return method;
        }
        return async (...parameters: unknown[]) => {
          // A subgraph can outlive its failed parent task, and a resume must not skip what it then writes.
          if (isSubgraph && this.#state.savepoint.isRolledBack && this.#mayHaveRecords(this.#state)) {
            return undefined;
          }
          // LangGraph counts the step after it has requested the save.
          await Promise.resolve();
          this.#finishStepOutputs(loop.step);
          await outputs.saveOutputs();
          // Without its result, a resume runs such a task again.
          const discardedTry = this.#discardedTries.get(parameters[2]);
          return discardedTry && this.#mayHaveRecords(discardedTry) ? undefined : method(...parameters);
        };
      },
    });
    checkpointersByProxy.set(loop.checkpointer, checkpointer);
    let hasStarted = false;
    wrapMethod(loop, "tick", (tick) => async (options) => {
      if (hasStarted) {
        return tick(options);
      }
      hasStarted = true;
      if (loop.isResuming) {
        const skippedTaskIds = loop.checkpointPendingWrites
          .filter(([, channel, value]) => hasResult([[channel, value]]))
          .map(([taskId]) => taskId);
        await outputs.restoreSteps(loop.step, getGraphs(this.#output).listLostItems(), skippedTaskIds);
      } else {
        outputs.deleteHiddenOutputs();
      }
      const hasTasks = await tick(options);
      outputs.deleteHiddenOutputs();
      return hasTasks;
    });
  }

  #finishStepOutputs(currentStep: number): void {
    for (const [name, output] of this.#stepOutputs) {
      if (output.step < currentStep) {
        this.#state.outputs?.finishOutput(output);
        this.#stepOutputs.delete(name);
      }
    }
  }

  #watchTask(task: PregelTask | undefined, step: number, isCall: boolean): PregelTask | undefined {
    if (task === undefined || this.#watchedTasks.has(task)) {
      return task;
    }
    this.#watchedTasks.add(task);
    const { proc } = task;
    const invoke = async (input: unknown, config: unknown) => {
      // A try that has timed out may still run.
      this.#output.rollBackSavepoint(this.#tries.get(task.writes)?.savepoint);
      const thisTry = this.#startOutput(task.id, step, isCall);
      getGraphs(this.#output).startedTaskIds.add(task.id);
      this.#tries.set(task.writes, thisTry);
      this.#discardedTries.delete(task.id);
      this.#unfinishedTries.add(thisTry);
      const invokeTask = () =>
        this.#output.runInSavepoint(thisTry.savepoint, () => proc.invoke(input, config));
      const finishTry = () => {
        this.#state.outputs?.finishOutput(thisTry);
        if (thisTry.savepoint.isRolledBack && this.#tries.get(task.writes) === thisTry) {
          this.#discardedTries.set(task.id, thisTry);
        }
      };
      try {
        const result = await taskStorage.run({ run: this.#state, taskId: task.id }, invokeTask);
        finishTry();
        return result;
      } catch (error) {
        if (isControlFlow(error)) {
          this.#unfinishedTries.delete(thisTry);
          this.#controlFlowTries.add(thisTry);
        }
        if (isControlFlow(error) || hasResult(task.writes)) {
          finishTry();
        } else {
          this.#withdrawFailedTry(thisTry);
        }
        throw error;
      }
    };
    // Tasks of one node share its runnable.
    task.proc = Object.assign(Object.create(proc) as object, { invoke });
    return task;
  }

  /** A caller that stops the graph keeps the partial output. */
  #withdrawFailedTry({ savepoint }: Output): void {
    if (!this.#signal?.aborted) {
      this.#output.rollBackSavepoint(savepoint);
    }
  }

  #getStepOutput(step: number, mode: string): Output {
    const name = `${step} ${mode}`;
    const output = this.#stepOutputs.get(name) ?? this.#startOutput(name, step, false);
    this.#stepOutputs.set(name, output);
    return output;
  }

  /** A functional task belongs to the savepoint of its caller. */
  #startOutput(name: string, step: number, isCall: boolean): Output {
    const savepoint = this.#output.createLenientSavepoint(isCall ? undefined : this.#state.savepoint);
    const output = { name, step, position: this.#outputCount++, isCall, savepoint };
    this.#state.outputs?.startOutput(output);
    return output;
  }
}
