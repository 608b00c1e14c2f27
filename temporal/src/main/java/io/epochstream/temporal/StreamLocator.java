package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.FencedException;
import io.epochstream.client.StreamClosedException;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.StreamInfo;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stream of a run chain. Thread-safe. Calls block.
 *
 * <p>A chain's candidate names are {@code name}, {@code name~<first run id>}, and that with {@code
 * ~2}, {@code ~3} and so on. The chain skips a candidate that another chain has claimed, or that
 * was closed before a reset revived the chain. A claim is atomic, so workers and readers agree.
 */
final class StreamLocator {
  /**
   * Lower than the epoch of any real attempt. It fences nothing, and a stream accepts it only as
   * the first attempt of its owner.
   */
  static final Epoch CLAIM_EPOCH = new Epoch(0, 0, 1);

  private static final int MAX_CACHED_RUNS = 20_000;
  private static final int MAX_SUFFIX_BYTES = 48;
  private static final Set<String> WORKFLOW_END_REASONS =
      Set.of("completed", "failed", "canceled", "terminated", "timed-out");

  private final EpochStreamClient client;
  private final HistoryReader history;
  private final UnaryOperator<String> streamNamer;
  private final Cache<RunReference, String> streamNames =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  /** {@code stream} is null while {@code name} is unclaimed. */
  private record Candidate(String name, @Nullable StreamInfo stream) {}

  StreamLocator(
      EpochStreamClient client, HistoryReader history, UnaryOperator<String> streamNamer) {
    this.client = client;
    this.history = history;
    this.streamNamer = streamNamer;
  }

  /** Returns the stream that {@code run} owns, if its chain has claimed one. */
  Optional<StreamInfo> findStream(RunReference run) {
    return Optional.ofNullable(selectCandidate(run).stream());
  }

  /**
   * Returns the name of the stream that {@code run} owns, after claiming one if necessary.
   *
   * @throws FencedException if {@code startedAtMs} precedes a deletion of that name
   */
  String locateStream(RunReference run, long startedAtMs) {
    String name = streamNames.getIfPresent(run);
    if (name == null) {
      name = claimCandidate(run, selectCandidate(run), startedAtMs);
      streamNames.put(run, name);
    }
    return name;
  }

  /** Makes the next call of {@link #locateStream} for {@code run} ask the cluster. */
  void invalidateName(RunReference run) {
    streamNames.invalidate(run);
  }

  private String claimCandidate(RunReference run, Candidate candidate, long startedAtMs) {
    if (candidate.stream() != null) {
      return candidate.name();
    }
    AttemptWriter claim =
        client.openAttempt(
            AttemptSpec.builder(candidate.name(), CLAIM_EPOCH, startedAtMs)
                .reference(history.getReference(run).toText())
                .build());
    try {
      claim.flush();
    } catch (FencedException | StreamClosedException e) {
      Candidate current = selectCandidate(run);
      if (current.equals(candidate)) {
        throw e;
      }
      return claimCandidate(run, current, startedAtMs);
    }
    // The owner's first attempt or the resolver repeats a lost abort.
    var unused = client.getAdmin().abortAttempt(claim.getId(), 0);
    return candidate.name();
  }

  private Candidate selectCandidate(RunReference run) {
    CompletableFuture<Candidate> request = describeCandidate(run, 0);
    for (int index = 1; ; index++) {
      CompletableFuture<Candidate> nextRequest = describeCandidate(run, index);
      Candidate candidate = awaitCandidate(request);
      boolean isNextClaimed = awaitCandidate(nextRequest).stream() != null;
      StreamInfo stream = candidate.stream();
      // An unclaimed name before a claimed one has been deleted.
      if (stream == null
          ? !isNextClaimed
          : isOwnedByChain(stream, run) && !isClosedBeforeReset(stream, run, isNextClaimed)) {
        return candidate;
      }
      request = nextRequest;
    }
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

  private boolean isClosedBeforeReset(StreamInfo stream, RunReference run, boolean isNextClaimed) {
    HistoryReader.RunInfo info = history.getRunInfo(run);
    if (!stream.closed() || run.runId().equals(info.firstRunId())) {
      return false;
    }
    long lastWriterRunNumber =
        StoredReference.fromText(stream.reference())
            .flatMap(owner -> history.findRunInfo(owner.run()))
            .map(HistoryReader.RunInfo::runNumber)
            .orElse(0L);
    if (info.runNumber() > lastWriterRunNumber && (info.isReset() || isNextClaimed)) {
      return true;
    }
    // Only a reset lets a chain run after its end.
    String endReason = stream.endReason();
    return endReason != null && WORKFLOW_END_REASONS.contains(endReason) && history.isRunning(run);
  }

  private CompletableFuture<Candidate> describeCandidate(RunReference run, int index) {
    String name =
        formatName(
            streamNamer.apply(run.workflowId()), history.getRunInfo(run).firstRunId(), index);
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
