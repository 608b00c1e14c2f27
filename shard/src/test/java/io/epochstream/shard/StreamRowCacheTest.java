package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamRowCacheTest {
  private static final int ACTIVE_STREAM_COUNT = 100;

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @BeforeEach
  void openActiveStreams() {
    shard.execute(
        IntStream.range(0, ACTIVE_STREAM_COUNT)
            .mapToObj(index -> new TestAttempt("active" + index, 1, 1).open())
            .toList());
  }

  @Test
  void evictedStreamReturnsWithItsFencesWithoutARead() {
    shard.execute(new TestAttempt("chat", 1, 1).writeAll("1"));
    List<Long> loadCounts = getLoadCounts();

    for (int task = 2; task <= 3; task++) {
      evictIdleStreams();
      assertThat(shard.getErrorCode(new TestAttempt("chat", task - 1, 2).open()))
          .isEqualTo(ErrorCode.FENCED);
      shard.execute(new TestAttempt("chat", task, 1).writeAll(Integer.toString(task)));
    }

    assertThat(getLoadCounts()).isEqualTo(loadCounts);
    assertThat(shard.readStream("chat", 100)).containsExactly("1", "2", "3");
  }

  @Test
  void childProducerOfAReturnedStreamIsReadFromTheStore() {
    shard.execute(new TestAttempt("chat", "child", 1, 1).writeAll("record"));
    evictIdleStreams();

    assertThat(shard.getErrorCode(new TestAttempt("chat", "child", 1, 2).open()))
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void streamsWithEqualHashesKeepTheirOwnRows() {
    List<String> names = findCollidingNames();
    for (int task = 1; task <= 2; task++) {
      for (String name : names) {
        shard.execute(new TestAttempt(name, task, 1).writeAll(name + task));
        evictIdleStreams();
      }
    }

    for (String name : names) {
      assertThat(shard.readStream(name, 100)).containsExactly(name + 1, name + 2);
    }
  }

  private void evictIdleStreams() {
    shard.writeCheckpoints();
    shard.runFor(60_000);
    assertThat(shard.nodes)
        .allMatch(node -> node.replica.getCachedStreamCount() == ACTIVE_STREAM_COUNT);
  }

  private List<Long> getLoadCounts() {
    return shard.nodes.stream().map(node -> node.getCount(Counter.ROW_LOADS)).toList();
  }

  private static List<String> findCollidingNames() {
    Map<Long, String> namesByHash = new HashMap<>();
    for (int index = 0; ; index++) {
      String name = "stream/" + index;
      String earlierName = namesByHash.put(StreamHash.hashName(name), name);
      if (earlierName != null) {
        return List.of(earlierName, name);
      }
    }
  }
}
