package io.epochstream.replication.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.epochstream.replication.load.LoopDelayProbe;
import io.epochstream.replication.load.StarvationDetector;
import io.epochstream.replication.peer.PeerLatency.Series;
import io.epochstream.replication.peer.PeerMessage.DelayReport;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is <em>slow</em>, from the latencies that its peers measure. The cause
 * does not matter: it can be the CPU, the network or the disk.
 *
 * <p>Each node compares every peer with the median of its other peers, and tells a peer that stands
 * out. Its own delays are part of all its samples, so neither a slow node nor a cluster that is
 * slow everywhere suspects anyone. A node is slow while two peers suspect it, which one bad link
 * cannot cause.
 *
 * <p>That takes four intervals, because a single stall must move nothing. Scheduler statistics show
 * sooner that a delay will last, so a node is also slow while it is {@linkplain
 * StarvationDetector#isBacklogged backlogged} and most of its peers have no contention for their
 * CPUs. See journal/slow-nodes.md. Owned by the shard loop.
 */
public final class SlowNodeDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** Gives 200 ms by default. */
  private static final int INTERVALS_PER_WINDOW = 15;

  private static final int REPORT_LIFETIME_INTERVALS = 5;

  // A peer is late in an interval if it exceeds the reference by this margin and this factor.
  private static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(40);
  private static final int MIN_EXCESS_FACTOR = 2;

  // A suspicion starts with four late intervals of six, and ends with two prompt ones in a row.
  private static final int HISTORY_MASK = 0b111111;
  private static final int START_LATE_COUNT = 4;
  private static final int END_MASK = 0b11;

  private static final int MIN_SUSPECTING_PEERS = 2;
  private static final long MIN_REPORTED_LOOP_DELAY_MS = 5;
  private static final long MIN_REPORTED_STALL_MS = 20;

  private record ReceivedReport(DelayReport report, long nanos) {}

  private record Suspicion(int lateIntervalBits, boolean active) {
    static final Suspicion NONE = new Suspicion(0, false);

    boolean isLate() {
      return active && (lateIntervalBits & 1) != 0;
    }

    Suspicion addInterval(boolean late) {
      int bits = (lateIntervalBits << 1 | (late ? 1 : 0)) & HISTORY_MASK;
      return new Suspicion(
          bits, active ? (bits & END_MASK) != 0 : Integer.bitCount(bits) >= START_LATE_COUNT);
    }
  }

  private final EventLoop loop;
  private final PeerTransport transport;
  private final StarvationDetector starvation;
  private final List<LoopDelayProbe> clientLoopProbes = new ArrayList<>();
  private final Map<Integer, ReceivedReport> reportsByPeer = new HashMap<>();
  private final Map<Integer, Suspicion> suspicionsByPeer = new HashMap<>();
  private final long intervalNanos;
  private Runnable slowdownListener = () -> {};
  private long intervalStartNanos;
  private int loopDelayMs;
  private boolean slow;

  public SlowNodeDetector(
      EventLoop loop,
      PeerTransport transport,
      StarvationDetector starvation,
      Duration balanceWindow) {
    intervalNanos =
        Math.max(balanceWindow.toNanos() / INTERVALS_PER_WINDOW, 2 * PeerLink.HEARTBEAT_NANOS);
    this.loop = loop;
    this.transport = transport;
    this.starvation = starvation;
    intervalStartNanos = loop.nanoTime();
  }

  /** Peers cannot measure a loop that serves only clients, so this node reports its delay. */
  public void monitorLoop(EventLoop clientLoop) {
    clientLoopProbes.add(new LoopDelayProbe(clientLoop));
  }

  public void setSlowdownListener(Runnable listener) {
    slowdownListener = listener;
  }

  public boolean isSlow() {
    return slow;
  }

  /** Returns whether a peer that suspects this node found it late in the latest interval too. */
  public boolean isStillLate() {
    return reportsByPeer.values().stream().anyMatch(received -> received.report.isRecipientLate());
  }

  /** Returns whether this node is slow because other processes take its CPUs. */
  public boolean isStarved() {
    return slow && starvation.isStarved();
  }

  /** Returns whether this node is a better leader than the starved {@code peerId}, however busy. */
  public boolean isFasterThanStarvedPeer(int peerId) {
    return suspectsPeer(peerId) || !starvation.isContended();
  }

  /** Returns whether this node's shard loop was starved in the last seconds, slow or not. */
  public boolean wasRecentlyStarved() {
    return starvation.wasRecentlyStarved();
  }

  public boolean suspectsPeer(int peerId) {
    return suspicionsByPeer.getOrDefault(peerId, Suspicion.NONE).active();
  }

  public void recordReport(int peerId, DelayReport report) {
    reportsByPeer.put(peerId, new ReceivedReport(report, loop.nanoTime()));
    updateVerdict();
  }

  /** Probes the client loops only if {@code isBusy}, because a probe wakes them. */
  public void runTick(boolean isBusy) {
    long nowNanos = loop.nanoTime();
    boolean wasContended = starvation.isContended();
    boolean wasBacklogged = starvation.isBacklogged();
    starvation.sampleIfDue(nowNanos, loop.getBusyNanos());
    if (starvation.isContended() && !wasContended) {
      suspicionsByPeer.keySet().forEach(this::sendReport);
    }
    if (starvation.isBacklogged() != wasBacklogged) {
      updateVerdict();
    }
    if (nowNanos - intervalStartNanos >= intervalNanos) {
      finishInterval(nowNanos, isBusy);
    }
  }

  private void finishInterval(long nowNanos, boolean isBusy) {
    intervalStartNanos = nowNanos;
    reportsByPeer
        .values()
        .removeIf(
            received -> nowNanos - received.nanos > REPORT_LIFETIME_INTERVALS * intervalNanos);
    updateVerdict();

    loopDelayMs = 0;
    for (LoopDelayProbe probe : clientLoopProbes) {
      long probeDelayMs = NANOSECONDS.toMillis(probe.takeDelayNanos(nowNanos));
      loopDelayMs = Math.max(loopDelayMs, Ints.saturatedCast(probeDelayMs));
      if (isBusy) {
        probe.startProbe(nowNanos);
      }
    }
    Map<Integer, PeerLatency> latencies = transport.finishLatencyInterval();
    if (isBusy) {
      // A round trip misses a stall that ends before the peer's next frame is read.
      long stallMs = NANOSECONDS.toMillis(transport.getLocalDelays().getLatestDelayNanos());
      loopDelayMs =
          Math.max(loopDelayMs, stallMs < MIN_REPORTED_STALL_MS ? 0 : Ints.saturatedCast(stallMs));
    }
    suspicionsByPeer.keySet().retainAll(latencies.keySet());
    for (int peerId : latencies.keySet()) {
      boolean late =
          isLate(peerId, PeerLatency::getRoundTrips, Series::getMaxOrLastDelayNanos, latencies)
              || isLate(peerId, PeerLatency::getAppends, Series::getMaxDelayNanos, latencies);
      Suspicion previous = suspicionsByPeer.getOrDefault(peerId, Suspicion.NONE);
      Suspicion suspicion = previous.addInterval(late);
      suspicionsByPeer.put(peerId, suspicion);
      if (previous.active()
          || suspicion.active()
          || starvation.isContended()
          || loopDelayMs >= MIN_REPORTED_LOOP_DELAY_MS) {
        sendReport(peerId);
      }
    }
  }

  private void sendReport(int peerId) {
    Suspicion suspicion = suspicionsByPeer.getOrDefault(peerId, Suspicion.NONE);
    transport.notifyPeer(
        peerId,
        new DelayReport(
            loopDelayMs, suspicion.active(), suspicion.isLate(), starvation.isContended()));
  }

  /**
   * Compares the latest interval of {@code peerId} with the last second of the other peers and of
   * this node, so that stalls which all nodes have at different times are not late.
   */
  private boolean isLate(
      int peerId,
      Function<PeerLatency, Series> getSeries,
      ToLongFunction<Series> getReferenceNanos,
      Map<Integer, PeerLatency> latencies) {
    List<Long> otherNanos = new ArrayList<>();
    latencies.forEach(
        (otherId, latency) -> {
          long delayNanos = getReferenceNanos.applyAsLong(getSeries.apply(latency));
          if (otherId != peerId
              && delayNanos != PeerLatency.UNKNOWN
              && transport.isAlive(otherId)) {
            otherNanos.add(Math.max(delayNanos, getReportedLoopDelayNanos(otherId)));
          }
        });
    if (otherNanos.isEmpty()) {
      return false;
    }
    otherNanos.sort(null);
    long referenceNanos =
        Math.max(
            otherNanos.get(otherNanos.size() / 2), transport.getLocalDelays().getMaxDelayNanos());
    long delayNanos = getSeries.apply(requireNonNull(latencies.get(peerId))).getLatestDelayNanos();
    return !transport.isAlive(peerId)
        || Math.max(delayNanos, getReportedLoopDelayNanos(peerId))
            > Math.max(referenceNanos + MIN_EXCESS_NANOS, MIN_EXCESS_FACTOR * referenceNanos);
  }

  private long getReportedLoopDelayNanos(int peerId) {
    ReceivedReport received = reportsByPeer.get(peerId);
    return received == null || loop.nanoTime() - received.nanos > 2 * intervalNanos
        ? 0
        : MILLISECONDS.toNanos(received.report.loopDelayMs());
  }

  private void updateVerdict() {
    List<Integer> suspectingIds =
        reportsByPeer.entrySet().stream()
            .filter(entry -> entry.getValue().report.isRecipientSlow())
            .map(Map.Entry::getKey)
            .toList();
    boolean wasSlow = slow;
    boolean isSuspected = suspectingIds.size() >= MIN_SUSPECTING_PEERS;
    slow = isSuspected || (starvation.isBacklogged() && areMostPeersUncontended());
    if (slow && !wasSlow) {
      if (isSuspected) {
        LOG.warn(
            "This node is slow: nodes {} wait over {} times as long for it as for their other peers",
            suspectingIds,
            MIN_EXCESS_FACTOR);
      } else {
        LOG.warn("This node is slow: its shard loop waits for a CPU, unlike those of its peers");
      }
      slowdownListener.run();
    } else if (wasSlow && !slow) {
      LOG.info("This node is no longer slow");
    }
  }

  private boolean areMostPeersUncontended() {
    int balance = 0;
    for (int peerId : suspicionsByPeer.keySet()) {
      ReceivedReport received = reportsByPeer.get(peerId);
      if (transport.isAlive(peerId)) {
        balance += received != null && received.report.isSenderContended() ? -1 : 1;
      }
    }
    return balance > 0;
  }
}
