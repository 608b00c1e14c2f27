import type { EpochStreamClient } from "../client.js";
import type { StreamDescription } from "../stream-admin.js";
import { END_REASONS, type HistoryReader } from "./history-reader.js";
import { getClaimState, parseReference, type Reference, type Run } from "./reference.js";

/** A search ends after this many unclaimed names in a row, because fewer may have been deleted. */
const FIRST_RUN_LOOKAHEAD = 2;
/** Each reset of an ended workflow uses one more name. */
const LATER_RUN_LOOKAHEAD = 8;
const MAX_NAME_BYTES = 1024;
const MAX_SUFFIX_BYTES = 48;

interface SearchResult {
  /** The chain's confirmed claim alone, or else its tentative claims in candidate order. */
  claims: StreamDescription[];
  /** The candidate to claim if `claims` is empty. */
  freeName: string;
}

/** Reads the claims on a run chain's candidate names, by the rules in docs/temporal-formats.md. */
export class CandidateSearch {
  readonly #client: EpochStreamClient;
  readonly #history: HistoryReader;
  readonly #streamPrefix: string;

  constructor(client: EpochStreamClient, history: HistoryReader, streamPrefix: string) {
    this.#client = client;
    this.#history = history;
    this.#streamPrefix = streamPrefix;
  }

  async findClaims(run: Run): Promise<SearchResult> {
    const { firstRunId } = await this.#history.getRunInfo(run);
    const lookahead = run.runId === firstRunId ? FIRST_RUN_LOOKAHEAD : LATER_RUN_LOOKAHEAD;
    const streams: (StreamDescription | undefined)[] = [];
    const claims: StreamDescription[] = [];
    let freeIndex = 0;
    for (let index = 0; index < freeIndex + lookahead; index++) {
      if (index === streams.length) {
        const length = index === freeIndex ? 2 : freeIndex + lookahead - index;
        const requests = Array.from({ length }, (_, offset) => this.#findClaimedStream(run, index + offset));
        streams.push(...(await Promise.all(requests)));
      }
      const stream = streams[index];
      if (stream === undefined) {
        continue;
      }
      freeIndex = index + 1;
      if (await this.#isUsable(stream, run, index)) {
        if (getClaimState(stream.reference) === "confirmed") {
          return { claims: [stream], freeName: "" };
        }
        claims.push(stream);
      }
    }
    return { claims, freeName: await this.getCandidateName(run, freeIndex) };
  }

  async getCandidateName(run: Run, index: number): Promise<string> {
    const { firstRunId } = await this.#history.getRunInfo(run);
    return formatName(this.#streamPrefix + run.workflowId, firstRunId, index);
  }

  async #isUsable(stream: StreamDescription, run: Run, index: number): Promise<boolean> {
    const owner = parseReference(stream.reference);
    return (
      owner !== undefined &&
      isUnrevoked(stream) &&
      (await this.#isOwnedByChain(stream, owner, run)) &&
      !(await this.#isClosedBeforeReset(stream, owner, run, index))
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
    index: number,
  ): Promise<boolean> {
    const info = await this.#history.getRunInfo(run);
    if (!stream.closed || run.runId === info.firstRunId) {
      return false;
    }
    const lastWriterRunNumber = (await this.#history.findRunInfo(owner.run))?.runNumber ?? 0;
    if (
      info.runNumber > lastWriterRunNumber &&
      (info.isReset || isUnrevoked(await this.#findClaimedStream(run, index + 1)))
    ) {
      return true;
    }
    // Only a reset lets a chain run after its end.
    return (
      Object.values(END_REASONS).includes(stream.endReason ?? "") &&
      (await this.#history.describeRun(run)).isRunning
    );
  }

  async #findClaimedStream(run: Run, index: number): Promise<StreamDescription | undefined> {
    const stream = await this.#client.admin.describeStream(await this.getCandidateName(run, index));
    // An application may create a stream in advance, to set its expiry.
    return stream?.closed || stream?.reference ? stream : undefined;
  }
}

function isUnrevoked(stream: StreamDescription | undefined): boolean {
  return stream !== undefined && getClaimState(stream.reference) !== "revoked";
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
