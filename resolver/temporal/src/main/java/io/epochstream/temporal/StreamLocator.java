package io.epochstream.temporal;

import com.google.protobuf.util.Timestamps;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.FencedException;
import io.epochstream.client.StreamClosedException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes all workers and readers of a run chain agree on one stream. Thread-safe. Calls block.
 *
 * <p>Two searches can find different names free, if a stream is deleted between them. A claim is
 * therefore tentative at first. A process confirms it only after a search that started when the
 * claim existed, and after revoking every other claim that this search found. Of two claims, the
 * search for at least one finds the other, and a claim is confirmed or revoked but never both. So
 * at most one is confirmed. See journal/stream-name-claims.md.
 *
 * <p>No name is cached. Each search runs after the {@code startedAtMs} of the {@code open} that it
 * serves, so the cluster refuses that {@code open} if the stream is deleted after the search. An
 * attempt thus reaches only the incarnation whose owner its search has checked. See
 * journal/bugs/stream-ownership.md.
 */
final class StreamLocator {
  // Both are below the epoch of any real attempt, and a stream accepts each of them once.
  private static final Epoch CLAIM_EPOCH = new Epoch(0, 0, 1);
  private static final Epoch DECISION_EPOCH = new Epoch(0, 0, 2);

  private static final String PROBE_PRODUCER = "probe";
  private static final String PROBE_CONTENT_TYPE = "application/x-epochstream-probe";

  private final EpochStreamClient client;
  private final HistoryReader history;
  private final CandidateSearch search;

  private record Transition(String name, ClaimState state) {}

  StreamLocator(
      EpochStreamClient client, HistoryReader history, UnaryOperator<String> streamNamer) {
    this(client, history, streamNamer, /* waitLimiter= */ null);
  }

  StreamLocator(
      EpochStreamClient client,
      HistoryReader history,
      UnaryOperator<String> streamNamer,
      @Nullable WaitLimiter waitLimiter) {
    this.client = client;
    this.history = history;
    search = new CandidateSearch(client, history, streamNamer, waitLimiter);
  }

  /**
   * Returns whether {@code epoch} only stores a reference. No task of Temporal has the number 0.
   */
  static boolean isEmptyAttempt(Epoch epoch) {
    return epoch.task() == 0;
  }

  /** Returns the stream that {@code run} owns, if its chain has claimed one. */
  Optional<StreamInfo> findStream(RunReference run) {
    return search.findClaims(run).claims().stream().findFirst();
  }

  Optional<StreamInfo> findStreamByName(String name) {
    return search.findStream(name);
  }

  /**
   * Returns the name of the stream that {@code run} owns, after claiming one if necessary.
   *
   * @param startedAtMs a time before this call
   * @throws FencedException if a claim is necessary, and the chain's stream may have been deleted
   *     after {@code startedAtMs}, or at any time if the chain has ended
   */
  String locateStream(RunReference run, long startedAtMs) {
    CandidateSearch.Result result = search.findClaims(run);
    if (!result.claims().isEmpty()) {
      return claimStream(run, startedAtMs, result, /* probesFirstName= */ true);
    }
    RunReference currentRun = history.findCurrentRun(run).orElse(null);
    if (currentRun == null) {
      // Otherwise a reader or a zombie would recreate a deleted stream as an empty one.
      return claimStream(run, getEarliestClaimTimeMs(run, result.index()));
    }
    // A later run may own a name that the search of an earlier one does not reach.
    return currentRun.equals(run)
        ? claimStream(run, startedAtMs, result, /* probesFirstName= */ true)
        : claimStream(currentRun, startedAtMs);
  }

  /**
   * Like {@link #locateStream}, but for a chain that ended without output, only a later deletion of
   * the name to claim refuses the claim. Any other deletion may have been that of another chain's
   * stream, because a tombstone has no owner.
   *
   * @param skipsExpiredRuns whether an expired history counts as one without output
   */
  String locateStreamForReader(RunReference run, long startedAtMs, boolean skipsExpiredRuns) {
    try {
      return locateStream(run, startedAtMs);
    } catch (FencedException e) {
      RunEnd end =
          HistoryReader.findRetained(() -> history.findEndWithoutOutput(run, skipsExpiredRuns))
              .flatMap(found -> found)
              .orElseThrow(() -> e);
      return claimStream(
          run, end.endedAtMs(), search.findClaims(run), /* probesFirstName= */ false);
    }
  }

  /** Returns whether {@code stream} names a reset after the end of {@code run}. */
  boolean isStreamOfLaterReset(StreamInfo stream, RunReference run) {
    return search.findEndBeforeOwner(stream, run).isPresent();
  }

  /** Returns whether {@code run} and its successors ended, even if a reset followed that end. */
  boolean hasReachedEnd(RunReference run) {
    RunReference currentRun = history.findCurrentRun(run).orElse(null);
    return currentRun == null || search.findEndBeforeRun(run, currentRun).isPresent();
  }

  /**
   * Throws {@link FencedException} if the stream of {@code run} was deleted, and a search therefore
   * finds that of a reset after its end.
   */
  void checkStreamNotReplacedByReset(RunReference run) {
    CandidateSearch.Result result = search.findClaims(run);
    StreamInfo stream = result.claims().stream().findFirst().orElse(null);
    // A resolver may close the stream of an ended chain before its claim is confirmed.
    if (stream == null
        || (!stream.closed()
            && ClaimState.fromReference(stream.reference()) != ClaimState.CONFIRMED)) {
      return;
    }
    RunEnd end = search.findEndBeforeOwner(stream, run).orElse(null);
    if (end == null) {
      return;
    }
    Optional<Long> firstRunNumber = findFirstRunNumber(stream);
    if (firstRunNumber.filter(runNumber -> runNumber < end.taskId()).isPresent()) {
      return;
    }
    boolean startsAfterEnd =
        stream.nextOffset() == 0
            ? !stream.closed()
            : stream.firstOffset() == 0 && firstRunNumber.isPresent();
    // Any other stream may have records that the run wrote after a deletion before its end.
    long sinceMs = startsAfterEnd ? getEarliestClaimTimeMs(run, result.index()) : end.endedAtMs();
    // Without a deletion, both runs share the stream, because the reset preceded its close.
    for (int index = Math.max(0, result.index() - 1); index <= result.index(); index++) {
      String name = search.getCandidateName(run, index);
      if (search.findStream(name).isEmpty()) {
        throw EpochStreamException.fromRefusal(
            new Response.Refused(
                ErrorCode.FENCED, "the stream of run " + run.runId() + " was deleted"));
      }
      checkNotDeletedSince(name, sinceMs);
    }
    // If the name was deleted after the run's last output, this incarnation has none of it.
    if (!startsAfterEnd) {
      HistoryReader.findRetained(() -> history.findLastOutputTimeMs(run, end))
          .flatMap(found -> found)
          .ifPresent(timeMs -> checkNotDeletedSince(stream.name(), timeMs));
    }
  }

  /** Returns the number of the run that wrote the first retained record of {@code stream}. */
  private Optional<Long> findFirstRunNumber(StreamInfo stream) {
    var read = new Query.Read(stream.name(), stream.incarnation(), stream.firstOffset(), 1);
    try {
      return CandidateSearch.awaitResult(
              client.getAdmin().sendRequest(read, Response.Records.class))
          .ranges()
          .stream()
          .findFirst()
          // The run number of a child is not comparable with that of its root.
          .filter(range -> range.producer().equals(AttemptId.DEFAULT_PRODUCER))
          .map(range -> range.epoch().run());
    } catch (EpochStreamException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      // The token may lack read access, or the stream has just been trimmed or deleted.
      return Optional.empty();
    }
  }

  /**
   * Returns the start of the chain: it can have skipped the candidate at {@code index} only if that
   * was deleted later. A reset run that needs a further name starts its own stream instead.
   */
  private long getEarliestClaimTimeMs(RunReference run, int index) {
    HistoryReader.RunInfo info = history.getRunInfo(run);
    RunReference startRun = info.isReset() && index > 0 ? run : run.withRunId(info.firstRunId());
    return Timestamps.toMillis(
        HistoryReader.findRetained(() -> history.describeRun(startRun))
            .orElseGet(() -> history.describeRun(run))
            .getWorkflowExecutionInfo()
            .getStartTime());
  }

  /** Like {@link #locateStream}, but only deletions after {@code startedAtMs} refuse a claim. */
  private String claimStream(RunReference run, long startedAtMs) {
    return claimStream(run, startedAtMs, search.findClaims(run), /* probesFirstName= */ true);
  }

  private String claimStream(
      RunReference run,
      long startedAtMs,
      CandidateSearch.Result firstResult,
      boolean probesFirstName) {
    String knownClaim = "";
    Transition refused = null;
    for (CandidateSearch.Result result = firstResult; ; result = search.findClaims(run)) {
      storeIndex(run, result.index(), startedAtMs);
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
        transition =
            new Transition(search.getCandidateName(run, result.index()), ClaimState.TENTATIVE);
      } else if (openClaims.isEmpty()) {
        StreamInfo stream = result.claims().get(0);
        if (stream.closed() || namesRun(stream, run) || continueStream(stream, run, startedAtMs)) {
          return stream.name();
        }
        continue;
      } else if (openClaims.size() > 1) {
        transition = new Transition(openClaims.get(1).name(), ClaimState.REVOKED);
      } else if (openClaims.get(0).name().equals(knownClaim)) {
        transition = new Transition(knownClaim, ClaimState.CONFIRMED);
      } else {
        knownClaim = openClaims.get(0).name();
        continue;
      }
      try {
        if (probesFirstName
            && transition.state() == ClaimState.TENTATIVE
            && result.isFirstNameForeign()) {
          checkNotDeletedSince(search.getCandidateName(run, 0), startedAtMs);
        }
        applyTransition(run, transition, startedAtMs);
      } catch (FencedException | StreamClosedException e) {
        // If another process had caused the first refusal, the search would have shown its change.
        if (transition.equals(refused)) {
          throw e;
        }
        refused = transition;
        continue;
      }
      if (transition.state() == ClaimState.CONFIRMED
          && recordRun(transition.name(), run, startedAtMs)) {
        return transition.name();
      }
      knownClaim = transition.name();
    }
  }

  /**
   * Returns the end marker's reason if the chain of {@code reference} has ended. The stream's
   * reference then names the chain's last run, so that a search can tell whether a reset preceded
   * the close.
   */
  Optional<String> prepareClose(String name, String reference) {
    StoredReference owner = StoredReference.fromText(reference).orElse(null);
    if (owner == null) {
      return Optional.empty();
    }
    return new TemporalOutcomeSource(history)
        .findChainEnd(owner)
        .filter(
            end ->
                end.lastRun().equals(owner.run())
                    || ClaimState.fromReference(reference) != ClaimState.CONFIRMED
                    || recordLastRun(name, end.lastRun()))
        .map(TemporalOutcomeSource.ChainEnd::reason);
  }

  /**
   * Records {@code run} in the open {@code stream}, or returns false if the search must be
   * repeated. Closes the stream if its chain had ended before a reset led to {@code run}. Another
   * process may be about to close it, which would split the run's output. A stream that the run's
   * children have shared under release 0.2.0 stays open.
   */
  private boolean continueStream(StreamInfo stream, RunReference run, long startedAtMs) {
    HistoryReader.RunInfo info = history.getRunInfo(run);
    RunReference owner = StoredReference.fromText(stream.reference()).orElseThrow().run();
    if ((!info.isReset() && info.previousRunId().equals(owner.runId()))
        || history.findRunInfo(owner).filter(it -> it.runNumber() < info.runNumber()).isEmpty()) {
      return recordRun(stream.name(), run, startedAtMs);
    }
    Optional<RunEnd> end =
        HistoryReader.findRetained(() -> history.findNearbyEndBeforeReset(owner, run))
            .flatMap(found -> found)
            .filter(found -> !history.hasChildStampWithoutOwner(run, found));
    // A later run may miss that end and continue the stream, unless the reference names its run.
    if (end.map(found -> run.withRunId(found.runId()))
        .filter(lastRun -> lastRun.equals(owner) || recordLastRun(stream.name(), lastRun))
        .isPresent()) {
      closeStream(stream, end.get().reason());
      return false;
    }
    // A run that was not read above may have ended. Its close first stores its reference, so that
    // either shows in the description below or is fenced.
    try {
      abortAttempt(
          storeReference(stream.name(), new Epoch(info.runNumber() - 1, 0, 0), startedAtMs, ""));
    } catch (FencedException | StreamClosedException e) {
      // Earlier runs are refused already.
    }
    return search
            .findStream(stream.name())
            .filter(current -> current.reference().equals(stream.reference()))
            .isPresent()
        && recordRun(stream.name(), run, startedAtMs);
  }

  private void closeStream(StreamInfo stream, String reason) {
    try {
      CandidateSearch.awaitResult(
          client.getAdmin().closeStream(stream.name(), stream.incarnation(), reason));
    } catch (EpochStreamException e) {
      if (e.getCode() != ErrorCode.STREAM_NOT_FOUND && e.getCode() != ErrorCode.STREAM_REPLACED) {
        throw e;
      }
    }
  }

  /** Returns false if the stream was replaced, or a reset run has used it. */
  private boolean recordLastRun(String name, RunReference lastRun) {
    long startedAtMs = System.currentTimeMillis();
    return search
            .findStream(name)
            .filter(stream -> ClaimState.fromReference(stream.reference()) == ClaimState.CONFIRMED)
            .filter(stream -> search.isOwnedByChain(stream, lastRun))
            .isPresent()
        && recordRun(name, lastRun, startedAtMs)
        && search.findStream(name).filter(stream -> namesRun(stream, lastRun)).isPresent();
  }

  private static boolean namesRun(StreamInfo stream, RunReference run) {
    return StoredReference.fromText(stream.reference())
        .filter(owner -> owner.run().equals(run))
        .isPresent();
  }

  /**
   * Makes the stream's reference name {@code run}, unless it names a later run. Returns false if
   * the stream is closed.
   */
  private boolean recordRun(String name, RunReference run, long startedAtMs) {
    if (history.isFirstRun(run)) {
      return true;
    }
    try {
      Epoch epoch = new Epoch(history.getRunInfo(run).runNumber(), 0, 0);
      abortAttempt(storeReference(name, epoch, startedAtMs, history.getReference(run).toText()));
      return true;
    } catch (FencedException e) {
      return true;
    } catch (StreamClosedException e) {
      return false;
    }
  }

  /** Lets a search reach the candidate at {@code index}, even if all earlier ones are deleted. */
  private void storeIndex(RunReference run, int index, long startedAtMs) {
    if (index < CandidateSearch.LATER_RUN_LOOKAHEAD) {
      return;
    }
    try {
      abortAttempt(
          storeReference(
              search.getIndexStreamName(run),
              new Epoch(0, 0, index),
              startedAtMs,
              CandidateSearch.INDEX_REFERENCE_PREFIX + index));
    } catch (FencedException | StreamClosedException e) {
      // The stream has this index or a higher one, or an administrator has closed or deleted it.
    }
  }

  /**
   * Throws {@link FencedException} if an incarnation of {@code name} was deleted after {@code
   * startedAtMs}. The cluster checks that before the closed flag and the content type, one of which
   * refuses this attempt otherwise.
   */
  private void checkNotDeletedSince(String name, long startedAtMs) {
    try {
      client
          .openAttempt(
              AttemptSpec.builder(name, CLAIM_EPOCH, startedAtMs)
                  .producer(PROBE_PRODUCER)
                  .contentType(PROBE_CONTENT_TYPE)
                  .build())
          .flush();
    } catch (EpochStreamException e) {
      if (e.getCode() != ErrorCode.STREAM_CLOSED && e.getCode() != ErrorCode.STREAM_CONFLICT) {
        throw e;
      }
    }
  }

  private void applyTransition(RunReference run, Transition transition, long startedAtMs) {
    boolean isDecision = transition.state() != ClaimState.TENTATIVE;
    AttemptId attempt =
        storeReference(
            transition.name(),
            isDecision ? DECISION_EPOCH : CLAIM_EPOCH,
            startedAtMs,
            history.getReference(run).toText(transition.state()));
    if (isDecision) {
      abortAttempt(attempt);
    }
  }

  private AttemptId storeReference(String name, Epoch epoch, long startedAtMs, String reference) {
    AttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(name, epoch, startedAtMs).reference(reference).build());
    writer.flush();
    return writer.getId();
  }

  /** Does not wait: the owner's next attempt, the resolver or a timeout repeats a lost abort. */
  private void abortAttempt(AttemptId attempt) {
    var unused = client.getAdmin().abortAttempt(attempt, 0);
  }
}
