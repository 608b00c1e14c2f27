import type { ChatTransport, UIMessage, UIMessageChunk } from "ai";
import { ChunkSequencer } from "./chunk-sequencer.js";
import type { EpochStreamClient } from "./client.js";
import type { ReadOptions } from "./reader.js";

type SendRequest<Message extends UIMessage> = Parameters<ChatTransport<Message>["sendMessages"]>[0];
type ReconnectRequest = Parameters<ChatTransport<UIMessage>["reconnectToStream"]>[0];

/** A stream of `UIMessageChunk` records that holds one answer, and is closed after it. */
export interface Answer {
  stream: string;
  /** Default: the id of the assistant message that the answer continues, or else the stream's name. */
  messageId?: string;
}

export interface ChatTransportOptions<Message extends UIMessage> extends Pick<
  ReadOptions,
  "idleTimeoutMs" | "onRetry"
> {
  client: EpochStreamClient;
  /** Asks the application's backend to start the workflow that writes the answer. */
  startAnswer: (request: SendRequest<Message>) => Answer | Promise<Answer>;
  /** Returns the chat's answer in progress, or null. `resumeStream()` needs it after a reload. */
  findAnswer?: (request: ReconnectRequest) => Answer | null | Promise<Answer | null>;
  /** Default: `provisional`, which shows text as it is written and removes it on a withdrawal. */
  view?: ReadOptions["view"];
}

/** Connects the AI SDK's `useChat` to answers that workflows write to epochstream. */
export class EpochStreamChatTransport<
  Message extends UIMessage = UIMessage,
> implements ChatTransport<Message> {
  readonly resumeStreamIsReplay = true;
  readonly #options: ChatTransportOptions<Message>;

  constructor(options: ChatTransportOptions<Message>) {
    this.#options = options;
  }

  async sendMessages(request: SendRequest<Message>): Promise<ReadableStream<UIMessageChunk>> {
    const { stream, messageId } = await this.#options.startAnswer(request);
    const lastMessage = request.messages.at(-1);
    const continuedId = lastMessage?.role === "assistant" ? lastMessage.id : undefined;
    return this.#openAnswer({ stream, messageId: messageId ?? continuedId }, request.abortSignal);
  }

  async reconnectToStream(request: ReconnectRequest): Promise<ReadableStream<UIMessageChunk> | null> {
    const answer = await this.#options.findAnswer?.(request);
    return answer ? this.#openAnswer(answer, request.abortSignal) : null;
  }

  #openAnswer(answer: Answer, abortSignal: AbortSignal | undefined): ReadableStream<UIMessageChunk> {
    const cancellation = new AbortController();
    const signal = abortSignal ? AbortSignal.any([abortSignal, cancellation.signal]) : cancellation.signal;
    const chunks = this.#readChunks(answer, signal);
    return new ReadableStream({
      async pull(controller) {
        const result = await chunks.next();
        if (result.done) {
          controller.close();
        } else {
          controller.enqueue(result.value);
        }
      },
      cancel: () => cancellation.abort(),
    });
  }

  async *#readChunks(
    { stream, messageId }: Answer,
    signal: AbortSignal,
  ): AsyncGenerator<UIMessageChunk, void> {
    const { client, view = "provisional", idleTimeoutMs, onRetry } = this.#options;
    const sequencer = new ChunkSequencer();
    let isFinished = false;
    yield { type: "start", messageId: messageId ?? stream };
    for await (const event of client.readEvents<UIMessageChunk>(stream, {
      view,
      signal,
      idleTimeoutMs,
      onRetry,
    })) {
      for (const chunk of sequencer.convertEvent(event)) {
        isFinished = chunk.type === "finish" || chunk.type === "abort";
        yield chunk;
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
      }
    }
  }
}
