package io.epochstream.controller.placement;

/**
 * A node's free space, as it affects placement. Only the node and the controller's leader hold it.
 */
public enum DiskState {
  OK,

  /** The replicas that the node gave up while it was full would fill it again. It receives none. */
  LOW,

  /** The node is below its minimum of free space, and gives up one replica at a time. */
  FULL
}
