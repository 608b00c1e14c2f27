import { Context } from "@temporalio/activity";
import { createUIMessageStream, type UIMessage, type UIMessageStreamOptions } from "ai";
import { parseJson, stringifyJson } from "../../json.js";
import { getOutput, write } from "../../temporal/activity-output.js";
import { Savepoint } from "../../savepoint.js";
import { type ModelResult, writeAnswer } from "../answer-writer.js";
import { addContinuation } from "../call-owner.js";
import { type Chunk, mergeDeltas, parseNumber } from "../chunks.js";
import { closeInterruptedToolCalls } from "../conversation.js";
import { isVersion6 } from "../sdk-support.js";
import type { AnswerActivities, ModelCallInput, ModelCallResult } from "../workflow/protocol.js";
import { wasAnswerStopped } from "./earlier-stop.js";
import { RetryWatcher } from "./retry-watcher.js";

export interface ModelCall<Message extends UIMessage = UIMessage, AnswerContext = unknown> {
  chatId: string;
  answerId: string;
  /** The `context` that the backend passed to `startAnswer`. */
  context: AnswerContext;
  /** The conversation, with the answer so far. Each unfinished call of an earlier answer has an error. */
  messages: Message[];
  /** Pass it to `streamText`. */
  abortSignal: AbortSignal;
  /** Adds a chunk of your own, such as a data part, to the stream and to the answer's message. */
  write: (chunk: Chunk) => Promise<void>;
}

/** The reply to a heartbeat carries a cancellation. */
const HEARTBEAT_INTERVAL_MS = 200;

/**
 * Returns the activities that `runAnswer` needs. `callModel` returns the result of `streamText`, or of an agent's
 * `stream`. `streamOptions` are those of `toUIMessageStream`.
 */
export function createAnswerActivities<Message extends UIMessage = UIMessage, AnswerContext = unknown>(
  callModel: (
    call: ModelCall<Message, AnswerContext>,
  ) => ModelResult<Message> | PromiseLike<ModelResult<Message>>,
  streamOptions: Omit<UIMessageStreamOptions<Message>, "originalMessages" | "sendFinish"> = {},
): AnswerActivities {
  async function runModelCall(
    input: ModelCallInput,
    activity: Context,
    retries: RetryWatcher,
  ): Promise<ModelCallResult> {
    const { chatId, answerId, context, message } = input;
    const output = getOutput("epochstreamCallModel");
    const written: { chunk: Chunk; savepoint?: Savepoint }[] = [];
    const writeChunk = (chunk: Chunk, savepoint?: Savepoint) => {
      // The copy has the values that a page reads.
      written.push({ chunk: parseJson(stringifyJson(chunk)!, parseNumber) as Chunk, savepoint });
      return output.writeRecord(chunk, savepoint);
    };
    const createSavepoint = () => {
      const savepoint = new Savepoint(output);
      return {
        append: (chunk: Chunk) => writeChunk(chunk, savepoint),
        rollBack: () => savepoint.rollBack(),
      };
    };
    const conversation = closeInterruptedToolCalls([...input.messages, message]) as Message[];
    const modelResult = await callModel({
      ...{ chatId, answerId, context: context as AnswerContext },
      messages: message.parts.length > 0 ? conversation : conversation.slice(0, -1),
      abortSignal: activity.cancellationSignal,
      write: (chunk) => writeChunk(chunk, output.findSavepoint()),
    });
    let finishReason: ModelCallResult["finishReason"];
    // Only the workflow knows whether the answer ends here, so it writes `finish` and `abort`.
    const writeContent = async (chunk: Chunk) => {
      if (chunk.type === "finish") {
        const { messageMetadata } = chunk;
        ({ finishReason } = chunk);
        await (messageMetadata !== undefined && writeChunk({ type: "message-metadata", messageMetadata }));
      } else if (chunk.type !== "abort") {
        await writeChunk(addContinuation(chunk, input.continuation));
      }
    };
    const supportsRetries = !(await isVersion6());
    await writeAnswer<Message>(modelResult, writeContent, {
      ...streamOptions,
      originalMessages: conversation,
      createSavepoint,
      mayHaveRetried: (stepIndex) => supportsRetries && retries.mayHaveRetried(stepIndex),
      // A worker's shutdown also aborts the signal, and must not keep the partial output.
      isStopRequested: () => activity.cancellationDetails?.cancelRequested,
    });
    // The activity's return would roll these back, after the message is built.
    output.openSavepoints.forEach((savepoint) => output.closeSavepoint(savepoint, true));
    const savepoints = new Set(written.map(({ savepoint }) => savepoint));
    const withdrawn = new Set([...savepoints].filter((savepoint) => savepoint?.listSequences().length === 0));
    const chunks = written.filter(({ savepoint }) => !withdrawn.has(savepoint)).map(({ chunk }) => chunk);
    const earlierParts = input.omitsUnchangedParts ? message.parts.map((part) => stringifyJson(part)) : [];
    const result = await applyChunks(message, chunks);
    const parts = result.parts.map((part, index) =>
      index < earlierParts.length && stringifyJson(part) === earlierParts[index] ? null : part,
    );
    return { message: { ...result, parts }, finishReason };
  }

  return {
    async epochstreamCallModel(input) {
      const activity = Context.current();
      const heartbeats = setInterval(() => activity.heartbeat(), HEARTBEAT_INTERVAL_MS);
      try {
        const retries = new RetryWatcher();
        return await retries.watchCalls(() => runModelCall(input, activity, retries));
      } finally {
        clearInterval(heartbeats);
      }
    },
    async epochstreamWriteChunks(chunks) {
      for (const chunk of chunks) {
        await write(chunk);
      }
    },
    epochstreamWasStopped: wasAnswerStopped,
  };
}

/** Returns the message that the SDK builds from `message` and `chunks`. Rejects if a page would fail on them. */
async function applyChunks(message: UIMessage, chunks: Chunk[]): Promise<UIMessage> {
  let result = message;
  const stream = createUIMessageStream({
    originalMessages: [message],
    execute: ({ writer }) => [...mergeDeltas(chunks)].forEach((chunk) => writer.write(chunk)),
    onError(error) {
      throw error;
    },
    onFinish: ({ responseMessage }) => void (result = responseMessage),
  });
  await stream.pipeTo(new WritableStream());
  return { ...result, id: message.id };
}
