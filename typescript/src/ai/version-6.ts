import type { UIMessage } from "ai";
import { type Chunk, NO_ERROR_TEXT } from "./chunks.js";

type Part = UIMessage["parts"][number];

/** What the SDK sends to the model for a denial without a reason. */
const DENIED_TOOL_TEXT = "Tool call execution denied.";

/** Replaces the chunks of one answer from which version 6 of `ai` would build an invalid tool part. */
export class Version6Adapter {
  /** By call id, the error text of each denied call whose approval `removeApprovalResponses` has removed. */
  readonly #denialTexts = new Map<string, string>();

  /**
   * Returns `message` without its answered approvals, because no chunk of version 6 sets a response.
   * `output-denied` is invalid without one, so a denial becomes an error with the same text for the model.
   */
  removeApprovalResponses(message: UIMessage): UIMessage {
    return { ...message, parts: message.parts.map((part) => this.#removeApprovalResponse(part)) };
  }

  convertChunk(chunk: Chunk): Chunk {
    if (chunk.type === "tool-input-error" && chunk.errorText === NO_ERROR_TEXT) {
      // This chunk of `convertSettledCall` would move the input to `rawInput`, which a result clears.
      const inputTextDelta = JSON.stringify(chunk.input) ?? "";
      return { type: "tool-input-delta", toolCallId: chunk.toolCallId, inputTextDelta };
    }
    if (chunk.type === "tool-output-denied" && this.#denialTexts.has(chunk.toolCallId)) {
      return { ...chunk, type: "tool-output-error", errorText: this.#denialTexts.get(chunk.toolCallId)! };
    }
    return chunk;
  }

  #removeApprovalResponse(part: Part): Part {
    if (!("toolCallId" in part) || part.approval?.approved === undefined) {
      return part;
    }
    if (part.approval.approved) {
      // The chunk for `input-available` would run `onToolCall`.
      const state = part.state === "approval-responded" ? "input-streaming" : part.state;
      return { ...part, approval: undefined, state } as Part;
    }
    const errorText = part.approval.reason ?? DENIED_TOOL_TEXT;
    this.#denialTexts.set(part.toolCallId, errorText);
    return { ...part, approval: undefined, state: "output-error", errorText } as Part;
  }
}
