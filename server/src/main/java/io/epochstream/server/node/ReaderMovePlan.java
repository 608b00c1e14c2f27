package io.epochstream.server.node;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.RangeSet;
import com.google.common.primitives.Ints;
import io.epochstream.controller.network.ControlMessage.ReaderLoad;
import io.epochstream.gateway.http.sse.MovePlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves readers to replicas of their streams, and to nodes with fewer readers. See
 * journal/reader-balancing.md.
 */
final class ReaderMovePlan implements MovePlan {
  /** Several nodes plan from the same count of a target, so each closes a part of the gap. */
  private static final int GAP_DIVISOR = 6;

  /**
   * Why a reader moves. The gaps between the ratios keep one reason from undoing another's moves.
   */
  private enum Reason {
    /** Only the target stores the stream. It may have slightly more readers. */
    TO_REPLICA(0.97, 200),
    /** Both nodes store the stream, and the target has fewer readers. */
    BETWEEN_REPLICAS(1.06, 100),
    /** The target must relay the stream, but has far fewer readers. */
    TO_RELAY(1.25, 20);

    /** The local load, divided by the target's, above which readers move. */
    final double minLoadRatio;

    final int maxMoveCount;

    Reason(double minLoadRatio, int maxMoveCount) {
      this.minLoadRatio = minLoadRatio;
      this.maxMoveCount = maxMoveCount;
    }
  }

  /** A node that takes readers, and the hashes of the streams that it stores. */
  record Target(String url, ReaderLoad load, RangeSet<Long> storedHashes) {}

  private final RangeSet<Long> localHashes;
  private final List<Target> targets;
  private final List<Multiset<Reason>> remainingMovesByTarget = new ArrayList<>();
  private final boolean renewsOldConnections;
  private int nextTargetIndex;

  ReaderMovePlan(
      ReaderLoad localLoad,
      RangeSet<Long> localHashes,
      List<Target> targets,
      boolean renewsOldConnections) {
    this.localHashes = localHashes;
    this.targets = targets;
    this.renewsOldConnections = renewsOldConnections;
    for (Target target : targets) {
      double scaledCount =
          (double) target.load().readerCount() * localLoad.loopCount() / target.load().loopCount();
      Multiset<Reason> moves = EnumMultiset.create(Reason.class);
      for (Reason reason : Reason.values()) {
        double gap = localLoad.readerCount() - reason.minLoadRatio * scaledCount;
        moves.add(reason, Ints.constrainToRange((int) (gap / GAP_DIVISOR), 0, reason.maxMoveCount));
      }
      if (localHashes.enclosesAll(target.storedHashes())) {
        moves.setCount(Reason.TO_REPLICA, 0);
      }
      remainingMovesByTarget.add(moves);
    }
  }

  @Override
  public synchronized @Nullable String claimTarget(long streamHash) {
    Long hash = streamHash;
    Reason replicaReason = localHashes.contains(hash) ? Reason.BETWEEN_REPLICAS : Reason.TO_REPLICA;
    for (int i = 0; i < targets.size(); i++) {
      int index = (nextTargetIndex + i) % targets.size();
      Target target = targets.get(index);
      Reason reason = target.storedHashes().contains(hash) ? replicaReason : Reason.TO_RELAY;
      if (remainingMovesByTarget.get(index).remove(reason)) {
        nextTargetIndex = index + 1;
        return target.url();
      }
    }
    return null;
  }

  @Override
  public synchronized boolean hasTargets() {
    return remainingMovesByTarget.stream().anyMatch(moves -> !moves.isEmpty());
  }

  @Override
  public boolean renewsOldConnections() {
    return renewsOldConnections;
  }
}
