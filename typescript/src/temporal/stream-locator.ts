import type { EpochStreamClient } from "../client.js";
import { hasCode } from "../error.js";
import type { Epoch } from "../events.js";
import type { StreamDescription } from "../stream-admin.js";
import { END_REASONS, type HistoryReader } from "./history-reader.js";
import { PromiseCache } from "./promise-cache.js";
import { parseReference, type Reference, type Run } from "./reference.js";

/** Lower than the epoch of any real attempt, so a stream accepts it only as its owner's first attempt. */
const CLAIM_EPOCH: Epoch = [0, 0, 1];
const MAX_NAME_BYTES = 1024;
const MAX_SUFFIX_BYTES = 48;

/** `stream` is absent while `name` is unclaimed. */
interface Candidate {
  name: string;
  stream: StreamDescription | undefined;
}

/** Finds the stream of a run chain, by the rules in docs/temporal-formats.md that Java workers follow too. */
export class StreamLocator {
  readonly #client: EpochStreamClient;
  readonly #history: HistoryReader;
  readonly #streamPrefix: string;
  readonly #names = new PromiseCache<string>();

  constructor(client: EpochStreamClient, history: HistoryReader, streamPrefix: string) {
    this.#client = client;
    this.#history = history;
    this.#streamPrefix = streamPrefix;
  }

  /** Returns the stream that `run` owns, if its chain has claimed one. */
  async findStream(run: Run): Promise<StreamDescription | undefined> {
    return (await this.#selectCandidate(run)).stream;
  }

  /** Claims a stream if necessary. Rejects with `FENCED` if `startedAtMs` precedes a deletion of its name. */
  locateStream(run: Run, startedAtMs: number): Promise<string> {
    return this.#names.getOrLoad(run.runId, async () =>
      this.#claimCandidate(run, await this.#selectCandidate(run), startedAtMs),
    );
  }

  /** Makes the next `locateStream` for `run` ask the cluster. */
  invalidateName(run: Run): void {
    this.#names.delete(run.runId);
  }

  async #claimCandidate(run: Run, { name, stream }: Candidate, startedAtMs: number): Promise<string> {
    if (stream !== undefined) {
      return name;
    }
    const reference = await this.#history.getReference(run);
    try {
      const claim = await this.#client.openAttempt({
        stream: name,
        epoch: CLAIM_EPOCH,
        startedAtMs,
        reference,
      });
      // The owner's first attempt or the resolver repeats a lost abort.
      claim.abort().catch(() => {});
      return name;
    } catch (error) {
      if (hasCode(error, "FENCED", "WRITER_CONFLICT", "STREAM_CLOSED")) {
        const current = await this.#selectCandidate(run);
        if (current.name !== name || current.stream !== undefined) {
          return this.#claimCandidate(run, current, startedAtMs);
        }
      }
      throw error;
    }
  }

  async #selectCandidate(run: Run): Promise<Candidate> {
    let [candidate, next] = await Promise.all([
      this.#describeCandidate(run, 0),
      this.#describeCandidate(run, 1),
    ]);
    for (let index = 2; !(await this.#isUsable(candidate.stream, run, next.stream !== undefined)); index++) {
      [candidate, next] = [next, await this.#describeCandidate(run, index)];
    }
    return candidate;
  }

  async #isUsable(stream: StreamDescription | undefined, run: Run, isNextClaimed: boolean): Promise<boolean> {
    if (stream === undefined) {
      // An unclaimed name before a claimed one has been deleted.
      return !isNextClaimed;
    }
    const owner = parseReference(stream.reference);
    return (
      owner !== undefined &&
      (await this.#isOwnedByChain(stream, owner, run)) &&
      !(await this.#isClosedBeforeReset(stream, owner, run, isNextClaimed))
    );
  }

  async #isOwnedByChain(stream: StreamDescription, owner: Reference, run: Run): Promise<boolean> {
    if (owner.run.namespace !== run.namespace || owner.run.workflowId !== run.workflowId) {
      return false;
    }
    const firstRunId = owner.firstRunId ?? (await this.#history.findRunInfo(owner.run))?.firstRunId;
    return firstRunId ? firstRunId === (await this.#history.getRunInfo(run)).firstRunId : !stream.closed;
  }

  async #isClosedBeforeReset(
    stream: StreamDescription,
    owner: Reference,
    run: Run,
    isNextClaimed: boolean,
  ): Promise<boolean> {
    const info = await this.#history.getRunInfo(run);
    if (!stream.closed || run.runId === info.firstRunId) {
      return false;
    }
    const lastWriterRunNumber = (await this.#history.findRunInfo(owner.run))?.runNumber ?? 0;
    if (info.runNumber > lastWriterRunNumber && (info.isReset || isNextClaimed)) {
      return true;
    }
    // Only a reset lets a chain run after its end.
    return (
      Object.values(END_REASONS).includes(stream.endReason ?? "") &&
      (await this.#history.describeRun(run)).isRunning
    );
  }

  async #describeCandidate(run: Run, index: number): Promise<Candidate> {
    const { firstRunId } = await this.#history.getRunInfo(run);
    const name = formatName(this.#streamPrefix + run.workflowId, firstRunId, index);
    const stream = await this.#client.admin.describeStream(name);
    // An application may create a stream in advance, to set its expiry.
    return { name, stream: stream?.closed || stream?.reference ? stream : undefined };
  }
}

/** Returns a valid stream name for any `baseName`. The run id keeps a truncated name unique. */
function formatName(baseName: string, firstRunId: string, index: number): string {
  const printableName = baseName.replace(/\p{Cc}/gu, "_");
  const isValid = printableName === baseName && Buffer.byteLength(baseName) <= MAX_NAME_BYTES;
  const number = isValid ? index : index + 1;
  if (number === 0) {
    return baseName;
  }
  const { read } = new TextEncoder().encodeInto(
    printableName,
    new Uint8Array(MAX_NAME_BYTES - MAX_SUFFIX_BYTES),
  );
  return `${printableName.slice(0, read)}~${firstRunId}${number === 1 ? "" : `~${number}`}`;
}
