// Keeps the output of a LangGraph graph in an activity equal to the work that the graph keeps.
import { AsyncLocalStorage } from "node:async_hooks";
import { createRequire } from "node:module";
import { dirname, join } from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";
import { findOutput } from "../activity-output.js";
import { type AttemptGraphs, getGraphs } from "./attempt-graphs.js";
import {
  dispatchToken,
  invokeModel,
  invokeRunnable,
  invokeTool,
  iterateModel,
  streamRunnable,
} from "./calls.js";
import { GraphRun } from "./graph-run.js";
import type { CallbackHandler, LoopParameters, PregelLoop, StreamEvent } from "./internals.js";
import { LOOP_METHODS, wrapMethod, wrapPrototypeMethod } from "./internals.js";
import { eventQueueStorage, ItemQueue, type ItemStream } from "./item-queue.js";
import { filterCache, watchLoop } from "./pregel-loop.js";
import { watchCheckpoint, watchState, watchStateHistory } from "./stored-state.js";
import { detectUnwatchedGraphs } from "./unwatched-graphs.js";

type Exports = Record<string, { prototype: object }>;

/** A call of `stream` or `streamEvents` whose graph is about to start. */
interface StreamCall {
  items?: ItemQueue;
  events?: ItemQueue;
  isInvoke?: boolean;
  /** A form of streaming whose items cannot be attributed. */
  refusedForm?: string;
}

const require = createRequire(import.meta.url);
const callStorage = new AsyncLocalStorage<StreamCall>();
/** By the path of a package's module. A program may load several copies, and either build of each. */
const patchesByPath = new Map<string, Promise<void>>();
const watchedGraphClasses = new WeakSet<object>();
/** By the reader with which LangGraph copies a stream into the one that it returns. */
const queuesByReader = new WeakMap<object, ItemQueue>();
/** The graph whose `invoke` is about to call `stream`, only for the final state. */
let invokedGraph: object | undefined;
let installation: Promise<void> | undefined;

/** The hooks affect only graphs that run in an activity. */
export function installLangGraphHooks(): Promise<void> {
  return (installation ??= patchPackages());
}

async function patchPackages(): Promise<void> {
  detectUnwatchedGraphs();
  const [graphDirectory, coreDirectory] = ["langgraph", "core"].map((name) =>
    findPackage(name, import.meta.url),
  );
  for (const extension of ["js", "cjs"]) {
    if (graphDirectory !== undefined) {
      await patchLangGraph(graphDirectory, extension);
    } else if (coreDirectory !== undefined) {
      await patchCore(coreDirectory, extension);
    }
  }
}

function findPackage(name: string, importer: string): string | undefined {
  try {
    return dirname(createRequire(importer).resolve(`@langchain/${name}/package.json`));
  } catch (error) {
    if ((error as { code?: string }).code === "MODULE_NOT_FOUND") {
      return undefined;
    }
    throw error;
  }
}

/** Calls `patch` once for each build, with the exports of its modules `names`. */
function patchModules(
  directory: string,
  extension: string,
  names: string[],
  patch: (exports: Exports) => unknown,
): Promise<void> {
  const paths = names.map((name) => join(directory, "dist", `${name}.${extension}`));
  const loadAndPatch = async () => {
    const exports = {};
    for (const path of paths) {
      Object.assign(exports, extension === "js" ? await import(pathToFileURL(path).href) : require(path));
    }
    await patch(exports);
  };
  return patchesByPath.get(paths[0]!) ?? patchesByPath.set(paths[0]!, loadAndPatch()).get(paths[0]!)!;
}

function checkNames(directory: string, names: [owner: object | undefined, name: string][]): void {
  const [, missingName] = names.find(([owner, name]) => !(name in (owner ?? {}))) ?? [];
  if (missingName !== undefined) {
    const { name, version } = require(join(directory, "package.json")) as { name: string; version: string };
    throw new Error(
      `${name} ${version} in ${directory} lacks ${missingName}, which epochstream needs to withdraw the output of retried nodes; install a version in epochstream's peerDependencies`,
    );
  }
}

function patchLangGraph(directory: string, extension: string): Promise<void> {
  return patchModules(
    directory,
    extension,
    ["pregel/index", "pregel/loop", "pregel/stream"],
    async (exports) => {
      const { Pregel, PregelLoop, IterableReadableStreamWithAbortSignal } = exports;
      const OuterStream = IterableReadableStreamWithAbortSignal as
        (new (inner: object) => object) | undefined;
      checkNames(directory, [
        ...LOOP_METHODS.map((name): [object | undefined, string] => [PregelLoop?.prototype, name]),
        [OuterStream && new OuterStream(new ReadableStream()), "_innerReader"],
      ]);
      await patchCore(findPackage("core", join(directory, "package.json"))!, extension);
      wrapPrototypeMethod(Pregel!, "invoke", markInvoke);
      wrapPrototypeMethod(Pregel!, "getState", watchState);
      wrapPrototypeMethod(Pregel!, "getStateHistory", watchStateHistory);
      await patchModules(
        findPackage("langgraph-checkpoint", join(directory, "package.json"))!,
        extension,
        ["base"],
        ({ BaseCheckpointSaver }) => wrapPrototypeMethod(BaseCheckpointSaver!, "get", watchCheckpoint),
      );
      const loopClass = PregelLoop as unknown as {
        initialize(parameters: LoopParameters): Promise<PregelLoop>;
      };
      wrapMethod(loopClass, "initialize", (initialize) => (parameters) => startRun(initialize, parameters));
    },
  );
}

/** The copies of LangGraph share this package, which is their peer dependency. */
function patchCore(directory: string, extension: string): Promise<void> {
  const names = [
    "runnables/index",
    "language_models/chat_models",
    "language_models/llms",
    "tools/index",
    "callbacks/manager",
    "utils/stream",
  ];
  return patchModules(directory, extension, names, (exports) => {
    const wrappers: [
      className: string,
      name: string,
      wrap: (instance: object, call: () => never, parameters: unknown[]) => unknown,
    ][] = [
      ["Runnable", "stream", watchStream],
      ["Runnable", "streamEvents", watchEvents],
      ["IterableReadableStream", "next", watchFirstRead],
      ["RunnableBinding", "invoke", invokeRunnable],
      ["RunnableLambda", "invoke", invokeRunnable],
      ["RunnableLambda", "stream", watchCall],
      ["RunnableSequence", "invoke", invokeRunnable],
      ["StructuredTool", "call", invokeTool],
      ["BaseChatModel", "generate", invokeModel],
      ["BaseChatModel", "_streamIterator", iterateModel],
      ["CallbackManagerForLLMRun", "handleLLMNewToken", dispatchToken],
      ["BaseLLM", "generate", invokeModel],
      ["BaseLLM", "_streamIterator", iterateModel],
    ];
    checkNames(
      directory,
      wrappers.map(([className, name]) => [exports[className]?.prototype, name]),
    );
    for (const [className, name, wrap] of wrappers) {
      wrapPrototypeMethod(
        exports[className]!,
        name,
        wrap as (instance: object, call: () => unknown, parameters: unknown[]) => unknown,
      );
    }
  });
}

function markInvoke(graph: object, invoke: () => unknown, [, options]: unknown[]): unknown {
  const streamMode = (options as { streamMode?: unknown } | undefined)?.streamMode ?? "values";
  invokedGraph = streamMode === "values" ? graph : undefined;
  try {
    return invoke();
  } finally {
    invokedGraph = undefined;
  }
}

/** A graph's `invoke`, `stream` and `streamEvents` all call this method of its base class. */
async function watchStream(
  runnable: object,
  createStream: () => Promise<ItemStream>,
  [, options]: unknown[],
): Promise<ItemStream> {
  const output = findOutput();
  if (output === undefined || !("lg_is_pregel" in runnable)) {
    return watchCall(runnable, createStream, [undefined, options]);
  }
  const isInvoke = invokedGraph === runnable;
  const items = isInvoke ? undefined : new ItemQueue(getGraphs(output), "items");
  const { version, encoding } = (options ?? {}) as { version?: string; encoding?: string };
  const call = { ...callStorage.getStore(), items, isInvoke };
  call.refusedForm ??= version === "v3" ? 'version "v3"' : encoding && `the encoding "${encoding}"`;
  try {
    const graphClass = Object.getPrototypeOf(runnable) as object;
    if (!watchedGraphClasses.has(graphClass)) {
      await patchCallingCopy();
      watchedGraphClasses.add(graphClass);
    }
    const stream = await callStorage.run(call, createStream);
    return items === undefined ? stream : watchLoopOver(stream, items);
  } catch (error) {
    items?.closeQueue();
    throw error;
  }
}

/** `streamEvents` passes its tracer to `stream`, as the last handler. */
function watchCall(
  runnable: object,
  createStream: () => Promise<ItemStream>,
  [, options]: unknown[],
): Promise<ItemStream> {
  const [output, call] = [findOutput(), callStorage.getStore()];
  const { callbacks } = (options ?? {}) as {
    callbacks?: CallbackHandler[] | { handlers: CallbackHandler[] };
  };
  const handler = (Array.isArray(callbacks) ? callbacks : callbacks?.handlers)?.at(-1);
  if (output !== undefined && call?.events !== undefined && handler?.name === "event_stream_tracer") {
    watchTracer(getGraphs(output), handler, call.events);
  }
  return streamRunnable(runnable, createStream);
}

/** Only the call stack says which copy of LangGraph a graph belongs to. A bundle has no such module. */
async function patchCallingCopy(): Promise<void> {
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const { prepareStackTrace, stackTraceLimit } = Error;
  Object.assign(Error, { prepareStackTrace: (_error: Error, sites: unknown) => sites, stackTraceLimit: 5 });
  const callSites = new Error().stack as unknown as NodeJS.CallSite[];
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  for (const fileName of callSites.map((site) => site.getFileName() ?? "")) {
    const path = fileName.startsWith("file:") ? fileURLToPath(fileName) : fileName;
    const [, directory, extension] = /^(.*)[\\/]dist[\\/]pregel[\\/]index\.(c?js)$/.exec(path) ?? [];
    if (directory !== undefined) {
      return patchLangGraph(directory, extension!);
    }
  }
}

function watchEvents(_runnable: object, createStream: () => ItemStream, [, options]: unknown[]): ItemStream {
  const output = findOutput();
  if (output === undefined) {
    return createStream();
  }
  const { encoding } = options as { encoding?: string };
  const events = new ItemQueue(getGraphs(output), "events");
  const call = { events, refusedForm: encoding && `the encoding "${encoding}"` };
  return watchLoopOver(
    callStorage.run(call, () => eventQueueStorage.run(events, createStream)),
    events,
  );
}

/** The loop reads either `stream`, or the one that LangGraph copies it into. */
function watchLoopOver(stream: ItemStream, queue: ItemQueue): ItemStream {
  queuesByReader.set(stream, queue);
  wrapMethod(stream as { getReader(): object }, "getReader", (getReader) => () => {
    const reader = getReader();
    queuesByReader.set(reader, queue);
    return reader;
  });
  return stream;
}

function watchFirstRead(instance: object, readNext: () => Promise<IteratorResult<unknown>>): unknown {
  const stream = instance as ItemStream & { _innerReader?: object };
  const queue = queuesByReader.get(stream._innerReader ?? stream);
  if (queue === undefined) {
    return readNext();
  }
  queue.watchStream(stream, readNext);
  return stream.next();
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
  const { input, nodes, manager, cache, config, stream } = parameters;
  const handlers = manager?.inheritableHandlers ?? [];
  // A chain that contains the graph does not call `stream`, so its loop is unknown.
  const call = callStorage.getStore() ?? {};
  const { isInvoke, items = isInvoke ? undefined : new ItemQueue(graphs, "items"), events } = call;
  const hasLogTracer = handlers.some(({ name }) => name === "log_stream_tracer");
  const refusedForm = hasLogTracer ? 'version "v1" or streamLog' : call.refusedForm;
  call.items = call.events = call.isInvoke = undefined;
  if (refusedForm !== undefined) {
    graphs.refusal = `cannot write after a graph has streamed with ${refusedForm}, because the output of its retried nodes would stay; use stream, or version "v2", without an encoding`;
  }
  if (items !== undefined) {
    watchChunks(stream, items);
    // The earlier ones belong to the graphs around this one.
    const messagesHandler = stream.modes.has("messages")
      ? handlers.findLast(({ name }) => name === "StreamMessagesHandler")
      : undefined;
    if (messagesHandler?.seen !== undefined) {
      messagesHandler.seen = items.watchSeenMessages(messagesHandler.seen);
    }
  }
  const eventQueues = handlers
    .filter(({ name }) => name === "event_stream_tracer")
    .map((handler) => watchTracer(graphs, handler, events));
  const run = new GraphRun(graphs, {
    values: [nodes, input],
    signal: config.signal,
    queue: items,
    eventQueues,
  });
  const loop = await initialize({ ...parameters, cache: cache && filterCache(run, cache) });
  await watchLoop(run, loop);
  return loop;
}

function watchChunks(stream: LoopParameters["stream"], queue: ItemQueue): void {
  queue.modes = stream.modes;
  wrapMethod(stream, "push", (push) => {
    queue.sendValue = push;
    return (chunk) => void ((!stream.modes.has(chunk[1]) || queue.captureItem(chunk)) && push(chunk));
  });
}

function watchTracer(
  graphs: AttemptGraphs,
  handler: CallbackHandler,
  newQueue: ItemQueue | undefined,
): ItemQueue {
  const knownQueue = graphs.eventQueues.get(handler);
  const queue = knownQueue ?? newQueue ?? new ItemQueue(graphs, "events");
  if (knownQueue === undefined) {
    graphs.eventQueues.set(handler, queue);
    // The tracer would drop the events after an abort, although LangGraph may still save their task's result.
    Object.defineProperty(handler, "readableStreamClosed", { get: () => false, set: () => {} });
    wrapMethod(handler.writer!, "write", (write) => {
      // Node.js 20 throws at a write to a closed stream, instead of rejecting.
      queue.sendValue = (event: StreamEvent) =>
        void new Promise((resolve) => resolve(write(event))).catch(() => {});
      // Once the loop is left, nothing reads the events, and a task that waited for one would block the loop's end.
      return (event) => Promise.resolve(void (queue.captureItem(event) && queue.sendValue(event as never)));
    });
  }
  return queue;
}
