import type { DynamicToolUIPart, ToolUIPart, UIMessage } from "ai";
import type { CallId, ToolResult } from "./actions.js";
import type { Chunk } from "./chunks.js";

export type ToolPart = ToolUIPart | DynamicToolUIPart;

export const STOPPED_TOOL_TEXT = "The user stopped the answer before this tool call had a result.";
export const INTERRUPTED_TOOL_TEXT = "This tool call has no recorded result. It may or may not have run.";
export const UNANSWERED_APPROVAL_TEXT = "The user did not respond to the approval request.";

export function getToolParts({ parts }: UIMessage): ToolPart[] {
  return parts.filter((part) => "toolCallId" in part);
}

export function getToolName(part: ToolPart): string {
  return part.type === "dynamic-tool" ? part.toolName : part.type.slice("tool-".length);
}

export function getCallId(message: UIMessage, part: ToolPart): CallId {
  const { toolCallId } = part;
  const parts = getToolParts(message).filter((other) => other.toolCallId === toolCallId);
  return { toolCallId, reuseCount: parts.indexOf(part) };
}

export function hasFinalResult(part: ToolPart): boolean {
  return part.state === "output-available" ? !part.preliminary : part.state.startsWith("output-");
}

export function createResultChunk(
  toolCallId: string,
  result: ToolResult,
): Chunk<"tool-output-available" | "tool-output-error"> {
  return result.errorText === undefined
    ? { type: "tool-output-available", toolCallId, output: result.output ?? null }
    : { type: "tool-output-error", toolCallId, errorText: result.errorText };
}
