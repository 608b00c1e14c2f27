import type { EpochStreamClient } from "../client.js";
import type { StreamDescription } from "../stream-admin.js";
import {
  END_REASONS,
  type HistoryReader,
  ignoreNotFound,
  type RunEnd,
  type RunInfo,
} from "./history-reader.js";
import { getClaimState, parseReference, type Run } from "./reference.js";

/** A search ends after this many unclaimed names in a row, because fewer may have been deleted. */
const FIRST_RUN_LOOKAHEAD = 2;
/** Each reset of an ended workflow uses one more name. */
export const LATER_RUN_LOOKAHEAD = 8;
/** Starts the reference of an index stream. The highest claimed index follows. */
export const INDEX_REFERENCE_PREFIX = "temporal2-index/";
/** Bounds the histories that one search reads to find a reset. */
const MAX_PREVIOUS_RUNS = 64;
const MAX_NAME_BYTES = 1024;
const MAX_SUFFIX_BYTES = 48;

export interface SearchResult {
  /** The chain's confirmed claim alone, or else its tentative claims in candidate order. */
  claims: StreamDescription[];
  /** That of the confirmed claim, or else that of the candidate after the last claimed one. */
  index: number;
  /** Whether another chain has claimed the first candidate. */
  isFirstNameForeign: boolean;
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
    const isFirstRun = run.runId === firstRunId;
    const lookahead = isFirstRun ? FIRST_RUN_LOOKAHEAD : LATER_RUN_LOOKAHEAD;
    let storedIndex = isFirstRun ? 0 : undefined;
    const requests: Promise<StreamDescription | undefined>[] = [];
    const claims: StreamDescription[] = [];
    let isFirstNameForeign = false;
    let freeIndex = 0;
    for (
      let index = 0;
      index < freeIndex + lookahead || index <= (storedIndex ??= await this.#readStoredIndex(run));
      index++
    ) {
      const endIndex = Math.max(index + 1, freeIndex + (index === freeIndex ? 2 : lookahead));
      while (requests.length < endIndex) {
        const request = this.#findClaimedStream(run, requests.length);
        // The search may end before it needs this candidate, whose shard may be unavailable.
        request.catch(() => {});
        requests.push(request);
      }
      const stream = await requests[index]!;
      if (stream === undefined) {
        continue;
      }
      freeIndex = index + 1;
      if (!(await this.isOwnedByChain(stream, run))) {
        isFirstNameForeign ||= index === 0;
      } else if (isUnrevoked(stream) && !(await this.#isClosedBeforeReset(stream, run, index))) {
        if (getClaimState(stream.reference) === "confirmed") {
          return { claims: [stream], index, isFirstNameForeign };
        }
        claims.push(stream);
      }
    }
    return { claims, index: freeIndex, isFirstNameForeign };
  }

  /** Names the stream that tells a search how far to read if the lookahead is too short. */
  async getIndexStreamName(run: Run): Promise<string> {
    const { firstRunId } = await this.#history.getRunInfo(run);
    return `${addSuffix(this.#streamPrefix + run.workflowId, firstRunId)}~index`;
  }

  async getCandidateName(run: Run, index: number): Promise<string> {
    const { firstRunId } = await this.#history.getRunInfo(run);
    return formatName(this.#streamPrefix + run.workflowId, firstRunId, index);
  }

  async #readStoredIndex(run: Run): Promise<number> {
    const stream = await this.#client.admin.describeStream(await this.getIndexStreamName(run));
    return stream?.reference.startsWith(INDEX_REFERENCE_PREFIX)
      ? Number(stream.reference.slice(INDEX_REFERENCE_PREFIX.length))
      : 0;
  }

  async isOwnedByChain(stream: StreamDescription, run: Run): Promise<boolean> {
    const owner = parseReference(stream.reference);
    if (owner?.run.namespace !== run.namespace || owner.run.workflowId !== run.workflowId) {
      return false;
    }
    const firstRunId = owner.firstRunId ?? (await this.#history.findRunInfo(owner.run))?.firstRunId;
    return firstRunId ? firstRunId === (await this.#history.getRunInfo(run)).firstRunId : !stream.closed;
  }

  async #isClosedBeforeReset(stream: StreamDescription, run: Run, index: number): Promise<boolean> {
    if (!stream.closed || run.runId === (await this.#history.getRunInfo(run)).firstRunId) {
      return false;
    }
    if (await this.#followsResetAfterLastRun(stream, run, index)) {
      return true;
    }
    // Only a reset lets a chain run after its end.
    return hasWorkflowEndReason(stream) && (await this.#history.describeRun(run)).isRunning;
  }

  /** Returns whether `run` descends from a reset after the run that ended `stream`. */
  async #followsResetAfterLastRun(stream: StreamDescription, run: Run, index: number): Promise<boolean> {
    const owner = parseReference(stream.reference)!.run;
    const lastRunNumber = (await this.#history.findRunInfo(owner))?.runNumber ?? 0;
    let info: RunInfo | undefined = await this.#history.getRunInfo(run);
    for (let runCount = 0; info !== undefined && runCount < MAX_PREVIOUS_RUNS; runCount++) {
      if (info.runNumber <= lastRunNumber) {
        return false;
      }
      if (info.isReset) {
        return !(await this.#wasClosedAfterReset(stream, owner, run)) || this.#usesNextCandidate(run, index);
      }
      if (info.previousRunId === "") {
        return false;
      }
      info = await this.#history.findRunInfo({ ...run, runId: info.previousRunId });
    }
    return this.#usesNextCandidate(run, index);
  }

  /** Returns whether a reset run continued `stream` and ended it without storing its reference, as in release 0.2.0. */
  async #wasClosedAfterReset(stream: StreamDescription, owner: Run, run: Run): Promise<boolean> {
    return (
      hasWorkflowEndReason(stream) &&
      ((await this.#history
        .findEndBeforeReset(owner, run)
        .then((end) => end === undefined, ignoreNotFound)) ??
        false)
    );
  }

  /** Only a reset makes a chain claim a second name. */
  async #usesNextCandidate(run: Run, index: number): Promise<boolean> {
    const next = await this.#findClaimedStream(run, index + 1);
    return (
      next !== undefined && isUnrevoked(next) && (await this.findEndBeforeOwner(next, run)) === undefined
    );
  }

  /** Resolves to the end of `run` and its successors, if `stream` names a later reset. */
  async findEndBeforeOwner(stream: StreamDescription, run: Run): Promise<RunEnd | undefined> {
    const owner = parseReference(stream.reference)?.run;
    return owner && this.findEndBeforeRun(run, owner);
  }

  /** Resolves to the end of `run` and its successors, if `otherRun` started after it. */
  async findEndBeforeRun(run: Run, otherRun: Run): Promise<RunEnd | undefined> {
    const { runNumber } = await this.#history.getRunInfo(run);
    return ((await this.#history.findRunInfo(otherRun))?.runNumber ?? 0) > runNumber
      ? this.#history.findEndBeforeReset(run, otherRun, MAX_PREVIOUS_RUNS).catch(ignoreNotFound)
      : undefined;
  }

  async #findClaimedStream(run: Run, index: number): Promise<StreamDescription | undefined> {
    const stream = await this.#client.admin.describeStream(await this.getCandidateName(run, index));
    // An application may create a stream in advance, to set its expiry.
    return stream?.closed || stream?.reference ? stream : undefined;
  }
}

function hasWorkflowEndReason({ endReason }: StreamDescription): boolean {
  return Object.values(END_REASONS).includes(endReason ?? "");
}

function isUnrevoked(stream: StreamDescription): boolean {
  return getClaimState(stream.reference) !== "revoked";
}

/** Returns a valid stream name for any `baseName`. The run id keeps a truncated name unique. */
function formatName(baseName: string, firstRunId: string, index: number): string {
  const isValid = !/\p{Cc}/u.test(baseName) && Buffer.byteLength(baseName) <= MAX_NAME_BYTES;
  const number = isValid ? index : index + 1;
  return number === 0 ? baseName : addSuffix(baseName, firstRunId) + (number === 1 ? "" : `~${number}`);
}

function addSuffix(baseName: string, firstRunId: string): string {
  const printableName = baseName.replace(/\p{Cc}/gu, "_");
  const { read } = new TextEncoder().encodeInto(
    printableName,
    new Uint8Array(MAX_NAME_BYTES - MAX_SUFFIX_BYTES),
  );
  return `${printableName.slice(0, read)}~${firstRunId}`;
}
