package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.StreamInfo;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the claims on a run chain's candidate names. Thread-safe. Calls block.
 *
 * <p>The candidates are {@code name}, {@code name~<first run id>}, and that with {@code ~2}, {@code
 * ~3} and so on. The chain skips a candidate that another chain has claimed, that is revoked, or
 * that was closed before a reset revived the chain.
 *
 * @param waitLimiter null if each lookup waits for the client's whole request timeout
 */
record CandidateSearch(
    EpochStreamClient client,
    HistoryReader history,
    UnaryOperator<String> streamNamer,
    @Nullable WaitLimiter waitLimiter) {
  /**
   * A search ends after this many unclaimed names in a row, because fewer may have been deleted.
   */
  private static final int FIRST_RUN_LOOKAHEAD = 2;

  /** Each reset of an ended workflow uses one more name. */
  static final int LATER_RUN_LOOKAHEAD = 8;

  /** Starts the reference of an index stream. The highest claimed index follows. */
  static final String INDEX_REFERENCE_PREFIX = "temporal2-index/";

  /** Bounds the histories that one search reads to find a reset. */
  private static final int MAX_PREVIOUS_RUNS = 64;

  private static final int MAX_SUFFIX_BYTES = 48;
  private static final Set<String> WORKFLOW_END_REASONS =
      Set.of("completed", "failed", "canceled", "terminated", "timed-out");

  /** {@code stream} is null while {@code name} is unclaimed. */
  private record Candidate(String name, @Nullable StreamInfo stream) {}

  /**
   * The result of a search.
   *
   * @param claims the chain's confirmed claim alone, or else its tentative claims in candidate
   *     order
   * @param index that of the confirmed claim, or else that of the candidate after the last claimed
   *     one
   * @param isFirstNameForeign whether another chain has claimed the first candidate
   */
  record Result(List<StreamInfo> claims, int index, boolean isFirstNameForeign) {}

  Result findClaims(RunReference run) {
    boolean isFirstRun = history.isFirstRun(run);
    int lookahead = isFirstRun ? FIRST_RUN_LOOKAHEAD : LATER_RUN_LOOKAHEAD;
    IntSupplier storedIndex = Suppliers.memoize(() -> isFirstRun ? 0 : readStoredIndex(run))::get;
    List<CompletableFuture<Candidate>> requests = new ArrayList<>();
    List<StreamInfo> tentativeClaims = new ArrayList<>();
    boolean isFirstNameForeign = false;
    int freeIndex = 0;
    for (int index = 0; index < freeIndex + lookahead || index <= storedIndex.getAsInt(); index++) {
      int endIndex = Math.max(index + 1, freeIndex + (index == freeIndex ? 2 : lookahead));
      while (requests.size() < endIndex) {
        requests.add(describeCandidate(run, requests.size()));
      }
      StreamInfo stream = awaitLookup(requests.get(index)).stream();
      if (stream == null) {
        continue;
      }
      freeIndex = index + 1;
      if (!isOwnedByChain(stream, run)) {
        isFirstNameForeign |= index == 0;
        continue;
      }
      if (!isUnrevoked(stream) || isClosedBeforeReset(stream, run, index)) {
        continue;
      }
      if (ClaimState.fromReference(stream.reference()) == ClaimState.CONFIRMED) {
        return new Result(List.of(stream), index, isFirstNameForeign);
      }
      tentativeClaims.add(stream);
    }
    return new Result(tentativeClaims, freeIndex, isFirstNameForeign);
  }

  /** Names the stream that tells a search how far to read if the lookahead is too short. */
  String getIndexStreamName(RunReference run) {
    return addSuffix(streamNamer.apply(run.workflowId()), history.getRunInfo(run).firstRunId())
        + "~index";
  }

  private int readStoredIndex(RunReference run) {
    return findStream(getIndexStreamName(run))
        .map(StreamInfo::reference)
        .filter(reference -> reference.startsWith(INDEX_REFERENCE_PREFIX))
        .map(reference -> Integer.parseInt(reference.substring(INDEX_REFERENCE_PREFIX.length())))
        .orElse(0);
  }

  String getCandidateName(RunReference run, int index) {
    return formatName(
        streamNamer.apply(run.workflowId()), history.getRunInfo(run).firstRunId(), index);
  }

  private static boolean isUnrevoked(@Nullable StreamInfo stream) {
    return stream != null && ClaimState.fromReference(stream.reference()) != ClaimState.REVOKED;
  }

  boolean isOwnedByChain(StreamInfo stream, RunReference run) {
    StoredReference owner = StoredReference.fromText(stream.reference()).orElse(null);
    if (owner == null || !owner.run().withRunId(run.runId()).equals(run)) {
      return false;
    }
    String firstRunId = history.getRunInfo(run).firstRunId();
    return owner.firstRunId().isEmpty()
        ? history
            .findRunInfo(owner.run())
            .map(info -> info.firstRunId().equals(firstRunId))
            .orElse(!stream.closed())
        : owner.firstRunId().equals(firstRunId);
  }

  private boolean isClosedBeforeReset(StreamInfo stream, RunReference run, int index) {
    if (!stream.closed() || history.isFirstRun(run)) {
      return false;
    }
    if (followsResetAfterLastRun(stream, run, index)) {
      return true;
    }
    // Only a reset lets a chain run after its end.
    return hasWorkflowEndReason(stream) && history.isRunning(run);
  }

  private static boolean hasWorkflowEndReason(StreamInfo stream) {
    String endReason = stream.endReason();
    return endReason != null && WORKFLOW_END_REASONS.contains(endReason);
  }

  /** Returns whether {@code run} descends from a reset after the run that ended {@code stream}. */
  private boolean followsResetAfterLastRun(StreamInfo stream, RunReference run, int index) {
    RunReference owner = StoredReference.fromText(stream.reference()).orElseThrow().run();
    long lastRunNumber =
        history.findRunInfo(owner).map(HistoryReader.RunInfo::runNumber).orElse(0L);
    HistoryReader.RunInfo info = history.getRunInfo(run);
    for (int runCount = 0; info != null && runCount < MAX_PREVIOUS_RUNS; runCount++) {
      if (info.runNumber() <= lastRunNumber) {
        return false;
      }
      if (info.isReset()) {
        return !wasClosedAfterReset(stream, owner, run) || usesNextCandidate(run, index);
      }
      if (info.previousRunId().isEmpty()) {
        return false;
      }
      info = history.findRunInfo(run.withRunId(info.previousRunId())).orElse(null);
    }
    return usesNextCandidate(run, index);
  }

  /**
   * Returns whether a reset run continued {@code stream} and ended it without storing its
   * reference, as in release 0.2.0.
   */
  private boolean wasClosedAfterReset(StreamInfo stream, RunReference owner, RunReference run) {
    return hasWorkflowEndReason(stream)
        && HistoryReader.findRetained(() -> history.findEndBeforeReset(owner, run).isEmpty())
            .orElse(false);
  }

  /** Only a reset makes a chain claim a second name. */
  private boolean usesNextCandidate(RunReference run, int index) {
    StreamInfo next = awaitLookup(describeCandidate(run, index + 1)).stream();
    return next != null && isUnrevoked(next) && findEndBeforeOwner(next, run).isEmpty();
  }

  /** Returns the end of {@code run} and its successors, if {@code stream} names a later reset. */
  Optional<RunEnd> findEndBeforeOwner(StreamInfo stream, RunReference run) {
    return StoredReference.fromText(stream.reference())
        .flatMap(owner -> findEndBeforeRun(run, owner.run()));
  }

  /** Returns the end of {@code run} and its successors, if {@code otherRun} started after it. */
  Optional<RunEnd> findEndBeforeRun(RunReference run, RunReference otherRun) {
    long runNumber = history.getRunInfo(run).runNumber();
    if (history.findRunInfo(otherRun).filter(info -> info.runNumber() > runNumber).isEmpty()) {
      return Optional.empty();
    }
    return HistoryReader.findRetained(
            () -> history.findEndBeforeReset(run, otherRun, MAX_PREVIOUS_RUNS))
        .flatMap(end -> end);
  }

  private CompletableFuture<Candidate> describeCandidate(RunReference run, int index) {
    String name = getCandidateName(run, index);
    return describeStream(name)
        // An application may create a stream in advance, to set its expiry.
        .thenApply(
            found ->
                new Candidate(
                    name,
                    found
                        .filter(stream -> stream.closed() || !stream.reference().isEmpty())
                        .orElse(null)));
  }

  Optional<StreamInfo> findStream(String name) {
    return awaitLookup(describeStream(name));
  }

  private CompletableFuture<Optional<StreamInfo>> describeStream(String name) {
    return client
        .getAdmin()
        .describeStream(name)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof StreamNotFoundException
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(error));
  }

  /** Every attempt starts with a search, so an outage first blocks a task here. */
  private <T> T awaitLookup(CompletableFuture<T> request) {
    if (waitLimiter != null) {
      waitLimiter.awaitCompletion(request);
    }
    return awaitResult(request);
  }

  static <T> T awaitResult(CompletableFuture<T> request) {
    try {
      return request.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Returns a valid stream name for any {@code baseName}. The run id keeps a truncated one unique.
   */
  static String formatName(String baseName, String firstRunId, int index) {
    boolean isValid =
        CharMatcher.javaIsoControl().matchesNoneOf(baseName)
            && baseName.getBytes(UTF_8).length <= Limits.DEFAULT.maxNameBytes();
    int number = isValid ? index : index + 1;
    return number == 0
        ? baseName
        : addSuffix(baseName, firstRunId) + (number == 1 ? "" : "~" + number);
  }

  private static String addSuffix(String baseName, String firstRunId) {
    CharBuffer prefix = CharBuffer.wrap(CharMatcher.javaIsoControl().replaceFrom(baseName, '_'));
    int maxPrefixBytes = Limits.DEFAULT.maxNameBytes() - MAX_SUFFIX_BYTES;
    UTF_8.newEncoder().encode(prefix, ByteBuffer.allocate(maxPrefixBytes), true);
    return prefix.flip() + "~" + firstRunId;
  }
}
