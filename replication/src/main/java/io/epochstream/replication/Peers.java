package io.epochstream.replication;

import io.epochstream.replication.raft.NodeContext;
import java.util.function.BiConsumer;

/**
 * One node's view of the liveness, speed and clocks of its peers. All calls are on the shard loop.
 */
public final class Peers {
  private final NodeContext node;

  Peers(NodeContext node) {
    this.node = node;
  }

  /**
   * Returns whether {@code nodeId}, which shares a group with this node, is connected and sending.
   */
  public boolean isPeerAlive(int nodeId) {
    return node.transport().isAlive(nodeId);
  }

  /** Returns whether this node tries to keep a session with {@code nodeId} and cannot reach it. */
  public boolean isPeerUnreachable(int nodeId) {
    return node.transport().getUnreachableNanos(nodeId) > 0;
  }

  /** Returns whether this node waits much longer for {@code nodeId} than for its other peers. */
  public boolean isPeerSlow(int nodeId) {
    return node.slowNodes().suspectsPeer(nodeId);
  }

  /**
   * Passes the id and the estimated wall clock, in milliseconds, of each peer that has sent one.
   */
  public void forEachPeerClock(BiConsumer<Integer, Long> action) {
    node.transport().forEachPeerClock(action);
  }

  /** Like {@link #forEachPeerClock}, and also passes the reported and the restored clocks. */
  public void forEachEstimatedClock(BiConsumer<Integer, Long> action) {
    node.transport().forEachEstimatedClock(action);
  }

  /** Sets the wall clock of {@code nodeId} as an earlier process has estimated it. */
  public void restorePeerClock(int nodeId, long timeMs) {
    node.transport().getClock(nodeId).recordReport(timeMs);
  }

  /** Keeps a session with {@code peerId} for the next 30 s, even if it shares no group. */
  public void retainPeer(int peerId) {
    node.transport().retainPeer(peerId);
  }
}
