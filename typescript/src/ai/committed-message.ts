import {
  type Chunk,
  convertForDisplay,
  convertSettledCall,
  getPartKey,
  isContentChunk,
  isDataChunk,
  NO_ERROR_TEXT,
} from "./chunks.js";

/** Tracks the committed chunks that the SDK has received, to restore their message after a preview. */
export class CommittedMessage {
  /** The content chunks since the last step boundary. */
  #stepChunks: Chunk[] = [];
  /** The keys of the text, reasoning and tool input parts that have not ended. */
  readonly #openParts = new Set<string>();
  /** The keys of the last step's calls that have no result. No chunk restores one without `onToolCall`. */
  readonly #unansweredCalls = new Set<string>();
  /** For each data or tool part, the chunks that undo a later update, or null if none can. */
  readonly #undoChunks = new Map<string, Chunk[] | null>();
  readonly #callIdsByApproval = new Map<string, string>();
  #hasOpenPartInEarlierStep = false;

  /** Whether `getStepChunks` restores the message after a `reset-step` in its last step. */
  get canRebuildStep(): boolean {
    return this.#unansweredCalls.size === 0 && !this.#hasOpenPartInEarlierStep;
  }

  /** Whether a `reset-step` in a new step is harmless. It makes the SDK forget all open parts. */
  get canResetNewStep(): boolean {
    return this.#openParts.size === 0;
  }

  getStepChunks(): Chunk[] {
    return this.#stepChunks.flatMap((chunk) =>
      chunk.type === "tool-input-available" ? convertSettledCall(chunk) : convertForDisplay(chunk),
    );
  }

  /** Returns undefined if the message has no data or tool part with `partKey`. */
  getUndoChunks(partKey: string): Chunk[] | null | undefined {
    return this.#undoChunks.get(partKey);
  }

  addChunk(chunk: Chunk): void {
    if (chunk.type === "reset-step") {
      this.#openParts.clear();
    }
    if (chunk.type === "start-step" || chunk.type === "reset-step") {
      this.#stepChunks = [];
      this.#unansweredCalls.clear();
      this.#hasOpenPartInEarlierStep = this.#openParts.size > 0;
    } else if (isContentChunk(chunk)) {
      this.#stepChunks.push(chunk);
      this.#trackPart(chunk);
    }
  }

  #trackPart(chunk: Chunk): void {
    if (chunk.type === "tool-approval-request") {
      this.#callIdsByApproval.set(chunk.approvalId, chunk.toolCallId);
    } else if (chunk.type === "tool-approval-response") {
      const toolCallId = this.#callIdsByApproval.get(chunk.approvalId) ?? "";
      const clearResult: Chunk = { type: "tool-output-error", toolCallId, errorText: NO_ERROR_TEXT };
      this.#undoChunks.set(getPartKey(clearResult)!, [clearResult, chunk]);
      this.#unansweredCalls.delete(getPartKey(clearResult)!);
    }
    const partKey = getPartKey(chunk);
    if (partKey === undefined) {
      return;
    }
    if (isDataChunk(chunk)) {
      this.#undoChunks.set(partKey, convertForDisplay(chunk));
      return;
    }
    setMembership(this.#openParts, partKey, /-(start|delta)$/.test(chunk.type));
    if ("toolCallId" in chunk) {
      if (!chunk.type.startsWith("tool-input-") && !this.#undoChunks.has(partKey)) {
        throw new Error(
          `the message has no tool call ${chunk.toolCallId} for the answer's ${chunk.type} chunk; if the answer continues a message, findAnswer must return its continuedMessage`,
        );
      }
      this.#undoChunks.set(partKey, null);
      setMembership(this.#unansweredCalls, partKey, /(input-available|approval-request)$/.test(chunk.type));
    }
  }
}

function setMembership(set: Set<string>, key: string, isMember: boolean): void {
  if (isMember) {
    set.add(key);
  } else {
    set.delete(key);
  }
}
