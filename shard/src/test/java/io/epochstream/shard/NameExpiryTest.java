package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which generations inherit the expiry that a create of their plain name has set. */
class NameExpiryTest {
  private static final String NAME = "chat";
  private static final String FIRST = StreamNames.pinGeneration(NAME, "run-1");
  private static final String SECOND = StreamNames.pinGeneration(NAME, "run-2");
  private static final String MESSAGE = StreamNames.pinGeneration(NAME, "message");
  private static final Expiry TTL = new Expiry(10_000, Expiry.UNSET);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @BeforeEach
  void writeFirstGeneration() {
    shard.execute(createStream(NAME, TTL));
    shard.execute(new TestAttempt(FIRST, 1, 1).writeAll("first"));
  }

  @Test
  void messageInheritsItUnlessItHasItsOwn() {
    Expiry own = new Expiry(20_000, Expiry.UNSET);
    shard.execute(createStream(MESSAGE, Expiry.NEVER), createStream(SECOND, own));

    assertThat(shard.describeStream(MESSAGE).expiry()).isEqualTo(TTL);
    assertThat(shard.describeStream(SECOND).expiry()).isEqualTo(own);
    assertThat(((Response.Written) shard.call(createStream(MESSAGE, Expiry.NEVER))).duplicate())
        .isTrue();
    assertThat(shard.getErrorCode(createStream(MESSAGE, own))).isEqualTo(ErrorCode.STREAM_CONFLICT);
  }

  @Test
  void sideGenerationInheritsIt() {
    String side = FIRST + "~side";
    shard.execute(new TestAttempt(side, 1, 1).writeAll("side"));

    assertThat(shard.describeStream(side).expiry()).isEqualTo(TTL);
  }

  @Test
  void createAfterTheExpiryOfAnUncachedAliasConfiguresTheNextGeneration() {
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    shard.runUntilIdle();
    shard.advanceClocks(TTL.ttlMs() + 1_000);

    assertThat(((Response.Written) shard.call(createStream(NAME, TTL))).duplicate()).isFalse();
    shard.execute(new TestAttempt(SECOND, 1, 1).writeAll("second"));

    assertThat(shard.describeStream(NAME).name()).isEqualTo(SECOND);
    assertThat(shard.describeStream(NAME).expiry()).isEqualTo(TTL);
  }

  @Test
  void workflowThatOutlivesItsStreamKeepsIt() {
    expireFirstGeneration();

    shard.execute(new TestAttempt(FIRST, 2, 1).writeAll("later"));

    assertThat(shard.describeStream(FIRST).expiry()).isEqualTo(TTL);
  }

  @Test
  void executionAfterTheNameHasExpiredDoesNotInheritIt() {
    expireFirstGeneration();

    shard.execute(new TestAttempt(SECOND, 1, 1).writeAll("second"));
    shard.execute(createStream(MESSAGE, Expiry.NEVER));

    assertThat(shard.describeStream(SECOND).expiry()).isEqualTo(Expiry.NEVER);
    assertThat(shard.describeStream(MESSAGE).expiry()).isEqualTo(Expiry.NEVER);
  }

  private void expireFirstGeneration() {
    shard.runFor(TTL.ttlMs() + 1_000);
    assertThat(shard.getErrorCode(new Query.Describe(FIRST))).isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  private static Command createStream(String stream, Expiry expiry) {
    return new Command.Create(stream, TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false);
  }
}
