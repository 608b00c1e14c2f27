// Keeps the output of a LangGraph graph in an activity equal to the work that the graph keeps.
import { AsyncLocalStorage } from "node:async_hooks";
import { createRequire } from "node:module";
import { dirname, join } from "node:path";
import { pathToFileURL } from "node:url";
import { findOutput } from "../activity-output.js";
import { getGraphs, taskStorage } from "./attempt-graphs.js";
import { GraphRun } from "./graph-run.js";
import { LOOP_METHODS, type LoopParameters, type PregelLoop, wrapMethod } from "./internals.js";
import type { ItemQueue, ItemStream } from "./item-queue.js";

interface LoopModule {
  PregelLoop: { prototype: PregelLoop; initialize(parameters: LoopParameters): Promise<PregelLoop> };
}

type StreamMethod<Result> = (
  this: unknown,
  input: unknown,
  options?: { version?: string },
  ...rest: unknown[]
) => Result;

interface PregelModule {
  Pregel: {
    prototype: { stream: StreamMethod<Promise<ItemStream>>; streamEvents: StreamMethod<ItemStream> };
  };
}

/** The queues of the calls of `stream` and `streamEvents` whose graph is about to start. */
const callStorage = new AsyncLocalStorage<{ chunks?: ItemQueue; events?: ItemQueue }>();
let installation: Promise<void> | undefined;

/** Does nothing without LangGraph. The hooks affect only graphs that run in an activity. */
export function installLangGraphHooks(): Promise<void> {
  return (installation ??= patchPackage());
}

async function patchPackage(): Promise<void> {
  const require = createRequire(import.meta.url);
  let manifestPath: string;
  try {
    manifestPath = require.resolve("@langchain/langgraph/package.json");
  } catch (error) {
    if ((error as { code?: string }).code === "MODULE_NOT_FOUND") {
      return;
    }
    throw error;
  }
  // A program may load either build of the package, or both.
  const getPath = (name: string) => join(dirname(manifestPath), "dist/pregel", name);
  const loaders = [
    (name: string) => import(pathToFileURL(getPath(`${name}.js`)).href) as Promise<unknown>,
    (name: string) => require(getPath(`${name}.cjs`)) as unknown,
  ];
  for (const loadModule of loaders) {
    const { Pregel } = (await loadModule("index")) as PregelModule;
    const { PregelLoop } = (await loadModule("loop")) as LoopModule;
    const missingName = LOOP_METHODS.find((name) => !(name in PregelLoop.prototype));
    if (missingName !== undefined) {
      const { version } = require(manifestPath) as { version: string };
      throw new Error(
        `@langchain/langgraph ${version} lacks PregelLoop.${missingName}, which epochstream needs to withdraw the output of retried nodes; install a version in epochstream's peerDependencies`,
      );
    }
    patchStreams(Pregel.prototype);
    wrapMethod(PregelLoop, "initialize", (initialize) => (parameters) => startRun(initialize, parameters));
  }
}

/** `invoke` and `streamEvents` call `stream`. */
function patchStreams(prototype: PregelModule["Pregel"]["prototype"]): void {
  const { stream, streamEvents } = prototype;
  prototype.stream = async function (...parameters) {
    const queue = createLoopQueue();
    if (queue === undefined) {
      return stream.apply(this, parameters);
    }
    const call = { events: callStorage.getStore()?.events, chunks: queue };
    try {
      return queue.watchStream(await callStorage.run(call, () => stream.apply(this, parameters)));
    } catch (error) {
      queue.endLoop();
      throw error;
    }
  };
  prototype.streamEvents = function (...parameters) {
    const queue = parameters[1]?.version === "v2" ? createLoopQueue() : undefined;
    return queue === undefined
      ? streamEvents.apply(this, parameters)
      : queue.watchStream(callStorage.run({ events: queue }, () => streamEvents.apply(this, parameters)));
  };
}

function createLoopQueue(): ItemQueue | undefined {
  const output = findOutput();
  const isOutermost = taskStorage.getStore() === undefined && callStorage.getStore()?.events === undefined;
  return output && Object.assign(getGraphs(output).createQueue(isOutermost), { hasLoop: true });
}

async function startRun(
  initialize: (parameters: LoopParameters) => Promise<PregelLoop>,
  parameters: LoopParameters,
): Promise<PregelLoop> {
  const output = findOutput();
  if (output === undefined) {
    return initialize(parameters);
  }
  const graphs = getGraphs(output);
  const parentQueues = taskStorage.getStore()?.run.queues;
  // A chain that contains the graph calls neither `stream` nor `streamEvents`, so its loop is unknown.
  const call = callStorage.getStore() ?? {};
  const { chunks = graphs.createQueue(!parentQueues), events } = call;
  call.chunks = call.events = undefined;
  graphs.watchChunks(parameters.stream, chunks);
  const { manager, cache, config } = parameters;
  const handlers = manager?.inheritableHandlers ?? [];
  const eventQueues = handlers
    .filter(({ name }) => name === "event_stream_tracer")
    .map((handler) => graphs.watchEvents(handler, () => events ?? graphs.createQueue(!parentQueues)));
  if (manager !== undefined && !handlers.some(({ name }) => name === "epochstream")) {
    // It must see a token before the handlers that stream it.
    manager.inheritableHandlers = [graphs.createModelHandler(config.signal), ...handlers];
  }
  const run = new GraphRun(output, parameters, [
    ...new Set([chunks, ...eventQueues, ...(parentQueues ?? [])]),
  ]);
  const loop = await initialize({ ...parameters, cache: cache && run.filterCache(cache) });
  await run.watchLoop(loop, parameters);
  return loop;
}
