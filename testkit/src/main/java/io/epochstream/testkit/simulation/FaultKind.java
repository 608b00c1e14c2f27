package io.epochstream.testkit.simulation;

/** The faults that a {@link FaultScheduler} draws from. */
enum FaultKind {
  /** The process dies, and its connections close. */
  KILL,
  GRACEFUL_RESTART,
  /** One machine stops silently, often in the middle of an fsync. */
  POWER_LOSS,
  CLUSTER_POWER_LOSS,
  /** A node restarts with an earlier copy of its log, its store or both. */
  OLD_DISK,
  EMPTY_DISK,
  CORRUPT_DISK,
  STALLED_DISK,
  FULL_DISK,
  PAUSE,
  /** The shard and I/O loops wait up to 400 ms for the CPU, which makes them refuse attempts. */
  CPU_STARVATION,
  /** A node's wall clock steps by up to two days in either direction, and later steps back. */
  CLOCK_STEP,
  /** One such step on a worker and on any number of nodes, as from a wrong time server. */
  SHARED_CLOCK_STEP,
  /** Like a shared step, but the nodes restart with the wrong clock. */
  RESTART_WITH_WRONG_CLOCKS,
  /** The nodes and clients split into two sides. */
  PARTITION,
  /** Like a partition, but packets in one direction still arrive. */
  ONE_WAY_PARTITION,
  /** Two nodes lose contact with each other, but with no other host. */
  LINK_FAILURE,
  PACKET_LOSS,
  PACKET_DELAY,
  /** Connections close with frames in flight, so requests are resent and arrive twice. */
  CONNECTION_RESET
}
