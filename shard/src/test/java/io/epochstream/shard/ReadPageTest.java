package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadPageTest {
  /** The stock Durable Streams client reads only one page with {@code live: false}. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300, 550, 800})
  void smallCommitsInMemoryFillOnePage(int commitCount) {
    TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    List<Command> commands = new ArrayList<>();
    for (int task = 0; task < commitCount; task++) {
      commands.addAll(new TestAttempt("stream", task, 1).writeAll("r"));
    }
    shard.execute(commands);

    var page = (Response.Records) shard.call(new Query.Read("stream", 0, 0, 1 << 20));

    assertThat(page.ranges().size()).isEqualTo(commitCount);
  }
}
