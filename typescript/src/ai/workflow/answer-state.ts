import type { UIMessage } from "ai";
import { getUtf8Length } from "../../json.js";
import { type Action, isAction, type RefusalReason, type ToolResult } from "../actions.js";
import type { Chunk } from "../chunks.js";
import {
  createResultChunk,
  getToolName,
  getToolParts,
  hasFinalResult,
  INTERRUPTED_TOOL_TEXT,
  STOPPED_TOOL_TEXT,
  type ToolPart,
  UNANSWERED_APPROVAL_TEXT,
} from "../tool-parts.js";

export interface AnswerRules {
  workflowTools: readonly string[];
  pageTools: readonly string[];
  userTimeoutMs: number;
  claimTimeoutMs: number;
  /** The largest size that a result may give the message, as JSON. */
  maxMessageBytes: number;
}

/** What a tool call without a result waits for. */
type Wait =
  | { type: "approval" | "page"; deadlineMs: number }
  | { type: "claimant"; deadlineMs: number; claimId: string }
  | { type: "tool-start" | "tool-result" }
  /** It is approved, and the next model call runs it. */
  | { type: "model-call" };

export type StopReason = "stopped" | "timed-out" | "failed";

const STOP_TEXTS: Record<StopReason, string> = {
  stopped: STOPPED_TOOL_TEXT,
  "timed-out": "The answer ended because the user did not respond in time.",
  failed: INTERRUPTED_TOOL_TEXT,
};
const INHERITED_CALL_TEXT =
  "This call belongs to an earlier answer, and has no recorded result. Call the tool again if necessary.";
const CLAIM_TIMEOUT_TEXT = "The page that ran this tool sent no result. The tool may or may not have run.";

/**
 * Decides every action on one answer. Each decision changes `message`, and adds the chunks that make the same
 * change in a page. It has no I/O and no clock.
 */
export class AnswerState {
  #message: UIMessage;
  readonly #rules: AnswerRules;
  /** The calls of the continued message, which a page has sent and could have forged. */
  readonly #inheritedParts: Set<ToolPart>;
  readonly #waits = new Map<ToolPart, Wait>();
  #unwrittenChunks: Chunk[] = [];
  /** The approvals whose calls a model call has been given to run. */
  readonly #delegatedApprovalIds = new Set<string>();
  /** While it is `model-call`, the activity owns the message, so no decision may change it. */
  #phase: "waiting" | "model-call" | "ended" = "waiting";
  #stopReason: StopReason | undefined;

  constructor(message: UIMessage, rules: AnswerRules, nowMs: number) {
    this.#message = message;
    this.#rules = rules;
    this.#inheritedParts = new Set(getToolParts(message));
    this.#openCalls(nowMs);
  }

  get message(): UIMessage {
    return this.#message;
  }

  get stopReason(): StopReason | undefined {
    return this.#stopReason;
  }

  /** Whether a call waits for the user, a page or a workflow tool. */
  get isWaiting(): boolean {
    return [...this.#waits.values()].some(({ type }) => type !== "model-call");
  }

  /** Whether `takeChunks` or `startTools` would return anything. */
  get hasWork(): boolean {
    return this.#unwrittenChunks.length > 0 || this.#findCalls("tool-start").length > 0;
  }

  getNextDeadlineMs(): number {
    return Math.min(
      ...[...this.#waits.values()].map((wait) => ("deadlineMs" in wait ? wait.deadlineMs : Infinity)),
    );
  }

  takeChunks(): Chunk[] {
    return this.#unwrittenChunks.splice(0);
  }

  /** Returns the calls that the workflow must now run. Each needs one `finishTool`. */
  startTools(): ToolPart[] {
    const parts = this.#findCalls("tool-start");
    parts.forEach((part) => this.#waits.set(part, { type: "tool-result" }));
    return parts;
  }

  /** A tool that completes after a stop keeps its result. Without `result`, the stop has canceled it. */
  finishTool(part: ToolPart, result: ToolResult | undefined): void {
    this.#setResult(part, result ?? { errorText: STOP_TEXTS[this.#stopReason ?? "failed"] });
  }

  startModelCall(): void {
    this.#findCalls("model-call").forEach((part) => this.#delegatedApprovalIds.add(part.approval!.id));
    this.#waits.clear();
    this.#phase = "model-call";
  }

  /** Returns whether `message` has calls whose results need another model call. */
  finishModelCall(message: UIMessage, nowMs: number): boolean {
    this.#message = message;
    this.#phase = "waiting";
    if (this.#stopReason !== undefined) {
      this.#endCalls(STOP_TEXTS[this.#stopReason]);
      return false;
    }
    this.#openCalls(nowMs);
    return this.#waits.size > 0 || this.#unwrittenChunks.length > 0;
  }

  /** Ends every call, except those that a running tool or model call will end. Only the first stop counts. */
  stop(reason: StopReason): void {
    if (this.#phase !== "ended") {
      this.#stopReason ??= reason;
    }
    if (this.#phase === "waiting") {
      this.#endCalls(STOP_TEXTS[this.#stopReason!]);
    }
  }

  expireCalls(nowMs: number): void {
    for (const [part, wait] of this.#waits) {
      if (wait.type === "claimant" && wait.deadlineMs <= nowMs) {
        this.#setResult(part, { errorText: CLAIM_TIMEOUT_TEXT });
      } else if ("deadlineMs" in wait && wait.deadlineMs <= nowMs) {
        this.stop("timed-out");
      }
    }
  }

  /** Adds the last chunk, unless the answer has failed. Later actions are refused. */
  endAnswer(finishReason: Chunk<"finish">["finishReason"]): void {
    for (const part of this.#findCalls("model-call")) {
      this.#setResult(part, { errorText: "The answer reached maxModelCalls before this tool ran." });
    }
    this.#phase = "ended";
    if (this.#stopReason === undefined) {
      this.#unwrittenChunks.push({ type: "finish", finishReason });
    } else if (this.#stopReason !== "failed") {
      this.#unwrittenChunks.push({ type: "abort", reason: this.#stopReason });
    }
  }

  /** Returns undefined if `action` is valid now. It changes nothing. */
  getRefusal(action: Action): RefusalReason | undefined {
    if (!isAction(action)) {
      return "invalid";
    }
    if (action.type === "stop" && this.#stopReason === "stopped") {
      return undefined;
    }
    if (this.#stopReason !== undefined || this.#phase === "ended") {
      return this.#stopReason === "stopped" ? "stopped" : "ended";
    }
    if (action.type === "stop") {
      return undefined;
    }
    const part = this.#findTarget(action);
    if (part === undefined) {
      return "unknown-call";
    }
    if (!isExpectedAction(action, this.#waits.get(part))) {
      return "conflict";
    }
    const addsText = action.type === "result" || ("reason" in action && action.reason !== undefined);
    return addsText && !this.hasSpaceFor(action) ? "too-large" : undefined;
  }

  hasSpaceFor(result: Action | ToolResult): boolean {
    return getUtf8Length(JSON.stringify([this.#message, result])) <= this.#rules.maxMessageBytes;
  }

  /** `getRefusal` must have returned undefined for `action`. */
  applyAction(action: Exclude<Action, { type: "stop" }>, nowMs: number): void {
    const part = this.#findTarget(action)!;
    if (action.type === "claim") {
      const deadlineMs = nowMs + this.#rules.claimTimeoutMs;
      this.#waits.set(part, { type: "claimant", claimId: action.claimId, deadlineMs });
    } else if (action.type === "result") {
      this.#setResult(part, action);
    } else {
      this.#setApprovalResponse(part, action.type === "approve", action.reason);
      this.#openCall(part, nowMs);
    }
  }

  #findTarget(action: Exclude<Action, { type: "stop" }>): ToolPart | undefined {
    const parts = getToolParts(this.#message);
    return action.type === "claim" || action.type === "result"
      ? parts.filter(({ toolCallId }) => toolCallId === action.toolCallId)[action.reuseCount]
      : parts.find(({ approval }) => approval?.id === action.approvalId);
  }

  #findCalls(waitType: Wait["type"]): ToolPart[] {
    return [...this.#waits].flatMap(([part, { type }]) => (type === waitType ? [part] : []));
  }

  #openCalls(nowMs: number): void {
    for (const part of getToolParts(this.#message)) {
      if (!hasFinalResult(part)) {
        this.#openCall(part, nowMs);
      }
    }
  }

  /** Decides what the call of `part` waits for, or ends it. */
  #openCall(part: ToolPart, nowMs: number): void {
    const { workflowTools, pageTools, userTimeoutMs } = this.#rules;
    const deadlineMs = nowMs + userTimeoutMs;
    const toolName = getToolName(part);
    const isRunnable =
      !part.providerExecuted && (part.state === "input-available" || part.state === "approval-responded");
    if (part.state === "approval-requested") {
      this.#waits.set(part, { type: "approval", deadlineMs });
    } else if (part.approval?.approved === false) {
      this.#setDenial(part);
    } else if (isRunnable && workflowTools.includes(toolName) && this.#inheritedParts.has(part)) {
      this.#setResult(part, { errorText: INHERITED_CALL_TEXT });
    } else if (isRunnable && workflowTools.includes(toolName)) {
      this.#waits.set(part, { type: "tool-start" });
    } else if (isRunnable && pageTools.includes(toolName)) {
      this.#waits.set(part, { type: "page", deadlineMs });
    } else if (part.state === "approval-responded" && !this.#delegatedApprovalIds.has(part.approval.id)) {
      this.#waits.set(part, { type: "model-call" });
    } else if (!part.providerExecuted) {
      const errorText = `The tool ${toolName} did not run: it has no execute function, and is in neither tools nor pageTools of runAnswer.`;
      this.#setResult(part, { errorText: isRunnable ? errorText : INTERRUPTED_TOOL_TEXT });
    }
  }

  #endCalls(errorText: string): void {
    for (const part of getToolParts(this.#message)) {
      if (hasFinalResult(part) || this.#waits.get(part)?.type === "tool-result") {
        continue;
      }
      if (part.state === "approval-requested") {
        this.#setApprovalResponse(
          part,
          false,
          this.#stopReason === "stopped" ? errorText : UNANSWERED_APPROVAL_TEXT,
        );
      }
      if (part.approval?.approved === false) {
        this.#setDenial(part);
      } else {
        this.#setResult(part, { errorText });
      }
    }
  }

  #setApprovalResponse(part: ToolPart, approved: boolean, reason: string | undefined): void {
    const response = { approved, ...(reason === undefined ? {} : { reason }) };
    Object.assign(part, { state: "approval-responded", approval: { ...part.approval, ...response } });
    this.#unwrittenChunks.push({
      type: "tool-approval-response",
      approvalId: part.approval!.id,
      ...response,
    });
  }

  #setDenial(part: ToolPart): void {
    Object.assign(part, { state: "output-denied" });
    this.#endWait(part, { type: "tool-output-denied", toolCallId: part.toolCallId });
  }

  #setResult(part: ToolPart, result: ToolResult): void {
    const chunk = createResultChunk(part.toolCallId, result);
    const fields =
      chunk.type === "tool-output-available"
        ? { state: "output-available", output: chunk.output, errorText: undefined }
        : { state: "output-error", output: undefined, errorText: chunk.errorText };
    Object.assign(part, fields, { preliminary: undefined });
    this.#endWait(part, chunk);
  }

  #endWait(part: ToolPart, chunk: Chunk): void {
    this.#waits.delete(part);
    // The SDK would apply the chunk to a later call with the same id.
    if (getToolParts(this.#message).findLast((other) => other.toolCallId === part.toolCallId) === part) {
      this.#unwrittenChunks.push(chunk);
    }
  }
}

function isExpectedAction(action: Exclude<Action, { type: "stop" }>, wait: Wait | undefined): boolean {
  switch (action.type) {
    case "claim":
      return wait?.type === "page";
    case "result":
      return action.claimId === undefined
        ? wait?.type === "page"
        : wait?.type === "claimant" && wait.claimId === action.claimId;
    default:
      return wait?.type === "approval";
  }
}
