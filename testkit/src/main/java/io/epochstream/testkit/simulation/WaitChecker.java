package io.epochstream.testkit.simulation;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Fails a run in which a request or a tail waits for longer than a limit, although its shard has
 * had a {@linkplain QuorumObserver reachable quorum} throughout. It draws no random numbers.
 */
final class WaitChecker {
  private static final long SAMPLE_INTERVAL_NANOS = 10_000_000;

  private final SimulatedCluster cluster;
  private final QuorumObserver quorums;
  private final Set<Wait> waits = new LinkedHashSet<>();

  private static final class Wait {
    final SimulatedProcess process;
    final long hash;
    final Object subject;

    /** The time for which the quorum has been reachable without interruption. */
    long countedNanos;

    Wait(SimulatedProcess process, long hash, Object subject) {
      this.process = process;
      this.hash = hash;
      this.subject = subject;
    }
  }

  WaitChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    quorums = new QuorumObserver(cluster);
  }

  /**
   * Records that {@code process} waits for the shard of {@code hash}, until it cancels the result.
   */
  Cancellable startWait(SimulatedProcess process, long hash, Object subject) {
    Wait wait = new Wait(process, hash, subject);
    waits.add(wait);
    return () -> waits.remove(wait);
  }

  /** Checks all waits from now on. */
  void enforceLimit(Duration limit) {
    cluster.scheduler.schedule(SAMPLE_INTERVAL_NANOS, () -> enforceLimit(limit));
    waits.removeIf(wait -> !wait.process.isAlive());
    Table<Integer, String, Boolean> reachability = HashBasedTable.create();
    for (Wait wait : waits) {
      ShardDescriptor shard = quorums.findShard(wait.hash);
      boolean counts =
          wait.process.isHealthy()
              && reachability
                  .row(shard.id())
                  .computeIfAbsent(
                      wait.process.getHost(), host -> quorums.hasReachableQuorum(shard, host));
      wait.countedNanos = counts ? wait.countedNanos + SAMPLE_INTERVAL_NANOS : 0;
      if (wait.countedNanos > limit.toNanos()) {
        throw new IllegalStateException(
            "violation: %s has waited over %d ms for %s, although shard %d had a reachable quorum"
                .formatted(wait.process.getHost(), limit.toMillis(), wait.subject, shard.id()));
      }
    }
  }
}
