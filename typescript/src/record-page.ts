import { parseJson } from "./json.js";
import { createQuery, createStreamPath, type NodePool } from "./node-pool.js";
import type { ReadOptions } from "./reader.js";

export interface PageOptions extends Pick<ReadOptions, "offset" | "last" | "lastAttempts" | "parseNumber"> {
  /** The most records to return. A page also ends after about 1 MiB. */
  limit?: number;
}

/** Consecutive committed records. */
export interface RecordPage<T> {
  records: T[];
  /** The `offset` from which `readRecords` or `readEvents` continues. */
  nextOffset: string;
  /** Whether no committed record followed this page at the time of the read. */
  isUpToDate: boolean;
  /** Whether the end marker follows this page. */
  isLast: boolean;
  /** On the last page of a superseded generation: the stream that replaces all its records. */
  next?: string;
}

export async function readRecords<T>(
  pool: NodePool,
  stream: string,
  options: PageOptions,
): Promise<RecordPage<T>> {
  const query = createQuery(options, ["offset", "last", "lastAttempts", "limit"]);
  const { headers, text } = await pool.sendRequest("GET", `${createStreamPath(stream)}?${query}`);
  const contentType = headers.get("Content-Type") ?? "";
  if (!/^application\/json\s*(;|$)/i.test(contentType)) {
    throw new TypeError(
      `${stream} has the content type ${contentType}, but readRecords needs JSON; use readEvents`,
    );
  }
  const next = headers.get("Stream-Next");
  return {
    records: parseJson(text, options.parseNumber) as T[],
    nextOffset: headers.get("Stream-Next-Offset")!,
    isUpToDate: headers.has("Stream-Up-To-Date"),
    isLast: headers.has("Stream-Closed"),
    ...(next !== null && { next: decodeURIComponent(next) }),
  };
}
