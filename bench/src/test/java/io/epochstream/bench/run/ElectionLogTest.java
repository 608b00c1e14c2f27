package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.bench.backend.Deployment.ShardLeader;
import io.epochstream.bench.report.RunSamples.Election;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionLogTest {
  private final ElectionLog log = new ElectionLog();

  @Test
  void newShardsStaleReplicasAndRepeatedTermsAreNoElections() {
    ShardLeader elected = new ShardLeader(1, 6, 3);
    log.addReading(0, List.of(new ShardLeader(1, 4, 1), new ShardLeader(1, 5, 2)));
    log.addReading(1, List.of(new ShardLeader(1, 4, 1), new ShardLeader(2, 9, 1)));
    log.addReading(2, List.of(elected, elected, new ShardLeader(1, 5, 2)));
    assertThat(log.getElections()).containsExactly(new Election(2, elected, false));
  }

  @Test
  void serverEventExplainsElectionsUntilItsRecoveryEnds() {
    log.addReading(0, List.of(new ShardLeader(1, 1, 1)));
    log.addReading(5, List.of(new ShardLeader(1, 2, 2)));
    log.onServerEventStarted();
    log.addReading(50, List.of(new ShardLeader(1, 3, 1)));
    log.onServerEventEnded(60);
    log.addReading(89, List.of(new ShardLeader(1, 4, 2)));
    log.addReading(91, List.of(new ShardLeader(1, 5, 1)));
    assertThat(log.getElections())
        .extracting(Election::explained)
        .containsExactly(false, true, true, false);
  }
}
