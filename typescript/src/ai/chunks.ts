import type { UIMessage, UIMessageChunk } from "ai";
import { isIntegerText } from "../json.js";
import { getToolName, type ToolPart } from "./tool-parts.js";

export type Chunk<Type = UIMessageChunk["type"]> = Extract<UIMessageChunk, { type: Type }>;
type DataChunk = Chunk<`data-${string}`>;

/** An error chunk with this text sets a tool part's input and clears its result, without a callback. */
export const NO_ERROR_TEXT = undefined as unknown as string;

const previewParts = new WeakSet<object>();

/** In `onData`: whether `part` is only displayed. Each committed part arrives once with the result false. */
export function isPreviewPart(part: object): boolean {
  return previewParts.has(part);
}

export function isDataChunk(chunk: Chunk): chunk is DataChunk {
  return chunk.type.startsWith("data-");
}

/** Identifies the message part that `chunk` starts or updates, if later chunks can update it. */
export function getPartKey(chunk: Chunk): string | undefined {
  if ("toolCallId" in chunk) {
    return `tool/${chunk.toolCallId}`;
  }
  const kind = isDataChunk(chunk) ? chunk.type : chunk.type.split("-")[0];
  return "id" in chunk && chunk.id !== undefined ? `${kind}/${chunk.id}` : undefined;
}

/** Whether `chunk` starts or updates a part other than a step boundary. */
export function isContentChunk(chunk: Chunk): boolean {
  return isDataChunk(chunk)
    ? !chunk.transient
    : !/^(start|finish|abort|error|message-metadata|\w+-step)$/.test(chunk.type);
}

/** Returns chunks that display the content of `chunk`, but do not announce it as committed to a callback. */
export function convertForDisplay(chunk: Chunk): Chunk[] {
  if (isDataChunk(chunk)) {
    const copy = { ...chunk };
    previewParts.add(copy);
    return [copy];
  }
  if (chunk.type === "tool-input-available" && !chunk.providerExecuted) {
    const { input, ...call } = chunk;
    return [
      { ...call, type: "tool-input-start" },
      { type: "tool-input-delta", toolCallId: call.toolCallId, inputTextDelta: JSON.stringify(input) ?? "" },
    ];
  }
  return [chunk];
}

/** Like `convertForDisplay`, for a call whose approval or result follows. It leaves no `rawInput` in the part. */
export function convertSettledCall(call: Chunk<"tool-input-available">): Chunk[] {
  return [
    { ...call, type: "tool-input-start" },
    { ...call, type: "tool-input-error", providerMetadata: undefined, errorText: NO_ERROR_TEXT },
  ];
}

/** Returns the chunks from which the SDK builds `message`. They run `onToolCall` only for an unanswered call. */
export function convertMessage({ metadata, parts }: UIMessage): Chunk[] {
  const chunks: Chunk[] = [{ type: "message-metadata", messageMetadata: metadata }];
  let stepEnd: Chunk = { type: "finish-step" };
  for (const [index, part] of parts.entries()) {
    if (part.type === "step-start") {
      chunks.push(stepEnd, { type: "start-step" });
      stepEnd = { ...part, type: "finish-step" };
    } else if (part.type === "text" || part.type === "reasoning") {
      const fields = { id: String(index), ...part };
      chunks.push(
        { ...fields, type: `${part.type}-start` },
        { ...fields, type: `${part.type}-delta`, delta: part.text },
        { ...fields, type: `${part.type}-end` },
      );
    } else if ("toolCallId" in part) {
      chunks.push(...convertToolPart(part));
    } else {
      chunks.push(...convertForDisplay(part));
    }
  }
  return [...chunks, stepEnd];
}

function* convertToolPart(part: ToolPart): Generator<Chunk> {
  const { toolCallId, input, title, toolMetadata, providerExecuted, approval } = part;
  const call: Chunk<"tool-input-available"> = {
    type: "tool-input-available",
    toolName: getToolName(part),
    dynamic: part.type === "dynamic-tool",
    providerMetadata: part.callProviderMetadata,
    ...{ toolCallId, input, title, toolMetadata, providerExecuted },
  };
  if (part.state === "input-available") {
    yield call;
  } else if (part.state === "output-error" && input === undefined && "rawInput" in part) {
    // Version 6 keeps the input of an invalid call only in `rawInput`.
    yield { ...call, type: "tool-input-start" };
    yield {
      ...call,
      type: "tool-input-error",
      providerMetadata: undefined,
      input: part.rawInput,
      errorText: part.errorText,
    };
  } else {
    yield* part.state === "input-streaming" ? convertForDisplay(call) : convertSettledCall(call);
  }
  if (approval !== undefined) {
    const { id: approvalId, descriptor, requestReason, approved, reason, ...request } = approval;
    yield {
      ...request,
      type: "tool-approval-request",
      toolCallId,
      approvalId,
      approvalDescriptor: descriptor,
      reason: requestReason,
    };
    if (approved !== undefined) {
      yield { type: "tool-approval-response", approvalId, approved, reason };
    }
  }
  if (part.state === "output-available") {
    const { output, preliminary, resultProviderMetadata: providerMetadata } = part;
    yield { type: "tool-output-available", toolCallId, output, preliminary, providerMetadata };
  } else if (part.state === "output-error") {
    const { errorText, resultProviderMetadata: providerMetadata } = part;
    yield { type: "tool-output-error", toolCallId, errorText, providerMetadata };
  } else if (part.state === "output-denied") {
    yield { type: "tool-output-denied", toolCallId };
  }
}

/** Returns `chunks` without their `reset-step` chunks and what those remove. */
export function applyStepResets(chunks: Chunk[]): Chunk[] {
  const remaining: Chunk[] = [];
  for (const chunk of chunks) {
    if (chunk.type === "reset-step") {
      remaining.length = remaining.findLastIndex(({ type }) => type === "start-step") + 1;
    } else {
      remaining.push(chunk);
    }
  }
  return remaining;
}

/** Joins consecutive deltas of one part, because the SDK copies and renders the message after each chunk. */
export function* mergeDeltas(chunks: Iterable<Chunk>): Generator<Chunk> {
  let pending: Extract<Chunk, { delta: string }> | undefined;
  for (const chunk of chunks) {
    if (pending && "delta" in chunk && getPartKey(pending) === getPartKey(chunk)) {
      pending = { ...pending, ...chunk, delta: pending.delta + chunk.delta };
    } else {
      yield* pending ? [pending] : [];
      pending = "delta" in chunk ? chunk : undefined;
      yield* pending ? [] : [chunk];
    }
  }
  yield* pending ? [pending] : [];
}

/**
 * Keeps a large integer's digits in a string, since applications pass messages to `JSON.stringify`.
 * A `number` that prints as `text` keeps them too, and is the type that a tool's input had in the worker.
 */
export function parseNumber(text: string): string | number {
  return isIntegerText(text) && String(Number(text)) !== text ? text : Number(text);
}
