import type { AbstractChat, ChatTransport, UIMessage } from "ai";
import type { BackendResult } from "../backend.js";
import type { EpochStreamClient } from "../client.js";
import { waitForDelay } from "../node-pool.js";
import type { ReadOptions } from "../reader.js";
import {
  ACCEPTED,
  type Action,
  type ActionRequest,
  type ActionResult,
  type Answer,
  type AnswerRequest,
  type CallId,
  createRefusal,
  getContinuationId,
} from "./actions.js";
import { AnswerRead, type ReadOutcome } from "./answer-read.js";
import { callBackend, createRandomId } from "./backend-request.js";
import { getCallOwner } from "./call-owner.js";
import type { Chunk } from "./chunks.js";
import { type PageTool, PageToolRunner } from "./page-tools.js";
import { ToolCallbackGate } from "./tool-callback.js";
import { getCallId, getToolParts, hasFinalResult, type ToolPart } from "./tool-parts.js";

export type SendRequest<Message extends UIMessage> = Parameters<ChatTransport<Message>["sendMessages"]>[0];
export type ReconnectRequest = Parameters<ChatTransport<UIMessage>["reconnectToStream"]>[0];
export type StartRequest<Message extends UIMessage> = SendRequest<Message> & AnswerRequest<Message>;
type Chat<Message extends UIMessage> = Pick<
  AbstractChat<Message>,
  "messages" | "resumeStream" | "addToolApprovalResponse"
>;

export interface ChatTransportOptions<Message extends UIMessage> extends Pick<
  ReadOptions,
  "idleTimeoutMs" | "onRetry"
> {
  client: EpochStreamClient;
  /** Asks the application's backend to start the workflow that writes the answer. */
  startAnswer: (request: StartRequest<Message>) => BackendResult<Answer>;
  /** Returns the chat's latest answer, or null. `resumeStream()` needs it after a reload. */
  findAnswer?: (request: ReconnectRequest) => BackendResult<Answer | null>;
  /** Asks the backend to pass an action to the answer's workflow. */
  sendAction?: (request: ActionRequest) => BackendResult<ActionResult>;
  /** Returns the SDK's `Chat`. The transport reads its messages, and replays an answer through it. */
  getChat: (chatId: string) => Chat<Message>;
  /** By name, the tools that run in the page. Each call runs in at most one page. */
  tools?: Record<string, PageTool>;
  /**
   * Default: `provisional`, which shows an answer as it is written and removes it on a withdrawal.
   * Version 6 of `ai` supports only `committed`.
   */
  view?: ReadOptions["view"];
}

/** An answer that the backend has returned to this page. */
interface KnownAnswer {
  answer: Answer;
  readonly toolRunner: PageToolRunner;
  /** The latest read. */
  read?: AnswerRead;
}

interface PendingStart<Message extends UIMessage> {
  request: StartRequest<Message>;
  state: "in-flight" | "failed";
  /** Completes the start with the reply to another copy of its request. */
  complete?: (known: KnownAnswer) => void;
}

/** Connects one chat to its answers: it starts their reads, and routes each action to the answer that owns it. */
export class ChatSession<Message extends UIMessage> {
  readonly #chatId: string;
  readonly #options: ChatTransportOptions<Message>;
  /** By `answerId`, or by stream name. */
  readonly #answers = new Map<string, KnownAnswer>();
  /**
   * The unfinished answers that the page has read or acted on since its last question, oldest first. The SDK has one
   * status, so a replay interrupts the others, and the end of one replays the next. A stop ends them all.
   */
  readonly #activeAnswers = new Set<KnownAnswer>();
  readonly #toolCallbacks = new ToolCallbackGate();
  /** The answer that the page has started or looked up last. It never rejects. */
  #latestAnswer: Promise<KnownAnswer | null> = Promise.resolve(null);
  /** The latest start, until the backend has acknowledged it. */
  #start: PendingStart<Message> | undefined;
  /** The answer that the next `reconnectToStream` reads, without `findAnswer`. */
  #nextReplay: Promise<KnownAnswer> | undefined;
  #lastReplay: Promise<KnownAnswer> | undefined;
  #lastRead: AnswerRead | undefined;

  constructor(chatId: string, options: ChatTransportOptions<Message>) {
    this.#chatId = chatId;
    this.#options = options;
  }

  async sendMessages(request: SendRequest<Message>): Promise<ReadableStream<Chunk>> {
    this.#activeAnswers.clear();
    const known = await this.#startAnswer({
      ...request,
      messages: [...request.messages],
      answerId: createRandomId(),
      continuedMessage: findContinuedMessage(request),
    });
    return this.#readAnswer(known, false, request.abortSignal);
  }

  async reconnectToStream(request: ReconnectRequest): Promise<ReadableStream<Chunk> | null> {
    const lookup = this.#nextReplay ?? this.#setLatestAnswer(this.#findAnswer(request));
    this.#nextReplay = undefined;
    const known = await lookup;
    return known && this.#readAnswer(known, true, request.abortSignal);
  }

  stopAnswer(): Promise<ActionResult> {
    return this.#toolCallbacks.bypassCallbacks(async () => {
      const started = this.#start && (await this.#stopStart(this.#start));
      const latest = started ?? (await this.#latestAnswer);
      if (latest && !latest.read?.hasEnded) {
        this.#activeAnswers.add(latest);
      }
      const answers = [...new Set([...(latest ? [latest] : []), ...this.#activeAnswers])];
      const results = await Promise.all(
        answers.map(async (known) =>
          known === started && known.answer.isStopped
            ? ACCEPTED
            : this.#sendUserAction(known, { type: "stop" }),
        ),
      );
      await this.#waitForLastChanges(new Map(answers.map((known, index) => [known, results[index]!])));
      return results.find(({ isAccepted }) => isAccepted) ?? results[0] ?? createRefusal("ended");
    });
  }

  /** The workflow may not exist yet. Whichever request arrives first starts it. */
  async #stopStart(start: PendingStart<Message>): Promise<KnownAnswer> {
    start.request.isStopped = true;
    const known = await this.#sendStartRequest({ ...start.request, abortSignal: undefined });
    start.complete?.(known);
    // The timer lets the SDK start that read.
    await waitForDelay(0);
    if (this.#start === start && start.state === "failed") {
      this.#start = undefined;
      this.#replayAnswer(this.#setLatestAnswer(Promise.resolve(known)));
    }
    return known;
  }

  /** An earlier request would send, or remove, a message that a read still changes. */
  async #waitForLastChanges(stopResults: Map<KnownAnswer, ActionResult>): Promise<void> {
    for (;;) {
      await this.#waitForReplays();
      const answers = [...this.#activeAnswers].filter((known) => isEnding(stopResults.get(known)));
      const known = answers.find(({ read }) => read?.isOpen) ?? answers.at(-1);
      if (known === undefined) {
        return;
      }
      if (!known.read?.isOpen) {
        this.#replayAnswer(Promise.resolve(known));
      }
      const replay = this.#lastReplay;
      await this.#waitForReplays();
      const { type } = (await known.read?.outcome) ?? { type: "interrupted" };
      const isAbandoned = type === "interrupted" && replay === this.#lastReplay;
      // A refused stop does not end the workflow's retry.
      if (isAbandoned || (type === "superseded" && !stopResults.get(known)!.isAccepted)) {
        stopResults.delete(known);
      }
    }
  }

  async #waitForReplays(): Promise<void> {
    let replay: Promise<KnownAnswer> | undefined;
    do {
      replay = this.#lastReplay;
      await replay?.catch(() => {});
      // The timer lets the SDK finish a read, or start the next.
      await waitForDelay(0);
    } while (replay !== this.#lastReplay);
  }

  /** Sends the action for the latest tool part that `isTarget` selects. */
  async sendCallAction(
    isTarget: (part: ToolPart) => boolean,
    createAction: (callId: CallId) => Action,
  ): Promise<ActionResult> {
    const target = this.#findToolPart(isTarget);
    if (target === undefined) {
      return createRefusal("unknown-call");
    }
    const action = createAction(getCallId(target.message, target.part));
    await this.#latestAnswer;
    let owner = this.#findOwner(target.message, target.part);
    if (owner !== undefined && owner.answer.answerId === undefined) {
      // This answer ends without waiting for the action. Another action may continue its message meanwhile.
      await owner.read?.outcome;
      await this.#latestAnswer;
      owner = this.#findOwner(target.message, target.part);
    }
    if (owner?.answer.answerId !== undefined) {
      if (!owner.read?.hasEnded) {
        this.#activateAnswer(owner);
      }
      const result = await this.#sendUserAction(owner, action);
      // The page must show the action's effect, and the SDK follows only its last read.
      const { read } = owner;
      if (read === undefined || read.isInterrupted || (read.isOpen && read !== this.#lastRead)) {
        this.#replayAnswer(Promise.resolve(owner));
      }
      return result;
    }
    const { message, part } = this.#findToolPart(isTarget) ?? target;
    return hasFinalResult(part)
      ? createRefusal("conflict")
      : this.#sendAction((await this.#continueMessage(message)).answer, action);
  }

  #findToolPart(isTarget: (part: ToolPart) => boolean): { message: Message; part: ToolPart } | undefined {
    return this.#getChat()
      .messages.flatMap((message) => getToolParts(message).map((part) => ({ message, part })))
      .findLast(({ part }) => isTarget(part));
  }

  /** An approval id identifies the answer even if the page has changed the message's id. */
  #findOwner(message: Message, { approval }: ToolPart): KnownAnswer | undefined {
    return [...this.#answers.values()].findLast(
      ({ answer, read }) =>
        getMessageId(answer) === message.id ||
        (approval && read?.table.calls.some(({ approvalId }) => approvalId === approval.id)),
    );
  }

  /** Starts a workflow for the open calls of `message`, which no workflow owns. All pages start the same one. */
  #continueMessage(message: Message): Promise<KnownAnswer> {
    const started = this.#startAnswer({
      ...{ chatId: this.#chatId, trigger: "submit-message", messageId: message.id, abortSignal: undefined },
      messages: [...this.#getChat().messages],
      answerId: getContinuationId(message),
      continuedMessage: message,
      acceptsOwner: true,
    }).then((known) => {
      if (known.answer.answerId === undefined) {
        throw new Error(
          "startAnswer must return answerId, because the continued message waits for an action",
        );
      }
      return known;
    });
    this.#replayAnswer(started);
    return started;
  }

  async #startAnswer(request: StartRequest<Message>): Promise<KnownAnswer> {
    const start: PendingStart<Message> = { request, state: "in-flight" };
    this.#start = start;
    const otherReply = new Promise<KnownAnswer>((resolve) => (start.complete = resolve));
    // A resend after that reply could follow the next question, which the backend would then replace.
    const resends = new AbortController();
    request.abortSignal?.addEventListener("abort", () => resends.abort(request.abortSignal!.reason));
    void otherReply.then(() => resends.abort());
    try {
      const reply = this.#sendStartRequest(request, resends.signal);
      const known = await this.#setLatestAnswer(Promise.race([reply, otherReply]));
      this.#start = this.#start === start ? undefined : this.#start;
      return known;
    } catch (error) {
      start.state = "failed";
      throw error;
    }
  }

  async #sendStartRequest(request: StartRequest<Message>, signal?: AbortSignal): Promise<KnownAnswer> {
    const { startAnswer, onRetry } = this.#options;
    const answer = await callBackend("startAnswer", () => startAnswer({ ...request }), { signal, onRetry });
    checkAnswer("startAnswer", answer);
    // An earlier answer that owns the message's calls replays all that it has added.
    const owner = request.continuedMessage ? getCallOwner(request.continuedMessage) : undefined;
    const { continuedMessage } = owner !== undefined && owner.answerId === answer.answerId ? owner : request;
    return this.#addAnswer({ ...answer, continuedMessage });
  }

  async #findAnswer(request: ReconnectRequest): Promise<KnownAnswer | null> {
    const { findAnswer, onRetry } = this.#options;
    const retryOptions = { signal: request.abortSignal, onRetry };
    const answer = await callBackend("findAnswer", () => findAnswer?.(request) ?? null, retryOptions);
    if (!answer) {
      return null;
    }
    checkAnswer("findAnswer", answer);
    // The backend knows which answer is the latest, also after a start whose reply was lost.
    this.#start = this.#start?.state === "failed" ? undefined : this.#start;
    return this.#addAnswer(answer);
  }

  #setLatestAnswer<Result extends KnownAnswer | null>(lookup: Promise<Result>): Promise<Result> {
    const previous = this.#latestAnswer;
    this.#latestAnswer = lookup.then(
      (known) => known ?? previous,
      () => previous,
    );
    return lookup;
  }

  #addAnswer(answer: Answer): KnownAnswer {
    const key = answer.answerId ?? answer.stream;
    const known = this.#answers.get(key) ?? {
      answer: { ...answer },
      toolRunner: new PageToolRunner(this.#options.tools ?? {}, (action) => this.#sendAction(answer, action)),
    };
    known.answer.isStopped ||= answer.isStopped;
    this.#answers.set(key, known);
    return known;
  }

  #readAnswer(known: KnownAnswer, isReplay: boolean, abortSignal?: AbortSignal): ReadableStream<Chunk> {
    const { client, view, idleTimeoutMs, onRetry } = this.#options;
    const { answer, toolRunner } = known;
    // The SDK may already have ended this read for another replay.
    this.#activateAnswer(known);
    const read = new AnswerRead({
      ...{ client, view, idleTimeoutMs, onRetry, answer, toolRunner, isReplay, abortSignal },
      messageId: getMessageId(answer),
      getChat: () => this.#getChat(),
    });
    known.read = this.#lastRead = read;
    this.#toolCallbacks.wrapCallback(this.#getChat());
    void read.outcome.then((outcome) => this.#handleOutcome(known, read, outcome));
    return read.chunks;
  }

  #activateAnswer(known: KnownAnswer): void {
    this.#activeAnswers.delete(known);
    this.#activeAnswers.add(known);
  }

  #handleOutcome(known: KnownAnswer, read: AnswerRead, outcome: ReadOutcome): void {
    const [{ table }, messageId] = [read, getMessageId(known.answer)];
    // A replay would clear the error of a failed answer.
    if (read.hasEnded && this.#activeAnswers.delete(known) && outcome.type !== "failed") {
      void this.#replayActiveAnswer();
    }
    if (outcome.type === "superseded") {
      known.answer = { ...known.answer, messageId, stream: outcome.next };
      this.#replayAnswer(Promise.resolve(known));
    } else if (
      outcome.type === "finished" &&
      known.answer.answerId === undefined &&
      table.calls.some((call) => known.toolRunner.canRun(call))
    ) {
      const message = this.#getChat().messages.at(-1);
      // The replay reports a failure as the chat's error.
      void (message?.id === messageId && this.#continueMessage(message).catch(() => {}));
    }
  }

  async #replayActiveAnswer(): Promise<void> {
    await this.#waitForReplays();
    const answers = [...this.#activeAnswers];
    // A new question, or another replay, may have come first.
    if (answers.length > 0 && !answers.some(({ read }) => read?.isOpen)) {
      this.#replayAnswer(Promise.resolve(answers.at(-1)!));
    }
  }

  /** Makes the SDK read `answer` from its start, which replaces the answer's message. */
  #replayAnswer(answer: Promise<KnownAnswer>): void {
    this.#nextReplay = answer.then(async (known) => {
      [known, ...this.#activeAnswers].forEach(({ read }) => read?.abortRead());
      // The timer lets the SDK finish the previous read, whose end would otherwise overwrite the chat's status.
      await waitForDelay(0);
      return known;
    });
    this.#lastReplay = this.#nextReplay;
    void this.#getChat().resumeStream();
  }

  async #sendUserAction(known: KnownAnswer, action: Action): Promise<ActionResult> {
    const result = await this.#sendAction(known.answer, action);
    known.answer.isStopped ||= action.type === "stop" && result.isAccepted;
    return result;
  }

  async #sendAction({ answerId }: Answer, action: Action): Promise<ActionResult> {
    const { sendAction, onRetry } = this.#options;
    if (sendAction === undefined) {
      throw new Error(`the action ${action.type} needs the transport's option sendAction`);
    }
    const request = { chatId: this.#chatId, answerId, actionId: createRandomId(), action };
    const result = await callBackend("sendAction", () => sendAction(request), { onRetry });
    if (typeof result?.isAccepted !== "boolean") {
      throw new Error(
        `sendAction must return an object with isAccepted, but returned ${JSON.stringify(result)}`,
      );
    }
    return result;
  }

  #getChat(): Chat<Message> {
    return this.#options.getChat(this.#chatId);
  }
}

/** The page's read may also be behind if the answer's end, or another stop, came first. */
function isEnding(stopResult: ActionResult | undefined): boolean {
  return (
    stopResult !== undefined && (stopResult.isAccepted || ["ended", "stopped"].includes(stopResult.reason))
  );
}

function getMessageId({ continuedMessage, messageId, answerId, stream }: Answer): string {
  return continuedMessage?.id ?? messageId ?? answerId ?? stream;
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
