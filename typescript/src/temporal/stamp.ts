// The proof of which writer completed a task. docs/temporal-formats.md specifies it.
import type { FailureConverter, Payload, PayloadCodec, SerializationContext } from "@temporalio/common";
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
  if (identity.endsWith(IDENTITY_SUFFIX)) {
    // The worker's workflow tasks have the same identity, and cannot write.
    if (!activity) {
      return NO_WRITER;
    }
    const stamp = activity.result?.payloads?.[0]?.metadata?.[METADATA_KEY];
    return stamp && new TextDecoder().decode(stamp);
  }
  return / epochstream1:(\S+)$/.exec(identity)?.[1] ?? NO_WRITER;
}

/** The stamp for one attempt's result. No completion can contain it before it is issued. */
export class ResultStamp {
  readonly #writer: string;
  #resultBytes: number | undefined;
  #isRevoked = false;
  #hasFailed = false;

  constructor(writer: string) {
    this.#writer = writer;
  }

  /** A lower bound on the size of the stamped result, or `undefined` if the stamp is not issued. */
  get resultBytes(): number | undefined {
    return this.#resultBytes;
  }

  /** After a revocation, the first call throws. The SDK then encodes a failure, which must succeed. */
  issue(payloads: Payload[]): string {
    if (this.#resultBytes === undefined && !this.#hasFailed) {
      this.#resultBytes = payloads[0]?.data?.length ?? 0;
      if (this.#isRevoked) {
        throw new Error(`the records of writer ${this.#writer} were withdrawn after its attempt timed out`);
      }
    }
    return this.#writer;
  }

  /** Records that the SDK reports a failure instead of the result, so that its payloads do not issue the stamp. */
  markFailed(): void {
    this.#hasFailed = true;
  }

  /** Returns false if the stamp has been issued. */
  tryRevoke(): boolean {
    this.#isRevoked ||= this.#resultBytes === undefined;
    return this.#isRevoked;
  }
}

/** The worker's last codec: its stamp is outside any encryption, and the other codecs never see it. */
export class StampCodec implements PayloadCodec {
  readonly #findStamp: (context?: SerializationContext) => ResultStamp | undefined;

  constructor(findStamp: (context?: SerializationContext) => ResultStamp | undefined) {
    this.#findStamp = findStamp;
  }

  encode(payloads: Payload[], context?: SerializationContext): Promise<Payload[]> {
    const stamp = this.#findStamp(context)?.issue(payloads);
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

/** Returns a `converter` that tells the attempt's stamp when the SDK converts the error of an unencodable result. */
export function wrapFailureConverter(
  converter: FailureConverter,
  findStamp: (context?: SerializationContext) => ResultStamp | undefined,
): FailureConverter {
  return {
    errorToFailure: (error, payloadConverter, context) => {
      findStamp(context)?.markFailed();
      return converter.errorToFailure(error, payloadConverter, context);
    },
    failureToError: (...args) => converter.failureToError(...args),
  };
}

function removeStamp(payload: Payload): Payload {
  const { [METADATA_KEY]: stamp, ...metadata } = payload.metadata ?? {};
  return stamp === undefined ? payload : { ...payload, metadata };
}

/** In a child's writer id, precedes the run id of the stream's owner, or `SELF_OWNER`. */
export const OWNER_SEPARATOR = "@";
export const SELF_OWNER = "self";

/** The writer ids of releases up to 0.2.0 name no owner. */
export function findOwnerId(writer: string | undefined): string | undefined {
  return writer?.split(OWNER_SEPARATOR)[1];
}
