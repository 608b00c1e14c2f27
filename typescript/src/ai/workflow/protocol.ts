// What the answer's workflow exchanges with the backend and with its activities. Histories store all of it.
import type { UIMessage } from "ai";
import type { AnswerRequest } from "../actions.js";
import type { Continuation } from "../call-owner.js";
import type { Chunk } from "../chunks.js";

/** The name of the update that takes an `Action`. */
export const ACTION_UPDATE = "epochstreamAction";
/** The type of the failure that rejects that update. Its message is a `RefusalReason`. */
export const REFUSAL_FAILURE_TYPE = "EpochStreamActionRefused";
/** The key of the `StopMemo` in a run's memo. */
export const STOP_MEMO = "epochstreamStop";

/** What a run leaves for its retry, which gets none of its updates. Continue-as-new copies the memo. */
export interface StopMemo {
  answerId: string;
  isStopped: boolean;
}

export interface EarlierRun {
  answerId: string;
  runId: string;
}

/** The argument of an answer's workflow. */
export interface AnswerInput<
  Message extends UIMessage = UIMessage,
  Context = unknown,
> extends AnswerRequest<Message> {
  chatId: string;
  /** The backend's own data, such as a user id. */
  context?: Context;
}

export interface ModelCallInput extends Pick<AnswerInput, "chatId" | "answerId" | "context"> {
  /** The conversation before the answer's message. */
  messages: UIMessage[];
  message: UIMessage;
  continuation?: Continuation;
  /** Whether the result may replace each part that it shares with `message` by null. */
  omitsUnchangedParts?: boolean;
}

export interface ModelCallResult {
  /** The answer's message, with the output of this call. */
  message: Omit<UIMessage, "parts"> & { parts: (UIMessage["parts"][number] | null)[] };
  finishReason: Chunk<"finish">["finishReason"];
}

export interface AnswerActivities {
  epochstreamCallModel: (input: ModelCallInput) => Promise<ModelCallResult>;
  epochstreamWriteChunks: (chunks: Chunk[]) => Promise<void>;
  epochstreamWasStopped: (run: EarlierRun) => Promise<boolean>;
}
