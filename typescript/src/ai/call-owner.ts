// A message can have several answers, each of which continues the one before it. Only one may run each call.
import type { UIMessage } from "ai";
import type { Chunk } from "./chunks.js";
import { getToolParts } from "./tool-parts.js";

/** An answer that continues a message. Its calls have this in `callProviderMetadata.epochstream`. */
export type Continuation = {
  answerId: string;
  /** The number of parts that the message had before this answer. */
  partCount: number;
};

export interface CallOwner {
  answerId: string;
  continuedMessage?: UIMessage;
}

/** Returns `chunk`, with `continuation` if it adds a call. */
export function addContinuation(chunk: Chunk, continuation: Continuation | undefined): Chunk {
  return continuation !== undefined && chunk.type === "tool-input-available"
    ? { ...chunk, providerMetadata: { ...chunk.providerMetadata, epochstream: continuation } }
    : chunk;
}

/** Returns the answer that has added the last calls of `message`. A page may have forged it. */
export function getCallOwner(message: UIMessage): CallOwner {
  const continuation = getToolParts(message)
    .map((part) => part.callProviderMetadata?.epochstream as Partial<Continuation> | undefined)
    .findLast(Boolean);
  return typeof continuation?.answerId === "string" && typeof continuation.partCount === "number"
    ? {
        answerId: continuation.answerId,
        continuedMessage: { ...message, parts: message.parts.slice(0, continuation.partCount) },
      }
    : { answerId: message.id };
}
