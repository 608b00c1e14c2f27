import { type AttemptOptions, AttemptWriter } from "./attempt-writer.js";
import { ChainStartCache } from "./chain-start-cache.js";
import type { StreamEvent } from "./events.js";
import { type HistoryOptions, type HistoryPage, readHistory } from "./history-page.js";
import { type FeedOptions, type FeedPage, followFeed, readFeed } from "./feed.js";
import { type ClientOptions, NodePool } from "./node-pool.js";
import { OperationSender } from "./operation-sender.js";
import { readEvents, type ReadOptions } from "./reader.js";
import { type PageOptions, readRecords, type RecordPage } from "./record-page.js";
import { type OutcomeSource, type ResolverOptions, runResolver } from "./resolver.js";
import { StreamAdmin } from "./stream-admin.js";

/** Writes and reads streams over HTTP. Its idle connection closes by itself, and holds no process open. */
export class EpochStreamClient {
  readonly admin: StreamAdmin;
  readonly #pool: NodePool;
  readonly #sender: OperationSender;
  readonly #chainStarts = new ChainStartCache();

  constructor(options: ClientOptions) {
    this.#pool = new NodePool(options);
    this.#sender = new OperationSender(this.#pool);
    this.admin = new StreamAdmin(this.#pool);
  }

  /** Opens an attempt, which fences its predecessors. Rejects with `FENCED` if a newer one has opened. */
  openAttempt<T = unknown>(options: AttemptOptions): Promise<AttemptWriter<T>> {
    return AttemptWriter.openAttempt(this.#pool, this.#sender, this.#chainStarts, options);
  }

  /** Delivers lost outcomes and closes the streams of ended workflows, until `options.signal` aborts. */
  runResolver(source: OutcomeSource, options: ResolverOptions = {}): Promise<void> {
    return runResolver(this.admin, source, options);
  }

  /** Returns one page of a JSON stream's committed records, without waiting for new ones. */
  readRecords<T = unknown>(stream: string, options: PageOptions = {}): Promise<RecordPage<T>> {
    return readRecords(this.#pool, stream, options);
  }

  /** Returns the last committed attempts of a stream or a conversation, or those below an earlier page. */
  readHistory<T = unknown>(stream: string, options: HistoryOptions): Promise<HistoryPage<T>> {
    return readHistory(this.#pool, stream, options);
  }

  /** Returns one page of the feed of commits, without waiting. A cursor with a gap rejects with status 410. */
  readFeed<T = unknown>(options: FeedOptions = {}): Promise<FeedPage<T>> {
    return readFeed(this.#pool, options);
  }

  /** Yields each page of the feed that advances the cursor, until `options.signal` aborts or a request fails. */
  followFeed<T = unknown>(
    options: FeedOptions & { signal?: AbortSignal } = {},
  ): AsyncGenerator<FeedPage<T>, void> {
    return followFeed(this.#pool, options);
  }

  /**
   * Follows up to 1,000 streams on one connection until all have ended, and resumes after transient
   * failures with no gap or repeat in the committed records. A superseded stream continues in its successor.
   * Leaving the loop closes the connection.
   */
  readEvents<T = unknown>(
    streams: string | readonly string[],
    options: ReadOptions = {},
  ): AsyncGenerator<StreamEvent<T>, void> {
    return readEvents<T>(this.#pool, streams, options);
  }
}
