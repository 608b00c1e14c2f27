package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.Cluster.awaitResult;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.StartTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Creates the generation of a reset or a retry. Thread-safe. Calls block.
 *
 * <p>The generations of an execution form one chain through {@code next}, in the order of their
 * forks. A fork supersedes the chain's last generation, which need not be that of its base run.
 * Because the first {@code next} of a stream is final, concurrent resolvers agree on the chain, and
 * any of them can finish a seed. A fork that is seeded after a later one joins the chain from the
 * side: it is superseded at once, and never becomes the alias.
 *
 * @param attemptDecider delivers the outcome of a prepared attempt, or moves it to a holding stream
 */
record ForkSeeder(Cluster cluster, Consumer<AttemptInfo> attemptDecider) {
  /** Names the temporary generation that has the survivors of {@link Fork#earlierStreams}. */
  private static final String COPY_SUFFIX = ".copy";

  /**
   * One fork.
   *
   * @param stream the generation to create
   * @param baseStream the stream that the base run wrote to
   * @param earlierStreams the streams under other plain names that precede {@code baseStream}
   * @param forkTimes returns the time at which another generation of the execution began
   * @param successorSeeder seeds another generation of the execution that the chain already names
   */
  record Fork(
      String stream,
      String baseStream,
      String reference,
      long createdAtMs,
      Survivors survivors,
      List<StreamInfo> earlierStreams,
      ToLongFunction<String> forkTimes,
      Consumer<String> successorSeeder) {
    /** After a data loss, the base run writes to a continuation of {@link #baseStream}. */
    boolean isBaseStream(String name) {
      return StreamNames.getOriginal(name).equals(baseStream);
    }
  }

  void seedFork(Fork fork) {
    List<String> chain = new ArrayList<>();
    String current = fork.baseStream();
    while (!current.equals(fork.stream())) {
      chain.add(current);
      Cluster.Entry entry = cluster.describeName(current);
      if (entry.isUnused() && chain.size() > 1) {
        fork.successorSeeder().accept(current);
        entry = cluster.describeName(current);
      }
      String next = entry.next();
      if (next != null) {
        current = next;
      } else if (chain.size() > 1 && fork.forkTimes().applyAsLong(current) > fork.createdAtMs()) {
        seedDiscardedFork(fork, chain);
        return;
      } else {
        current = awaitResult(cluster.admin().supersedeStream(current, fork.stream())).next();
      }
    }
    // An attempt whose outcome is lost is copied to a side generation, which must still be open.
    chain.forEach(this::requireEnded);
    // Only a seeded generation has discarded producers.
    String last = StreamNames.getOriginal(chain.get(chain.size() - 1));
    for (String name : chain) {
      if (StreamNames.isGeneration(name) && StreamNames.getOriginal(name).equals(last)) {
        supersedeWithContinuations(StreamNames.getSideGeneration(name), fork.stream());
      }
    }
    sendSeed(fork, chain, fork.createdAtMs());
    // The children's next tasks must find these attempts. The resolver's scan repeats a lost move.
    String predecessor = chain.get(chain.size() - 1);
    if (StreamNames.isGeneration(predecessor)) {
      Stream.of(predecessor, StreamNames.getSideGeneration(predecessor))
          .forEach(new AttemptMover(cluster)::moveHeldAttempts);
    }
  }

  private void seedDiscardedFork(Fork fork, List<String> chain) {
    chain.stream().filter(fork::isBaseStream).forEach(this::requireEnded);
    sendSeed(fork, chain, /* startedAtMs= */ 0);
    supersedeWithContinuations(fork.stream(), StreamNames.getOriginal(chain.get(chain.size() - 1)));
  }

  /** A stream that a data loss has ended keeps its continuation, so that is superseded instead. */
  private void supersedeWithContinuations(String stream, String successor) {
    String next = awaitResult(cluster.admin().supersedeStream(stream, successor)).next();
    requireEnded(stream);
    if (StreamNames.isContinuationOf(next, stream)) {
      supersedeWithContinuations(next, successor);
    }
  }

  /** A closed stream ends, and has all of its commits, once its prepared attempts are decided. */
  private void requireEnded(String name) {
    if (!hasEnded(name)) {
      cluster.listPreparedAttempts(name).forEach(attemptDecider);
      if (!hasEnded(name)) {
        throw new SeedPendingException("stream '" + name + "' still has a prepared attempt");
      }
    }
  }

  private boolean hasEnded(String name) {
    return cluster.findStoredStream(name).map(StreamInfo::hasEnded).orElse(true);
  }

  private void addSideGenerations(String name, List<StreamInfo> streams) {
    StreamInfo side = cluster.findStream(name).orElse(null);
    if (side == null || streams.stream().anyMatch(stream -> stream.name().equals(name))) {
      return;
    }
    streams.add(side);
    if (side.hasContinuation()) {
      addSideGenerations(requireNonNull(side.next()), streams);
    }
  }

  private void sendSeed(Fork fork, List<String> chain, long startedAtMs) {
    List<StreamInfo> baseStreams = new ArrayList<>();
    List<StreamInfo> laterStreams = new ArrayList<>();
    for (String name : chain) {
      cluster
          .findStoredStream(name)
          .ifPresent(fork.isBaseStream(name) ? baseStreams::add : laterStreams::add);
      if (StreamNames.isGeneration(name)) {
        addSideGenerations(StreamNames.getSideGeneration(name), laterStreams);
      }
    }
    Survivors.Selection selection =
        fork.survivors().selectOutput(cluster, baseStreams, laterStreams);
    List<SeedRange> ranges = new ArrayList<>();
    // A placeholder, which the supersede of a purged generation creates, has no reference.
    if (baseStreams.stream().allMatch(base -> base.nextOffset() == 0 && base.reference().isEmpty())
        && fork.survivors()
            .mayHaveLostSurvivors(cluster.describeName(fork.baseStream()).wasDeleted())) {
      // The range of an incarnation that does not exist ends the fork with data-lost.
      ranges.add(new SeedRange(fork.baseStream(), Command.IncarnationCommand.UNKNOWN, 0, 1));
    }
    // A seed reads only streams with its own plain name.
    Optional<SeedRange> copy = Optional.empty();
    if (!baseStreams.isEmpty() && !fork.earlierStreams().isEmpty()) {
      fork.earlierStreams().forEach(stream -> requireEnded(stream.name()));
      copy =
          new CommitCopier(cluster, StreamNames.getSideGeneration(fork.stream() + COPY_SUFFIX))
              .copyCommits(fork.earlierStreams(), fork.survivors()::isSurviving);
    }
    copy.ifPresent(ranges::add);
    ranges.addAll(selection.ranges());
    awaitResult(
        cluster
            .admin()
            .seedStream(
                new Command.Seed(
                    fork.stream(),
                    fork.baseStream(),
                    ranges,
                    selection.producerPrefixes(),
                    ContentKind.DEFAULT_CONTENT_TYPE,
                    fork.reference(),
                    StartTimes.clampStartTime(startedAtMs))));
    copy.ifPresent(
        range -> awaitResult(cluster.admin().deleteStream(range.stream(), range.incarnation())));
  }
}
