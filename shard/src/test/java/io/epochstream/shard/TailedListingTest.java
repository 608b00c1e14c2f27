package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochstream.protocol.Query.ListTailed;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.shard.state.ReplicaSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailedListingTest {
  private static final int STREAM_COUNT = 10_000;
  private static final long MAX_ALLOCATED_BYTES_PER_STREAM = 3_000;

  private final TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);

  /** Allocation measures the work, because it does not depend on the machine's load. */
  @Test
  void workOfAPassIsLinearInTheTailedStreams() {
    List<String> names = IntStream.range(0, STREAM_COUNT).mapToObj(index -> "s" + index).toList();
    shard.execute(names.stream().map(name -> new TestAttempt(name, 1, 1).open()).toList());
    names.forEach(name -> new RecordingSubscriber(shard, name, false));
    shard.runUntilIdle();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<String> listed = listStreams(ListTailed.Kind.OPEN_STREAMS, 0);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(listed.stream().sorted().toList()).isEqualTo(names.stream().sorted().toList());
    assertThat(allocatedBytes / STREAM_COUNT).isLessThan(MAX_ALLOCATED_BYTES_PER_STREAM);
  }

  @Test
  void absentStreamIsListedUntilItIsCreatedOrItsLastReaderLeaves() {
    new RecordingSubscriber(shard, "created", false);
    var first = new RecordingSubscriber(shard, "absent", false);
    var second = new RecordingSubscriber(shard, "absent", false);
    shard.runFor(1_000);
    assertThat(listStreams(ListTailed.Kind.ABSENT_STREAMS, 2_000)).isEmpty();
    assertThat(listStreams(ListTailed.Kind.ABSENT_STREAMS, 500))
        .containsExactlyInAnyOrder("created", "absent");

    shard.execute(new TestAttempt("created", 1, 1).open());
    second.subscription.cancel();
    assertThat(listStreams(ListTailed.Kind.ABSENT_STREAMS, 0)).containsExactly("absent");

    first.subscription.cancel();
    assertThat(listStreams(ListTailed.Kind.ABSENT_STREAMS, 0)).isEmpty();
  }

  private List<String> listStreams(ListTailed.Kind kind, long minIdleMs) {
    List<String> names = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      var page = (Response.StreamPage) shard.call(new ListTailed(cursor, kind, minIdleMs, 10));
      page.streams().forEach(stream -> names.add(stream.name()));
      cursor = page.next();
    }
    return names;
  }
}
