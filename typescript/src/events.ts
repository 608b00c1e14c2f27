/** Compared left to right. */
export type Epoch = readonly [run: number, task: number, attempt: number];

/** Identifies an attempt within its stream. */
export interface AttemptId {
  producer: string;
  epoch: Epoch;
}

/** An attempt that may have completed, and whose outcome has not reached the stream. */
export interface PreparedAttempt extends AttemptId {
  stream: string;
  writer: string;
  reference: string;
}

export interface CommittedAttempt extends AttemptId {
  /** The cluster's Unix time at the commit. A commit of release 0.3.0 or earlier has none. */
  committedAtMs?: number;
}

interface Records<T> {
  records: T[];
  /** The stored records of a text stream, only if one of them is not UTF-8 by itself. */
  bytes?: Uint8Array[];
}

/**
 * An event of `GET /v1/events`. `stream` is the name that the read requested. Pass `id` as `lastEventId` to resume
 * after the event, on any node.
 */
export type StreamEvent<T = unknown> = { stream: string; id: string } & (
  | ({ type: "records"; offset: number; generation?: string } & Records<T> & CommittedAttempt)
  | ({ type: "provisional"; sequence: number; rollbackCount?: number } & Records<T> & AttemptId)
  | ({ type: "commit"; offset: number; recordCount: number } & CommittedAttempt)
  // After a rollback, the attempt's remaining records follow from sequence 0.
  | ({ type: "withdraw" } & AttemptId)
  | { type: "reset" }
  // In a read of several streams: this one was deleted, or trimmed past the reader. The others continue.
  | { type: "failure"; status: number; code: string; detail: string }
  | { type: "caught-up"; offset: number }
  | { type: "generation"; generation: string }
  // All earlier records are void, and `next` follows from its start. In a conversation, only `discarded` are void.
  | { type: "superseded"; offset: number; next: string; discarded?: [from: number, to: number][] }
  // In a conversation, it stands for deleted or trimmed records.
  | { type: "omitted"; offset: number; generation: string; recordCount: number }
  // In a conversation, a restore or a rebuild may have lost commits here.
  | { type: "data-lost"; offset: number }
  | { type: "end"; offset: number; reason: string; next?: string }
);

export function getAttemptKey({ producer, epoch }: AttemptId): string {
  return `${epoch.join(".")}/${producer}`;
}
