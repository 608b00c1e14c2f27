package io.epochstream.replication.group;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whose votes and acknowledgements one replica counts.
 *
 * <p>A quorum is a majority of <em>all</em> voters that contains no suspended one. Every quorum is
 * therefore also a quorum of plain Raft. A suspension applies as soon as it is in the log, and
 * until its end is known to be committed. So only a quorum without the suspended voter can end it,
 * and {@code ProbeReplies} can rely on the other voters to know of that. An {@link Arbiter} can end
 * it sooner.
 *
 * @param committed the latest configuration that is known to be committed
 * @param latest the last configuration in the log, which is {@code committed} or its successor
 */
public record Quorum(Configuration committed, Configuration latest) {
  /** Returns this quorum without the revocable suspensions whose arbiter fails {@code isValid}. */
  public Quorum filterSuspensions(Predicate<Arbiter> isValid) {
    return committed.arbiter().isNone() && latest.arbiter().isNone()
        ? this
        : new Quorum(committed.filterSuspensions(isValid), latest.filterSuspensions(isValid));
  }

  public List<Arbiter> listArbiters() {
    return Stream.of(committed.arbiter(), latest.arbiter())
        .filter(arbiter -> !arbiter.isNone())
        .distinct()
        .toList();
  }

  /** Returns whether {@code nodeId} counts in quorums, and may campaign. */
  public boolean isActiveVoter(int nodeId) {
    return latest.membership().voters().contains(nodeId) && !isSuspended(nodeId);
  }

  /** Returns whether a suspension of {@code nodeId} has committed, and this log does not end it. */
  public boolean hasCommittedSuspension(int nodeId) {
    return committed.isSuspended(nodeId)
        && (latest.isSuspended(nodeId) || !latest.membership().contains(nodeId));
  }

  /** Returns whether the voters that meet {@code condition} include a quorum. */
  public boolean isMetBy(IntPredicate condition) {
    return latest.membership().hasQuorum(nodeId -> !isSuspended(nodeId) && condition.test(nodeId));
  }

  /** Returns the highest value that a quorum has reached. No value may be negative. */
  public long computeValue(IntToLongFunction valueByVoter) {
    return latest
        .membership()
        .computeQuorumValue(nodeId -> isSuspended(nodeId) ? 0 : valueByVoter.applyAsLong(nodeId));
  }

  private boolean isSuspended(int nodeId) {
    return committed.isSuspended(nodeId) || latest.isSuspended(nodeId);
  }
}
