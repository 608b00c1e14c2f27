package io.epochstream.runtime.netty;

import static io.epochstream.runtime.netty.ConnectionBudget.getAccount;
import static io.epochstream.runtime.netty.ProtocolDetector.TLS_HANDSHAKE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Tests the pauses of a port whose pool holds 100 TLS handshakes. */
class AcceptThrottleTest {
  private static final int POOL_BYTES =
      100 * (ConnectionBudget.GRANULARITY_BYTES + TLS_HANDSHAKE_BYTES);
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private long nowNanos;
  private final ConnectionBudget budget =
      new ConnectionBudget(POOL_BYTES, POOL_BYTES, TLS_HANDSHAKE_BYTES, () -> nowNanos);
  private final EmbeddedChannel port = new EmbeddedChannel();
  private final Queue<EmbeddedChannel> handshakes = new ArrayDeque<>();
  private int backlogCount;

  @Test
  void burstAboveThePoolLosesNoConnection() {
    acceptConnections(1000);

    for (int index = 0; index < 1000; index++) {
      advanceTime(STEP_NANOS);
      var account = getAccount(handshakes.remove());
      account.releaseBytes(TLS_HANDSHAKE_BYTES);
      assertThat(account.trySetAuthenticated(true)).as("connection %d", index).isTrue();
    }
  }

  @Test
  void silentConnectionsCauseOnePausePerCooldown() {
    acceptConnections(300);
    assertThat(backlogCount).isPositive();

    advanceTime(AcceptThrottle.MAX_PAUSE_NANOS);
    assertThat(backlogCount).isZero();
    advanceTime(AcceptThrottle.COOLDOWN_NANOS - 1);
    acceptConnections(300);
    assertThat(backlogCount).isZero();
    handshakes.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(handshakes).filteredOn(EmbeddedChannel::isOpen).hasSize(100);

    advanceTime(1);
    acceptConnections(300);
    assertThat(backlogCount).isPositive();
  }

  @Test
  void connectionsThatCloseWithoutATokenDoNotExtendThePause() {
    acceptConnections(1000);

    while (nowNanos < AcceptThrottle.MAX_PAUSE_NANOS) {
      handshakes.remove().close();
      acceptConnections(1);
      advanceTime(STEP_NANOS);
    }
    advanceTime(10 * STEP_NANOS);

    assertThat(backlogCount).isZero();
  }

  @Test
  void idleConnectionsCauseNoPause() {
    acceptConnections(80);
    advanceTime(AcceptThrottle.MAX_HANDSHAKE_NANOS);

    acceptConnections(80);

    assertThat(backlogCount).isZero();
  }

  @Test
  void rejectedConnectionsCauseNoPause() {
    acceptConnections(80);
    for (EmbeddedChannel channel : handshakes) {
      getAccount(channel).releaseBytes(TLS_HANDSHAKE_BYTES);
      assertThat(getAccount(channel).trySetAuthenticated(false)).isTrue();
    }

    acceptConnections(10);

    assertThat(backlogCount).isZero();
  }

  /** A plaintext write would wait in the backlog, and apply after its caller's timeout. */
  @Test
  void plaintextPortDoesNotPause() {
    var plaintextBudget = new ConnectionBudget(POOL_BYTES, POOL_BYTES, () -> nowNanos);

    for (int index = 0; index < POOL_BYTES / ConnectionBudget.GRANULARITY_BYTES; index++) {
      plaintextBudget.addChannel(
          new EmbeddedChannel(port, DefaultChannelId.newInstance(), true, false));
    }

    assertThat(port.config().isAutoRead()).isTrue();
  }

  /** Adds {@code connectionCount} to the backlog, and accepts from it until the port pauses. */
  private void acceptConnections(int connectionCount) {
    backlogCount += connectionCount;
    for (; backlogCount > 0 && port.config().isAutoRead(); backlogCount--) {
      var channel = new EmbeddedChannel(port, DefaultChannelId.newInstance(), true, false);
      budget.addChannel(channel);
      assertThat(getAccount(channel).tryAddBytes(TLS_HANDSHAKE_BYTES)).isTrue();
      handshakes.add(channel);
    }
  }

  private void advanceTime(long durationNanos) {
    nowNanos += durationNanos;
    port.advanceTimeBy(durationNanos, TimeUnit.NANOSECONDS);
    port.runScheduledPendingTasks();
    acceptConnections(0);
  }
}
