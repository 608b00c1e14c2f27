package io.epochstream.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
  private final ResponseBudget budget = new ResponseBudget();

  @Test
  void largeResponsesAreRefusedWhileTheIoLoopLags() {
    Response large = new Response.StagedRecords(RecordBatch.of(List.of(new byte[4 << 20])));
    Response small = new Response.StagedRecords(RecordBatch.ofStrings("1"));
    for (int i = 0; i < 3; i++) {
      assertThat(budget.startHandOff(large)).isSameAs(large);
    }

    assertThat(budget.startHandOff(large)).isEqualTo(ResponseSize.BUFFERS_FULL);
    assertThat(budget.startHandOff(small)).isSameAs(small);
    budget.finishHandOff(large);
    assertThat(budget.startHandOff(large)).isSameAs(large);
  }

  @Test
  void connectionWithTheOldestBacklogIsClosedAtTheLimit() {
    budget.setLimitBytes(250);
    List<FakeConnection> connections = Stream.generate(FakeConnection::new).limit(4).toList();
    addBacklog(connections.get(0));
    addBacklog(connections.get(1));
    connections.get(0).pendingBytes = 0;
    addBacklog(connections.get(2));
    assertThat(connections).noneMatch(connection -> connection.closed);
    assertThat(connections)
        .map(budget::acceptsLargeResponse)
        .containsExactly(true, false, false, true);

    addBacklog(connections.get(3));

    assertThat(connections)
        .map(connection -> connection.closed)
        .containsExactly(false, true, false, false);
  }

  private void addBacklog(FakeConnection connection) {
    connection.pendingBytes = 100;
    budget.recordBacklog(connection, /* previousBytes= */ 0);
  }

  private static final class FakeConnection implements Connection {
    long pendingBytes;
    boolean closed;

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
      return pendingBytes;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
