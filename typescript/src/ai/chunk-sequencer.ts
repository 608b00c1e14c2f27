import type { UIMessage } from "ai";
import { getAttemptKey, type StreamEvent } from "../events.js";
import { StreamState } from "../stream-state.js";
import { createApprovalClosingChunks, createStoppedResults } from "./answer-writer.js";
import {
  type Chunk,
  convertMessage,
  convertSettledCall,
  getPartKey,
  isContentChunk,
  isDataChunk,
} from "./chunks.js";
import { CommittedMessage } from "./committed-message.js";
import { convertPageResult, type PageToolResult, readPageResults } from "./page-results.js";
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
  /** By part key, the results for the continued message's answered approvals that no chunk has updated. */
  readonly #approvalResults: Map<string, Chunk>;
  /** By call id, the calls that `onToolCall` has received and that no chunk has updated. */
  readonly #deliveredCalls = new Map<string, Chunk>();
  /** The `toolResults` of the committed `abort` chunks. */
  #pageResults: PageToolResult[] = [];

  constructor(continuedMessage?: UIMessage) {
    for (const chunk of continuedMessage ? convertMessage(continuedMessage) : []) {
      this.#message.addChunk(chunk);
    }
    this.#approvalResults = createApprovalClosingChunks(continuedMessage);
  }

  get isStoppedAfterCalls(): boolean {
    return this.#message.isStoppedAfterCalls;
  }

  get hasOpenApprovalRequest(): boolean {
    return this.#message.hasOpenApprovalRequest;
  }

  isApprovalRequestOpen(toolCallId: string): boolean {
    return this.#message.isApprovalRequestOpen(toolCallId);
  }

  /** Returns the calls for which a result in the SDK's message is the page's own. */
  getPageCalls(): Pick<PageToolResult, "toolCallId" | "offset">[] {
    const previewedKeys = new Set([...this.#state.provisional.values()].flat().map(getPartKey));
    return [...this.#deliveredCalls.values(), ...this.#approvalResults.values()].flatMap((chunk) =>
      "toolCallId" in chunk && !previewedKeys.has(getPartKey(chunk))
        ? { toolCallId: chunk.toolCallId, offset: this.#findOffset((record) => record === chunk) }
        : [],
    );
  }

  /** Returns the chunks that end the continued message's approved and denied calls after a stop. */
  getApprovalResults(): Chunk[] {
    return [...this.#approvalResults.values()].map((result) => this.#restorePageResult(result));
  }

  /** Once `isStopRequested()` is true, the remaining calls of `event` are ended, as if the worker had seen the stop. */
  *convertEvent(event: StreamEvent<Chunk>, isStopRequested = () => false): Generator<Chunk> {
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
    const newPageResults = newChunks.flatMap(readPageResults);
    this.#pageResults = this.#pageResults.concat(newPageResults);
    // `isStopRequested()` can end a call in an earlier event than the `abort` chunk that has its result.
    const endedCallResults = newPageResults.filter(
      ({ toolCallId, offset = committedCount }) =>
        offset < committedCount &&
        !this.#deliveredCalls.has(toolCallId) &&
        offset === this.#findOffset((record) => "toolCallId" in record && record.toolCallId === toolCallId),
    );
    newChunks.unshift(...endedCallResults.map(convertPageResult));
    const stoppedCalls = findStoppedCalls(newChunks);
    for (const call of stoppedCalls) {
      insertResultBeforeIdReuse(newChunks, call, (result) => this.#restorePageResult(result, call));
    }
    const abortIndex = newChunks.findLastIndex(({ type }) => type === "abort");
    insertStoppedResults(newChunks, 0, abortIndex + 1, (result) => this.#restorePageResult(result));
    let isLateStop = false;
    for (const [index, chunk] of newChunks.entries()) {
      if (!isLateStop && isStopRequested()) {
        isLateStop = true;
        // The page may have answered the calls before `index`.
        insertStoppedResults(newChunks, index, newChunks.length);
      }
      const converted = [...this.#convertCommittedChunk(chunk)].flatMap((call) =>
        call.type === "tool-input-available" && (isLateStop || stoppedCalls.has(call))
          ? convertSettledCall(call)
          : call,
      );
      yield* completedPreview?.hasAppended(chunk) ? [] : converted;
    }
    if (isStopRequested()) {
      this.#message.addChunk({ type: "abort" });
    }
    for (const chunks of this.#state.provisional.values()) {
      yield* this.#preview === undefined ? this.#startPreview(chunks) : [];
    }
    for (const [attemptKey, chunks] of this.#state.provisional) {
      yield* this.#preview?.addChunks(attemptKey, chunks) ?? [];
    }
  }

  #findOffset(predicate: (record: Chunk) => boolean): number | undefined {
    const offset = this.#state.committed.findLastIndex(predicate);
    return offset < 0 ? undefined : offset;
  }

  /** Replaces the error `stoppedResult` if an `abort` chunk has the page's result for `call`, by default the latest with its id. */
  #restorePageResult(stoppedResult: Chunk, call?: Chunk): Chunk {
    if (stoppedResult.type !== "tool-output-error") {
      return stoppedResult;
    }
    const { toolCallId } = stoppedResult;
    const offset = this.#findOffset((record) =>
      call ? record === call : record.type === "tool-input-available" && record.toolCallId === toolCallId,
    );
    const pageResult = this.#pageResults.find(
      (result) => result.toolCallId === toolCallId && (result.offset ?? undefined) === offset,
    );
    return pageResult ? convertPageResult(pageResult) : stoppedResult;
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
      this.#approvalResults.delete(getPartKey(chunk) ?? "");
      if (chunk.type === "tool-input-available") {
        this.#deliveredCalls.set(chunk.toolCallId, chunk);
      } else if ("toolCallId" in chunk) {
        this.#deliveredCalls.delete(chunk.toolCallId);
      }
      // The SDK keeps a data chunk as the part, and modifies it.
      yield isDataChunk(chunk) ? { ...chunk } : chunk;
    }
  }
}

/** Ends the open calls from `startIndex` to before `endIndex`, ahead of that range's final `finish` and `abort` chunks. */
function insertStoppedResults(
  chunks: Chunk[],
  startIndex: number,
  endIndex: number,
  convertResult = (result: Chunk) => result,
): void {
  const range = chunks.slice(startIndex, endIndex);
  const contentLength = range.findLastIndex(({ type }) => type !== "finish" && type !== "abort") + 1;
  chunks.splice(startIndex + contentLength, 0, ...createStoppedResults(range).map(convertResult));
}

/** Ends the open `call` before a later step that reuses its id, because no result reaches it afterwards. */
function insertResultBeforeIdReuse(
  chunks: Chunk[],
  call: Chunk,
  convertResult: (result: Chunk) => Chunk,
): void {
  const hasSameId = (chunk: Chunk) => getPartKey(chunk) === getPartKey(call);
  const callIndex = chunks.indexOf(call);
  const reuseIndex = chunks.findIndex(
    (chunk, index) => index > callIndex && chunk.type.startsWith("tool-input-") && hasSameId(chunk),
  );
  const stepIndex = chunks.findLastIndex(({ type }, index) => index < reuseIndex && type === "start-step");
  if (stepIndex > callIndex) {
    const results = createStoppedResults(chunks.slice(callIndex, stepIndex)).filter(hasSameId);
    chunks.splice(stepIndex, 0, ...results.map(convertResult));
  }
}

/** Returns the calls that have no final output before an `abort`. `onToolCall` must not run them. */
function findStoppedCalls(chunks: Chunk[]): Set<Chunk> {
  const stoppedChunks = chunks.slice(0, chunks.findLastIndex(({ type }) => type === "abort") + 1);
  const stoppedCalls = new Set<Chunk>();
  // A provider may reuse an id in a later step. A result belongs to the latest call with its id.
  const latestCalls = new Map<string, Chunk>();
  for (const chunk of stoppedChunks) {
    if (chunk.type === "tool-input-available") {
      latestCalls.set(chunk.toolCallId, chunk);
      stoppedCalls.add(chunk);
    } else if (chunk.type === "tool-output-available" && !chunk.preliminary) {
      stoppedCalls.delete(latestCalls.get(chunk.toolCallId)!);
    }
  }
  return stoppedCalls;
}
