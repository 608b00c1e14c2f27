// Gives each call of a model, tool or runnable within a try a savepoint.
import { inspect } from "node:util";
import { asyncLocalStorage, Context } from "@temporalio/activity";
import { Savepoint } from "../../savepoint.js";
import { findOutput, type WriteScope } from "../activity-output.js";
import type { GraphRun } from "./graph-run.js";
import { type CallbackHandler, isControlFlow } from "./internals.js";
import { eventQueueStorage, type ItemStream } from "./item-queue.js";
import { findScope, Operation } from "./scopes.js";

const INSPECT_OPTIONS = { depth: null, maxArrayLength: null, maxStringLength: null };

class Call extends Operation {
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

/** What the body of a loop over a call writes. A call that starts there does not fail with that call. */
class LoopBody extends Savepoint {}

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
  call.toolKey = `${(tool as { name: string }).name} ${toolCallId ?? inspect(input, INSPECT_OPTIONS)}`;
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

function watchCallStream(call: Call, stream: ItemStream): ItemStream {
  const { output } = call.run.graphs;
  const [readNext, closeStream] = [stream.next.bind(stream), stream.return!.bind(stream)];
  const body = new LoopBody(output, call);
  let writeScope: WriteScope | undefined;
  const leaveBody = () => void (writeScope && (writeScope.savepoint = undefined));
  call.isAwaited = false;
  stream.next = async () => {
    leaveBody();
    // Before the first `await`, this changes the caller's context, in which the loop's body continues.
    const bodyScope = (writeScope = output.enterScope());
    call.isAwaited = true;
    const result = await call.runStep(readNext);
    if (!call.hasEnded) {
      call.isAwaited = false;
      bodyScope.savepoint = result.done ? undefined : body;
    }
    return result;
  };
  stream.return = () => {
    call.hasEnded = true;
    leaveBody();
    return closeStream();
  };
  return stream;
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
