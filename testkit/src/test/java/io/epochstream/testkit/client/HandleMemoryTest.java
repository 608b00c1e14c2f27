package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.wire.ClientMessageEncoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

/** Checks what a connection's account holds for attempt handles. */
class HandleMemoryTest implements Connection {
  private static final int ATTEMPT_COUNT = 100;

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedCluster.FakeNode node = cluster.nodes.get(0);
  private final ConnectionHandler session =
      new SessionGroup(
              node.process.createLoop(),
              node.process.createLoop(),
              node,
              Limits.DEFAULT,
              new CpuPressure(0))
          .acceptConnection(this);
  private final ClientMessageEncoder encoder =
      new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
  private long accountBytes;
  private long nextRequestId;

  @Test
  void finishedAttemptsReleaseTheirHandles() {
    encoder.writeHello(new Hello("", 0));
    runConcurrentAttempts("a");
    long firstRoundBytes = accountBytes;
    runConcurrentAttempts("b");
    assertThat(cluster.getRequests(Command.Commit.class)).hasSize(2 * ATTEMPT_COUNT);
    assertThat(accountBytes).as("later attempts reuse the handles").isEqualTo(firstRoundBytes);

    encoder.resetIdleHandles(/* nowNanos= */ 0);
    encoder.flush();
    assertThat(accountBytes).isLessThan(4 << 10);

    runConcurrentAttempts("c");
    assertThat(cluster.getRequests(Command.Commit.class))
        .hasSize(3 * ATTEMPT_COUNT)
        .doesNotHaveDuplicates();
    assertThat(accountBytes).isEqualTo(firstRoundBytes);
  }

  private void runConcurrentAttempts(String writer) {
    for (boolean commits : new boolean[] {false, true}) {
      for (int index = 0; index < ATTEMPT_COUNT; index++) {
        AttemptId attempt = new AttemptId("s", "p" + index, new Epoch(0, 1, 1), writer);
        Command command =
            commits
                ? new Command.Commit(attempt)
                : new Command.Append(attempt, 0, RecordBatch.ofStrings("1"));
        encoder.writeRequest(
            nextRequestId++, command, 0, WireProtocol.NO_PREDECESSOR, RequestOptions.DIRECT);
      }
      encoder.flush();
      cluster.runForMillis(100);
    }
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return byteCount -> {
      accountBytes += byteCount;
      return true;
    };
  }

  @Override
  public ByteBuf allocateFrame() {
    return Unpooled.buffer();
  }

  @Override
  public void send(ByteBuf frame) {
    frame.release();
  }

  @Override
  public long getPendingBytes() {
    return 0;
  }

  @Override
  public void close() {
    throw new AssertionError("the session closed the connection");
  }
}
