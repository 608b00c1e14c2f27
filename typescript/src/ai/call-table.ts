import type { CallId } from "./actions.js";
import type { Chunk } from "./chunks.js";

export interface Call extends CallId {
  toolName: string;
  input?: unknown;
  state: "input-streaming" | "available" | "approval-requested" | "approved" | "denied" | "ended";
  approvalId?: string;
  /** The offset of the `tool-input-available` record. Absent for a call of the continued message. */
  offset?: number;
}

/** The tool calls of a message, as its committed chunks describe them. It follows the SDK's rules for ids. */
export class CallTable {
  readonly calls: Call[] = [];
  /** The index in `calls` of the last step's first call. */
  #stepStartIndex = 0;

  /** Returns the latest call with `toolCallId`, to which the SDK applies a result. */
  findCall(toolCallId: string): Call | undefined {
    return this.calls.findLast((call) => call.toolCallId === toolCallId);
  }

  addChunk(chunk: Chunk, offset?: number): void {
    switch (chunk.type) {
      case "start-step":
        this.#stepStartIndex = this.calls.length;
        break;
      case "reset-step":
        this.calls.length = this.#stepStartIndex;
        break;
      case "tool-input-start":
        this.#getStepCall(chunk).state = "input-streaming";
        break;
      case "tool-input-available":
        Object.assign(this.#getStepCall(chunk), { state: "available", input: chunk.input, offset });
        break;
      case "tool-input-error":
        Object.assign(this.#getStepCall(chunk), { state: "ended", input: chunk.input });
        break;
      case "tool-approval-request":
        this.#updateCall(chunk.toolCallId, { state: "approval-requested", approvalId: chunk.approvalId });
        break;
      case "tool-approval-response": {
        const call = this.calls.find(({ approvalId }) => approvalId === chunk.approvalId);
        Object.assign(call ?? {}, { state: chunk.approved ? "approved" : "denied" });
        break;
      }
      case "tool-output-available":
        this.#updateCall(chunk.toolCallId, chunk.preliminary ? {} : { state: "ended" });
        break;
      case "tool-output-error":
      case "tool-output-denied":
        this.#updateCall(chunk.toolCallId, { state: "ended" });
        break;
    }
  }

  #updateCall(toolCallId: string, fields: Partial<Call>): void {
    Object.assign(this.findCall(toolCallId) ?? {}, fields);
  }

  #getStepCall({ toolCallId, toolName }: Pick<Call, "toolCallId" | "toolName">): Call {
    const latestCall = this.findCall(toolCallId);
    if (latestCall !== undefined && this.calls.includes(latestCall, this.#stepStartIndex)) {
      return latestCall;
    }
    const reuseCount = latestCall === undefined ? 0 : latestCall.reuseCount + 1;
    const call: Call = { toolCallId, reuseCount, toolName, state: "input-streaming" };
    this.calls.push(call);
    return call;
  }
}
