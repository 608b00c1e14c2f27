import type { DynamicToolUIPart, ToolUIPart, UIMessage } from "ai";
import type { Chunk } from "./chunks.js";

/** A result that the page gave a tool call before a stop, and that the stream lacks. */
export interface PageToolResult {
  toolCallId: string;
  /** The offset of the call's record, since a provider may reuse an id. Absent for a call of the continued message. */
  offset?: number;
  output?: unknown;
  errorText?: string;
}

/** A stop must not exceed the size limit of a backend's request, of a signal or of a record. */
const MAX_TOOL_RESULTS_BYTES = 64 * 1024;

/** Returns the latest tool part of `message` for each call id. The SDK applies a result to that part. */
export function getToolParts(message: UIMessage | undefined): Map<string, ToolUIPart | DynamicToolUIPart> {
  return new Map(message?.parts.flatMap((part) => ("toolCallId" in part ? [[part.toolCallId, part]] : [])));
}

/** Returns the ids of the approval requests in `messages` that the user has responded to. */
export function getRespondedApprovalIds(messages: UIMessage[]): string[] {
  return messages
    .flatMap(({ parts }) => parts)
    .flatMap((part) => ("toolCallId" in part ? (part.approval ?? []) : []))
    .filter(({ approved, isAutomatic }) => approved !== undefined && !isAutomatic)
    .map(({ id }) => id);
}

/** Returns the results that `message` has for `calls`, except those that exceed `MAX_TOOL_RESULTS_BYTES`. */
export function collectPageResults(
  message: UIMessage | undefined,
  calls: Pick<PageToolResult, "toolCallId" | "offset">[],
): PageToolResult[] {
  const parts = getToolParts(message);
  const results: PageToolResult[] = [];
  let remainingBytes = MAX_TOOL_RESULTS_BYTES;
  for (const call of calls) {
    const part = parts.get(call.toolCallId);
    if (part?.state === "output-available" || part?.state === "output-error") {
      const result = { ...call, output: part.output, errorText: part.errorText };
      const byteCount = new TextEncoder().encode(JSON.stringify(result)).length;
      if (byteCount <= remainingBytes) {
        remainingBytes -= byteCount;
        results.push(result);
      }
    }
  }
  return results;
}

/** Returns the `toolResults` of an `abort` chunk. They come from a page, so they may be malformed. */
export function readPageResults(chunk: Chunk): PageToolResult[] {
  return chunk.type === "abort" && "toolResults" in chunk && Array.isArray(chunk.toolResults)
    ? (chunk.toolResults as PageToolResult[]).filter((result) => typeof result?.toolCallId === "string")
    : [];
}

export function convertPageResult({ toolCallId, output, errorText }: PageToolResult): Chunk {
  return typeof errorText === "string"
    ? { type: "tool-output-error", toolCallId, errorText }
    : { type: "tool-output-available", toolCallId, output };
}
