package io.epochstream.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.epochstream.protocol.Feature;
import io.epochstream.replication.load.CpuTimes;
import io.epochstream.replication.peer.RollbackDetector.FrameCounts;
import io.epochstream.runtime.Connection;
import io.epochstream.testsupport.ManualLoop;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopWatchdogTest {
  private final ManualLoop loop = new ManualLoop();
  private final long startNanos = loop.nanoTime();
  private long lastHeartbeatMs;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "waits for a CPU that other processes have, 0.2, 0.9, 250",
    "waits for a CPU that its own process has, 2, 0.9, 1000",
    "is blocked, 0, 0, 1000"
  })
  void heartbeatsEndEarlyOnlyForAStarvedLoop(
      String state, double cpuCount, double runQueueShare, long expectedMs) {
    Connection connection =
        Reflection.newProxy(Connection.class, (proxy, method, arguments) -> Unpooled.buffer());
    LoopWatchdog watchdog =
        new LoopWatchdog(
            loop,
            (address, service, handler) -> connection,
            () -> createTimes(cpuCount, runQueueShare),
            this::createHeartbeat);
    watchdog.setPeerAddresses(Map.of(2, HostAndPort.fromParts("peer", 1)));

    for (int ms = 0; ms < 2000; ms++) {
      loop.advanceTime(Duration.ofMillis(1));
    }

    assertThat(lastHeartbeatMs).as(state).isBetween(expectedMs - 50, expectedMs + 50);
  }

  private CpuTimes createTimes(double cpuCount, double runQueueShare) {
    long nanos = loop.nanoTime() - startNanos;
    return new CpuTimes(nanos, (long) (cpuCount * nanos), (long) (runQueueShare * nanos));
  }

  private Handshake createHeartbeat(int peerId) {
    lastHeartbeatMs = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos);
    return new Handshake(
        "cluster",
        1,
        peerId,
        1,
        Handshake.WATCHDOG_SEQUENCE,
        Feature.SUPPORTED_LEVELS,
        FrameCounts.ZERO);
  }
}
