import {
  applyStepResets,
  type Chunk,
  convertForDisplay,
  getPartKey,
  isContentChunk,
  isDataChunk,
} from "./chunks.js";
import type { CommittedMessage } from "./committed-message.js";

/**
 * The provisional chunks that the SDK displays. All of them go into the message's last step, without
 * their own step boundaries, because `reset-step` can remove nothing else.
 */
export class Preview {
  readonly #message: CommittedMessage;
  /** The number of chunks that each attempt has passed to `addChunks`. */
  readonly #chunkCounts = new Map<string, number>();
  /** The chunks that were sent unchanged, and that would add content again if resent. */
  readonly #appendedChunks = new Set<Chunk>();
  readonly #startedParts = new Set<string>();
  readonly #undoChunks = new Map<string, Chunk[]>();
  /** Whether the displayed parts are those, in order, that the commit of a single attempt would add. */
  #isPrefix = true;
  /** Whether the boundary before the preview stands for a `start-step` chunk that comes next. */
  #isAtStepStart: boolean;

  constructor(message: CommittedMessage, isInNewStep: boolean) {
    this.#message = message;
    this.#isAtStepStart = isInNewStep;
  }

  getAttemptKeys(): string[] {
    return [...this.#chunkCounts.keys()];
  }

  /** Returns the chunks that restore the committed message. */
  getRemovalChunks(): Chunk[] {
    return [
      { type: "reset-step" },
      ...this.#message.getStepChunks(),
      ...[...this.#undoChunks.values()].flat(),
    ];
  }

  /** Whether the commit of an attempt can complete the preview, instead of replacing it. */
  isPrefixOf(attemptKey: string): boolean {
    return this.#isPrefix && this.#chunkCounts.size === 1 && this.#chunkCounts.has(attemptKey);
  }

  hasAppended(chunk: Chunk): boolean {
    return this.#appendedChunks.has(chunk);
  }

  /** Takes all of an attempt's provisional `chunks`, and yields what displays the new ones. */
  *addChunks(attemptKey: string, chunks: Chunk[]): Generator<Chunk> {
    const newChunks = chunks.slice(this.#chunkCounts.get(attemptKey));
    this.#chunkCounts.set(attemptKey, chunks.length);
    const isFirstAttempt = this.getAttemptKeys()[0] === attemptKey;
    // The caller starts a new preview for each of an attempt's own `reset-step` chunks.
    this.#isPrefix &&= newChunks.every(({ type }) => type !== "reset-step");
    for (const chunk of applyStepResets(newChunks)) {
      if (chunk.type === "start-step") {
        this.#isPrefix &&= this.#isAtStepStart;
        this.#isAtStepStart = false;
      } else if (isContentChunk(chunk)) {
        this.#isAtStepStart = false;
        // Parallel model calls use the same ids for their text parts.
        const needsPrefix = !isFirstAttempt && "id" in chunk && !isDataChunk(chunk);
        yield* this.#addContent(needsPrefix ? { ...chunk, id: `${attemptKey}/${chunk.id}` } : chunk);
      }
    }
  }

  #addContent(chunk: Chunk): Chunk[] {
    // The user must not approve a call that may be withdrawn.
    if (chunk.type.startsWith("tool-approval-")) {
      return [];
    }
    const partKey = getPartKey(chunk);
    if (partKey !== undefined && !this.#admitPart(partKey, chunk)) {
      this.#isPrefix = false;
      return [];
    }
    if (isDataChunk(chunk)) {
      // The commit resends each data chunk for `onData`, which duplicates a part that has no id.
      this.#isPrefix &&= partKey !== undefined;
    } else if (!("toolCallId" in chunk) || /-(start|delta)$/.test(chunk.type)) {
      this.#appendedChunks.add(chunk);
    }
    return convertForDisplay(chunk);
  }

  /** Returns whether the SDK accepts `chunk` and `getRemovalChunks` undoes it. */
  #admitPart(partKey: string, chunk: Chunk): boolean {
    const undoChunks = this.#message.getUndoChunks(partKey);
    const startsPart = isDataChunk(chunk)
      ? undoChunks === undefined
      : !/-(delta|end)$|^tool-output-/.test(chunk.type);
    if (startsPart) {
      this.#startedParts.add(partKey);
    } else if (undoChunks && !this.#startedParts.has(partKey)) {
      this.#undoChunks.set(partKey, undoChunks);
    }
    return this.#startedParts.has(partKey) || this.#undoChunks.has(partKey);
  }
}
