import type { AttemptWriter } from "../attempt-writer.js";
import type { EpochStreamClient } from "../client.js";
import { EpochStreamError, hasCode } from "../error.js";
import type { Epoch } from "../events.js";
import { DEFAULT_PRODUCER, type StreamDescription } from "../stream-admin.js";
import {
  CandidateSearch,
  INDEX_REFERENCE_PREFIX,
  LATER_RUN_LOOKAHEAD,
  type SearchResult,
} from "./candidate-search.js";
import { type HistoryReader, ignoreNotFound } from "./history-reader.js";
import { type ClaimState, getClaimState, parseReference, type Run } from "./reference.js";

// Both are below the epoch of any real attempt, and a stream accepts each of them once.
const CLAIM_EPOCH: Epoch = [0, 0, 1];
const DECISION_EPOCH: Epoch = [0, 0, 2];

const PROBE_PRODUCER = "probe";
const PROBE_CONTENT_TYPE = "application/x-epochstream-probe";

interface Transition {
  name: string;
  state: ClaimState;
}

/**
 * Makes all workers and readers of a run chain agree on one stream. docs/temporal-formats.md has the protocol.
 *
 * No name is cached. Each search runs after the `startedAtMs` of the `open` that it serves, so the cluster
 * refuses that `open` if the stream is deleted after the search.
 */
export class StreamLocator {
  readonly #client: EpochStreamClient;
  readonly #history: HistoryReader;
  readonly #search: CandidateSearch;

  constructor(client: EpochStreamClient, history: HistoryReader, streamPrefix: string) {
    this.#client = client;
    this.#history = history;
    this.#search = new CandidateSearch(client, history, streamPrefix);
  }

  /** Returns the stream that `run` owns, if its chain has claimed one. */
  async findStream(run: Run): Promise<StreamDescription | undefined> {
    return (await this.#search.findClaims(run)).claims[0];
  }

  /**
   * Claims a stream if necessary. `startedAtMs` must precede the call. Rejects with `FENCED` if the chain's
   * stream may have been deleted after that time, or at any time if the chain has ended.
   */
  async locateStream(run: Run, startedAtMs: number): Promise<string> {
    const result = await this.#search.findClaims(run);
    if (result.claims.length > 0) {
      return this.#claimStream(run, startedAtMs, result);
    }
    const currentRun = await this.#history.findCurrentRun(run);
    if (currentRun === undefined) {
      // Otherwise a reader or a zombie would recreate a deleted stream as an empty one.
      return this.#claimStream(run, await this.#getEarliestClaimTimeMs(run, result.index));
    }
    // A later run may own a name that the search of an earlier one does not reach.
    return this.#claimStream(currentRun, startedAtMs, currentRun.runId === run.runId ? result : undefined);
  }

  /**
   * Like `locateStream`, but for a chain that ended without output, only a later deletion of the name to claim
   * refuses the claim. Any other deletion may have been that of another chain's stream, because a tombstone
   * has no owner.
   */
  async locateStreamForReader(run: Run, startedAtMs: number): Promise<string> {
    try {
      return await this.locateStream(run, startedAtMs);
    } catch (error) {
      const end = hasCode(error, "FENCED")
        ? await this.#history.findEndWithoutOutput(run).catch(ignoreNotFound)
        : undefined;
      if (end === undefined) {
        throw error;
      }
      return this.#claimStream(run, end.endedAtMs, undefined, false);
    }
  }

  /** Resolves to whether `stream` names a reset after the end of `run`. */
  async isStreamOfLaterReset(stream: StreamDescription, run: Run): Promise<boolean> {
    return (await this.#search.findEndBeforeOwner(stream, run)) !== undefined;
  }

  /** Resolves to whether `run` and its successors ended, even if a reset followed that end. */
  async hasReachedEnd(run: Run): Promise<boolean> {
    const currentRun = await this.#history.findCurrentRun(run).catch(ignoreNotFound);
    return currentRun === undefined || (await this.#search.findEndBeforeRun(run, currentRun)) !== undefined;
  }

  /** Rejects with `FENCED` if the stream of `run` was deleted, and a search finds that of a reset after its end. */
  async checkStreamNotReplacedByReset(run: Run): Promise<void> {
    const {
      claims: [stream],
      index: claimIndex,
    } = await this.#search.findClaims(run);
    // A resolver may close the stream of an ended chain before its claim is confirmed.
    if (stream === undefined || (!stream.closed && getClaimState(stream.reference) !== "confirmed")) {
      return;
    }
    const end = await this.#search.findEndBeforeOwner(stream, run);
    if (end === undefined) {
      return;
    }
    const firstRunNumber = await this.#findFirstRunNumber(stream);
    if (firstRunNumber !== undefined && firstRunNumber < end.taskId) {
      return;
    }
    const startsAfterEnd =
      stream.nextOffset === 0 ? !stream.closed : stream.firstOffset === 0 && firstRunNumber !== undefined;
    // Any other stream may have records that the run wrote after a deletion before its end.
    const sinceMs = startsAfterEnd ? await this.#getEarliestClaimTimeMs(run, claimIndex) : end.endedAtMs;
    // Without a deletion, both runs share the stream, because the reset preceded its close.
    for (let index = Math.max(0, claimIndex - 1); index <= claimIndex; index++) {
      const name = await this.#search.getCandidateName(run, index);
      if ((await this.#client.admin.describeStream(name)) === undefined) {
        const detail = `the stream of run ${run.runId} was deleted`;
        throw new EpochStreamError({ status: 409, code: "FENCED", detail });
      }
      await this.#checkNotDeletedSince(name, sinceMs);
    }
    // If the name was deleted after the run's last output, this incarnation has none of it.
    const outputTimeMs = startsAfterEnd
      ? undefined
      : await this.#history.findLastOutputTimeMs(run, end).catch(ignoreNotFound);
    if (outputTimeMs !== undefined) {
      await this.#checkNotDeletedSince(stream.stream, outputTimeMs);
    }
  }

  /** Resolves to the number of the run that wrote the first retained record of `stream`. */
  async #findFirstRunNumber({ stream }: StreamDescription): Promise<number | undefined> {
    const onRetry = (error: EpochStreamError) => {
      throw error;
    };
    try {
      for await (const event of this.#client.readEvents(stream, { caughtUp: true, onRetry })) {
        // The run number of a child is not comparable with that of its root.
        return event.type === "records" && event.producer === DEFAULT_PRODUCER ? event.epoch[0] : undefined;
      }
    } catch (error) {
      if (!hasCode(error, "FORBIDDEN", "STREAM_NOT_FOUND", "STREAM_REPLACED")) {
        throw error;
      }
    }
    return undefined;
  }

  /**
   * Makes the reference of `stream` name its chain's `lastRun`, so that a search can tell whether a reset
   * preceded the close. Resolves to false if the stream was replaced, or a reset run has used it.
   */
  async prepareClose({ stream, reference }: StreamDescription, lastRun: Run): Promise<boolean> {
    if (namesRun(reference, lastRun) || getClaimState(reference) !== "confirmed") {
      return true;
    }
    const startedAtMs = Date.now();
    const current = await this.#client.admin.describeStream(stream);
    return (
      current !== undefined &&
      getClaimState(current.reference) === "confirmed" &&
      (await this.#search.isOwnedByChain(current, lastRun)) &&
      (await this.#recordRun(stream, lastRun, startedAtMs)) &&
      namesRun((await this.#client.admin.describeStream(stream))?.reference ?? "", lastRun)
    );
  }

  /**
   * Resolves to the start of the chain: it can have skipped the candidate at `index` only if that was deleted
   * later. A reset run that needs a further name starts its own stream instead.
   */
  async #getEarliestClaimTimeMs(run: Run, index: number): Promise<number> {
    const { isReset, firstRunId } = await this.#history.getRunInfo(run);
    const startRun = isReset && index > 0 ? run : { ...run, runId: firstRunId };
    const status = await this.#history.describeRun(startRun).catch(ignoreNotFound);
    return (status ?? (await this.#history.describeRun(run))).startedAtMs;
  }

  async #claimStream(
    run: Run,
    startedAtMs: number,
    firstResult?: SearchResult,
    probesFirstName = true,
  ): Promise<string> {
    let knownClaim = "";
    let refused: Transition | undefined;
    for (let result = firstResult; ; result = undefined) {
      const { claims, index, isFirstNameForeign } = result ?? (await this.#search.findClaims(run));
      await this.#storeIndex(run, index, startedAtMs);
      // A closed stream accepts no transition, so its tentative claim competes with no other.
      const [first, second] = claims.filter(
        ({ closed, reference }) => !closed && getClaimState(reference) === "tentative",
      );
      let transition: Transition;
      if (claims[0] === undefined) {
        transition = { name: await this.#search.getCandidateName(run, index), state: "tentative" };
      } else if (first === undefined) {
        const { stream, closed, reference } = claims[0];
        if (closed || namesRun(reference, run) || (await this.#continueStream(claims[0], run, startedAtMs))) {
          return stream;
        }
        continue;
      } else if (second !== undefined) {
        transition = { name: second.stream, state: "revoked" };
      } else if (first.stream === knownClaim) {
        transition = { name: knownClaim, state: "confirmed" };
      } else {
        knownClaim = first.stream;
        continue;
      }
      try {
        if (probesFirstName && transition.state === "tentative" && isFirstNameForeign) {
          await this.#checkNotDeletedSince(await this.#search.getCandidateName(run, 0), startedAtMs);
        }
        await this.#applyTransition(run, transition, startedAtMs);
      } catch (error) {
        // If another process had caused the first refusal, the search would have shown its change.
        const isRepeated = transition.name === refused?.name && transition.state === refused.state;
        if (isRepeated || !hasCode(error, "FENCED", "WRITER_CONFLICT", "STREAM_CLOSED")) {
          throw error;
        }
        refused = transition;
        continue;
      }
      if (transition.state === "confirmed" && (await this.#recordRun(transition.name, run, startedAtMs))) {
        return transition.name;
      }
      knownClaim = transition.name;
    }
  }

  /**
   * Records `run` in the open `stream`, or resolves to false if the search must be repeated. Closes the stream
   * if its chain had ended before a reset led to `run`. Another process may be about to close it, which would
   * split the run's output. A stream that the run's children have shared under release 0.2.0 stays open.
   */
  async #continueStream(stream: StreamDescription, run: Run, startedAtMs: number): Promise<boolean> {
    const { isReset, previousRunId, runNumber } = await this.#history.getRunInfo(run);
    const owner = parseReference(stream.reference)!.run;
    if (
      (!isReset && previousRunId === owner.runId) ||
      ((await this.#history.findRunInfo(owner))?.runNumber ?? Infinity) >= runNumber
    ) {
      return this.#recordRun(stream.stream, run, startedAtMs);
    }
    const end = await this.#history.findNearbyEndBeforeReset(owner, run).catch(ignoreNotFound);
    // A later run may miss that end and continue the stream, unless the reference names its run.
    if (
      end !== undefined &&
      !(await this.#history.hasChildStampWithoutOwner(run, end)) &&
      (await this.prepareClose(stream, { ...run, runId: end.runId }))
    ) {
      await this.#client.admin.closeStream(stream, end.reason);
      return false;
    }
    // A run that was not read above may have ended. Its close first stores its reference, so that either
    // shows in the description below or is fenced.
    await this.#raiseReference(stream.stream, [runNumber - 1, 0, 0], startedAtMs, "");
    const current = await this.#client.admin.describeStream(stream.stream);
    return current?.reference === stream.reference && this.#recordRun(stream.stream, run, startedAtMs);
  }

  /** Makes the stream's reference name `run`, unless it names a later run. Resolves to false if it is closed. */
  async #recordRun(name: string, run: Run, startedAtMs: number): Promise<boolean> {
    const { runNumber, firstRunId } = await this.#history.getRunInfo(run);
    return (
      run.runId === firstRunId ||
      this.#raiseReference(name, [runNumber, 0, 0], startedAtMs, await this.#history.getReference(run))
    );
  }

  /** Lets a search reach the candidate at `index`, even if all earlier ones are deleted. */
  async #storeIndex(run: Run, index: number, startedAtMs: number): Promise<void> {
    if (index >= LATER_RUN_LOOKAHEAD) {
      const name = await this.#search.getIndexStreamName(run);
      await this.#raiseReference(name, [0, 0, index], startedAtMs, INDEX_REFERENCE_PREFIX + index);
    }
  }

  /** Stores `reference` unless `epoch` is fenced. Resolves to false if the stream is closed. */
  async #raiseReference(
    stream: string,
    epoch: Epoch,
    startedAtMs: number,
    reference: string,
  ): Promise<boolean> {
    try {
      abortAttempt(await this.#client.openAttempt({ stream, epoch, startedAtMs, reference }));
      return true;
    } catch (error) {
      if (!hasCode(error, "FENCED", "WRITER_CONFLICT", "STREAM_CLOSED")) {
        throw error;
      }
      return !hasCode(error, "STREAM_CLOSED");
    }
  }

  /**
   * Rejects with `FENCED` if an incarnation of `stream` was deleted after `startedAtMs`. The cluster checks
   * that before the closed flag and the content type, one of which refuses this attempt otherwise.
   */
  async #checkNotDeletedSince(stream: string, startedAtMs: number): Promise<void> {
    try {
      await this.#client.openAttempt({
        stream,
        epoch: CLAIM_EPOCH,
        startedAtMs,
        producer: PROBE_PRODUCER,
        contentType: PROBE_CONTENT_TYPE,
      });
    } catch (error) {
      if (!hasCode(error, "STREAM_CLOSED", "STREAM_CONFLICT")) {
        throw error;
      }
    }
  }

  async #applyTransition(run: Run, { name, state }: Transition, startedAtMs: number): Promise<void> {
    const isDecision = state !== "tentative";
    const writer = await this.#client.openAttempt({
      stream: name,
      epoch: isDecision ? DECISION_EPOCH : CLAIM_EPOCH,
      startedAtMs,
      reference: await this.#history.getReference(run, state),
    });
    if (isDecision) {
      abortAttempt(writer);
    }
  }
}

/** Does not wait: the owner's next attempt, the resolver or a timeout repeats a lost abort. */
function abortAttempt(writer: AttemptWriter): void {
  writer.abort().catch(() => {});
}

function namesRun(reference: string, run: Run): boolean {
  return parseReference(reference)?.run.runId === run.runId;
}
