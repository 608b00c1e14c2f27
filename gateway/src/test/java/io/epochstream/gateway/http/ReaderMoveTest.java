package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.http.sse.MovePlan;
import io.epochstream.gateway.http.sse.ReaderMover;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReaderMoveTest extends HttpConnectionFixture {
  private record FixedPlan(@Nullable String url, boolean renewsOldConnections) implements MovePlan {
    @Override
    public boolean hasTargets() {
      return url != null;
    }

    @Override
    public @Nullable String claimTarget(long streamHash) {
      return url;
    }
  }

  @Test
  void movableReaderGetsItsTargetAndPositionAndLosesItsSocket() {
    openTail("&movable=true");
    assertThat(gateway.getTailCount()).isEqualTo(1);

    gateway.moveReaders(new FixedPlan("http://db2:4437", false));

    assertThat(readText())
        .contains("event: move\ndata: {\"stream\":\"s\",\"url\":\"http://db2:4437\"}\nid: ")
        .endsWith("0\r\n\r\n");
    assertThat(socket.isOpen()).isFalse();
    assertThat(gateway.getTailCount()).isZero();
    assertThat(cluster.subscribers).isEmpty();
  }

  @Test
  void otherReadersNeverMove() {
    openTail();

    gateway.moveReaders(new FixedPlan("http://db2:4437", true));

    assertThat(readText()).isEmpty();
  }

  @Test
  void oldConnectionIsRenewedOnlyIfThePlanSaysSo() {
    openTail("&movable=true");
    gateway.moveReaders(new FixedPlan(null, true));
    advancePolls(50);
    cluster.advanceTime(Duration.ofNanos(ReaderMover.RENEWAL_AGE_NANOS));
    gateway.moveReaders(new FixedPlan(null, false));
    assertThat(readText()).doesNotContain("event: move");

    gateway.moveReaders(new FixedPlan(null, true));

    assertThat(readText()).contains("event: move", "\"url\":null");
    assertThat(socket.isOpen()).isFalse();
  }
}
