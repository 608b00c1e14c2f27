package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.log.MembershipEntry;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.Append;
import io.epochstream.replication.peer.PeerMessage.AppendReply;
import io.epochstream.replication.peer.PeerMessage.CommitNotice;
import io.epochstream.replication.peer.PeerMessage.FetchPage;
import io.epochstream.replication.peer.PeerMessage.OpenSnapshot;
import io.epochstream.replication.peer.PeerMessage.Probe;
import io.epochstream.replication.peer.PeerMessage.Resignation;
import io.epochstream.replication.peer.PeerMessage.StaleTerm;
import io.epochstream.replication.peer.PeerMessage.Unavailable;
import io.epochstream.replication.peer.PeerMessage.VoteReply;
import io.epochstream.replication.peer.PeerMessage.VoteRequest;
import io.epochstream.replication.raft.LeaderLease;
import io.epochstream.replication.recovery.StateTransfer;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules whose violation loses data too rarely for random faults to show it. */
class RaftRuleTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final TestNode node = cluster.getNode(1);
  private final ScriptedPeer second = new ScriptedPeer(cluster, 2);
  private final ScriptedPeer third = new ScriptedPeer(cluster, 3);

  @Test
  void treatsItsVoteInTheHighestReportedTermAsSpent() {
    third.reportedTerm = 7;
    startNode();
    second.send(new Append(6, 1, LogPosition.ORIGIN, 0, List.of(), false, 0, 0, false));
    assertThat(second.getReceived(StaleTerm.class)).containsExactly(new StaleTerm(7));
    second.send(new VoteRequest(7, false, LogPosition.ORIGIN, 0, false));
    second.send(new VoteRequest(8, false, LogPosition.ORIGIN, 0, false));
    assertThat(second.getReceived(VoteReply.class))
        .containsExactly(new VoteReply(8, false, true, 0));
  }

  @Test
  void votesOncePerTermAndOnlyAfterTheFsync() {
    startNode();
    stallDisk();
    second.send(new VoteRequest(1, false, LogPosition.ORIGIN, 0, false));
    third.send(new VoteRequest(1, false, LogPosition.ORIGIN, 0, false));
    assertThat(second.getReceived(VoteReply.class)).isEmpty();
    cluster.runMillis(1000);
    assertThat(second.getReceived(VoteReply.class))
        .containsExactly(new VoteReply(1, false, true, 0));
    assertThat(third.getReceived(VoteReply.class)).isEmpty();
  }

  @Test
  void followerAnnouncesANewLeaderOnlyAfterItsFirstCommit() {
    startNode();
    List<LogEntry> entries = List.of(new LogEntry(1, 1, ReplicaLog.DATA_ENTRY, new byte[0]));
    third.send(new Append(1, 1, LogPosition.ORIGIN, 0, entries, false, 0, 0, false));
    cluster.runMillis(20);
    assertThat(node.getStatus(0).lastIndex()).isEqualTo(1);
    assertThat(node.leaders).isEmpty();

    third.send(new PeerMessage.CommitNotice(1, new LogPosition(1, 1)));
    cluster.runMillis(20);
    assertThat(node.leaders.values()).containsExactly(new ShardLeader(0, 1, 3));
  }

  @Test
  void voteCarriesTheLeaseThatTheVoterHasGranted() {
    startNode();
    third.send(new Append(1, 1, LogPosition.ORIGIN, 0, List.of(), false, 0, 0, false));
    second.send(new VoteRequest(2, false, LogPosition.ORIGIN, 0, false));
    assertThat(Iterables.getOnlyElement(second.getReceived(VoteReply.class)).leaseNanos())
        .isBetween(LeaderLease.DURATION_NANOS, LeaderLease.MAX_WAIT_NANOS);
  }

  @Test
  void leaderAwaitsTheLeaseThatOnlyItsVoterHasGranted() {
    startNode();
    long term = second.awaitNext(VoteRequest.class).term();
    second.send(new VoteReply(term, true, true, 0));
    second.send(new VoteReply(term, false, true, LeaderLease.DURATION_NANOS));
    second.send(new AppendReply(term, getLastSequence(), 1, true, 0));

    assertThat(node.stateMachines.get(0).group.getPredecessorLeaseNanos()).isPositive();
    Membership smaller = new Membership(List.of(1, 2), List.of());
    assertThat(node.service.changeMembership(0, smaller)).isEqualTo(ChangeResult.BUSY);
    cluster.runMillis(50);
    assertThat(node.service.changeMembership(0, smaller)).isEqualTo(ChangeResult.ACCEPTED);
  }

  @Test
  void commitsAnEntryOfAnEarlierTermOnlyWithOneOfItsOwn() {
    startNode();
    third.send(
        new Append(
            1,
            1,
            LogPosition.ORIGIN,
            0,
            List.of(new LogEntry(1, 1, ReplicaLog.DATA_ENTRY, new byte[0])),
            false,
            0,
            0,
            false));
    third.send(new Resignation(1, 0));
    long term = electNode();
    second.send(new AppendReply(term, 100, 1, true, 0));
    assertThat(node.getStatus(0).commitIndex()).isZero();
    second.send(new AppendReply(term, 101, 2, true, 0));
    assertThat(node.getStatus(0).commitIndex()).isEqualTo(2);
  }

  @Test
  void forgetsTheAcknowledgementsOfAnEndedSession() {
    startNode();
    long term = electNode();
    second.send(new AppendReply(term, getLastSequence(), 1, true, 0));
    stallDisk();
    node.stateMachines.get(0).proposeIfLeading(8);
    cluster.runMillis(1);
    assertThat(node.getStatus(0).lastIndex()).isEqualTo(2);
    second.send(new AppendReply(term, getLastSequence(), 2, true, 0));
    cluster.network.closeConnections(2);
    cluster.runMillis(1000);
    assertThat(node.getStatus(0).role()).isEqualTo(GroupStatus.Role.LEADER);
    assertThat(node.getStatus(0).commitIndex()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheSnapshotOfAFailedReceiver(boolean restarts) {
    startNode();
    second.send(new OpenSnapshot(1, 32 * StateTransfer.INITIAL_TIMEOUT_NANOS));
    cluster.runMillis(40_000);
    assertThat(node.stateMachines.get(0).openSnapshotCount).isOne();

    if (restarts) {
      second.send(new Probe(2));
    } else {
      cluster.network.block(2, 1);
      cluster.runMillis(40_000);
    }

    assertThat(node.stateMachines.get(0).openSnapshotCount).isZero();
  }

  @Test
  void answersSnapshotRequestsDuringAndAfterTheDeletionOfItsReplica() {
    startNode();
    node.syncNanos = 100 * Scheduler.MILLISECOND;
    second.send(new OpenSnapshot(1, StateTransfer.INITIAL_TIMEOUT_NANOS));
    node.deleteReplica(0);
    second.send(new OpenSnapshot(2, StateTransfer.INITIAL_TIMEOUT_NANOS));
    second.send(new FetchPage(3, 0));
    assertThat(second.getReceived(Unavailable.class))
        .extracting(Unavailable::nonce)
        .containsExactly(1L, 2L, 3L);
  }

  /** The candidate may not know that the reinstatement of node 1 has committed. */
  @Test
  void answersAPreVoteWithItsCommitIndex() {
    startNode();
    LogEntry entry = new LogEntry(1, 1, ReplicaLog.DATA_ENTRY, new byte[0]);
    third.send(new Append(1, 1, LogPosition.ORIGIN, 1, List.of(entry), false, 0, 0, false));
    third.send(new Resignation(1, 0));
    second.send(new VoteRequest(2, true, new LogPosition(1, 2), 0, false));
    assertThat(second.getReceived(CommitNotice.class))
        .containsExactly(new CommitNotice(1, new LogPosition(1, 1)));
  }

  @Test
  void refusesACandidateThatLacksACommittedChangeOfTheVoters() {
    startNode();
    Configuration changed =
        new Configuration(new Membership(List.of(1, 3), List.of())).withGeneration(1);
    LogEntry entry =
        new LogEntry(1, 1, ReplicaLog.MEMBERSHIP_ENTRY, MembershipEntry.encode(changed));
    third.send(new Append(1, 1, LogPosition.ORIGIN, 1, List.of(entry), false, 1, 0, false));
    second.send(new VoteRequest(9, false, new LogPosition(8, 100), 0, false));
    second.send(new Append(9, 1, LogPosition.ORIGIN, 0, List.of(), false, 0, 0, false));

    assertThat(second.getReceived(VoteReply.class)).isEmpty();
    assertThat(node.getStatus(0).term()).isOne();
    assertThat(node.getStatus(0).leaderId()).isEqualTo(3);
  }

  /** The answer of node 2 predates the change that the cluster map reports. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnswersAfterAChangeOfTheVotersProveARestore(boolean peersAreRestored) {
    Configuration initial = new Configuration(new Membership(List.of(1, 2, 3), List.of()));
    Configuration changed = initial.createSuccessor(initial.membership().without(1), List.of());
    second.reportedConfiguration = initial;
    third.reportedConfiguration = initial;
    third.answersProbes = false;
    cluster.startNode(node, true);
    Probe earlyProbe = third.awaitNext(Probe.class);
    cluster.runMillis(250);

    second.answersProbes = false;
    node.service.setPublishedVoterSource(groupId -> new CommittedVoters(List.of(2, 3), 1));
    third.send(third.createProbeReply(earlyProbe));
    for (ScriptedPeer peer : List.of(second, third)) {
      peer.reportedConfiguration = peersAreRestored ? initial : changed;
      peer.reportedLast = peersAreRestored ? LogPosition.ORIGIN : new LogPosition(1, 1);
      peer.answersProbes = true;
    }
    cluster.runMillis(1000);

    assertThat(node.getStatus(0).lostNodeIds())
        .isEqualTo(peersAreRestored ? List.of(1) : List.of());
  }

  private void startNode() {
    cluster.startNode(node, true);
    cluster.waitUntil("recovery", node::isRecovered);
    cluster.scheduler.runFor(Duration.ofNanos(LeaderLease.MAX_WAIT_NANOS));
  }

  private long electNode() {
    long term = second.awaitNext(VoteRequest.class).term();
    second.send(new VoteReply(term, true, true, 0));
    second.send(new VoteReply(term, false, true, 0));
    return term;
  }

  private long getLastSequence() {
    return Iterables.getLast(second.getReceived(Append.class)).sequence();
  }

  private void stallDisk() {
    node.diskResumeNanos = node.loop.nanoTime() + 500 * Scheduler.MILLISECOND;
  }
}
