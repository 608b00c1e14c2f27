import type { UIMessage } from "ai";
import { INTERRUPTED_TOOL_TEXT, UNANSWERED_APPROVAL_TEXT } from "./tool-parts.js";

type Part = UIMessage["parts"][number];

/**
 * Returns `messages` with a result for each unfinished tool call before the last message. An answer
 * that fails or is terminated can leave such a call, and `streamText` refuses a conversation with one.
 */
export function closeInterruptedToolCalls<Message extends UIMessage>(messages: Message[]): Message[] {
  return messages.map((message, index) =>
    index === messages.length - 1 ? message : { ...message, parts: message.parts.map(closeToolCall) },
  );
}

function closeToolCall(part: Part): Part {
  if ("toolCallId" in part && part.state === "approval-requested") {
    const approval = { ...part.approval, approved: false, reason: UNANSWERED_APPROVAL_TEXT };
    return { ...part, state: "output-denied", approval } as Part;
  }
  if (!("toolCallId" in part) || (part.state !== "input-available" && part.state !== "approval-responded")) {
    return part;
  }
  const result =
    part.approval?.approved === false
      ? { state: "output-denied" }
      : { state: "output-error", errorText: INTERRUPTED_TOOL_TEXT };
  return { ...part, ...result } as Part;
}
