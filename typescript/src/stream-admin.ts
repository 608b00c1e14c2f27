import { hasCode } from "./error.js";
import type { AttemptId, PreparedAttempt } from "./events.js";
import { createStreamPath, type NodePool } from "./node-pool.js";
import { waitForResolver } from "./resolver-wait.js";

/** The producer that owns a stream. */
export const DEFAULT_PRODUCER = "workflow";

/**
 * `failed` means that the attempt did not complete and never can. `running` and `unknown` decide nothing. `lost` means
 * that the engine has deleted the evidence for good, and makes a resolver end the stream with `outcome-lost`.
 */
export type Outcome = "completed" | "failed" | "running" | "unknown" | "lost";

/**
 * When an absent generation must wait for the resolver to seed it: `required` always, and `if-plain` if a
 * stream is stored under its plain name.
 */
export type SeedPolicy = "none" | "required" | "if-plain";

/** Identifies one execution of an attempt. It is a plain JSON value. */
export interface WriterId extends Readonly<AttemptId> {
  readonly stream: string;
  readonly writer: string;
}

export interface AttemptDescription extends PreparedAttempt {
  state: "open" | "prepared";
  startedAtMs: number;
  recordCount: number;
  idleMs: number;
}

export interface StreamDescription {
  /** For a generation, its pinned name. */
  stream: string;
  generation?: string;
  /** The stream that has superseded this one. */
  next?: string;
  incarnation: number;
  contentType: string;
  firstOffset: number;
  nextOffset: number;
  earliestOffset: string;
  closed: boolean;
  endReason: string | null;
  /** The latest reference of the default producer, or an empty string. */
  reference: string;
  undecidedAttemptCount: number;
  idleMs: number;
}

export interface ListingOptions<Item> {
  prefix?: string;
  minIdleMs?: number;
  /**
   * With it, the listing skips each slow or unavailable shard, and passes a listing of that shard's other
   * items. `shardKey` identifies the shard across listings.
   */
  onShardSkipped?: (shardKey: string, items: AsyncIterable<Item>) => unknown;
  /** @internal */
  signal?: AbortSignal;
}

/** The refusals of a request whose stream has been deleted. */
const DELETED_CODES = ["STREAM_NOT_FOUND", "STREAM_REPLACED"];

/** Lists, decides and closes on behalf of any writer. */
export class StreamAdmin {
  readonly #pool: NodePool;

  constructor(pool: NodePool) {
    this.#pool = pool;
  }

  /** Commits a completed attempt or aborts a failed one. Repeating an outcome has no effect. */
  async deliverOutcome({ stream, producer, epoch, writer }: WriterId, outcome: Outcome): Promise<void> {
    if (isDecided(outcome)) {
      const path = `/v1/attempts/${outcome === "completed" ? "commit" : "abort"}`;
      const reply = this.#pool.postJson(path, JSON.stringify({ stream, producer, epoch, writer }));
      await ignoreRefusals(reply, ["ALREADY_RESOLVED", ...DELETED_CODES]);
    }
  }

  /** Resolves to `undefined` if the stream does not exist. */
  describeStream(stream: string): Promise<StreamDescription | undefined> {
    const path = `/v1/streams/describe?stream=${encodeURIComponent(stream)}`;
    return ignoreRefusals(this.#pool.getJson<StreamDescription>(path), DELETED_CODES);
  }

  /** Closes the described incarnation, unless it has been deleted. */
  async closeStream({ stream, incarnation }: StreamDescription, reason: string): Promise<void> {
    const reply = this.#pool.postJson("/v1/streams/close", JSON.stringify({ stream, incarnation, reason }));
    await ignoreRefusals(reply, DELETED_CODES);
  }

  /**
   * Makes a resolver check an attempt, or the execution that `reference` names, now instead of at its next scan.
   * `reported` says that the engine has answered all of the attempt's completion calls, and that no more follow.
   */
  async requestResolution(
    subject: (WriterId & { reported?: boolean }) | { stream: string; reference: string },
  ): Promise<void> {
    await this.#pool.postJson("/v1/resolver/resolve", JSON.stringify(subject));
  }

  /** Resolves to the stream that an `open` with these fields would write to. It creates nothing. */
  async locateStream(fields: { stream: string; seed: SeedPolicy; reference: string }): Promise<string> {
    const sendRequest = () =>
      this.#pool.postJson<{ stream: string }>("/v1/resolver/locate", JSON.stringify(fields));
    return (await waitForResolver("NOT_SEEDED", this.#pool.writeTimeoutMs, sendRequest)).stream;
  }

  /** Deletes the described incarnation with its prepared attempts, unless it has been deleted. */
  async deleteStream({ stream, incarnation }: StreamDescription): Promise<void> {
    const headers = { "Stream-Incarnation": String(incarnation) };
    const reply = this.#pool.sendRequest("DELETE", createStreamPath(stream), undefined, headers);
    await ignoreRefusals(reply, DELETED_CODES);
  }

  /** Deletes every generation of the plain name `name`, also those of running workflows. */
  async deleteGenerations(name: string): Promise<void> {
    const reply = this.#pool.sendRequest("DELETE", `${createStreamPath(name)}?generations=all`);
    await ignoreRefusals(reply, DELETED_CODES);
  }

  /** Lists the undecided attempts. */
  listAttempts({
    prefix = "",
    minIdleMs = 0,
    onShardSkipped,
    signal,
  }: ListingOptions<AttemptDescription> = {}): AsyncGenerator<AttemptDescription, void> {
    return this.#listItems("attempts", { prefix, minIdleMs: String(minIdleMs) }, signal, onShardSkipped);
  }

  listOpenStreams({
    prefix = "",
    minIdleMs = 0,
    onShardSkipped,
    signal,
  }: ListingOptions<StreamDescription> = {}): AsyncGenerator<StreamDescription, void> {
    return this.#listItems(
      "streams",
      { prefix, minIdleMs: String(minIdleMs), state: "open" },
      signal,
      onShardSkipped,
    );
  }

  async *#listItems<Item>(
    kind: "attempts" | "streams",
    filter: Record<string, string>,
    signal: AbortSignal | undefined,
    onShardSkipped?: ListingOptions<Item>["onShardSkipped"],
  ): AsyncGenerator<Item, void> {
    type Page = Record<typeof kind, Item[]> & { nextCursor: string | null; skippedCursor?: string };
    const query = new URLSearchParams(onShardSkipped ? { ...filter, shards: "available" } : filter);
    for (;;) {
      const page = await this.#pool.getJson<Page>(`/v1/${kind}?${query.toString()}`, signal);
      yield* page[kind];
      if (page.skippedCursor !== undefined) {
        const shardFilter = { ...filter, shards: "one", cursor: page.skippedCursor };
        await onShardSkipped?.(page.nextCursor ?? "", this.#listItems<Item>(kind, shardFilter, signal));
      }
      if (page.nextCursor === null) {
        return;
      }
      query.set("cursor", page.nextCursor);
    }
  }
}

export function describeAttempt({ stream, producer, epoch }: WriterId): string {
  return `attempt ${JSON.stringify(epoch)} of producer ${JSON.stringify(producer)} in stream ${JSON.stringify(stream)}`;
}

export function isDecided(outcome: Outcome): boolean {
  return outcome === "completed" || outcome === "failed";
}

async function ignoreRefusals<Reply>(reply: Promise<Reply>, codes: string[]): Promise<Reply | undefined> {
  try {
    return await reply;
  } catch (error) {
    if (hasCode(error, ...codes)) {
      return undefined;
    }
    throw error;
  }
}
