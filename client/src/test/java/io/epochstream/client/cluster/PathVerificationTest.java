package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client tests its idle connection to node 2, which becomes the leader. */
class PathVerificationTest {
  private final ScriptedShard shard = new ScriptedShard(ChannelOptions.DEFAULT);

  @BeforeEach
  void connectToAllNodes() {
    shard.sendRequests(OPEN);
    shard.runMillis(600);
  }

  @Test
  void announcementReplacesThePing() {
    ScriptedNode successor = shard.nodes.get(2);
    shard.electLeader(2);
    shard.runMillis(100);
    successor.client.onFrame(Unpooled.EMPTY_BUFFER);
    shard.runMillis(400);

    assertThat(successor.pingCount).isZero();
    assertThat(successor.client.isClosed()).isFalse();
  }

  @Test
  void silentConnectionIsPingedAndThenReplaced() {
    ScriptedNode successor = shard.nodes.get(2);
    shard.electLeader(2);
    shard.runMillis(200);
    assertThat(successor.pingCount).isOne();
    assertThat(successor.client.isClosed()).isFalse();

    shard.runMillis(100);
    assertThat(successor.client.isClosed()).isTrue();
  }

  @Test
  void announcementDoesNotSufficeWithAnUnansweredMessage() {
    ScriptedNode successor = shard.nodes.get(2);
    successor.client.sendPing();
    shard.electLeader(2);
    successor.client.onFrame(Unpooled.EMPTY_BUFFER);
    shard.runMillis(150);

    assertThat(successor.client.isClosed()).isTrue();
  }
}
