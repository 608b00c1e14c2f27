import type { StreamEvent } from "./events.js";
import { parseJson } from "./json.js";
import { createQuery, type NodePool } from "./node-pool.js";
import type { ReadOptions } from "./reader.js";
import { TextJoiner } from "./text-joiner.js";

export interface HistoryOptions extends Pick<ReadOptions, "conversation" | "parseNumber"> {
  /** The number of committed attempts to return. */
  lastAttempts: number;
  /** Where the page ends: the `startOffset` of a later page, or the `offset` of an event. Default: the tail. */
  before?: string | number;
}

/** Whole committed attempts, in offset order. */
export interface HistoryPage<T> {
  /** `records` events, and the other events of a conversation. Their `id` is empty. */
  events: StreamEvent<T>[];
  /** The `before` with which `readHistory` continues backward. */
  startOffset: string;
  /** The `offset` from which `readEvents` continues forward. */
  nextOffset: string;
  /** Whether retained offsets precede this page. */
  hasEarlier: boolean;
}

interface Reply<T> extends Omit<HistoryPage<T>, "events"> {
  entries: StreamEvent<T>[];
  endOffset: string;
}

const TOKEN_FIELD_LENGTH = 16;

export async function readHistory<T>(
  pool: NodePool,
  stream: string,
  options: HistoryOptions,
): Promise<HistoryPage<T>> {
  const { lastAttempts, before } = options;
  if (!Number.isSafeInteger(lastAttempts) || lastAttempts < 0) {
    throw new RangeError(`lastAttempts is ${lastAttempts}, expected an integer of at least 0`);
  }
  const events: StreamEvent<T>[] = [];
  const textJoiner = new TextJoiner();
  const readPage = async (range: { lastAttempts?: number; offset?: string; before?: string }) => {
    const query = createQuery({ stream, ...range }, ["stream", "lastAttempts", "offset", "before"]);
    const path = `/v1/streams/${options.conversation ? "conversation" : "history"}?${query}`;
    const reply = parseJson((await pool.sendRequest("GET", path)).text, options.parseNumber) as Reply<T>;
    for (const entry of reply.entries) {
      const event = { ...entry, stream, id: "" };
      textJoiner.joinText(event);
      events.push(event);
    }
    return reply;
  };
  const first = await readPage({
    lastAttempts,
    before: typeof before === "number" ? formatToken(before) : before,
  });
  for (let { nextOffset } = first; nextOffset !== first.endOffset;) {
    ({ nextOffset } = await readPage({ offset: nextOffset, before: first.endOffset }));
  }
  return {
    events,
    startOffset: first.startOffset,
    nextOffset: first.endOffset,
    hasEarlier: first.hasEarlier,
  };
}

export function getPageIncarnation({ startOffset }: HistoryPage<unknown>): number {
  return Number(startOffset.slice(0, TOKEN_FIELD_LENGTH));
}

/** Incarnation 0 means the current one. */
function formatToken(offset: number): string {
  return [0, offset].map((field) => String(field).padStart(TOKEN_FIELD_LENGTH, "0")).join("_");
}
