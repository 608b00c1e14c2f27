package io.epochstream.replication.raft;

import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.peer.PeerMessage.ReachabilityReport;
import java.util.List;
import java.util.Map;

/**
 * Chooses the voters that a leader suspends. The choice affects only availability.
 *
 * <p>While a voter is suspended, the others can restart without it, but it cannot replace one of
 * them that fails. So a suspension starts only after a delay, and only if no responsive voter
 * reaches the node. It ends as soon as one does, even if the replica lags: a further voter that
 * counts never delays a commit.
 */
final class SuspensionPolicy {
  private static final int SHORT_DELAY_DIVISOR = 10;

  private final NodeContext node;

  SuspensionPolicy(NodeContext node) {
    this.node = node;
  }

  /** Returns the voters of {@code current} to suspend, by the reports of {@code responsiveIds}. */
  List<Integer> selectSuspendedIds(
      Configuration current,
      List<Integer> responsiveIds,
      Map<Integer, ReachabilityReport> reportsByVoter) {
    List<ReachabilityReport> reports =
        responsiveIds.stream()
            .filter(reportsByVoter::containsKey)
            .map(reportsByVoter::get)
            .toList();
    boolean shuttingDown = reports.stream().anyMatch(ReachabilityReport::shuttingDown);
    return node.listUnreachableVoters(current.membership()).stream()
        .filter(id -> reports.stream().allMatch(report -> report.unreachableIds().contains(id)))
        .filter(
            id ->
                current.suspendedIds().contains(id)
                    || (reports.size() == responsiveIds.size()
                        && isSuspensionDue(id, shuttingDown)))
        .toList();
  }

  /**
   * A node that has exited loses little by an early suspension, because it must recover before it
   * can replace anyone. A shutdown is the last chance to suspend before a restart.
   */
  private boolean isSuspensionDue(int voterId, boolean shuttingDown) {
    long delayNanos = node.settings().suspensionDelay().toNanos();
    if (shuttingDown || node.transport().hasExited(voterId)) {
      delayNanos /= SHORT_DELAY_DIVISOR;
    }
    return node.transport().getUnreachableNanos(voterId) > delayNanos;
  }
}
