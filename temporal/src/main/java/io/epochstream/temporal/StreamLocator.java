package io.epochstream.temporal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.FencedException;
import io.epochstream.client.StreamClosedException;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Makes all workers and readers of a run chain agree on one stream. Thread-safe. Calls block.
 *
 * <p>Two searches can find different names free, if a stream is deleted between them. A claim is
 * therefore tentative at first. A process confirms it only after a search that started when the
 * claim existed, and after revoking every other claim that this search found. Of two claims, the
 * search for at least one finds the other, and a claim is confirmed or revoked but never both. So
 * at most one is confirmed. See journal/stream-name-claims.md.
 */
final class StreamLocator {
  // Both are below the epoch of any real attempt, and a stream accepts each of them once.
  private static final Epoch CLAIM_EPOCH = new Epoch(0, 0, 1);
  private static final Epoch DECISION_EPOCH = new Epoch(0, 0, 2);

  private static final int MAX_CACHED_RUNS = 20_000;

  private final EpochStreamClient client;
  private final HistoryReader history;
  private final CandidateSearch search;

  /**
   * Holds only first candidates. If another name is deleted, the next search may choose an earlier
   * one.
   */
  private final Cache<RunReference, String> streamNames =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  private record Transition(String name, ClaimState state) {}

  StreamLocator(
      EpochStreamClient client, HistoryReader history, UnaryOperator<String> streamNamer) {
    this.client = client;
    this.history = history;
    search = new CandidateSearch(client, history, streamNamer);
  }

  static boolean isClaimEpoch(Epoch epoch) {
    return epoch.isSameTask(CLAIM_EPOCH);
  }

  /** Returns the stream that {@code run} owns, if its chain has claimed one. */
  Optional<StreamInfo> findStream(RunReference run) {
    return search.findClaims(run).claims().stream().findFirst();
  }

  /**
   * Returns the name of the stream that {@code run} owns, after claiming one if necessary.
   *
   * @throws FencedException if {@code startedAtMs} precedes a deletion of that name
   */
  String locateStream(RunReference run, long startedAtMs) {
    String name = streamNames.getIfPresent(run);
    if (name == null) {
      name = claimStream(run, startedAtMs);
      if (name.equals(search.getCandidateName(run, 0))) {
        streamNames.put(run, name);
      }
    }
    return name;
  }

  /** Makes the next call of {@link #locateStream} for {@code run} ask the cluster. */
  void invalidateName(RunReference run) {
    streamNames.invalidate(run);
  }

  private String claimStream(RunReference run, long startedAtMs) {
    String knownClaim = "";
    Transition refused = null;
    while (true) {
      CandidateSearch.Result result = search.findClaims(run);
      // A closed stream accepts no transition, so its tentative claim competes with no other.
      List<StreamInfo> openClaims =
          result.claims().stream()
              .filter(
                  claim ->
                      !claim.closed()
                          && ClaimState.fromReference(claim.reference()) == ClaimState.TENTATIVE)
              .toList();
      Transition transition;
      if (result.claims().isEmpty()) {
        transition = new Transition(result.freeName(), ClaimState.TENTATIVE);
      } else if (openClaims.isEmpty()) {
        return result.claims().get(0).name();
      } else if (openClaims.size() > 1) {
        transition = new Transition(openClaims.get(1).name(), ClaimState.REVOKED);
      } else if (openClaims.get(0).name().equals(knownClaim)) {
        transition = new Transition(knownClaim, ClaimState.CONFIRMED);
      } else {
        knownClaim = openClaims.get(0).name();
        continue;
      }
      try {
        applyTransition(run, transition, startedAtMs);
      } catch (FencedException | StreamClosedException e) {
        // If another process had caused the first refusal, the search would have shown its change.
        if (transition.equals(refused)) {
          throw e;
        }
        refused = transition;
        continue;
      }
      if (transition.state() == ClaimState.CONFIRMED) {
        return transition.name();
      }
      knownClaim = transition.name();
    }
  }

  private void applyTransition(RunReference run, Transition transition, long startedAtMs) {
    boolean isDecision = transition.state() != ClaimState.TENTATIVE;
    AttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(
                    transition.name(), isDecision ? DECISION_EPOCH : CLAIM_EPOCH, startedAtMs)
                .reference(history.getReference(run).toText(transition.state()))
                .build());
    writer.flush();
    if (isDecision) {
      // The owner's first attempt or the resolver repeats a lost abort.
      var unused = client.getAdmin().abortAttempt(writer.getId(), 0);
    }
  }
}
