package io.epochstream.server.node;

import io.epochstream.gateway.http.sse.MovePlan;
import io.epochstream.server.node.ReaderMovePlan.Target;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves all readers off a slow node. Each goes to the replica of its stream with the fewest
 * readers, or to another target if the replicas have taken their share. See journal/slow-nodes.md.
 */
final class ReaderEvacuationPlan implements MovePlan {
  /** A target reports whether it still has spare CPU before it gets more than this many readers. */
  static final int MAX_MOVES_PER_TARGET = 500;

  private final List<Target> targets;
  private final int[] moveCounts;

  ReaderEvacuationPlan(List<Target> targets) {
    this.targets = targets;
    moveCounts = new int[targets.size()];
  }

  @Override
  public synchronized @Nullable String claimTarget(long streamHash) {
    int index = findEmptiestTarget(streamHash, /* requiresReplica= */ true);
    if (index < 0) {
      index = findEmptiestTarget(streamHash, /* requiresReplica= */ false);
    }
    if (index < 0) {
      return null;
    }
    moveCounts[index]++;
    return targets.get(index).url();
  }

  @Override
  public boolean hasTargets() {
    return !targets.isEmpty();
  }

  @Override
  public boolean renewsOldConnections() {
    return false;
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  /** Returns the index of the target with the fewest readers per loop, or -1. */
  private int findEmptiestTarget(long streamHash, boolean requiresReplica) {
    int bestIndex = -1;
    for (int i = 0; i < targets.size(); i++) {
      if (moveCounts[i] < MAX_MOVES_PER_TARGET
          && (!requiresReplica || targets.get(i).storedHashes().contains(streamHash))
          && (bestIndex < 0 || getReadersPerLoop(i) < getReadersPerLoop(bestIndex))) {
        bestIndex = i;
      }
    }
    return bestIndex;
  }

  private double getReadersPerLoop(int index) {
    Target target = targets.get(index);
    return (double) (target.load().readerCount() + moveCounts[index]) / target.load().loopCount();
  }
}
