import type { UIMessage } from "ai";
import { getAttemptKey, type StreamEvent } from "../events.js";
import { StreamState } from "../stream-state.js";
import { type Chunk, convertMessage, isContentChunk, isDataChunk } from "./chunks.js";
import { CommittedMessage } from "./committed-message.js";
import { Preview } from "./preview.js";

/**
 * Turns a stream's events into the append-only chunk sequence that the AI SDK consumes: the committed
 * chunks, followed by a preview of the provisional ones. A withdrawal removes the preview. So does a
 * commit, which then sends the attempt as written, unless the preview already is a prefix of it.
 */
export class ChunkSequencer {
  readonly #state = new StreamState<Chunk>();
  readonly #message = new CommittedMessage();
  #preview: Preview | undefined;
  /** Whether a preview has started a step. No chunk removes it, so the next committed step reuses it. */
  #hasUnusedStep = false;

  constructor(continuedMessage?: UIMessage) {
    for (const chunk of continuedMessage ? convertMessage(continuedMessage) : []) {
      this.#message.addChunk(chunk);
    }
  }

  get committed(): Chunk[] {
    return this.#state.committed;
  }

  *convertEvent(event: StreamEvent<Chunk>): Generator<Chunk> {
    const committedCount = this.#state.committed.length;
    this.#state.applyEvent(event);
    let completedPreview: Preview | undefined;
    if (this.#preview !== undefined && this.#isOutdated(this.#preview, event)) {
      if (event.type === "commit" && this.#preview.isPrefixOf(getAttemptKey(event))) {
        completedPreview = this.#preview;
      } else {
        yield* this.#preview.getRemovalChunks();
      }
      this.#preview = undefined;
    }
    for (const chunk of this.#state.committed.slice(committedCount)) {
      const converted = [...this.#convertCommittedChunk(chunk)];
      yield* completedPreview?.hasAppended(chunk) ? [] : converted;
    }
    for (const chunks of this.#state.provisional.values()) {
      yield* this.#preview === undefined ? this.#startPreview(chunks) : [];
    }
    for (const [attemptKey, chunks] of this.#state.provisional) {
      yield* this.#preview?.addChunks(attemptKey, chunks) ?? [];
    }
  }

  #isOutdated(preview: Preview, event: StreamEvent<Chunk>): boolean {
    if (event.type === "provisional") {
      return event.records.some(({ type }) => type === "reset-step");
    }
    const isCommit = event.type === "commit" || event.type === "records";
    return isCommit || preview.getAttemptKeys().some((key) => !this.#state.provisional.has(key));
  }

  /** Starts a preview in a new step or in the last committed one, unless neither could be undone. */
  *#startPreview(chunks: Chunk[]): Generator<Chunk> {
    const stepIndex = chunks.findIndex(({ type }) => type === "start-step");
    const hasLeadingContent = chunks.slice(0, stepIndex < 0 ? undefined : stepIndex).some(isContentChunk);
    if (this.#hasUnusedStep || (hasLeadingContent && this.#message.canRebuildStep)) {
      this.#preview = new Preview(this.#message, this.#hasUnusedStep);
    } else if (stepIndex >= 0 && this.#message.canResetNewStep) {
      yield* this.#convertCommittedChunk({ type: "start-step" });
      this.#hasUnusedStep = true;
      this.#preview = new Preview(this.#message, true);
    }
  }

  *#convertCommittedChunk(chunk: Chunk): Generator<Chunk> {
    if (chunk.type === "start") {
      // The transport sends the only `start`: a second message id would duplicate the message.
      yield { type: "message-metadata", messageMetadata: chunk.messageMetadata };
    } else if (chunk.type === "start-step" && this.#hasUnusedStep) {
      this.#hasUnusedStep = false;
    } else {
      // Data parts and the results of earlier calls are no model output, so they leave the step unused.
      this.#hasUnusedStep &&= !isContentChunk(chunk) || /^(data|tool-output)-/.test(chunk.type);
      this.#message.addChunk(chunk);
      // The SDK keeps a data chunk as the part, and modifies it.
      yield isDataChunk(chunk) ? { ...chunk } : chunk;
    }
  }
}
