package io.epochstream.bench.run;

import io.epochstream.bench.backend.Deployment.ShardLeader;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.RunSamples.Election;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Detects elections from the terms that the servers report. A server event explains those during it
 * and during its recovery time. Times count from the start of the measured period. Thread-safe.
 */
final class ElectionLog {
  private final Map<Integer, Long> termsByShardId = new HashMap<>();
  private final List<Election> elections = new ArrayList<>();
  private int runningEventCount;
  private double recoveryEndSeconds = Double.NEGATIVE_INFINITY;

  synchronized void onServerEventStarted() {
    runningEventCount++;
  }

  synchronized void onServerEventEnded(double atSeconds) {
    runningEventCount--;
    recoveryEndSeconds = Math.max(recoveryEndSeconds, atSeconds + Timeline.RECOVERY_SECONDS);
  }

  /** Records each new term in {@code leaders}, unless this is the first reading of its shard. */
  synchronized void addReading(double atSeconds, List<ShardLeader> leaders) {
    boolean explained = runningEventCount > 0 || atSeconds < recoveryEndSeconds;
    Set<Integer> knownShardIds = Set.copyOf(termsByShardId.keySet());
    for (ShardLeader leader :
        leaders.stream().sorted(Comparator.comparingLong(ShardLeader::term)).toList()) {
      if (leader.term() > termsByShardId.getOrDefault(leader.shardId(), -1L)) {
        termsByShardId.put(leader.shardId(), leader.term());
        if (knownShardIds.contains(leader.shardId())) {
          elections.add(new Election(atSeconds, leader, explained));
        }
      }
    }
  }

  synchronized List<Election> getElections() {
    return List.copyOf(elections);
  }
}
