package io.epochstream.replication.raft;

import io.epochstream.runtime.EventLoop;

/**
 * One replica's upper bound on the leases of its group's past and present leaders.
 *
 * <p>A leader appends a proposal only if a quorum has answered an append that was sent at most
 * {@link #DURATION_NANOS} before it. That quorum intersects the voters of every later leader, and
 * each vote carries the voter's bound. A successor therefore knows from when no predecessor can
 * append. The lease delays no election, and neither commits nor reads rely on it. See
 * journal/bugs/deposed-leader-write.md.
 */
public final class LeaderLease {
  /** Part of the peer protocol. It is below the time in which a silent leader is replaced. */
  public static final long DURATION_NANOS = 50_000_000;

  /** Allows the leader's monotonic clock to run a tenth slower than a voter's. */
  public static final long MAX_WAIT_NANOS = DURATION_NANOS * 10 / 9;

  private final EventLoop loop;
  private long earlierTermsEndNanos;
  private long grantedTerm;
  private long grantEndNanos;

  /** Assumes a lease that an earlier boot, or the parent of a split, has just granted. */
  LeaderLease(EventLoop loop) {
    this.loop = loop;
    grantEndNanos = loop.nanoTime();
    earlierTermsEndNanos = grantEndNanos + MAX_WAIT_NANOS;
  }

  /** Precedes the answer to an append of {@code term}'s leader. */
  void grant(long term) {
    if (term != grantedTerm) {
      grantedTerm = term;
      extendEarlierTerms(grantEndNanos - loop.nanoTime());
    }
    grantEndNanos = loop.nanoTime() + MAX_WAIT_NANOS;
  }

  /** Ends the lease of the leader of {@code term}, which has resigned. */
  void release(long term) {
    if (term == grantedTerm) {
      grantEndNanos = loop.nanoTime();
    }
  }

  /** Records that the lease of an earlier term may last for another {@code remainingNanos}. */
  void extendEarlierTerms(long remainingNanos) {
    long endNanos = loop.nanoTime() + Math.min(remainingNanos, MAX_WAIT_NANOS);
    if (endNanos - earlierTermsEndNanos > 0) {
      earlierTermsEndNanos = endNanos;
    }
  }

  /** Returns the time after which all leases that this replica knows of have ended, or 0. */
  long getRemainingNanos() {
    long nowNanos = loop.nanoTime();
    return Math.max(0, Math.max(earlierTermsEndNanos - nowNanos, grantEndNanos - nowNanos));
  }
}
