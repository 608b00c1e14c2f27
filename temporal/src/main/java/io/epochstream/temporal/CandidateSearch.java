package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.StreamInfo;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the claims on a run chain's candidate names. Thread-safe. Calls block.
 *
 * <p>The candidates are {@code name}, {@code name~<first run id>}, and that with {@code ~2}, {@code
 * ~3} and so on. The chain skips a candidate that another chain has claimed, that is revoked, or
 * that was closed before a reset revived the chain.
 */
record CandidateSearch(
    EpochStreamClient client, HistoryReader history, UnaryOperator<String> streamNamer) {
  /**
   * A search ends after this many unclaimed names in a row, because fewer may have been deleted.
   */
  private static final int FIRST_RUN_LOOKAHEAD = 2;

  /** Each reset of an ended workflow uses one more name. */
  static final int LATER_RUN_LOOKAHEAD = 8;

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
   * @param freeName the candidate to claim if {@code claims} is empty
   */
  record Result(List<StreamInfo> claims, String freeName) {}

  Result findClaims(RunReference run) {
    int lookahead =
        run.runId().equals(history.getRunInfo(run).firstRunId())
            ? FIRST_RUN_LOOKAHEAD
            : LATER_RUN_LOOKAHEAD;
    List<CompletableFuture<Candidate>> requests = new ArrayList<>();
    List<StreamInfo> tentativeClaims = new ArrayList<>();
    int freeIndex = 0;
    for (int index = 0; index < freeIndex + lookahead; index++) {
      while (requests.size() < freeIndex + (index == freeIndex ? 2 : lookahead)) {
        requests.add(describeCandidate(run, requests.size()));
      }
      StreamInfo stream = awaitCandidate(requests.get(index)).stream();
      if (stream == null) {
        continue;
      }
      freeIndex = index + 1;
      if (!isUnrevoked(stream)
          || !isOwnedByChain(stream, run)
          || isClosedBeforeReset(stream, run, index)) {
        continue;
      }
      if (ClaimState.fromReference(stream.reference()) == ClaimState.CONFIRMED) {
        return new Result(List.of(stream), "");
      }
      tentativeClaims.add(stream);
    }
    return new Result(tentativeClaims, getCandidateName(run, freeIndex));
  }

  String getCandidateName(RunReference run, int index) {
    return formatName(
        streamNamer.apply(run.workflowId()), history.getRunInfo(run).firstRunId(), index);
  }

  private static boolean isUnrevoked(@Nullable StreamInfo stream) {
    return stream != null && ClaimState.fromReference(stream.reference()) != ClaimState.REVOKED;
  }

  private boolean isOwnedByChain(StreamInfo stream, RunReference run) {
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
    HistoryReader.RunInfo info = history.getRunInfo(run);
    if (!stream.closed() || run.runId().equals(info.firstRunId())) {
      return false;
    }
    long lastWriterRunNumber =
        StoredReference.fromText(stream.reference())
            .flatMap(owner -> history.findRunInfo(owner.run()))
            .map(HistoryReader.RunInfo::runNumber)
            .orElse(0L);
    if (info.runNumber() > lastWriterRunNumber
        && (info.isReset()
            || isUnrevoked(awaitCandidate(describeCandidate(run, index + 1)).stream()))) {
      return true;
    }
    // Only a reset lets a chain run after its end.
    String endReason = stream.endReason();
    return endReason != null && WORKFLOW_END_REASONS.contains(endReason) && history.isRunning(run);
  }

  private CompletableFuture<Candidate> describeCandidate(RunReference run, int index) {
    String name = getCandidateName(run, index);
    return client
        .getAdmin()
        .describeStream(name)
        // An application may create a stream in advance, to set its expiry.
        .thenApply(
            stream ->
                new Candidate(
                    name, stream.closed() || !stream.reference().isEmpty() ? stream : null))
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof StreamNotFoundException
                    ? CompletableFuture.completedFuture(new Candidate(name, null))
                    : CompletableFuture.failedFuture(error));
  }

  private static Candidate awaitCandidate(CompletableFuture<Candidate> request) {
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
    int maxNameBytes = Limits.DEFAULT.maxNameBytes();
    String printable = CharMatcher.javaIsoControl().replaceFrom(baseName, '_');
    boolean isValid = printable.equals(baseName) && baseName.getBytes(UTF_8).length <= maxNameBytes;
    int number = isValid ? index : index + 1;
    if (number == 0) {
      return baseName;
    }
    CharBuffer prefix = CharBuffer.wrap(printable);
    UTF_8.newEncoder().encode(prefix, ByteBuffer.allocate(maxNameBytes - MAX_SUFFIX_BYTES), true);
    return prefix.flip() + "~" + firstRunId + (number == 1 ? "" : "~" + number);
  }
}
