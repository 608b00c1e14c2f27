// Gives each call of a model, tool or runnable within a try a savepoint.
import { asyncLocalStorage, Context } from "@temporalio/activity";
import { Savepoint } from "../../savepoint.js";
import { findOutput, type WriteScope } from "../activity-output.js";
import type { GraphRun } from "./graph-run.js";
import { type CallbackHandler, isControlFlow } from "./internals.js";
import { eventQueueStorage, type ItemStream } from "./item-queue.js";
import { containsText, describeValue } from "./item-text.js";
import { findScope, Operation } from "./scopes.js";

const MODEL_STREAM_FIELDS = ["text", "reasoning", "toolCalls", "usage"];

/** What the body of a loop over a call writes. A call that starts there does not fail with that call. */
class LoopBody extends Savepoint {}

class Call extends Operation {
  /** The chunk that a loop over the call is handling, until a record follows it. */
  unwrittenChunk: unknown;
  #body: LoopBody | undefined;
  /** Equal for the tries of one tool call. */
  toolKey: string | undefined;
  /** The events that it feeds. LangChain aborts the call when a `break` leaves their loop. */
  readonly #eventQueue = eventQueueStorage.getStore();

  constructor(
    readonly run: GraphRun,
    parent: Savepoint | undefined,
  ) {
    super(run.graphs, parent);
  }

  get body(): LoopBody {
    return (this.#body ??= new LoopBody(this.run.graphs.output, this));
  }

  override isLeft(): boolean {
    const isEventLoopLeft =
      this.#eventQueue?.isLoopLeft === true && this.#eventQueue.scope === findScope(this);
    return isEventLoopLeft || (this.hasEnded && !this.isAwaited) || super.isLeft();
  }

  async runStep<Result>(step: () => Promise<Result>): Promise<Result> {
    try {
      return await this.run.graphs.output.runInSavepoint(this, step);
    } catch (error) {
      this.hasFailed = !isControlFlow(error);
      // An agent may report a tool's failure to its model, so only a retry replaces the tool.
      if (this.hasFailed && this.toolKey === undefined && !this.isLeft()) {
        this.run.withdrawFailure(this);
      }
      throw error;
    }
  }
}

/** Returns undefined outside a try, and for the try's own runnable, whose result may outlast its failure. */
function startCall(runnable: object): Call | undefined {
  let parent = findOutput()?.findSavepoint();
  while (parent instanceof LoopBody) {
    parent = parent.parent!.parent;
  }
  const scope = findScope(parent);
  return scope?.task === undefined || scope.runnable === runnable ? undefined : new Call(scope.run, parent);
}

export function invokeRunnable(runnable: object, invoke: () => Promise<unknown>): Promise<unknown> {
  return startCall(runnable)?.runStep(invoke) ?? invoke();
}

export function invokeModel(model: object, generate: () => Promise<unknown>): Promise<unknown> {
  const call = startCall(model);
  if (call === undefined) {
    return generate();
  }
  call.isAwaited = true;
  return call.runStep(generate).finally(() => (call.isAwaited = false));
}

export function invokeTool(
  tool: object,
  callTool: () => Promise<unknown>,
  [input, config]: unknown[],
): Promise<unknown> {
  const call = startCall(tool);
  if (call === undefined) {
    return callTool();
  }
  const toolCallId = (config as { toolCall?: { id?: string } } | undefined)?.toolCall?.id;
  call.toolKey = `${(tool as { name: string }).name} ${toolCallId ?? describeValue(input)}`;
  for (const other of findScope(call)!.operations) {
    if (other instanceof Call && other.toolKey === call.toolKey && other.hasFailed) {
      call.run.withdrawFailure(other);
    }
  }
  return call.runStep(callTool);
}

/** A generator continues in the context of its reader. */
export function iterateModel(
  model: object,
  createIterator: () => AsyncIterator<unknown>,
): AsyncIterator<unknown> {
  const [call, iterator] = [startCall(model), createIterator()];
  const readNext = iterator.next.bind(iterator);
  return call === undefined ? iterator : Object.assign(iterator, { next: () => call.runStep(readNext) });
}

/** The call also covers the body of a loop over it. */
export function streamRunnable(
  runnable: object,
  createStream: () => Promise<ItemStream>,
): Promise<ItemStream> {
  const call = startCall(runnable);
  if (call === undefined) {
    return createStream();
  }
  call.isAwaited = true;
  return call.runStep(createStream).then((stream) => watchCallStream(call, stream));
}

/** A model's own `streamEvents` returns an iterable whose fields, such as `text`, are iterables too. */
export function streamModelEvents(model: object, createStream: () => object, [, options]: unknown[]): object {
  const { version } = (options ?? {}) as { version?: string };
  const call = version === "v1" || version === "v2" ? undefined : startCall(model);
  const stream = createStream();
  if (call === undefined) {
    return stream;
  }
  const prototype = Object.getPrototypeOf(stream) as object;
  for (const name of MODEL_STREAM_FIELDS.filter((field) => field in stream)) {
    const get = () => watchIterable(call, Reflect.get(prototype, name, stream) as object);
    Object.defineProperty(stream, name, { get });
  }
  return watchIterable(call, stream);
}

function watchCallStream(call: Call, stream: ItemStream): ItemStream {
  // The stream's own `next` takes a reader, which must not count as another loop.
  const getReader = stream.getReader.bind(stream);
  Object.assign(stream, { ensureReader: () => ((stream as { reader?: object }).reader ??= getReader()) });
  call.isAwaited = false;
  return watchPipes(call, watchReads(call, stream, "next", "return"));
}

/** Extends the call to the readers of `stream`, and to the streams that derive from it. */
function watchPipes<Stream extends ReadableStream>(call: Call, stream: Stream): Stream {
  const watchBranch = (branch: ReadableStream) => watchPipes(call, watchIterable(call, branch));
  const methods = stream as unknown as Record<string, (...parameters: unknown[]) => ReadableStream>;
  const wrappers: Record<string, (callMethod: () => never) => unknown> = {
    getReader: (getReader) => watchReads(call, getReader(), "read", "cancel"),
    pipeThrough: (pipeThrough) => watchBranch(pipeThrough()),
    pipeTo: (pipeTo) => call.runStep(pipeTo),
    tee: (tee) => (tee() as ReadableStream[]).map(watchBranch),
  };
  for (const [name, wrap] of Object.entries(wrappers)) {
    const method = methods[name]!.bind(stream);
    methods[name] = (...parameters) => wrap(() => method(...parameters) as never) as ReadableStream;
  }
  return stream;
}

function watchIterable<Value extends object>(call: Call, iterable: Value): Value {
  const createIterator = (iterable as AsyncIterable<unknown>)[Symbol.asyncIterator].bind(iterable);
  return Object.assign(iterable, {
    [Symbol.asyncIterator]: () => watchReads(call, createIterator(), "next", "return"),
  });
}

/** Makes the writes that follow each read of `reader` belong to the call. */
function watchReads<Reader extends object>(
  call: Call,
  reader: Reader,
  readName: string,
  closeName: string,
): Reader {
  const { output } = call.run.graphs;
  const methods = reader as Record<string, (...parameters: unknown[]) => Promise<IteratorResult<unknown>>>;
  const [readNext, closeReader] = [readName, closeName].map((name) => methods[name]?.bind(reader));
  let writeScope: WriteScope | undefined;
  const leaveBody = () => {
    call.unwrittenChunk = undefined;
    void (writeScope && (writeScope.savepoint = undefined));
  };
  methods[readName] = async () => {
    leaveBody();
    // Before the first `await`, this changes the caller's context, in which the loop's body continues.
    const bodyScope = (writeScope = output.enterScope());
    call.isAwaited = true;
    const result = await call.runStep(readNext!);
    if (!call.hasEnded) {
      call.isAwaited = false;
      bodyScope.savepoint = result.done ? undefined : call.body;
      call.unwrittenChunk = result.value;
    }
    return result;
  };
  methods[closeName] = (value) => {
    call.hasEnded = true;
    leaveBody();
    return closeReader?.(value) ?? Promise.resolve({ done: true, value });
  };
  return reader;
}

/** The caller of a generator around a loop does not inherit the loop's context, but writes the chunk's text. */
export function findLoopBody(record: unknown, savepoint: Savepoint | undefined): Savepoint | undefined {
  const calls = (findScope(savepoint)?.operations ?? []).filter(
    (operation): operation is Call => operation instanceof Call && operation.unwrittenChunk !== undefined,
  );
  const call =
    calls.find((item) => savepoint!.isWithin(item)) ??
    calls.find((item) => item.parent === savepoint && containsText(record, item.unwrittenChunk));
  if (call !== undefined) {
    call.unwrittenChunk = undefined;
  }
  return call && !savepoint!.isWithin(call) ? call.body : undefined;
}

/** LangChain runs most handlers from one queue for the whole process, in the context of whichever started it. */
export function dispatchToken(instance: object, dispatch: () => Promise<void>): Promise<void> {
  const output = findOutput();
  const savepoint = output?.findSavepoint();
  const scope = findScope(savepoint);
  if (scope === undefined) {
    return dispatch();
  }
  const context = Context.current();
  const bindHandler = (handler: CallbackHandler): CallbackHandler => {
    // A tracer writes no records, and may be slow.
    if (handler.awaitHandlers || handler.ignoreLLM || !handler.handleLLMNewToken || "persistRun" in handler) {
      return handler;
    }
    let endCallback: () => void;
    scope.callbacks.push(new Promise((resolve) => (endCallback = resolve)));
    const handleLLMNewToken = async (...parameters: unknown[]) => {
      try {
        await asyncLocalStorage.run(context, () =>
          output!.runInSavepoint(savepoint!, () => handler.handleLLMNewToken!(...parameters)),
        );
      } finally {
        endCallback();
      }
    };
    return { name: handler.name, handleLLMNewToken };
  };
  const manager = instance as { handlers: CallbackHandler[] };
  const { handlers } = manager;
  manager.handlers = handlers.map(bindHandler);
  try {
    return dispatch();
  } finally {
    manager.handlers = handlers;
  }
}
