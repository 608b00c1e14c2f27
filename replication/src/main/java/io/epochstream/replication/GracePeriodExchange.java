package io.epochstream.replication;

import io.epochstream.replication.PeerMessage.GracePeriodReport;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spreads the TTL grace period that an overloaded node requires. Peers forward it, because a node
 * also serves the readers of leaders with which it shares no group. Owned by the shard loop.
 */
final class GracePeriodExchange {
  /** Ends the echo of a report, whose end moves by the latency of each hop. */
  private static final int MAX_HOP_COUNT = 6;

  /** A report is forwarded only if it ends this much later than all that this node has sent. */
  private static final long MIN_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoClock;
  private final Consumer<PeerMessage> broadcaster;
  private LongSupplier source = () -> 0;
  private LongConsumer listener = durationMs -> {};
  private BooleanSupplier requiresFastHeartbeats = () -> false;
  private long sentEndNanos;
  private long nextReportNanos;

  GracePeriodExchange(LongSupplier nanoClock, Consumer<PeerMessage> broadcaster) {
    this.nanoClock = nanoClock;
    this.broadcaster = broadcaster;
    sentEndNanos = nanoClock.getAsLong();
    nextReportNanos = sentEndNanos;
  }

  void setListener(LongConsumer listener) {
    this.listener = listener;
  }

  void setSource(LongSupplier source) {
    this.source = source;
  }

  void setFastHeartbeatCondition(BooleanSupplier condition) {
    requiresFastHeartbeats = condition;
  }

  /** Repeats the local duration while it is positive, so that new sessions get it too. */
  void runTick() {
    int durationMs = Math.toIntExact(source.getAsLong());
    if ((durationMs > 0 || requiresFastHeartbeats.getAsBoolean())
        && nanoClock.getAsLong() - nextReportNanos >= 0) {
      nextReportNanos = nanoClock.getAsLong() + REPORT_INTERVAL_NANOS;
      // Any message requires a fast heartbeat. A report of 0 does nothing else, so none forwards
      // it.
      sendReport(new GracePeriodReport(durationMs, durationMs > 0 ? 1 : MAX_HOP_COUNT));
    }
  }

  void handleReport(GracePeriodReport report) {
    listener.accept(report.durationMs());
    if (report.hopCount() < MAX_HOP_COUNT && computeExtensionNanos(report) >= MIN_EXTENSION_NANOS) {
      sendReport(new GracePeriodReport(report.durationMs(), report.hopCount() + 1));
    }
  }

  private void sendReport(GracePeriodReport report) {
    sentEndNanos += Math.max(0, computeExtensionNanos(report));
    broadcaster.accept(report);
  }

  private long computeExtensionNanos(GracePeriodReport report) {
    return nanoClock.getAsLong()
        + TimeUnit.MILLISECONDS.toNanos(report.durationMs())
        - sentEndNanos;
  }
}
