import type { Epoch } from "./events.js";
import { parseJson } from "./json.js";
import { createQuery, type NodePool, waitForDelay } from "./node-pool.js";
import type { ReadOptions } from "./reader.js";

const MIN_POLL_MS = 50;
const MAX_POLL_MS = 400;

export interface FeedOptions extends Pick<ReadOptions, "parseNumber"> {
  /** Selects the streams whose names start with it. Default: all streams. */
  prefix?: string;
  /** The `nextCursor` of a page with the same prefix, or `"now"`. Default: the earliest retained entry. */
  cursor?: string;
  /** Whether commits have their records. */
  records?: boolean;
  /** The most entries in a page, up to 1,000. */
  limit?: number;
  /** Selects one of `count` disjoint sets of names. `index` starts at 0. */
  partition?: { index: number; count: number };
}

/** One change of a stream. */
export type FeedEntry<T = unknown> = {
  /** The full name, which includes the generation. */
  stream: string;
  generation: string;
  incarnation: number;
  committedAtMs: number;
  /** 0 for anything but a commit. */
  recordCount: number;
} & (
  | {
      type: "commit";
      offset: number;
      producer: string;
      epoch: Epoch;
      /** JSON values, strings of a text stream, or otherwise base64, as with `encoding`. */
      records?: T[];
      contentType?: string;
      encoding?: "base64";
      /** Why the requested records are missing. */
      recordsOmitted?: "removed" | "too-large";
    }
  | { type: "end"; offset: number; reason: string; next?: string }
  | { type: "delete" }
  | { type: "superseded"; next: string }
);

export interface FeedPage<T = unknown> {
  commits: FeedEntry<T>[];
  /** Continues after this page. Store it in the transaction that processes `commits`. */
  nextCursor: string;
  /** Whether the page reaches every change that was acknowledged before its request. */
  upToDate: boolean;
}

export async function readFeed<T>(
  pool: NodePool,
  options: FeedOptions & { signal?: AbortSignal },
): Promise<FeedPage<T>> {
  const query = createQuery(options, ["prefix", "records", "limit"]);
  if (options.partition !== undefined) {
    query.set("partition", `${options.partition.index}/${options.partition.count}`);
  }
  // The cursor of a large cluster exceeds the limits on a URL.
  const body = JSON.stringify({ cursor: options.cursor });
  const { text } = await pool.sendQuery("POST", `/v1/commits?${query}`, body, options.signal);
  return parseJson(text, options.parseNumber) as FeedPage<T>;
}

export async function* followFeed<T>(
  pool: NodePool,
  options: FeedOptions & { signal?: AbortSignal },
): AsyncGenerator<FeedPage<T>, void> {
  let { cursor } = options;
  let pollMs = MIN_POLL_MS;
  while (true) {
    const page = await readFeed<T>(pool, { ...options, cursor });
    options.signal?.throwIfAborted();
    pollMs = page.commits.length > 0 ? MIN_POLL_MS : Math.min(MAX_POLL_MS, 2 * pollMs);
    const { nextCursor, upToDate } = page;
    if (page.commits.length > 0 || nextCursor !== cursor) {
      cursor = nextCursor;
      yield page;
    }
    if (upToDate) {
      await waitForDelay(pollMs, options.signal);
    }
  }
}
