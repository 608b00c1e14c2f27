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

  /** Below {@link #REPORT_INTERVAL_NANOS}, so that jitter drops no probe of a single origin. */
  private static final long MIN_FORWARD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

  private final LongSupplier nanoClock;
  private final Consumer<PeerMessage> broadcaster;
  private LongSupplier source = () -> 0;
  private LongConsumer listener = durationMs -> {};
  private BooleanSupplier requiresFastHeartbeats = () -> false;
  private long sentEndNanos;
  private long nextReportNanos;

  // The last sent probe: a report of 0 ms, which like any message requires a fast heartbeat.
  private long lastProbeNanos;
  private int lastProbeHopCount;

  GracePeriodExchange(LongSupplier nanoClock, Consumer<PeerMessage> broadcaster) {
    this.nanoClock = nanoClock;
    this.broadcaster = broadcaster;
    sentEndNanos = nanoClock.getAsLong();
    nextReportNanos = sentEndNanos;
    lastProbeNanos = sentEndNanos - REPORT_INTERVAL_NANOS;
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
    if (durationMs > 0 && nanoClock.getAsLong() - nextReportNanos >= 0) {
      nextReportNanos = nanoClock.getAsLong() + REPORT_INTERVAL_NANOS;
      sendReport(new GracePeriodReport(durationMs, 1));
    }
    if (requiresFastHeartbeats.getAsBoolean()) {
      sendProbeIfDue(1, REPORT_INTERVAL_NANOS);
    }
  }

  void handleReport(GracePeriodReport report) {
    listener.accept(report.durationMs());
    if (report.hopCount() >= MAX_HOP_COUNT) {
      return;
    }
    if (report.durationMs() == 0) {
      sendProbeIfDue(report.hopCount() + 1, MIN_FORWARD_INTERVAL_NANOS);
    } else if (computeExtensionNanos(report) >= MIN_EXTENSION_NANOS) {
      sendReport(new GracePeriodReport(report.durationMs(), report.hopCount() + 1));
    }
  }

  /** A lower {@code hopCount} reaches more nodes, so {@code intervalNanos} does not limit it. */
  private void sendProbeIfDue(int hopCount, long intervalNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - lastProbeNanos >= intervalNanos || hopCount < lastProbeHopCount) {
      lastProbeNanos = nowNanos;
      lastProbeHopCount = hopCount;
      broadcaster.accept(new GracePeriodReport(0, hopCount));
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
