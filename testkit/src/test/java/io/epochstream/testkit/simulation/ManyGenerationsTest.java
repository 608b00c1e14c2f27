package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.StreamNames;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.shard.state.ShardCounters;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sweep resumes within a name whose generations fill several pages. */
class ManyGenerationsTest {
  @Test
  void sweepOffloadsEveryGenerationAndKeepsTheRows() {
    try (TieringFixture fixture =
        new TieringFixture(BackupSettings.DEFAULTS, TieringFixture.OFFLOAD_AFTER)) {
      List<String> streams =
          IntStream.range(0, 2_200)
              .mapToObj(index -> StreamNames.pinGeneration("channel", "message-" + index))
              .toList();
      streams.forEach(stream -> fixture.createStream(stream, 10, /* close= */ true));

      fixture.cluster.runFor(TieringFixture.OFFLOAD_TIME.multipliedBy(3));

      assertThat(fixture.sumCounter(ShardCounters.Counter.ARCHIVED_NAMES)).isZero();
      // The records alone have 4.4 MB.
      assertThat(fixture.measureStoreBytes()).isLessThan(1_000_000);
      streams.forEach(stream -> fixture.assertRecords(stream, 0));
    }
  }
}
