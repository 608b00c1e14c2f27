import type { ChatTransport, UIMessage } from "ai";
import { type BackendResult, convertFailure, readBackendResult } from "../backend.js";
import type { EpochStreamClient } from "../client.js";
import { EpochStreamError } from "../error.js";
import { isIntegerText } from "../json.js";
import { waitForBackoff } from "../node-pool.js";
import type { ReadOptions } from "../reader.js";
import { createStoppedResult, STOPPED_TOOL_TEXT } from "./answer-writer.js";
import { ChunkSequencer } from "./chunk-sequencer.js";
import { type Chunk, convertMessage, mergeDeltas } from "./chunks.js";
import { joinToolCallPages } from "./page-joiner.js";
import {
  collectPageResults,
  getRespondedApprovalIds,
  getToolParts,
  type PageToolResult,
} from "./page-results.js";
import { Version6Adapter } from "./version-6.js";

type SendRequest<Message extends UIMessage> = Parameters<ChatTransport<Message>["sendMessages"]>[0];
type ReconnectRequest = Parameters<ChatTransport<UIMessage>["reconnectToStream"]>[0];

export type StartRequest<Message extends UIMessage> = SendRequest<Message> & {
  /** A random id that every resend of this request repeats. The backend starts one workflow for each id. */
  answerId: string;
  /** The assistant message that the answer continues, after a tool approval or a tool's output. */
  continuedMessage: Message | undefined;
};

/** A stream of `UIMessageChunk` records that holds one answer, and is closed after it. */
export interface Answer {
  stream: string;
  /** The id of a new message. Default: the stream's name. */
  messageId?: string;
  /** From `findAnswer`: the `continuedMessage` of the request that started the answer. */
  continuedMessage?: UIMessage | null;
  /** From `findAnswer`: whether the backend has received a stop of this answer. */
  isStopped?: boolean;
}

export interface ChatTransportOptions<Message extends UIMessage> extends Pick<
  ReadOptions,
  "idleTimeoutMs" | "onRetry"
> {
  client: EpochStreamClient;
  /** Asks the application's backend to start the workflow that writes the answer. */
  startAnswer: (request: StartRequest<Message>) => BackendResult<Answer>;
  /** Returns the chat's answer in progress, or null. `resumeStream()` needs it after a reload. */
  findAnswer?: (request: ReconnectRequest) => BackendResult<Answer | null>;
  /**
   * Returns the current `messages` of the SDK's `Chat`, not those of a render. A stop needs the page's tool
   * results and approval responses, and the SDK passes none to a transport during an answer.
   */
  getMessages?: (chatId: string) => UIMessage[];
  /**
   * Default: `provisional`, which shows an answer as it is written and removes it on a withdrawal.
   * Version 6 of `ai` supports only `committed`.
   */
  view?: ReadOptions["view"];
}

interface AnswerState {
  /** Absent until `startAnswer` has returned. */
  stream?: string;
  isStopRequested: boolean;
  /** The approvals that had a response at the stop. Absent unless the answer is stopped. */
  stoppedApprovalIds?: Set<string>;
  /** The id of the answer's message. For a new message, it is absent until the read has started. */
  messageId?: string;
  continuedMessage?: UIMessage;
  /** The approvals of the answer's message. They identify it if the page changes its id. */
  approvalIds?: Set<string>;
  /** The approvals of `findLastAnswerMessage` at the answer's start. */
  previousApprovalIds?: Set<string>;
  /** The results that `startAnswer` received in `continuedMessage`, and that the page's message lacks. */
  initialResults?: Chunk[];
  /** Absent until the read has started. */
  getPageResults?: () => PageToolResult[];
}

/** The errors of a failed `fetch`, and of `json()` on a proxy's error page. */
const TRANSIENT_ERROR_NAMES = ["TypeError", "TimeoutError", "SyntaxError"];
const BACKEND_RETRY_TIMEOUT_MS = 60_000;

/** Connects the AI SDK's `useChat` to answers that workflows write to epochstream. */
export class EpochStreamChatTransport<
  Message extends UIMessage = UIMessage,
> implements ChatTransport<Message> {
  readonly resumeStreamIsReplay = true;
  readonly #options: ChatTransportOptions<Message>;
  /** The latest answer of each chat, by chat id. */
  readonly #answerStates = new Map<string, AnswerState>();
  /**
   * By chat id, the approvals whose calls had a response but no result at a stop. Every request ends those
   * calls. Only a chunk that reopens the approval request removes an id.
   */
  readonly #approvalIdsToEnd = new Map<string, Set<string>>();

  constructor(options: ChatTransportOptions<Message>) {
    this.#options = options;
  }

  /**
   * Call it when the user stops the latest answer of `chatId`, beside the request to the backend. The page
   * reads on, but runs no further tool call of that answer and does not continue it, even if the worker
   * finishes before it learns of the stop. Returns the `toolResults` for the workflow's `abort` chunk, from
   * which a replay restores the calls that this page has completed.
   */
  markAnswerStopped(chatId: string): PageToolResult[] {
    const state: AnswerState = this.#answerStates.get(chatId) ?? { isStopRequested: false };
    this.#answerStates.set(chatId, state);
    state.isStopRequested = true;
    state.stoppedApprovalIds = new Set(this.#getRespondedApprovalIds(chatId));
    const messages = findStoppedMessages(this.#options.getMessages?.(chatId) ?? [], state);
    for (const part of [...messages, state.continuedMessage].flatMap((message) => message?.parts ?? [])) {
      if ("toolCallId" in part && part.state === "approval-responded") {
        this.#getApprovalIdsToEnd(chatId).add(part.approval.id);
      }
    }
    return state.getPageResults?.() ?? [];
  }

  /**
   * Returns `messages` with the calls ended that the user approved or denied before a stop. Assign it to the
   * chat's messages after `markAnswerStopped` if no answer is being read, since no chunk can then end them.
   */
  endStoppedCalls(chatId: string, messages: Message[]): Message[] {
    return messages.map((message) => endRespondedCalls(message, this.#getApprovalIdsToEnd(chatId)).message);
  }

  /**
   * A condition for `sendAutomaticallyWhen`. It is false from a stop of the latest answer of `chatId` until the
   * user responds to an approval request, so that a tool's late result does not continue that answer.
   */
  canContinueAnswer(chatId: string): boolean {
    if (this.#options.getMessages === undefined) {
      throw new Error("canContinueAnswer needs the getMessages option");
    }
    const stoppedIds = this.#answerStates.get(chatId)?.stoppedApprovalIds;
    return (
      stoppedIds === undefined || this.#getRespondedApprovalIds(chatId).some((id) => !stoppedIds.has(id))
    );
  }

  async sendMessages(request: SendRequest<Message>): Promise<ReadableStream<Chunk>> {
    const originalMessage = findContinuedMessage(request);
    let continuedMessage = originalMessage;
    const state = createAnswerState(request.messages, continuedMessage);
    this.#answerStates.set(request.chatId, state);
    const answerId = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const originalMessages = [...request.messages];
    const answer = await this.#callBackend("startAnswer", request.abortSignal, () => {
      // No chunk could end these calls if the stop followed the end of the read, or precedes a resend. The
      // backend may save any of the messages for a reload, which loses `#approvalIdsToEnd`.
      const messages = originalMessages.map((original) => {
        const { message, results } = endRespondedCalls(original, this.#getApprovalIdsToEnd(request.chatId));
        if (original === originalMessage) {
          continuedMessage = message;
          state.initialResults = results;
        }
        return message;
      });
      return this.#options.startAnswer({ ...request, messages, answerId, continuedMessage });
    });
    checkAnswer("startAnswer", answer);
    state.stream = answer.stream;
    return this.#openAnswer({ ...answer, continuedMessage }, state, false, request);
  }

  async reconnectToStream(request: ReconnectRequest): Promise<ReadableStream<Chunk> | null> {
    const findAnswer = () => this.#options.findAnswer?.(request) ?? null;
    const previousStoppedIds = this.#answerStates.get(request.chatId)?.stoppedApprovalIds;
    const answer = await this.#callBackend("findAnswer", request.abortSignal, findAnswer);
    if (!answer) {
      return null;
    }
    checkAnswer("findAnswer", answer);
    let state = this.#answerStates.get(request.chatId);
    if (state?.stream !== answer.stream) {
      const messages = this.#options.getMessages?.(request.chatId) ?? [];
      const { isStopRequested, stoppedApprovalIds } = state ?? {};
      state = { ...createAnswerState(messages, answer.continuedMessage ?? undefined), stream: answer.stream };
      // Every stop assigns a new set. A stop during `findAnswer` applies to the answer that it returns.
      if (isStopRequested && stoppedApprovalIds !== previousStoppedIds) {
        state = { ...state, isStopRequested, stoppedApprovalIds };
      }
      this.#answerStates.set(request.chatId, state);
    }
    if (answer.isStopped) {
      state.isStopRequested = true;
      state.stoppedApprovalIds ??= new Set(this.#getRespondedApprovalIds(request.chatId));
    }
    return this.#openAnswer(answer, state, true, request);
  }

  #getApprovalIdsToEnd(chatId: string): Set<string> {
    const approvalIds = this.#approvalIdsToEnd.get(chatId) ?? new Set();
    this.#approvalIdsToEnd.set(chatId, approvalIds);
    return approvalIds;
  }

  #getRespondedApprovalIds(chatId: string): string[] {
    return getRespondedApprovalIds(this.#options.getMessages?.(chatId) ?? []);
  }

  async #callBackend(
    optionName: string,
    signal: AbortSignal | undefined,
    sendRequest: () => BackendResult<Answer | null>,
  ): Promise<Answer | null> {
    const deadlineMs = performance.now() + BACKEND_RETRY_TIMEOUT_MS;
    for (let failureCount = 0; ; failureCount++) {
      try {
        return await readBackendResult(sendRequest(), async (response) =>
          response.status === 204 ? null : ((await response.json()) as Answer | null),
        );
      } catch (cause) {
        const isTransient =
          cause instanceof EpochStreamError
            ? cause.isRetryable
            : cause instanceof Error && TRANSIENT_ERROR_NAMES.includes(cause.name);
        if (!isTransient || (failureCount > 0 && performance.now() >= deadlineMs)) {
          throw cause;
        }
        this.#options.onRetry?.(convertFailure(optionName, cause));
      }
      await waitForBackoff(failureCount, signal);
      signal?.throwIfAborted();
    }
  }

  #openAnswer(
    answer: Answer,
    state: AnswerState,
    isReplay: boolean,
    { chatId, abortSignal }: Pick<ReconnectRequest, "chatId" | "abortSignal">,
  ): ReadableStream<Chunk> {
    // Edge runtimes lack `AbortSignal.any`.
    const cancellation = new AbortController();
    abortSignal?.throwIfAborted();
    abortSignal?.addEventListener("abort", () => cancellation.abort(abortSignal.reason));
    const chunks = this.#readChunks(chatId, answer, state, isReplay, cancellation.signal);
    const trackApprovals = createApprovalTracker(state, this.#getApprovalIdsToEnd(chatId));
    return new ReadableStream(
      {
        async pull(controller) {
          const result = await chunks.next();
          if (result.done) {
            controller.close();
          } else {
            trackApprovals(result.value);
            controller.enqueue(result.value);
          }
        },
        cancel: () => cancellation.abort(),
      },
      // A stream that fails discards its queue.
      { highWaterMark: 0 },
    );
  }

  async *#readChunks(
    chatId: string,
    { stream, messageId, continuedMessage }: Answer,
    state: AnswerState,
    isReplay: boolean,
    signal: AbortSignal,
  ): AsyncGenerator<Chunk, void> {
    const { client, idleTimeoutMs, onRetry } = this.#options;
    const { interruptAnswer, isVersion6, selectView } = await import("./sdk-support.js");
    const view = await selectView(this.#options.view);
    const adapter = (await isVersion6()) ? new Version6Adapter() : undefined;
    const adaptChunk = (chunk: Chunk) => adapter?.convertChunk(chunk) ?? chunk;
    const sequencer = new ChunkSequencer(continuedMessage ?? undefined);
    const pageMessageId = continuedMessage?.id ?? messageId ?? stream;
    state.messageId = pageMessageId;
    const getPageMessage = () =>
      this.#options.getMessages?.(chatId).findLast(({ id }) => id === pageMessageId);
    state.getPageResults = () => collectPageResults(getPageMessage(), sequencer.getPageCalls());
    yield { type: "start", messageId: pageMessageId };
    // The SDK starts a replay with an empty message.
    if (isReplay && continuedMessage) {
      const message = adapter?.removeApprovalResponses(continuedMessage) ?? continuedMessage;
      yield* convertMessage(message).map(adaptChunk);
    }
    if (!isReplay) {
      yield* omitCompletedCalls(state.initialResults ?? [], getPageMessage());
    }
    let isFinished = false;
    let firstOffset: number | undefined;
    const readOptions = { view, signal, idleTimeoutMs, onRetry, parseNumber };
    try {
      for await (const event of joinToolCallPages(client, stream, readOptions)) {
        if ("offset" in event && (firstOffset ??= event.offset) > 0) {
          throw new Error(`the answer in ${stream} is incomplete: it is trimmed to offset ${firstOffset}`);
        }
        for (const chunk of mergeDeltas(sequencer.convertEvent(event, () => state.isStopRequested))) {
          isFinished = chunk.type === "finish" || chunk.type === "abort";
          yield adaptChunk(chunk);
        }
        if (
          event.type === "end" &&
          event.reason !== "completed" &&
          !(isFinished && event.reason === "closed")
        ) {
          yield {
            type: "error",
            errorText: `the answer in ${stream} is incomplete: the stream's end reason is ${event.reason}`,
          };
        } else if (event.type === "end" && sequencer.isStoppedAfterCalls) {
          const { results, hasResponseAfterStop } = closeStoppedApprovals(
            sequencer,
            getPageMessage(),
            state.stoppedApprovalIds,
          );
          yield* results.map(adaptChunk);
          // The SDK sends a response from during the answer only after a normal end.
          if (!hasResponseAfterStop) {
            state.stoppedApprovalIds = new Set(this.#getRespondedApprovalIds(chatId));
            yield await interruptAnswer(sequencer.hasOpenApprovalRequest);
          }
        }
      }
    } catch (error) {
      // The outcome of the previewed attempts will never arrive.
      yield* sequencer.convertEvent({ type: "reset", stream, id: "" });
      throw error;
    }
  }
}

/**
 * Returns the results for the calls that the user approved or denied before a stop, and that have none in
 * `pageMessage`. Without `stoppedApprovalIds`, the stop's time is unknown, so every response counts as earlier.
 */
function closeStoppedApprovals(
  sequencer: ChunkSequencer,
  pageMessage: UIMessage | undefined,
  stoppedApprovalIds: Set<string> | undefined,
): { results: Chunk[]; hasResponseAfterStop: boolean } {
  const parts = getToolParts(pageMessage);
  const results = omitCompletedCalls(sequencer.getApprovalResults(), pageMessage);
  let hasResponseAfterStop = false;
  for (const [toolCallId, part] of parts) {
    if (part.state === "approval-responded" && sequencer.isApprovalRequestOpen(toolCallId)) {
      if (stoppedApprovalIds?.has(part.approval.id) ?? true) {
        results.push(createStoppedResult(toolCallId, part.approval.approved));
      } else {
        hasResponseAfterStop = true;
      }
    }
  }
  return { results, hasResponseAfterStop };
}

/** Returns the `results` of the calls that have no result in `pageMessage`. */
function omitCompletedCalls(results: Chunk[], pageMessage: UIMessage | undefined): Chunk[] {
  const parts = getToolParts(pageMessage);
  return results.filter(
    (result) => !("toolCallId" in result && parts.get(result.toolCallId)?.state.startsWith("output-")),
  );
}

/** Returns a copy of `message` in which the open calls of `approvalIds` are stopped, and the equivalent chunks. */
function endRespondedCalls<Message extends UIMessage>(
  message: Message,
  approvalIds: Set<string>,
): { message: Message; results: Chunk[] } {
  const results: Chunk[] = [];
  const parts = message.parts.map((part) => {
    if (
      !("toolCallId" in part) ||
      part.state !== "approval-responded" ||
      !approvalIds.has(part.approval.id)
    ) {
      return part;
    }
    results.push(createStoppedResult(part.toolCallId, part.approval.approved));
    return part.approval.approved
      ? { ...part, state: "output-error", errorText: STOPPED_TOOL_TEXT }
      : { ...part, state: "output-denied" };
  });
  return { message: results.length > 0 ? { ...message, parts } : message, results };
}

function createAnswerState(messages: UIMessage[], continuedMessage: UIMessage | undefined): AnswerState {
  return {
    isStopRequested: false,
    messageId: continuedMessage?.id,
    continuedMessage,
    approvalIds: new Set(getApprovalIds(continuedMessage)),
    previousApprovalIds: new Set(getApprovalIds(findLastAnswerMessage(messages))),
  };
}

function getApprovalIds(message: UIMessage | undefined): string[] {
  return message?.parts.flatMap((part) => ("toolCallId" in part ? (part.approval?.id ?? []) : [])) ?? [];
}

/** Returns the message of the answer of `state`, and that of a later answer that the page has loaded itself. */
function findStoppedMessages(messages: UIMessage[], state: AnswerState): UIMessage[] {
  const lastAnswerMessage = findLastAnswerMessage(messages);
  return messages.filter((message) => {
    const hasApprovalIn = (ids?: Set<string>) => getApprovalIds(message).some((id) => ids?.has(id));
    return (
      message.id === state.messageId ||
      hasApprovalIn(state.approvalIds) ||
      (message === lastAnswerMessage && !hasApprovalIn(state.previousApprovalIds))
    );
  });
}

/** Returns the last message with a tool call that follows the user's last message. */
function findLastAnswerMessage(messages: UIMessage[]): UIMessage | undefined {
  return messages
    .slice(messages.findLastIndex(({ role }) => role === "user") + 1)
    .findLast(({ parts }) => parts.some((part) => "toolCallId" in part));
}

/**
 * Returns a function for each chunk of one read, which updates the stopped approvals. After a request chunk,
 * the user's next response follows the stop. A response chunk restores an earlier response.
 */
function createApprovalTracker(state: AnswerState, approvalIdsToEnd: Set<string>): (chunk: Chunk) => void {
  const reopenedIds = new Set<string>();
  return (chunk) => {
    if (chunk.type === "tool-approval-request") {
      state.approvalIds?.add(chunk.approvalId);
      state.stoppedApprovalIds?.delete(chunk.approvalId);
      if (approvalIdsToEnd.delete(chunk.approvalId)) {
        reopenedIds.add(chunk.approvalId);
      }
    } else if (chunk.type === "tool-approval-response") {
      state.stoppedApprovalIds?.add(chunk.approvalId);
      if (state.stoppedApprovalIds !== undefined || reopenedIds.has(chunk.approvalId)) {
        approvalIdsToEnd.add(chunk.approvalId);
      }
    }
  };
}

/** Mirrors the SDK's choice of the message that it applies the answer's chunks to. */
function findContinuedMessage<Message extends UIMessage>(request: SendRequest<Message>): Message | undefined {
  const message = request.messages.find(({ id }) => id === request.messageId) ?? request.messages.at(-1);
  return request.trigger === "submit-message" && message?.role === "assistant" ? message : undefined;
}

function checkAnswer(optionName: string, answer: Answer | null): asserts answer is Answer {
  if (typeof answer?.stream !== "string") {
    throw new Error(
      `${optionName} must return an object with stream, but returned ${JSON.stringify(answer)}`,
    );
  }
}

/**
 * Keeps a large integer's digits in a string, since applications pass messages to `JSON.stringify`.
 * A `number` that prints as `text` keeps them too, and is the type that a tool's input had in the worker.
 */
function parseNumber(text: string): string | number {
  return isIntegerText(text) && String(Number(text)) !== text ? text : Number(text);
}
