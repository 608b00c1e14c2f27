package io.epochstream.replication.group;

/** How much work a node can take, from the most to the least. */
public enum Pressure {
  NONE,
  /** Work is queueing. New attempts should be admitted at a lower rate. */
  BUSY,
  /** The disk is nearly full. Only requests that store no records should be admitted. */
  DISK_FULL
}
