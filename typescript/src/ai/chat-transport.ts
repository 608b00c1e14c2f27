import type { ChatTransport, UIMessage } from "ai";
import type { ActionResult, ToolResult } from "./actions.js";
import {
  ChatSession,
  type ChatTransportOptions,
  type ReconnectRequest,
  type SendRequest,
} from "./chat-session.js";
import type { Chunk } from "./chunks.js";

/**
 * Connects the AI SDK's `useChat` to answers that workflows write to epochstream. The page only renders the
 * stream: an action's effect appears once the answer's workflow has accepted and written it.
 */
export class EpochStreamChatTransport<
  Message extends UIMessage = UIMessage,
> implements ChatTransport<Message> {
  readonly resumeStreamIsReplay = true;
  readonly #options: ChatTransportOptions<Message>;
  /** By chat id. */
  readonly #sessions = new Map<string, ChatSession<Message>>();

  constructor(options: ChatTransportOptions<Message>) {
    if ("getMessages" in options || typeof options.getChat !== "function") {
      throw new TypeError(
        "the transport needs the option getChat, and takes no getMessages: send stops, approvals and tool results through sendAction, as docs/ai-sdk.md shows",
      );
    }
    if (options.tools && !options.sendAction) {
      throw new TypeError("the option tools needs the option sendAction");
    }
    this.#options = options;
  }

  sendMessages(request: SendRequest<Message>): Promise<ReadableStream<Chunk>> {
    return this.#getSession(request.chatId).sendMessages(request);
  }

  reconnectToStream(request: ReconnectRequest): Promise<ReadableStream<Chunk> | null> {
    return this.#getSession(request.chatId).reconnectToStream(request);
  }

  /**
   * Stops the latest answer of `chatId`, and earlier ones that the page has acted on since. It keeps their partial
   * output, and resolves once the chat has the final messages. The SDK's `stop()` only stops reading.
   */
  stopAnswer(chatId: string): Promise<ActionResult> {
    return this.#getSession(chatId).stopAnswer();
  }

  /** Replaces the SDK's `addToolApprovalResponse`, which changes only this page. */
  respondToApproval(
    chatId: string,
    { id, approved, reason }: { id: string; approved: boolean; reason?: string },
  ): Promise<ActionResult> {
    return this.#getSession(chatId).sendCallAction(
      (part) => part.approval?.id === id,
      () => ({ type: approved ? "approve" : "deny", approvalId: id, reason }),
    );
  }

  /** Replaces the SDK's `addToolOutput`, for a page tool that the user answers. The first result wins. */
  addToolOutput(chatId: string, result: { toolCallId: string } & ToolResult): Promise<ActionResult> {
    const fields =
      result.errorText === undefined ? { output: result.output } : { errorText: result.errorText };
    return this.#getSession(chatId).sendCallAction(
      // An uncommitted call is displayed in the state `input-streaming`.
      (part) => part.toolCallId === result.toolCallId && part.state !== "input-streaming",
      (callId) => ({ type: "result", ...callId, ...fields }),
    );
  }

  #getSession(chatId: string): ChatSession<Message> {
    const session = this.#sessions.get(chatId) ?? new ChatSession(chatId, this.#options);
    this.#sessions.set(chatId, session);
    return session;
  }
}
