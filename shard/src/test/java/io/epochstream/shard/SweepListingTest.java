package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SweepListingTest {
  private static final int STREAM_COUNT = 2_000;
  private static final long MIN_IDLE_MS = 60_000;

  @Test
  void pageScansRowsInProportionToItsLimitAndThePassMissesNoStream() {
    TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    shard.execute(new TestAttempt("idle", 1, 1).writeAll("record"));
    shard.runFor(MIN_IDLE_MS);
    shard.execute(
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(index -> new TestAttempt("busy/" + index, 1, 1).open(shard.nowMs, 0))
            .toList());
    shard.writeCheckpoints();

    List<String> names = new ArrayList<>();
    int pageCount = 0;
    for (ScanCursor cursor = new ScanCursor(0, ""); cursor != null; pageCount++) {
      var page =
          (Response.StreamPage)
              shard.call(new Query.ListStreams(cursor, "", false, MIN_IDLE_MS, /* limit= */ 4));
      page.streams().forEach(stream -> names.add(stream.name()));
      cursor = page.next();
    }

    assertThat(names).containsExactly("idle");
    assertThat(pageCount).isEqualTo(STREAM_COUNT / (4 * 64) + 1);
  }
}
