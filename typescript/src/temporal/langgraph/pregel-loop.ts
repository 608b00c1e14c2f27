// Makes one of LangGraph's loops report its steps and saves to a `GraphRun`.
import { setImmediate } from "node:timers/promises";
import type { GraphRun } from "./graph-run.js";
import type { Cache, Checkpointer, PregelLoop, PregelTask, Writes } from "./internals.js";
import { CONTROL_CHANNELS, wrapMethod } from "./internals.js";
import { MARKER_CHANNEL } from "./journal.js";

/** A subgraph gets its parent's proxy. */
const checkpointersByProxy = new WeakMap<Checkpointer, Checkpointer>();

export async function watchLoop(run: GraphRun, loop: PregelLoop): Promise<void> {
  const { thread_id: threadId, checkpoint_ns: namespace = "" } = loop.config.configurable ?? {};
  const checkpointer =
    loop.checkpointer && (checkpointersByProxy.get(loop.checkpointer) ?? loop.checkpointer);
  // The getter `isResuming` is false for a command without `resume`, which also continues from the checkpoint.
  const command = (loop.input as { lg_name?: string } | null)?.lg_name === "Command" ? loop.input : undefined;
  const isResuming = loop.isResuming || command !== undefined;
  run.startGraph(checkpointer, threadId as string | undefined, namespace);
  if (run.journal !== undefined) {
    watchSaves(run, loop, checkpointer!);
    const { checkpointConfig: config, checkpoint, checkpointMetadata: metadata } = loop;
    // LangGraph's empty checkpoint has step -2.
    if (metadata.step > -2) {
      await run.loadCheckpoint(
        { config, checkpoint, metadata, pendingWrites: loop.checkpointPendingWrites },
        isResuming,
      );
    }
  }
  watchStart(run, loop, isResuming, (command as { update?: unknown } | undefined)?.update !== undefined);
  watchSteps(run, loop, command !== undefined);
  watchTasks(run, loop);
}

function watchStart(run: GraphRun, loop: PregelLoop, isResuming: boolean, hasUpdate: boolean): void {
  let valuesScope = run.scope;
  wrapMethod(loop, "_first", (applyInput) => async (inputKeys) => {
    if (isResuming && run.graphs.owner.supersedes(loop.checkpointMetadata, true)) {
      run.graphs.failReset(run.threadId);
    }
    if (isResuming) {
      valuesScope = run.resumeGraph(loop.checkpointMetadata.source === "input", hasUpdate);
    } else {
      run.acceptInput();
    }
    await applyInput(inputKeys);
    valuesScope = run.scope;
  });
  wrapMethod(
    loop,
    "_emitValuesWithCheckpointMeta",
    (emitValues) => (entries) => run.graphs.output.runInSavepoint(valuesScope, () => emitValues(entries)),
  );
}

function watchSteps(run: GraphRun, loop: PregelLoop, hasCommand: boolean): void {
  const { output } = run.graphs;
  wrapMethod(loop, "_putCheckpoint", (putCheckpoint) => (metadata) => {
    // With the durability `exit`, LangGraph passes the last metadata again for the only save.
    if (metadata === loop.checkpointMetadata) {
      return putCheckpoint(metadata);
    }
    const tasks = metadata.source === "loop" ? Object.values(loop.tasks) : [];
    // LangGraph reports no skipped error handler.
    tasks.forEach(({ id, writes }) => run.replayTask(id, writes, run.scope));
    const outputKeys = [loop.outputKeys].flat();
    const hasOutput = tasks.some(({ writes }) => writes.some(([channel]) => outputKeys.includes(channel)));
    const result = putCheckpoint(metadata);
    const emitsValues = metadata.source === "input" ? hasCommand : hasOutput;
    run.endStep(loop.checkpoint.id, metadata.source === "fork" ? undefined : emitsValues);
    return result;
  });
  // LangGraph passes `isCached` for each task that it skips.
  wrapMethod(loop, "_outputWrites", (outputWrites) => (taskId, writes, isCached) => {
    if (!isCached || !run.replayTask(taskId, writes, output.findSavepoint())) {
      outputWrites(taskId, writes, isCached);
    }
  });
  wrapMethod(loop, "finishAndHandleError", (finishLoop) => async (error) => {
    const isSuppressed = await output.runInSavepoint(run.scope, () => finishLoop(error));
    run.endGraph(error);
    return isSuppressed;
  });
}

function watchTasks(run: GraphRun, loop: PregelLoop): void {
  const { output } = run.graphs;
  const watchedTasks = new WeakSet<PregelTask>();
  const abortedTaskIds = new Set<string>();
  const watchTask = (task: PregelTask | undefined) => {
    if (task !== undefined && !watchedTasks.has(task)) {
      watchedTasks.add(task);
      const [{ proc }, parent] = [task, output.findSavepoint()];
      const invoke: typeof proc.invoke = (input, config) =>
        run
          .runTry(task, proc, parent, () => proc.invoke(input, config))
          .catch((error: unknown) => {
            abortedTaskIds[config.signal?.aborted ? "add" : "delete"](task.id);
            throw error;
          });
      // Tasks of one node share its runnable.
      task.proc = Object.assign(Object.create(proc) as object, { invoke });
    }
    return task;
  };
  wrapMethod(
    loop,
    "tick",
    (tick) => (options) =>
      output.runInSavepoint(run.scope, async () => {
        const hasTasks = await tick(options).finally(() => run.withdrawDiscardedOutput());
        Object.values(loop.tasks).forEach(watchTask);
        return hasTasks;
      }),
  );
  wrapMethod(loop, "acceptPush", (acceptPush) => async (...parameters) => {
    // A caller gets a result before LangGraph emits its items, which a replayed call must not overtake.
    const mayReplay = loop.checkpointPendingWrites.some(
      ([, channel, value]) => channel === MARKER_CHANNEL && value,
    );
    if (mayReplay && run.tries.size > 1) {
      await setImmediate();
    }
    return watchTask(await acceptPush(...parameters));
  });
  wrapMethod(
    loop,
    "scheduleErrorHandler",
    (scheduleHandler) =>
      (...parameters) =>
        output.runInSavepoint(run.scope, () => watchTask(scheduleHandler(...parameters))),
  );
  wrapMethod(loop, "putWrites", (putWrites) => (taskId, writes, isCached) => {
    // An aborted try may lack its last items, so a resume must run it again.
    const isAborted = abortedTaskIds.has(taskId) && writes.some(([channel]) => channel === "__error__");
    const keptWrites = isAborted ? writes.filter(([channel]) => CONTROL_CHANNELS.includes(channel)) : writes;
    run.recordResult(taskId, keptWrites, () => putWrites(taskId, keptWrites, isCached));
  });
}

/** No result and no checkpoint is saved before the rows that it depends on. */
function watchSaves(run: GraphRun, loop: PregelLoop, checkpointer: Checkpointer): void {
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
        // LangGraph requests a save before it emits the items that the save depends on.
        await Promise.resolve();
        if (run.incompleteTaskIds.has(parameters[2])) {
          return undefined;
        }
        await run.journal!.saveRows();
        const marker = name === "putWrites" ? run.markers.get(parameters[2] as string) : undefined;
        if (marker !== undefined) {
          parameters[1] = [...(parameters[1] as Writes), [MARKER_CHANNEL, marker]];
        }
        if (name === "put" && run.journal!.isRequired) {
          parameters[2] = { ...(parameters[2] as object), ...run.graphs.owner.metadata };
        }
        return method(...parameters);
      };
    },
  });
  checkpointersByProxy.set(loop.checkpointer, checkpointer);
}

/** Returns a cache that stores only the results without records, because a hit writes nothing. */
export function filterCache(run: GraphRun, cache: Cache): Cache {
  const hasNoRecords = ({ value }: { value: Writes }) => {
    const lastTry = [...run.tries.values()].find(({ task }) => task!.writes === value);
    // A loop may collect the payloads for which it writes nothing.
    return (
      lastTry?.hasWrites === false &&
      lastTry.emissions.every(
        (item) => lastTry.containsLoop(item) || (item.isHandled && item.payload === undefined),
      )
    );
  };
  return {
    get: (keys) => cache.get(keys),
    clear: (namespaces) => cache.clear(namespaces),
    set: (entries) => setImmediate().then(() => cache.set(entries.filter(hasNoRecords))),
  };
}
