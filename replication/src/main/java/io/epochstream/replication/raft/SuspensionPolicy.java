package io.epochstream.replication.raft;

import static java.util.Objects.requireNonNull;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.peer.PeerMessage.ReachabilityReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the voters that a leader suspends, and their {@link Arbiter}. The choice affects only
 * availability.
 *
 * <p>While a voter is suspended, the others can restart without it even after a reboot. It can
 * replace one of them that fails only if an arbiter revokes the suspension. So a suspension starts
 * only after a delay, and only if no responsive voter reaches the node. It ends as soon as one
 * does, even if the replica lags: a further voter that counts never delays a commit.
 *
 * <p>With a boot witness, only a reboot needs a suspension. One without an arbiter then waits until
 * the voter is unlikely to return first. See journal/running-majority.md.
 */
final class SuspensionPolicy {

  // The delays of a final suspension, as multiples of the suspension delay.
  private static final int FINAL_FACTOR_WITH_ARBITER = 30;
  private static final int FINAL_FACTOR_AFTER_SILENCE = 6;
  private static final int FINAL_FACTOR_AFTER_EXIT = 3;

  private static final long READ_INTERVAL_NANOS = 250_000_000;

  private final NodeContext node;
  private int polledNodeId;
  private long nextReadNanos;

  /** The latest answer of a polled node. */
  private Arbiter polledArbiter = Arbiter.NONE;

  SuspensionPolicy(NodeContext node) {
    this.node = node;
  }

  /**
   * Returns {@code current} with the suspensions that the reports of {@code responsiveIds} need.
   */
  Configuration selectSuspensions(
      Configuration current,
      List<Integer> responsiveIds,
      Map<Integer, ReachabilityReport> reportsByVoter) {
    List<ReachabilityReport> reports =
        responsiveIds.stream()
            .filter(reportsByVoter::containsKey)
            .map(reportsByVoter::get)
            .toList();
    List<Integer> unreachableIds =
        node.listUnreachableVoters(current.membership()).stream()
            .filter(id -> reports.stream().allMatch(report -> report.unreachableIds().contains(id)))
            .toList();
    Configuration kept =
        current.withSuspensions(
            unreachableIds.stream().filter(current::isSuspended).toList(), current.arbiter());
    if (reports.size() < responsiveIds.size()) {
      return kept;
    }
    boolean shuttingDown = reports.stream().anyMatch(ReachabilityReport::shuttingDown);
    List<Integer> dueIds =
        unreachableIds.stream()
            .filter(id -> current.isSuspended(id) || node.isSuspensionDue(id, shuttingDown))
            .toList();
    if (dueIds.isEmpty()
        || !node.witness().isEnabled()
        || (!kept.suspendedIds().isEmpty() && kept.arbiter().isNone())
        || dueIds.stream().anyMatch(id -> isFinalSuspensionDue(current, id))) {
      return current.withSuspensions(dueIds, Arbiter.NONE);
    }
    // A voter is no arbiter for its own failure, but lets another voter reboot.
    Stream<Integer> remainingIds =
        responsiveIds.stream()
            .filter(id -> shuttingDown && !requireNonNull(reportsByVoter.get(id)).shuttingDown());
    int arbiterId =
        Stream.concat(streamOutsideNodeIds(current), remainingIds).findFirst().orElse(0);
    if (arbiterId == 0) {
      return current.withSuspensions(List.of(), Arbiter.NONE);
    }
    pollArbiter(arbiterId);
    return polledArbiter.nodeId() == arbiterId
        ? current.withSuspensions(dueIds, polledArbiter)
        : kept;
  }

  /** Returns the live peers that share no machine with a voter, from the current arbiter on. */
  private Stream<Integer> streamOutsideNodeIds(Configuration current) {
    List<Integer> voterIds = current.membership().voters();
    return Stream.concat(Stream.of(current.arbiter().nodeId()), node.transport().streamPeerIds())
        .filter(node.transport()::isAlive)
        .filter(id -> voterIds.stream().noneMatch(voterId -> node.sharesMachine(id, voterId)));
  }

  private void pollArbiter(int nodeId) {
    if (nodeId != polledNodeId || node.loop().nanoTime() - nextReadNanos >= 0) {
      polledNodeId = nodeId;
      nextReadNanos = node.loop().nanoTime() + READ_INTERVAL_NANOS;
      node.arbiters().readToken(nodeId, arbiter -> polledArbiter = arbiter);
    }
  }

  /** Without an arbiter, each second of the delay is one in which no other machine may crash. */
  private boolean isFinalSuspensionDue(Configuration current, int voterId) {
    int factor = FINAL_FACTOR_WITH_ARBITER;
    if (streamOutsideNodeIds(current).findAny().isEmpty()) {
      factor =
          node.transport().hasExited(voterId)
              ? FINAL_FACTOR_AFTER_EXIT
              : FINAL_FACTOR_AFTER_SILENCE;
    }
    return node.transport().getUnreachableNanos(voterId)
        > factor * node.settings().suspensionDelay().toNanos();
  }
}
