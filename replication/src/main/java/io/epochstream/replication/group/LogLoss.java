package io.epochstream.replication.group;

/**
 * A node's report that it may have lost entries of one group.
 *
 * @param committed the latest position that the remains of the lost log prove to be committed. For
 *     {@link Cause#RESTORED}, a probe reply has {@link RestoredLog#end} here
 */
public record LogLoss(Cause cause, LogPosition committed) {
  public static final LogLoss NONE = new LogLoss(Cause.NONE, LogPosition.ORIGIN);

  /** Why a node no longer has the log that it once wrote. */
  public enum Cause {
    /** No loss is known, which is also true of a volume that was restored from a snapshot. */
    NONE,
    /** The node started with an empty disk. */
    ERASED,
    /** The log is in quarantine, where an operator can salvage it. */
    DAMAGED,
    /** The files are copies, which may be a backup or may be current. */
    COPIED,
    /**
     * The files come from a release that could not detect a copy. They count like {@link #COPIED}
     * beside a lost log, but their suspensions stay valid, so that an upgrade awaits no dead voter.
     */
    UPGRADED,
    /**
     * The files are the input of a declared restore, whose shards log their own loss. They may
     * differ in age, so their suspensions prove nothing.
     */
    RESTORED;

    /** Returns whether the log is intact, but may be an old copy. */
    public boolean mayBeCopy() {
      return this == COPIED || this == UPGRADED || this == RESTORED;
    }
  }
}
