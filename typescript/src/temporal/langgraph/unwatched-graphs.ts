// Refuses the writes of an activity whose graph has no hooks, because a bundle contains its LangGraph.
import type { AsyncLocalStorage } from "node:async_hooks";
import { findOutput } from "../activity-output.js";
import { getGraphs } from "./attempt-graphs.js";

/** All copies of LangChain share the storage under this global, in which each node's config runs. */
const STORAGE_KEY = Symbol.for("ls:tracing_async_local_storage");
const CONFIG_KEY = Symbol.for("lc:child_config");

interface RunTree {
  extra?: { [CONFIG_KEY]?: { configurable?: { __pregel_task_id?: string; __pregel_scratchpad?: object } } };
}

type ConfigStorage = AsyncLocalStorage<RunTree | undefined>;

export function detectUnwatchedGraphs(): void {
  let storage = watchStorage((globalThis as { [STORAGE_KEY]?: ConfigStorage })[STORAGE_KEY]);
  Object.defineProperty(globalThis, STORAGE_KEY, {
    configurable: true,
    get: () => storage,
    set: (value: ConfigStorage | undefined) => (storage = watchStorage(value)),
  });
}

function watchStorage(storage: ConfigStorage | undefined): ConfigStorage | undefined {
  if (storage !== undefined) {
    const run = storage.run.bind(storage);
    storage.run = (runTree: RunTree | undefined, callback: () => unknown, ...parameters: []) => {
      const fields = runTree?.extra?.[CONFIG_KEY]?.configurable;
      if (fields?.__pregel_scratchpad !== undefined && fields.__pregel_task_id !== undefined) {
        checkTask(fields.__pregel_task_id);
      }
      return run(runTree, callback, ...parameters);
    };
  }
  return storage;
}

function checkTask(taskId: string): void {
  const output = findOutput();
  if (output !== undefined && !getGraphs(output).runs.findLast(({ tries }) => tries.has(taskId))) {
    getGraphs(output).refusal =
      "cannot write after a graph of a bundled or separate copy of LangGraph has started, because the output of its retried nodes would stay; mark @langchain/* as external in the bundler, and install one copy of @langchain/core where epochstream can import it";
  }
}
