package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.shard.state.ReplicaSettings;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptListingTest {
  private static final int PRODUCER_COUNT = 1_000;
  private static final long MAX_ALLOCATED_BYTES_PER_ATTEMPT = 20_000;

  /** Allocation measures the work, because it does not depend on the machine's load. */
  @Test
  void workIsLinearInTheProducersOfOneStream() {
    TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    shard.execute(
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(index -> new AttemptId("stream", "child/" + index, new Epoch(1, 1, 1), "w"))
            .map(id -> new Command.Open(id, TestShard.START_MS, List.of(), 0, "text/plain", ""))
            .toList());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<AttemptId> attempts = shard.listAttempts(0, PRODUCER_COUNT);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(attempts).hasSize(PRODUCER_COUNT);
    assertThat(allocatedBytes / PRODUCER_COUNT).isLessThan(MAX_ALLOCATED_BYTES_PER_ATTEMPT);
  }
}
