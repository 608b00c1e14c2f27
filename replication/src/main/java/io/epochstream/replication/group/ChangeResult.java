package io.epochstream.replication.group;

/** The immediate answer to a request that changes a group's members or leader. */
public enum ChangeResult {
  /** The change has started. A failover can undo it, so the caller repeats it until it shows. */
  ACCEPTED,
  /** The group is already as requested. */
  UNCHANGED,
  /** This node does not lead the group. */
  NOT_LEADER,
  /** Another change or a leadership transfer is in progress. */
  BUSY,
  /** The new voter or leader lags, or the new voters would have no live quorum. */
  NOT_CAUGHT_UP,
  /** The request changes more than one voter, leaves none, or names a node in the wrong role. */
  INVALID
}
