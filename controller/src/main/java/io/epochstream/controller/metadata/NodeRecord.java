package io.epochstream.controller.metadata;

import io.epochstream.protocol.NodeInfo;

/**
 * A node's membership of the cluster. Written by the controller.
 *
 * @param ringSlot numbers the node's machine within its zone, which fixes its placement neighbors
 * @param down whether the controller has found the node unreachable
 * @param recovering whether the node is up, but one of its voting replicas is still recovering
 */
public record NodeRecord(
    Version version, NodeInfo info, int ringSlot, State state, boolean down, boolean recovering)
    implements MetadataRecord {
  /** What the operator has requested for a node. */
  public enum State {
    ACTIVE,
    /** The node's replicas move to other nodes, and it remains a gateway. */
    DRAINING,
    /** The node drains, and then becomes {@link #REMOVED}. */
    REMOVING,
    /** The node is no member. It becomes one again only by joining with an empty disk. */
    REMOVED
  }

  NodeRecord withInfo(Version newVersion, NodeInfo newInfo) {
    return new NodeRecord(newVersion, newInfo, ringSlot, state, down, recovering);
  }

  @Override
  public int id() {
    return info.id();
  }
}
