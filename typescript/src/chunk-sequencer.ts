import type { UIMessageChunk } from "ai";
import { getAttemptKey, type StreamEvent } from "./events.js";
import { StreamState } from "./stream-state.js";

/** The chunks that `reset-step` fully undoes. Others run callbacks or change more than the current step. */
const REVERSIBLE_CHUNK_TYPE = /^(?:(?:text|reasoning)-(?:start|delta|end)|tool-input-(?:start|delta))$/;

/**
 * Turns a stream's events into the append-only chunk sequence that the AI SDK consumes.
 *
 * The SDK's only undo is `reset-step`, which empties the message's last step. So provisional output is
 * limited to a preview: the reversible prefix of the first step of one attempt. The rest follows on commit.
 */
export class ChunkSequencer {
  readonly #state = new StreamState<UIMessageChunk>();
  #preview: { attemptKey: string; chunkCount: number } | undefined;
  /** Whether the last step is empty after a `reset-step`, so that the next step must reuse it. */
  #hasEmptyStep = false;

  *convertEvent(event: StreamEvent<UIMessageChunk>): Generator<UIMessageChunk> {
    let nextIndex = this.#state.committed.length;
    this.#state.applyEvent(event);
    if (this.#preview !== undefined) {
      const { attemptKey, chunkCount } = this.#preview;
      if (event.type === "commit" && getAttemptKey(event) === attemptKey) {
        const firstChunk = this.#state.committed[nextIndex];
        if (firstChunk?.type === "start") {
          yield* this.#convertChunk(firstChunk);
        }
        nextIndex += chunkCount;
        this.#preview = undefined;
      } else if (this.#state.committed.length > nextIndex || !this.#state.provisional.has(attemptKey)) {
        this.#preview = undefined;
        this.#hasEmptyStep = true;
        yield { type: "reset-step" };
      }
    }
    for (const chunk of [...this.#state.committed.slice(nextIndex), ...this.#extendPreview()]) {
      yield* this.#convertChunk(chunk);
    }
  }

  *#extendPreview(): Generator<UIMessageChunk> {
    for (const [attemptKey, chunks] of this.#state.provisional) {
      const stepIndex = chunks[0]?.type === "start" ? 1 : 0;
      if (this.#preview === undefined && chunks[stepIndex]?.type === "start-step") {
        this.#preview = { attemptKey, chunkCount: stepIndex + 1 };
        yield chunks[stepIndex];
      }
      const preview = this.#preview;
      while (
        preview?.attemptKey === attemptKey &&
        REVERSIBLE_CHUNK_TYPE.test(chunks[preview.chunkCount]?.type ?? "")
      ) {
        yield chunks[preview.chunkCount++]!;
      }
    }
  }

  *#convertChunk(chunk: UIMessageChunk): Generator<UIMessageChunk> {
    if (chunk.type === "start") {
      // The transport sends the only `start`: a second message id would duplicate the message.
      if (chunk.messageMetadata !== undefined) {
        yield { type: "message-metadata", messageMetadata: chunk.messageMetadata };
      }
      return;
    }
    if (chunk.type !== "start-step" || !this.#hasEmptyStep) {
      yield chunk;
    }
    this.#hasEmptyStep = false;
  }
}
