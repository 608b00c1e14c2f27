package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import io.epochstream.replication.recovery.ProbeReplies;
import io.epochstream.testsupport.KnownIssues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 1 runs on its original files, node 2 is empty, and node 3 may be a copy. */
class SuspendedCopyTest {
  private static final long TERM = 2;
  private static final Membership VOTERS = new Membership(List.of(1, 2, 3), List.of());
  private static final Configuration ACTIVE = new Configuration(VOTERS);
  private static final Configuration SUSPENDED = new Configuration(VOTERS, List.of(3));

  @ParameterizedTest
  @EnumSource(names = {"COPIED", "UPGRADED"})
  void copyWithCommittedSuspensionBlocksNoRecovery(LogLoss.Cause cause) {
    assertThat(listBlockingLossIds(2, SUSPENDED, SUSPENDED, cause)).isEmpty();
    assertThat(listBlockingLossIds(3, SUSPENDED, SUSPENDED, cause)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"COPIED", "UPGRADED"})
  void copyThatMayHaveCompletedAQuorumBlocksRecovery(LogLoss.Cause cause) {
    assertThat(listBlockingLossIds(2, ACTIVE, ACTIVE, cause)).containsExactly(2, 3);
    assertThat(listBlockingLossIds(2, ACTIVE, SUSPENDED, cause)).containsExactly(2, 3);
    assertThat(listBlockingLossIds(2, SUSPENDED, ACTIVE, cause)).containsExactly(2, 3);
  }

  /** The same replies follow a restore of node 3 that loses commits. */
  @Test
  void nodeThatMissedTheUpgradeBlocksNoRecovery() throws Exception {
    List<Integer> blockingIds = listBlockingLossIds(2, ACTIVE, ACTIVE, LogLoss.Cause.UPGRADED);

    KnownIssues.expectFailure(
        "A node that missed the upgrade can block a rebuild",
        "Expecting empty but was",
        () -> assertThat(blockingIds).isEmpty());
  }

  /** {@code committed} and {@code latest} are the configurations of node 1. */
  private static List<Integer> listBlockingLossIds(
      int localId, Configuration committed, Configuration latest, LogLoss.Cause cause) {
    Map<Integer, ProbeReply> replies = new HashMap<>();
    replies.put(1, createReply(new LogPosition(TERM, 9), committed, latest, LogLoss.Cause.NONE));
    replies.put(
        2,
        createReply(
            LogPosition.ORIGIN, Configuration.NONE, Configuration.NONE, LogLoss.Cause.ERASED));
    replies.put(3, createReply(new LogPosition(TERM, 5), ACTIVE, ACTIVE, cause));
    ProbeReply localReply = replies.remove(localId);
    return new ProbeReplies(localId, localReply, replies, CommittedVoters.NONE, Set.of())
        .listBlockingLossIds(3);
  }

  private static ProbeReply createReply(
      LogPosition last, Configuration committed, Configuration latest, LogLoss.Cause cause) {
    return new ProbeReply(
        0,
        last.term(),
        last,
        last.index(),
        latest,
        committed,
        /* hasState= */ cause != LogLoss.Cause.ERASED,
        /* leading= */ false,
        List.of(),
        new LogLoss(cause, LogPosition.ORIGIN));
  }
}
