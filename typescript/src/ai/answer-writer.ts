import type { TextStreamPart, ToolSet, UIMessage, UIMessageChunk, UIMessageStreamOptions } from "ai";

/** The result of `streamText`, or of an agent's `stream`. */
export interface ModelResult<Message extends UIMessage> {
  toUIMessageStream(options: UIMessageStreamOptions<Message>): ReadableStream<UIMessageChunk>;
}

export interface WriteAnswerOptions<Message extends UIMessage> extends UIMessageStreamOptions<Message> {
  /** Asked once the model call is aborted. If the user requested that, the partial answer is kept. */
  isStopRequested?: () => boolean | undefined;
}

const STOPPED_TOOL_TEXT = "The user stopped the answer before this tool call had a result.";

/**
 * Writes a model's output as `UIMessageChunk` records. Rejects unless the model finished or the user
 * stopped it, so that the attempt fails: `streamText` itself ends normally after an error, a timeout
 * or a truncated response.
 */
export async function writeAnswer<Message extends UIMessage = UIMessage>(
  modelResult: ModelResult<NoInfer<Message>>,
  write: (chunk: UIMessageChunk) => unknown,
  { isStopRequested, ...options }: WriteAnswerOptions<Message> = {},
): Promise<{ isStopped: boolean }> {
  const reader = modelResult
    .toUIMessageStream({
      ...options,
      // Only this callback sees every part before its conversion, which drops a step's finish reason.
      messageMetadata: (event) => {
        throwIfFailed(event.part, isStopRequested);
        return options.messageMetadata?.(event);
      },
    })
    .getReader();
  const closingChunks = createApprovalClosingChunks(options.originalMessages?.at(-1));
  let isStopped = false;
  try {
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      const chunk = result.value;
      trackOpenParts(chunk, closingChunks);
      isStopped ||= chunk.type === "abort";
      for (const record of chunk.type === "abort" ? [...closingChunks.values(), chunk] : [chunk]) {
        await write(record);
      }
    }
  } catch (error) {
    reader.cancel(error).catch(() => {});
    throw error;
  }
  return { isStopped };
}

function throwIfFailed(part: TextStreamPart<ToolSet>, isStopRequested?: () => boolean | undefined): void {
  if (part.type === "error") {
    throw part.error instanceof Error
      ? part.error
      : new Error(`the model call failed: ${JSON.stringify(part.error)}`, { cause: part.error });
  }
  if (part.type === "abort" && !isStopRequested?.()) {
    throw new Error(`the model call was aborted, but isStopRequested is not true: ${part.reason}`);
  }
  if (part.type === "finish-step") {
    const { finishReason, rawFinishReason } = part;
    const isTruncated = finishReason === "other" && rawFinishReason === undefined;
    if (isTruncated || finishReason === "error" || finishReason === "interrupted") {
      throw new Error(`the model's response is incomplete: its finishReason is ${finishReason}`);
    }
  }
}

/** Returns the chunks that would end the approved and denied calls of `message`. No chunk announces those. */
function createApprovalClosingChunks(message: UIMessage | undefined): Map<string, UIMessageChunk> {
  const closingChunks = new Map<string, UIMessageChunk>();
  for (const part of message?.parts ?? []) {
    if ("toolCallId" in part && part.state === "approval-responded") {
      const { toolCallId } = part;
      closingChunks.set(
        `tool/${toolCallId}`,
        part.approval.approved
          ? { type: "tool-output-error", toolCallId, errorText: STOPPED_TOOL_TEXT }
          : { type: "tool-output-denied", toolCallId },
      );
    }
  }
  return closingChunks;
}

/** Keeps in `closingChunks` the chunk that would end each unfinished part. */
function trackOpenParts(chunk: UIMessageChunk, closingChunks: Map<string, UIMessageChunk>): void {
  switch (chunk.type) {
    case "text-start":
    case "reasoning-start": {
      const type = chunk.type === "text-start" ? "text-end" : "reasoning-end";
      closingChunks.set(`${type}/${chunk.id}`, { type, id: chunk.id });
      break;
    }
    case "text-end":
    case "reasoning-end":
      closingChunks.delete(`${chunk.type}/${chunk.id}`);
      break;
    // Providers refuse a conversation in which a tool call has no result.
    case "tool-input-start":
    case "tool-input-available":
      closingChunks.set(`tool/${chunk.toolCallId}`, {
        input: {},
        ...chunk,
        type: "tool-input-error",
        errorText: STOPPED_TOOL_TEXT,
      });
      break;
    case "tool-input-delta":
      break;
    default:
      if ("toolCallId" in chunk && !("preliminary" in chunk && chunk.preliminary)) {
        closingChunks.delete(`tool/${chunk.toolCallId}`);
      }
  }
}
