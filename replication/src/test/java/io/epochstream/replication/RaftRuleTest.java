package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.PeerMessage.Append;
import io.epochstream.replication.PeerMessage.AppendReply;
import io.epochstream.replication.PeerMessage.FetchPage;
import io.epochstream.replication.PeerMessage.OpenSnapshot;
import io.epochstream.replication.PeerMessage.Resignation;
import io.epochstream.replication.PeerMessage.StaleTerm;
import io.epochstream.replication.PeerMessage.Unavailable;
import io.epochstream.replication.PeerMessage.VoteReply;
import io.epochstream.replication.PeerMessage.VoteRequest;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.testsupport.simulation.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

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
    second.send(new Append(6, 1, LogPosition.ORIGIN, 0, List.of(), false));
    assertThat(second.getReceived(StaleTerm.class)).containsExactly(new StaleTerm(7));
    second.send(new VoteRequest(7, false, LogPosition.ORIGIN));
    second.send(new VoteRequest(8, false, LogPosition.ORIGIN));
    assertThat(second.getReceived(VoteReply.class)).containsExactly(new VoteReply(8, false, true));
  }

  @Test
  void votesOncePerTermAndOnlyAfterTheFsync() {
    startNode();
    stallDisk();
    second.send(new VoteRequest(1, false, LogPosition.ORIGIN));
    third.send(new VoteRequest(1, false, LogPosition.ORIGIN));
    assertThat(second.getReceived(VoteReply.class)).isEmpty();
    cluster.runMillis(1000);
    assertThat(second.getReceived(VoteReply.class)).containsExactly(new VoteReply(1, false, true));
    assertThat(third.getReceived(VoteReply.class)).isEmpty();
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
            false));
    third.send(new Resignation(1, 0));
    long term = electNode();
    second.send(new AppendReply(term, 100, 1, true));
    assertThat(node.getStatus(0).commitIndex()).isZero();
    second.send(new AppendReply(term, 101, 2, true));
    assertThat(node.getStatus(0).commitIndex()).isEqualTo(2);
  }

  @Test
  void forgetsTheAcknowledgementsOfAnEndedSession() {
    startNode();
    long term = electNode();
    second.send(new AppendReply(term, 100, 1, true));
    stallDisk();
    node.stateMachines.get(0).proposeIfLeading(8);
    second.send(new AppendReply(term, 101, 2, true));
    cluster.network.closeConnections(2);
    cluster.runMillis(1000);
    assertThat(node.getStatus(0).role()).isEqualTo(GroupStatus.Role.LEADER);
    assertThat(node.getStatus(0).commitIndex()).isEqualTo(1);
  }

  @Test
  void answersSnapshotRequestsDuringAndAfterTheDeletionOfItsReplica() {
    startNode();
    node.syncNanos = 100 * Scheduler.MILLISECOND;
    second.send(new OpenSnapshot(1));
    node.deleteReplica(0);
    second.send(new OpenSnapshot(2));
    second.send(new FetchPage(3, 0));
    assertThat(second.getReceived(Unavailable.class))
        .extracting(Unavailable::nonce)
        .containsExactly(1L, 2L, 3L);
  }

  private void startNode() {
    cluster.startNode(node, true);
    cluster.waitUntil("recovery", node::isRecovered);
  }

  private long electNode() {
    long term = second.awaitNext(VoteRequest.class).term();
    second.send(new VoteReply(term, true, true));
    second.send(new VoteReply(term, false, true));
    return term;
  }

  private void stallDisk() {
    node.diskResumeNanos = node.loop.nanoTime() + 500 * Scheduler.MILLISECOND;
  }
}
