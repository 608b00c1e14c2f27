package io.epochstream.controller.metadata;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstream.protocol.NodeInfo;

/**
 * A node's membership of the cluster. Written by the controller.
 *
 * @param ringSlot numbers the node's machine within its zone, which fixes its placement neighbors
 * @param down whether the controller has found the node unreachable
 * @param recovering whether the node is up, but one of its voting replicas is still recovering
 * @param removalTimeMs the controller's wall clock at the removal. It is 0 for a member, and for a
 *     removal by release 0.2.0 or earlier
 */
public record NodeRecord(
    Version version,
    NodeInfo info,
    int ringSlot,
    State state,
    boolean down,
    boolean recovering,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long removalTimeMs)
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

  public NodeRecord(
      Version version, NodeInfo info, int ringSlot, State state, boolean down, boolean recovering) {
    this(version, info, ringSlot, state, down, recovering, 0);
  }

  NodeRecord withInfo(Version newVersion, NodeInfo newInfo) {
    return new NodeRecord(newVersion, newInfo, ringSlot, state, down, recovering, removalTimeMs);
  }

  public NodeRecord withRemovalTimeMs(long timeMs) {
    return new NodeRecord(version, info, ringSlot, state, down, recovering, timeMs);
  }

  @Override
  public int id() {
    return info.id();
  }
}
