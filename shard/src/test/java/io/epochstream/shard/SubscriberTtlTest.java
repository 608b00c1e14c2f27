package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardService;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriberTtlTest {
  private static final int TTL_MS = 10_000;
  private static final Command CREATE =
      new Command.Create(
          "chat",
          "text/plain",
          new Expiry(TTL_MS, Expiry.UNSET),
          RecordBatch.ofStrings("a"),
          false);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @Test
  void liveReadPrecedesTheNextDelete() {
    shard.execute(CREATE);
    long incarnation = shard.describeStream("chat").incarnation();
    List<Response> responses = new ArrayList<>();
    ShardService leader = shard.getLeader().replica;
    leader.submit(new Command.Delete("chat", 0), response -> {});
    leader.submit(new Query.Read("chat", incarnation, 0, 100, /* live= */ true), responses::add);
    shard.runFor(100);

    assertThat(responses).singleElement().isInstanceOf(Response.Records.class);
  }
}
