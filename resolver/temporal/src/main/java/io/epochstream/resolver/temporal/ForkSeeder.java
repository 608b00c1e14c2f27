package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.Cluster.awaitResult;

import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Creates the generation of a reset or a retry. Thread-safe. Calls block.
 *
 * <p>The generations of an execution form one chain through {@code next}, in the order of their
 * forks. A fork supersedes the chain's last generation, which need not be that of its base run.
 * Because the first {@code next} of a stream is final, concurrent resolvers agree on the chain, and
 * any of them can finish a seed. A fork that is seeded after a later one joins the chain from the
 * side: it is superseded at once, and never becomes the alias.
 *
 * @param attemptDecider delivers the outcome of a prepared attempt, if it has one
 */
record ForkSeeder(Cluster cluster, Consumer<AttemptInfo> attemptDecider) {
  /**
   * One fork.
   *
   * @param stream the generation to create
   * @param baseStream the stream that the base run wrote to
   * @param forkTimes returns the time at which another generation of the execution began
   * @param successorSeeder seeds another generation of the execution that the chain already names
   */
  record Fork(
      String stream,
      String baseStream,
      String reference,
      long createdAtMs,
      Survivors survivors,
      ToLongFunction<String> forkTimes,
      Consumer<String> successorSeeder) {}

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
    String last = chain.get(chain.size() - 1);
    String side = StreamNames.getSideGeneration(last);
    // Only a seeded generation has discarded producers.
    if (StreamNames.isGeneration(last)) {
      awaitResult(cluster.admin().supersedeStream(side, fork.stream()));
      requireEnded(side);
    }
    chain.forEach(this::requireEnded);
    sendSeed(fork, chain, last, fork.createdAtMs());
  }

  private void seedDiscardedFork(Fork fork, List<String> chain) {
    requireEnded(fork.baseStream());
    sendSeed(fork, chain, /* predecessor= */ "", /* startedAtMs= */ 0);
    awaitResult(cluster.admin().supersedeStream(fork.stream(), chain.get(chain.size() - 1)));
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

  private void sendSeed(Fork fork, List<String> chain, String predecessor, long startedAtMs) {
    List<StreamInfo> baseStreams = new ArrayList<>();
    List<StreamInfo> laterStreams = new ArrayList<>();
    List<StreamInfo> streams = baseStreams;
    for (String name : chain) {
      StreamInfo stream = cluster.findStoredStream(name).orElse(null);
      if (stream != null) {
        streams.add(stream);
      }
      // After a loss of data, the same runs continue in the next generation.
      if (stream == null || !StreamInfo.REASON_DATA_LOST.equals(stream.endReason())) {
        streams = laterStreams;
      }
      if (StreamNames.isGeneration(name)) {
        cluster.findStream(StreamNames.getSideGeneration(name)).ifPresent(laterStreams::add);
      }
    }
    Survivors survivors = fork.survivors();
    awaitResult(
        cluster
            .admin()
            .seedStream(
                new Command.Seed(
                    fork.stream(),
                    predecessor,
                    // A fork of a deleted stream must not bring back its records from other copies.
                    baseStreams.isEmpty()
                        ? List.of()
                        : survivors.selectRanges(cluster, baseStreams, laterStreams),
                    survivors.listProducerPrefixes(),
                    ContentKind.DEFAULT_CONTENT_TYPE,
                    fork.reference(),
                    startedAtMs)));
  }
}
