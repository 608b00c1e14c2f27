import type { EpochStreamClient } from "../client.js";
import { hasCode } from "../error.js";
import type { Epoch } from "../events.js";
import type { StreamDescription } from "../stream-admin.js";
import { CandidateSearch } from "./candidate-search.js";
import type { HistoryReader } from "./history-reader.js";
import { PromiseCache } from "./promise-cache.js";
import { type ClaimState, getClaimState, type Run } from "./reference.js";

// Both are below the epoch of any real attempt, and a stream accepts each of them once.
const CLAIM_EPOCH: Epoch = [0, 0, 1];
const DECISION_EPOCH: Epoch = [0, 0, 2];

interface Transition {
  name: string;
  state: ClaimState;
}

/** Makes all workers and readers of a run chain agree on one stream. docs/temporal-formats.md has the protocol. */
export class StreamLocator {
  readonly #client: EpochStreamClient;
  readonly #history: HistoryReader;
  readonly #search: CandidateSearch;
  readonly #names = new PromiseCache<string>();

  constructor(client: EpochStreamClient, history: HistoryReader, streamPrefix: string) {
    this.#client = client;
    this.#history = history;
    this.#search = new CandidateSearch(client, history, streamPrefix);
  }

  /** Returns the stream that `run` owns, if its chain has claimed one. */
  async findStream(run: Run): Promise<StreamDescription | undefined> {
    return (await this.#search.findClaims(run)).claims[0];
  }

  /** Claims a stream if necessary. Rejects with `FENCED` if `startedAtMs` precedes a deletion of its name. */
  async locateStream(run: Run, startedAtMs: number): Promise<string> {
    let lookup: Promise<string> | undefined;
    const lookUpOnce = () => (lookup ??= this.#claimStream(run, startedAtMs));
    const name = await this.#names.getOrLoad(run.runId, lookUpOnce);
    // If any other name is deleted, the next search may choose an earlier one.
    return name === (await this.#search.getCandidateName(run, 0)) ? name : lookUpOnce();
  }

  /** Makes the next `locateStream` for `run` ask the cluster. */
  invalidateName(run: Run): void {
    this.#names.delete(run.runId);
  }

  async #claimStream(run: Run, startedAtMs: number): Promise<string> {
    let knownClaim = "";
    let refused: Transition | undefined;
    for (;;) {
      const { claims, freeName } = await this.#search.findClaims(run);
      // A closed stream accepts no transition, so its tentative claim competes with no other.
      const [first, second] = claims.filter(
        ({ closed, reference }) => !closed && getClaimState(reference) === "tentative",
      );
      let transition: Transition;
      if (claims[0] === undefined) {
        transition = { name: freeName, state: "tentative" };
      } else if (first === undefined) {
        return claims[0].stream;
      } else if (second !== undefined) {
        transition = { name: second.stream, state: "revoked" };
      } else if (first.stream === knownClaim) {
        transition = { name: knownClaim, state: "confirmed" };
      } else {
        knownClaim = first.stream;
        continue;
      }
      try {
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
      if (transition.state === "confirmed") {
        return transition.name;
      }
      knownClaim = transition.name;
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
      // The owner's first attempt or the resolver repeats a lost abort.
      writer.abort().catch(() => {});
    }
  }
}
