import type { TextStreamPart, ToolSet, UIMessage, UIMessageChunk, UIMessageStreamOptions } from "ai";
import { type ChunkSavepoint, PartWriter, startsMarkedStep, type StepContent } from "./stream-retries.js";
import { STOPPED_TOOL_TEXT } from "./tool-parts.js";

/** The result of `streamText`, or of an agent's `stream`. */
export interface ModelResult<Message extends UIMessage> {
  toUIMessageStream(options: UIMessageStreamOptions<Message>): ReadableStream<UIMessageChunk>;
  readonly steps?: PromiseLike<readonly { content: StepContent }[]>;
}

export interface WriteAnswerOptions<Message extends UIMessage> extends UIMessageStreamOptions<Message> {
  /** Asked once the model call is aborted. If the user requested that, the partial answer is kept. */
  isStopRequested?: () => boolean | undefined;
  /** Lets `streamRetries` keep the attempt. Without it, a retried step rejects. */
  createSavepoint?: () => ChunkSavepoint;
  /** @internal Default: every step, if there is `createSavepoint`. */
  mayHaveRetried?: (stepIndex: number) => boolean;
}

/**
 * Writes a model's output as `UIMessageChunk` records. Rejects unless the model finished or the user
 * stopped it, so that the attempt fails: `streamText` itself ends normally after an error, a timeout
 * or a truncated response.
 */
export async function writeAnswer<Message extends UIMessage = UIMessage>(
  modelResult: ModelResult<NoInfer<Message>>,
  write: (chunk: UIMessageChunk) => unknown,
  {
    isStopRequested,
    createSavepoint,
    mayHaveRetried = () => createSavepoint !== undefined,
    ...options
  }: WriteAnswerOptions<Message> = {},
): Promise<{ isStopped: boolean }> {
  let areRetriesMarked = false;
  const reader = modelResult
    .toUIMessageStream({
      ...options,
      // Only this callback sees every part before its conversion, which drops a step's finish reason.
      messageMetadata: (event) => {
        throwIfFailed(event.part, isStopRequested);
        areRetriesMarked ||= startsMarkedStep(event.part);
        return options.messageMetadata?.(event);
      },
    })
    .getReader();
  const closingChunks = createApprovalClosingChunks(options.originalMessages?.at(-1));
  const callIdsByApproval = new Map<string, string>();
  const partWriter = new PartWriter(write, createSavepoint);
  let isStopped = false;
  try {
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      const chunk = result.value;
      trackOpenParts(chunk, closingChunks, callIdsByApproval);
      isStopped ||= chunk.type === "abort";
      if (chunk.type === "abort" && !areRetriesMarked) {
        await partWriter.withdrawUncertainParts(mayHaveRetried);
      }
      for (const record of chunk.type === "abort" ? [...closingChunks.values(), chunk] : [chunk]) {
        await partWriter.writeChunk(record);
      }
    }
    // A stopped call has no results.
    const results = await modelResult.steps?.then(undefined, (error) =>
      isStopped ? [] : Promise.reject(error as Error),
    );
    await partWriter.withdrawFailedTries(results ?? []);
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
      closingChunks.set(
        `tool/${part.toolCallId}`,
        createStoppedResult(part.toolCallId, part.approval.approved),
      );
    }
  }
  return closingChunks;
}

function createStoppedResult(toolCallId: string, isApproved = true): UIMessageChunk {
  return isApproved
    ? { type: "tool-output-error", toolCallId, errorText: STOPPED_TOOL_TEXT }
    : { type: "tool-output-denied", toolCallId };
}

/** Keeps in `closingChunks` the chunk that would end each unfinished part. */
function trackOpenParts(
  chunk: UIMessageChunk,
  closingChunks: Map<string, UIMessageChunk>,
  callIdsByApproval: Map<string, string>,
): void {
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
    case "reset-step":
      [...closingChunks.keys()]
        .filter((key) => !key.startsWith("tool/"))
        .forEach((key) => closingChunks.delete(key));
      break;
    // Providers refuse a conversation in which a tool call has no result.
    case "tool-input-start":
      closingChunks.set(`tool/${chunk.toolCallId}`, {
        input: {},
        ...chunk,
        type: "tool-input-error",
        errorText: STOPPED_TOOL_TEXT,
      });
      break;
    case "tool-input-delta":
      break;
    // Unlike `tool-input-error`, a result also finds a call of an earlier step.
    case "tool-input-available":
      closingChunks.set(`tool/${chunk.toolCallId}`, createStoppedResult(chunk.toolCallId));
      break;
    // The call waits for the user, unless the application's policy responds.
    case "tool-approval-request":
      callIdsByApproval.set(chunk.approvalId, chunk.toolCallId);
      closingChunks.delete(`tool/${chunk.toolCallId}`);
      break;
    case "tool-approval-response": {
      const toolCallId = callIdsByApproval.get(chunk.approvalId);
      if (toolCallId !== undefined) {
        closingChunks.set(`tool/${toolCallId}`, createStoppedResult(toolCallId, chunk.approved));
      }
      break;
    }
    default:
      if ("toolCallId" in chunk && !("preliminary" in chunk && chunk.preliminary)) {
        closingChunks.delete(`tool/${chunk.toolCallId}`);
      }
  }
}
