// The proof of which writer completed a task. docs/temporal-formats.md specifies it.
import type { Payload, PayloadCodec, SerializationContext } from "@temporalio/common";
import type { HistoryEvent } from "./history-reader.js";

const METADATA_KEY = "epochstream-writer";
/** Ends the identity of a worker that puts its stamps in result payloads. */
export const IDENTITY_SUFFIX = " epochstream1:result";
/** The stamp of a completion that wrote nothing. */
export const NO_WRITER = "none";

/** Returns the writer that `event` completed, `NO_WRITER`, or `undefined` if its stamp was removed. */
export function readStamp(event: HistoryEvent): string | undefined {
  const activity = event.activityTaskCompletedEventAttributes;
  const identity = (activity ?? event.workflowTaskCompletedEventAttributes)?.identity ?? "";
  if (activity && identity.endsWith(IDENTITY_SUFFIX)) {
    const stamp = activity.result?.payloads?.[0]?.metadata?.[METADATA_KEY];
    return stamp && new TextDecoder().decode(stamp);
  }
  return / epochstream1:(\S+)$/.exec(identity)?.[1] ?? NO_WRITER;
}

/** The worker's last codec: its stamp is outside any encryption, and the other codecs never see it. */
export class StampCodec implements PayloadCodec {
  readonly #findStamp: (context?: SerializationContext) => string | undefined;

  constructor(findStamp: (context?: SerializationContext) => string | undefined) {
    this.#findStamp = findStamp;
  }

  encode(payloads: Payload[], context?: SerializationContext): Promise<Payload[]> {
    const stamp = this.#findStamp(context);
    const addStamp = (payload: Payload) => ({
      ...payload,
      metadata: { ...payload.metadata, [METADATA_KEY]: new TextEncoder().encode(stamp) },
    });
    return Promise.resolve(stamp === undefined ? payloads : payloads.map(addStamp));
  }

  decode(payloads: Payload[]): Promise<Payload[]> {
    return Promise.resolve(payloads.map(removeStamp));
  }
}

function removeStamp(payload: Payload): Payload {
  const { [METADATA_KEY]: stamp, ...metadata } = payload.metadata ?? {};
  return stamp === undefined ? payload : { ...payload, metadata };
}
