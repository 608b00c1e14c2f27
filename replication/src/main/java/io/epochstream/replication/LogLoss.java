package io.epochstream.replication;

/** Why a node no longer has the log that it once wrote. */
public enum LogLoss {
  /** No loss is known, which is also true of a log that was restored from a backup. */
  NONE,
  /** The node started with an empty disk. */
  ERASED,
  /** The log is in quarantine, where an operator can salvage it. */
  DAMAGED
}
