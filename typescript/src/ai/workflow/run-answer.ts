import {
  ActivityFailure,
  type ActivityOptions,
  ApplicationFailure,
  CancellationScope,
  condition,
  defineUpdate,
  isCancellation,
  log,
  patched,
  proxyActivities,
  setHandler,
  upsertMemo,
  workflowInfo,
} from "@temporalio/workflow";
import type { UIMessage } from "ai";
import { getUtf8Length, stringifyJson } from "../../json.js";
import { awaitedScopes } from "../../temporal/awaited-scopes.js";
import { type Action, isNestedTooDeeply, type ToolResult } from "../actions.js";
import type { Chunk } from "../chunks.js";
import { getToolName, type ToolPart } from "../tool-parts.js";
import { AnswerState } from "./answer-state.js";
import {
  ACTION_UPDATE,
  type AnswerActivities,
  type AnswerInput,
  type ModelCallInput,
  REFUSAL_FAILURE_TYPE,
  STOP_MEMO,
  type StopMemo,
} from "./protocol.js";

/** Workflow code that runs a tool call, usually an activity. A stop cancels it, and waits for it. */
export type WorkflowTool = (input: never, context: { toolCallId: string }) => unknown;

export interface AnswerOptions {
  /** By name, the tools that the workflow runs. Unlike an `execute` function, a model call's retry repeats none. */
  tools?: Record<string, WorkflowTool>;
  /** The names of the tools whose results come from a page. */
  pageTools?: readonly string[];
  /** How long a call waits for an approval or a page before the answer ends. Default: 24 hours. */
  userTimeoutMs?: number;
  /** How long a page may run a claimed call before that call gets an error. Default: 60,000. */
  claimTimeoutMs?: number;
  /** The limit on the model activities of one answer. Default: 20. */
  maxModelCalls?: number;
  /** A tool's result is refused if the messages would exceed this size. Default: 1,900,000, for Temporal's 2 MiB. */
  maxConversationBytes?: number;
  /** Overrides the options of the model activity. Its `taskQueue` also applies to the writes. */
  activityOptions?: ActivityOptions;
}

export interface AnswerResult<Message extends UIMessage> {
  /** The answer's message, as every page shows it. */
  message: Message;
  /** `stopped` also follows a cancellation of the workflow. `timed-out` follows `userTimeoutMs`. */
  status: "finished" | "stopped" | "timed-out";
}

const MODEL_ACTIVITY_OPTIONS: ActivityOptions = {
  startToCloseTimeout: "10 minutes",
  heartbeatTimeout: "10 seconds",
  // Without a limit, a permanent error would never reach the page.
  retry: { maximumAttempts: 5 },
};
const FAILED_TOOL_TEXT = "The tool failed.";
const LARGE_RESULT_TEXT = "The tool ran, but its result is too large for the conversation.";
/** Temporal's default limit. It retries a workflow task with a larger payload without an end. */
const MAX_PAYLOAD_BYTES = (2 << 20) - 1024;
/**
 * Temporal terminates a workflow at 50 MiB of history, which 20 calls with the largest input almost reach. Beyond this
 * size, a result has only the changed parts. Smaller histories also replay with release 0.4.0.
 */
const LARGE_HISTORY_BYTES = 4 << 20;
/** Earlier histories continued past the limits, and must replay. */
const SIZE_LIMITS_PATCH = "epochstream-size-limits";

/**
 * Writes one whole answer: its model calls, its tools and its waits for the user. It decides the actions of all
 * pages in one order. Call it once in a workflow, whose worker needs `createAnswerActivities`.
 */
export function runAnswer<Message extends UIMessage = UIMessage>(
  input: AnswerInput<Message>,
  options: AnswerOptions = {},
): Promise<AnswerResult<Message>> {
  const callerScope = CancellationScope.current();
  // A canceled answer must still write its end.
  return CancellationScope.nonCancellable(async () => {
    const run = new AnswerRun(input, options);
    if (input.isStopped || callerScope.consideredCancelled) {
      run.stop();
    }
    callerScope.cancelRequested.catch(() => run.stop());
    return (await run.runToEnd()) as AnswerResult<Message>;
  });
}

/** Performs what `AnswerState` decides. It has one write in flight at a time, which keeps the chunks in order. */
class AnswerRun {
  readonly #input: AnswerInput;
  readonly #options: AnswerOptions;
  readonly #earlierMessages: UIMessage[];
  readonly #state: AnswerState;
  /** The scopes of the running model call and tools. */
  readonly #scopes = new Set<CancellationScope>();
  /** Counts the accepted actions. A claim changes the next deadline. */
  #actionCount = 0;
  /** The last value in the run's `StopMemo`. */
  #isStoppedInMemo: boolean | undefined;

  constructor(input: AnswerInput, options: AnswerOptions) {
    const { answerId, messages, continuedMessage } = input;
    const { userTimeoutMs = 86_400_000, claimTimeoutMs = 60_000, maxConversationBytes = 1_900_000 } = options;
    const { maxModelCalls = 20, pageTools = [], tools = {} } = options;
    checkLimits({ userTimeoutMs, claimTimeoutMs, maxConversationBytes, maxModelCalls });
    this.#input = input;
    this.#options = { ...options, maxModelCalls, maxConversationBytes };
    // `streamText` runs an approved tool only if it is in the last message.
    const continuedIndex = messages.findIndex(({ id }) => id === continuedMessage?.id);
    this.#earlierMessages = continuedIndex < 0 ? messages : messages.slice(0, continuedIndex);
    const maxMessageBytes = maxConversationBytes - getUtf8Length(JSON.stringify(this.#earlierMessages));
    this.#state = new AnswerState(
      continuedMessage
        ? (JSON.parse(JSON.stringify(continuedMessage)) as UIMessage)
        : { id: answerId, role: "assistant", parts: [] },
      { workflowTools: Object.keys(tools), pageTools, userTimeoutMs, claimTimeoutMs, maxMessageBytes },
      Date.now(),
    );
  }

  stop(): void {
    this.#state.stop("stopped");
    this.#updateStopMemo();
    this.#cancelScopesIfStopped();
  }

  async runToEnd(): Promise<AnswerResult<UIMessage>> {
    const state = this.#state;
    const isRetry = workflowInfo().attempt > 1;
    const restoration = isRetry && state.stopReason === undefined ? this.#restoreStop() : undefined;
    const handleUpdate = async (action: Action) => {
      if (restoration !== undefined && action.type !== "stop") {
        await restoration;
      }
      this.#handleAction(action);
    };
    // The validator keeps refusals out of the history.
    setHandler(defineUpdate<void, [Action]>(ACTION_UPDATE), handleUpdate, {
      validator: (action: Action) => this.#checkAction(action),
    });
    if (restoration !== undefined) {
      await restoration;
    }
    let finishReason: Chunk<"finish">["finishReason"];
    let failure: { error: unknown } | undefined;
    let needsModelCall = true;
    for (let callCount = 0; ; callCount++) {
      await this.#settleCalls();
      if (state.stopReason !== undefined || !needsModelCall || callCount >= this.#options.maxModelCalls!) {
        break;
      }
      let { message } = state;
      state.startModelCall();
      try {
        const result = await this.#runInScope(() => this.#callModel());
        const parts = result.message.parts.map((part, index) => part ?? state.message.parts[index]!);
        message = { ...result.message, parts };
        ({ finishReason } = result);
      } catch (error) {
        failure = state.stopReason === undefined ? { error } : undefined;
        state.stop("failed");
      }
      needsModelCall = state.finishModelCall(message, Date.now());
    }
    state.endAnswer(finishReason);
    await this.#settleCalls();
    if (state.stopReason === "failed") {
      throw failure!.error;
    }
    return { message: state.message, status: state.stopReason ?? "finished" };
  }

  /** Stops the answer if a run that this one retries was stopped. */
  async #restoreStop(): Promise<void> {
    const runId = workflowInfo().continuedFromExecutionRunId!;
    if (
      await this.#createShortActivities().epochstreamWasStopped({ answerId: this.#input.answerId, runId })
    ) {
      this.stop();
    }
    // The search of a further retry ends at this run.
    this.#updateStopMemo();
  }

  #updateStopMemo(): void {
    const isStopped = this.#state.stopReason === "stopped";
    if (workflowInfo().retryPolicy && isStopped !== this.#isStoppedInMemo) {
      this.#isStoppedInMemo = isStopped;
      upsertMemo({ [STOP_MEMO]: { answerId: this.#input.answerId, isStopped } satisfies StopMemo });
    }
  }

  #checkAction(action: Action): void {
    const refusal = this.#state.getRefusal(action);
    if (refusal !== undefined) {
      throw ApplicationFailure.nonRetryable(refusal, REFUSAL_FAILURE_TYPE);
    }
  }

  #handleAction(action: Action): void {
    // An interceptor can delay the handler after its validator.
    this.#checkAction(action);
    if (action.type === "stop") {
      this.stop();
    } else {
      this.#state.applyAction(action, Date.now());
    }
    this.#actionCount++;
  }

  /** Returns once every decision is written, and no call waits for the user, a page or a tool. */
  async #settleCalls(): Promise<void> {
    const state = this.#state;
    while (state.hasWork || state.isWaiting) {
      state.startTools().forEach((part) => void this.#runTool(part));
      const chunks = state.takeChunks();
      if (chunks.length > 0) {
        await this.#createShortActivities().epochstreamWriteChunks(chunks);
        continue;
      }
      const actionCount = this.#actionCount;
      const hasChanged = () => state.hasWork || !state.isWaiting || this.#actionCount !== actionCount;
      const deadlineMs = state.getNextDeadlineMs();
      await (deadlineMs === Infinity
        ? condition(hasChanged)
        : condition(hasChanged, Math.max(1, deadlineMs - Date.now())));
      state.expireCalls(Date.now());
      this.#cancelScopesIfStopped();
    }
  }

  #callModel(): ReturnType<AnswerActivities["epochstreamCallModel"]> {
    const { chatId, answerId, context, continuedMessage } = this.#input;
    const { epochstreamCallModel } = proxyActivities<AnswerActivities>({
      ...MODEL_ACTIVITY_OPTIONS,
      ...this.#options.activityOptions,
      // A stopped call returns its partial output.
      cancellationType: "WAIT_CANCELLATION_COMPLETED",
    });
    const { message } = this.#state;
    const input: ModelCallInput = { chatId, answerId, context, messages: this.#earlierMessages, message };
    const sizeBytes = getUtf8Length(stringifyJson(input)!);
    const maxBytes = Math.max(MAX_PAYLOAD_BYTES, this.#options.maxConversationBytes!);
    if (sizeBytes > maxBytes && patched(SIZE_LIMITS_PATCH)) {
      throw ApplicationFailure.nonRetryable(
        `the model call's input has ${sizeBytes} bytes, which exceeds Temporal's limit and maxConversationBytes`,
      );
    }
    return epochstreamCallModel({
      ...input,
      continuation: continuedMessage ? { answerId, partCount: continuedMessage.parts.length } : undefined,
      omitsUnchangedParts: workflowInfo().historySize > LARGE_HISTORY_BYTES,
    });
  }

  #createShortActivities(): Omit<AnswerActivities, "epochstreamCallModel"> {
    return proxyActivities<AnswerActivities>({
      taskQueue: this.#options.activityOptions?.taskQueue,
      // A dead worker delays an activity by this timeout. They are retried without a limit.
      startToCloseTimeout: "10 seconds",
      retry: { maximumInterval: "5 seconds" },
    });
  }

  async #runTool(part: ToolPart): Promise<void> {
    const { toolCallId, input } = part;
    const toolName = getToolName(part);
    let result: ToolResult | undefined;
    try {
      const output = await this.#runInScope(() =>
        this.#options.tools![toolName]!(input as never, { toolCallId }),
      );
      result = { output: JSON.parse(JSON.stringify(output) ?? "null") };
    } catch (error) {
      if (!isCancellation(error)) {
        log.warn("A tool of the answer failed", { toolName, toolCallId, error });
        result = { errorText: getToolErrorText(error) };
      }
    }
    const isUsable = result === undefined || (this.#state.hasSpaceFor(result) && !isNestedTooDeeply(result));
    this.#state.finishTool(
      part,
      isUsable || !patched(SIZE_LIMITS_PATCH) ? result : { errorText: LARGE_RESULT_TEXT },
    );
  }

  async #runInScope<Result>(run: () => Result): Promise<Awaited<Result>> {
    const scope = new CancellationScope();
    this.#scopes.add(scope);
    awaitedScopes.add(scope);
    try {
      return await scope.run(async () => await run());
    } finally {
      this.#scopes.delete(scope);
    }
  }

  #cancelScopesIfStopped(): void {
    if (this.#state.stopReason !== undefined) {
      this.#scopes.forEach((scope) => scope.cancel());
    }
  }
}

/** The text reaches the page, so only a deliberate failure discloses its message. */
function getToolErrorText(error: unknown): string {
  const cause = error instanceof ActivityFailure ? error.cause : error;
  return cause instanceof ApplicationFailure && cause.nonRetryable ? cause.message : FAILED_TOOL_TEXT;
}

function checkLimits(limits: Record<string, number>): void {
  for (const [name, value] of Object.entries(limits)) {
    if (!(typeof value === "number" && value > 0)) {
      throw ApplicationFailure.nonRetryable(`the option ${name} must be a positive number, but is ${value}`);
    }
  }
}
