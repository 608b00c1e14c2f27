import { getAttemptKey, type StreamEvent } from "../events.js";
import { StreamState } from "../stream-state.js";
import { createStoppedResults, STOPPED_TOOL_TEXT } from "./answer-writer.js";
import { type Chunk, convertSettledCall, isContentChunk, isDataChunk } from "./chunks.js";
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

  /** `initialChunks` describe the message that the answer continues. */
  constructor(initialChunks: Chunk[]) {
    initialChunks.forEach((chunk) => this.#message.addChunk(chunk));
  }

  get isStoppedAfterCalls(): boolean {
    return this.#message.isStoppedAfterCalls;
  }

  /** Returns the chunks that deny the open approval requests of a stopped answer. */
  createDenialChunks(): Chunk[] {
    return this.#message.createDenialChunks(STOPPED_TOOL_TEXT);
  }

  /** With `isStopRequested`, the calls that `event` commits are ended, as if the worker had seen the stop. */
  *convertEvent(event: StreamEvent<Chunk>, isStopRequested = false): Generator<Chunk> {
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
    const newChunks = this.#state.committed.slice(committedCount);
    const abortIndex = newChunks.findLastIndex(({ type }) => type === "abort");
    const isLateStop = isStopRequested || newChunks[abortIndex - 1]?.type === "finish";
    if (isLateStop) {
      const endIndex = newChunks.findLastIndex(({ type }) => type !== "finish" && type !== "abort") + 1;
      newChunks.splice(endIndex, 0, ...createStoppedResults(newChunks));
    }
    const stoppedCalls = findStoppedCalls(newChunks);
    for (const chunk of newChunks) {
      const converted = [...this.#convertCommittedChunk(chunk)].flatMap((call) =>
        call.type === "tool-input-available" && (isLateStop || stoppedCalls.has(call))
          ? convertSettledCall(call)
          : call,
      );
      yield* completedPreview?.hasAppended(chunk) ? [] : converted;
    }
    if (isStopRequested) {
      this.#message.addChunk({ type: "abort" });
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

/** Returns the calls that a stopped attempt has ended. `onToolCall` must not run them. */
function findStoppedCalls(chunks: Chunk[]): Set<Chunk> {
  const stoppedChunks = chunks.slice(0, chunks.findLastIndex(({ type }) => type === "abort") + 1);
  const stoppedCalls = new Set<Chunk>();
  // A provider may reuse an id in a later step. A result belongs to the latest call with its id.
  const latestCalls = new Map<string, Chunk>();
  for (const chunk of stoppedChunks) {
    if (chunk.type === "tool-input-available") {
      latestCalls.set(chunk.toolCallId, chunk);
    } else if (chunk.type === "tool-output-error" && latestCalls.has(chunk.toolCallId)) {
      stoppedCalls.add(latestCalls.get(chunk.toolCallId)!);
    }
  }
  return stoppedCalls;
}
