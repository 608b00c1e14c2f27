export type { AttemptOptions, AttemptWriter } from "./attempt-writer.js";
export { EpochStreamClient } from "./client.js";
export { EpochStreamError } from "./error.js";
export type { AttemptId, CommittedAttempt, Epoch, PreparedAttempt, StreamEvent } from "./events.js";
export type { HistoryOptions, HistoryPage } from "./history-page.js";
export type { FeedEntry, FeedOptions, FeedPage } from "./feed.js";
export type { ClientOptions } from "./node-pool.js";
export type { ReadOptions } from "./reader.js";
export type { PageOptions, RecordPage } from "./record-page.js";
export type { OutcomeSource, ResolverOptions } from "./resolver.js";
export type { Savepoint } from "./savepoint.js";
export { getTemporalSource, type TemporalSource } from "./source.js";
export type {
  AttemptDescription,
  ListingOptions,
  Outcome,
  SeedPolicy,
  StreamAdmin,
  StreamDescription,
  WriterId,
} from "./stream-admin.js";
export { StreamState } from "./stream-state.js";
export { createToken, type Grant, type TokenOptions } from "./token.js";
