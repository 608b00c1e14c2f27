import type { AbstractChat, UIMessage } from "ai";
import type { EpochStreamClient } from "../client.js";
import type { StreamEvent } from "../events.js";
import type { ReadOptions } from "../reader.js";
import type { Answer } from "./actions.js";
import { type Call, CallTable } from "./call-table.js";
import { ChunkSequencer } from "./chunk-sequencer.js";
import { type Chunk, convertMessage, mergeDeltas, NO_ERROR_TEXT, parseNumber } from "./chunks.js";
import { createStopResults, hasBackendStop, hasUnrecordedStop } from "./migration/stored-stop.js";
import type { PageToolRunner } from "./page-tools.js";

export interface AnswerReadOptions extends Pick<ReadOptions, "view" | "idleTimeoutMs" | "onRetry"> {
  client: EpochStreamClient;
  answer: Answer;
  messageId: string;
  /** Whether the SDK starts with an empty message, as it does in `resumeStream()`. */
  isReplay: boolean;
  abortSignal: AbortSignal | undefined;
  toolRunner: PageToolRunner;
  getChat: () => Pick<AbstractChat<UIMessage>, "messages" | "addToolApprovalResponse">;
}

export type ReadOutcome =
  | { type: "finished" | "stopped" | "failed" }
  /** The read ended before the stream did. */
  | { type: "interrupted" }
  /** A reset or a retry of the workflow has replaced the answer's stream with `next`. */
  | { type: "superseded"; next: string };

/** One read of an answer's stream from its start, as the chunks that the SDK consumes. */
export class AnswerRead {
  readonly table = new CallTable();
  /** Resolves when the message has its last change. */
  readonly outcome: Promise<ReadOutcome>;
  readonly chunks: ReadableStream<Chunk>;
  readonly #options: AnswerReadOptions;
  readonly #sequencer: ChunkSequencer;
  // Edge runtimes lack `AbortSignal.any`.
  readonly #cancellation = new AbortController();
  /** The state in which this read last claimed each call. An approval can follow a refused claim. */
  readonly #claimedStates = new Map<Call, Call["state"]>();
  #outcomeType: ReadOutcome["type"] | undefined;
  #resolveOutcome!: (outcome: ReadOutcome) => void;

  constructor(options: AnswerReadOptions) {
    const { abortSignal, answer } = options;
    abortSignal?.throwIfAborted();
    abortSignal?.addEventListener("abort", () => this.#interruptRead(abortSignal.reason));
    this.#options = options;
    this.#sequencer = new ChunkSequencer(answer.continuedMessage ?? undefined);
    this.outcome = new Promise((resolve) => (this.#resolveOutcome = resolve));
    const chunks = this.#readChunks();
    this.chunks = new ReadableStream(
      {
        pull: async (controller) => {
          const result = await chunks.next().catch((error: unknown) => {
            this.#interruptRead(error);
            throw error;
          });
          return result.done ? controller.close() : controller.enqueue(result.value);
        },
        cancel: () => this.#interruptRead(),
      },
      // The SDK has then applied each chunk before it pulls the next, so a failure discards none.
      { highWaterMark: 0 },
    );
  }

  get isOpen(): boolean {
    return this.#outcomeType === undefined;
  }

  get isInterrupted(): boolean {
    return this.#outcomeType === "interrupted";
  }

  /** Whether the read has reached the answer's end. */
  get hasEnded(): boolean {
    return ["finished", "stopped", "failed"].includes(this.#outcomeType ?? "");
  }

  abortRead(): void {
    this.#interruptRead(createAbortError("a replay replaces this read"));
  }

  #setOutcome(outcome: ReadOutcome): void {
    this.#outcomeType ??= outcome.type;
    this.#resolveOutcome(outcome);
  }

  #interruptRead(reason?: unknown): void {
    this.#cancellation.abort(reason);
    this.#setOutcome({ type: "interrupted" });
  }

  async *#readChunks(): AsyncGenerator<Chunk, void> {
    const { isVersion6, selectView } = await import("./sdk-support.js");
    const chunks = this.#convertStream(await selectView(this.#options.view));
    yield* (await isVersion6()) ? this.#adaptToVersion6(chunks) : chunks;
  }

  async *#adaptToVersion6(chunks: AsyncGenerator<Chunk, void>): AsyncGenerator<Chunk, void> {
    for await (const chunk of chunks) {
      if (chunk.type === "tool-approval-response") {
        // Version 6 has no such chunk.
        const { approvalId: id, approved, reason } = chunk;
        await this.#options.getChat().addToolApprovalResponse({ id, approved, reason });
      } else if (chunk.type === "tool-input-error" && chunk.errorText === NO_ERROR_TEXT) {
        // This chunk of `convertSettledCall` would move the input to `rawInput`, which a result clears.
        const inputTextDelta = JSON.stringify(chunk.input) ?? "";
        yield { type: "tool-input-delta", toolCallId: chunk.toolCallId, inputTextDelta };
      } else {
        yield chunk;
      }
    }
  }

  async *#convertStream(view: ReadOptions["view"]): AsyncGenerator<Chunk, void> {
    const { client, answer, messageId, isReplay, idleTimeoutMs, onRetry } = this.#options;
    const { stream, continuedMessage } = answer;
    const continuedChunks = continuedMessage ? convertMessage(continuedMessage) : [];
    continuedChunks.forEach((chunk) => this.table.addChunk(chunk));
    const startChunks: Chunk[] = [{ type: "start", messageId }, ...(isReplay ? continuedChunks : [])];
    // A replay empties the page's message, so it waits for an event that shows that the stream can replace it.
    const hasMessage = isReplay && this.#options.getChat().messages.some(({ id }) => id === messageId);
    yield* hasMessage ? [] : startChunks.splice(0);
    const { signal } = this.#cancellation;
    const readOptions = { view, signal, idleTimeoutMs, onRetry, parseNumber, caughtUp: true };
    let isCaughtUp = false;
    let firstOffset: number | undefined;
    try {
      for await (const event of client.readEvents<Chunk>(stream, readOptions)) {
        if (event.type === "superseded") {
          // No chunk removes a committed step, so only a replay can replace one.
          if (this.#sequencer.committed.length > 0) {
            this.#restartRead(event.next);
          }
          isCaughtUp = false;
          firstOffset = undefined;
        } else if (event.type === "end" && event.next !== undefined) {
          // The workflow was reset after its end.
          this.#restartRead(event.next);
        } else if ("offset" in event && (firstOffset ??= event.offset) > 0) {
          throw new Error(`the answer in ${stream} is incomplete: it is trimmed to offset ${firstOffset}`);
        }
        const committedCount = this.#sequencer.committed.length;
        const chunks = [...mergeDeltas(this.#sequencer.convertEvent(event))];
        yield* "offset" in event || chunks.length > 0 ? startChunks.splice(0) : [];
        const newRecords = this.#sequencer.committed.slice(committedCount);
        newRecords.forEach((record, index) => this.table.addChunk(record, committedCount + index));
        isCaughtUp ||= event.type === "caught-up";
        if (isCaughtUp && (newRecords.length > 0 || event.type === "caught-up")) {
          this.#updatePageTools();
        }
        for (const chunk of chunks) {
          // The SDK stops reading at an error.
          yield* chunk.type === "error" && hasBackendStop(answer) ? this.#endStoppedCalls() : [];
          yield chunk;
        }
        if (event.type === "end") {
          return yield* this.#convertEnd(event);
        }
      }
    } catch (error) {
      // The outcome of the previewed attempts will never arrive.
      yield* this.#sequencer.convertEvent({ type: "reset", stream, id: "" });
      throw error;
    }
  }

  #restartRead(next: string): never {
    this.#setOutcome({ type: "superseded", next });
    throw createAbortError("the answer's workflow was reset or retried");
  }

  *#convertEnd({ stream, reason }: Extract<StreamEvent, { type: "end" }>): Generator<Chunk, void> {
    const { committed } = this.#sequencer;
    const abortChunk = committed.findLast(({ type }) => type === "abort");
    const { answer } = this.#options;
    const isStopped =
      abortChunk !== undefined ||
      hasBackendStop(answer) ||
      (reason === "completed" && hasUnrecordedStop(answer, this.table, committed));
    yield* isStopped ? this.#endStoppedCalls(abortChunk) : [];
    this.table.calls.forEach((call) => this.#options.toolRunner.abortRuns(call));
    const lastType = committed.at(-1)?.type;
    const hasLastChunk = lastType === "finish" || lastType === "abort";
    if (reason !== "completed" && !(hasLastChunk && (reason === "closed" || reason === "canceled"))) {
      this.#setOutcome({ type: "failed" });
      const errorText = `the answer in ${stream} is incomplete: the stream's end reason is ${reason}`;
      yield { type: "error", errorText };
    } else if (isStopped) {
      this.#setOutcome({ type: "stopped" });
      throw createAbortError("the answer was stopped");
    } else {
      this.#setOutcome({ type: "finished" });
    }
  }

  #endStoppedCalls(abortChunk?: Chunk): Chunk[] {
    const results = createStopResults(this.table, abortChunk);
    results.forEach((result) => this.table.addChunk(result));
    return results;
  }

  #updatePageTools(): void {
    const { answer, toolRunner } = this.#options;
    for (const call of answer.answerId === undefined ? [] : this.table.calls) {
      if (call.state === "ended") {
        toolRunner.abortRuns(call);
      } else if (toolRunner.canRun(call) && this.#claimedStates.get(call) !== call.state) {
        this.#claimedStates.set(call, call.state);
        toolRunner.claimAndRun(call).catch((error: unknown) => this.#interruptRead(error));
      }
    }
  }
}

/** The SDK takes this error for its own `stop()`: it sets no `error`, and sends nothing automatically. */
function createAbortError(message: string): Error {
  return Object.assign(new Error(message), { name: "AbortError" });
}
