package io.epochstream.replication.peer;

import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.log.CatchUpQuota;
import io.epochstream.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Tells the peers of this node's {@link Pressure}, and derives from theirs how much a leader may
 * admit. Owned by the shard loop.
 *
 * <p>A node repeats its report while it is under pressure and is silent otherwise. A report
 * expires, so a node that fails stops slowing its leaders.
 */
public final class PressureExchange {
  private static final long REPORT_LIFETIME_NANOS = 1_000_000_000L;

  /**
   * A busy minority delays no commit, and is usually catching up after a restart. One that stays
   * busy for this long cannot keep up, and its log would grow without bound.
   */
  private static final long BUSY_MINORITY_DELAY_NANOS = 30_000_000_000L;

  /** The sender has reported {@code pressure} from {@code startNanos} to {@code lastNanos}. */
  private record Report(Pressure pressure, long startNanos, long lastNanos) {}

  private final int nodeId;
  private final EventLoop loop;
  private final PeerTransport transport;
  private final Map<Integer, Report> reportsByPeer = new HashMap<>();
  private final CatchUpQuota catchUpQuota;
  private Pressure localPressure = Pressure.NONE;
  private int loadPercent;
  private BooleanSupplier exhaustionCheck = () -> false;

  public PressureExchange(int nodeId, EventLoop loop, PeerTransport transport) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.transport = transport;
    catchUpQuota = new CatchUpQuota(loop);
  }

  public CatchUpQuota getCatchUpQuota() {
    return catchUpQuota;
  }

  /** Must be called several times within {@link #REPORT_LIFETIME_NANOS}. */
  public void publishPressure(Pressure pressure) {
    if (pressure != Pressure.NONE || localPressure != Pressure.NONE) {
      transport.broadcast(new PeerMessage.PressureReport(pressure));
    }
    localPressure = pressure;
    reportsByPeer
        .values()
        .removeIf(report -> loop.nanoTime() - report.lastNanos() > REPORT_LIFETIME_NANOS);
  }

  /** Sets the load by which leaders choose their successors. */
  public void setLoadPercent(int percent) {
    loadPercent = percent;
  }

  public int getLoadPercent() {
    return loadPercent;
  }

  public boolean isLocalDiskFull() {
    return localPressure == Pressure.DISK_FULL;
  }

  public void setExhaustionCheck(BooleanSupplier check) {
    exhaustionCheck = check;
  }

  public boolean isLocalDiskExhausted() {
    return exhaustionCheck.getAsBoolean();
  }

  public void recordReport(int peerId, Pressure pressure) {
    Report previous = reportsByPeer.remove(peerId);
    if (pressure != Pressure.NONE) {
      long nowNanos = loop.nanoTime();
      reportsByPeer.put(
          peerId,
          new Report(
              pressure,
              previous == null || previous.pressure() != pressure
                  ? nowNanos
                  : previous.startNanos(),
              nowNanos));
    }
  }

  /**
   * Returns the pressure of the other voters. A full disk, also this node's, counts if the leader
   * has no quorum without it.
   */
  public Pressure computeFollowerPressure(
      Membership membership, BooleanSupplier hasQuorumWithSpace) {
    if (reportsByPeer.isEmpty() && !isLocalDiskFull()) {
      return Pressure.NONE;
    }
    if (membership.voters().stream().anyMatch(this::isDiskFull)
        && !hasQuorumWithSpace.getAsBoolean()) {
      return Pressure.DISK_FULL;
    }
    boolean busy = !membership.hasQuorum(voterId -> !reportsByPeer.containsKey(voterId));
    for (int voterId : membership.voters()) {
      Report report = reportsByPeer.get(voterId);
      if (report != null && report.pressure() == Pressure.BUSY) {
        busy |= report.lastNanos() - report.startNanos() > BUSY_MINORITY_DELAY_NANOS;
      }
    }
    return busy ? Pressure.BUSY : Pressure.NONE;
  }

  public boolean isDiskFull(int voterId) {
    Report report = reportsByPeer.get(voterId);
    return voterId == nodeId
        ? isLocalDiskFull()
        : report != null && report.pressure() == Pressure.DISK_FULL;
  }
}
