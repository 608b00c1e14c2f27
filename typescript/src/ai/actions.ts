// What a page, its backend and an answer's workflow exchange. All values are JSON.
import type { UIMessage } from "ai";

/** Identifies a tool call in an answer's message. */
export interface CallId {
  toolCallId: string;
  /** The number of earlier calls with this `toolCallId`, which a provider may reuse in a later step. */
  reuseCount: number;
}

export type ToolResult = { output: unknown; errorText?: undefined } | { errorText: string };

/** A request to the answer's workflow. The workflow writes the effect of an accepted one to the stream. */
export type Action =
  | { type: "stop" }
  | { type: "approve" | "deny"; approvalId: string; reason?: string }
  /** Asks for the exclusive right to run a page tool. */
  | ({ type: "claim"; claimId: string } & CallId)
  /** Without `claimId`, it is valid only for a call that no page has claimed. */
  | ({ type: "result"; claimId?: string } & CallId & ToolResult);

export type RefusalReason =
  /** A stop came first, and the answer has not ended yet. */
  | "stopped"
  /** The answer has ended, or does not exist. */
  | "ended"
  /** The answer has no such call. */
  | "unknown-call"
  /** The call does not wait for this action, for example because another page's action came first. */
  | "conflict"
  | "too-large"
  | "invalid";

export type ActionResult = { isAccepted: true } | { isAccepted: false; reason: RefusalReason };

export interface ActionRequest {
  chatId: string;
  /** Absent if the backend returned the answer without one. */
  answerId: string | undefined;
  /** A random id that every resend of this request repeats. A resend gets the same result. */
  actionId: string;
  action: Action;
}

export interface AnswerRequest<Message extends UIMessage = UIMessage> {
  /** An id that every resend of this request repeats. The backend starts one workflow for each id. */
  answerId: string;
  messages: Message[];
  /** The assistant message that the answer continues. */
  continuedMessage?: Message | null;
  /** Whether the user stopped the answer before the backend had acknowledged its start. */
  isStopped?: boolean;
  /** Whether the page can show the earlier answer that owns the calls of `continuedMessage`. */
  acceptsOwner?: boolean;
}

/** A stream of `UIMessageChunk` records that holds one answer, and is closed after it. */
export interface Answer {
  stream: string;
  /** Present if the answer's workflow takes actions. Other answers end when they need the user. */
  answerId?: string;
  /** The id of a new message. Default: `answerId`, or the stream's name. */
  messageId?: string;
  /** The `continuedMessage` of the request that started the answer. */
  continuedMessage?: UIMessage | null;
  /** Whether the backend has accepted a stop of this answer. */
  isStopped?: boolean;
}

export const ACCEPTED: ActionResult = { isAccepted: true };

export function createRefusal(reason: RefusalReason): ActionResult {
  return { isAccepted: false, reason };
}

/** The `answerId` with which every page continues `message`, whose open calls have no known workflow. */
export function getContinuationId(message: UIMessage): string {
  // A message id can be a stream's name, which is too long for an `answerId` or has a control character.
  return `${encodeURIComponent(message.id).slice(-400)}.${message.parts.length}`;
}

/** Whether the cluster would refuse the record with `result`, which it limits to a depth of 512. */
export function isNestedTooDeeply(result: unknown, maxDepth = 511): boolean {
  return (
    typeof result === "object" &&
    result !== null &&
    (maxDepth === 0 || Object.values(result).some((value) => isNestedTooDeeply(value, maxDepth - 1)))
  );
}

/** Whether `value`, which comes from a page, is a well-formed action. */
export function isAction(value: unknown): value is Action {
  const fields = (value ?? {}) as Record<string, unknown>;
  const isString = (name: string) => typeof fields[name] === "string";
  const isOptionalString = (name: string) => fields[name] === undefined || isString(name);
  const hasCallId = isString("toolCallId") && Number.isInteger(fields.reuseCount);
  switch (fields.type) {
    case "stop":
      return true;
    case "approve":
    case "deny":
      return isString("approvalId") && isOptionalString("reason");
    case "claim":
      return hasCallId && isString("claimId");
    case "result":
      return hasCallId && isOptionalString("claimId") && isOptionalString("errorText");
    default:
      return false;
  }
}
