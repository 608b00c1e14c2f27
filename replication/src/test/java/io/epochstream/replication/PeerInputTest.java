package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.Handshake;
import io.epochstream.replication.peer.MessageCodec;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.Append;
import io.epochstream.replication.peer.PeerMessage.AppendRejection;
import io.epochstream.replication.peer.PeerMessage.AppendReply;
import io.epochstream.replication.peer.PeerMessage.FetchLog;
import io.epochstream.replication.peer.PeerMessage.FetchPage;
import io.epochstream.replication.peer.PeerMessage.LogBatch;
import io.epochstream.replication.peer.PeerMessage.LogMismatch;
import io.epochstream.replication.peer.PeerMessage.OpenSnapshot;
import io.epochstream.replication.peer.PeerMessage.Probe;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import io.epochstream.replication.peer.PeerMessage.Resignation;
import io.epochstream.replication.peer.PeerMessage.SnapshotHeader;
import io.epochstream.replication.peer.PeerMessage.SnapshotPage;
import io.epochstream.replication.peer.PeerMessage.StaleTerm;
import io.epochstream.replication.peer.PeerMessage.TransferRequired;
import io.epochstream.replication.peer.PeerMessage.Unavailable;
import io.epochstream.replication.peer.PeerMessage.VoteReply;
import io.epochstream.replication.peer.PeerMessage.VoteRequest;
import io.epochstream.replication.recovery.StateTransfer;
import io.epochstream.storage.wal.LogEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerInputTest {
  private static final LogPosition POSITION = new LogPosition(7, 300);
  private static final Membership MEMBERS = new Membership(List.of(3, 1, 2), List.of(900));
  private static final Configuration CONFIGURATION =
      new Configuration(MEMBERS).withSuspensions(List.of(2), new Arbiter(7, -2)).withGeneration(4);
  private static final List<LogEntry> ENTRIES =
      List.of(new LogEntry(301, 8, ReplicaLog.MEMBERSHIP_ENTRY, new byte[] {1, 2, 3}));
  private static final List<PeerMessage> MESSAGES =
      List.of(
          new Append(8, 9, POSITION, 299, ENTRIES, true, 4, 70_000, true),
          new PeerMessage.VoterReport(new CommittedVoters(List.of(1, 900), 4)),
          new PeerMessage.RollbackNotice(),
          new PeerMessage.ClockReport(900, -60_000),
          new PeerMessage.DialBackRequest(),
          new PeerMessage.ArbiterRequest(-1, -2),
          new PeerMessage.ArbiterReply(-1, -2),
          new PeerMessage.DelayReport(300, true, false, true),
          new AppendReply(8, 9, 301, true, 60),
          new AppendRejection(8, 9, POSITION),
          new StaleTerm(8),
          new VoteRequest(8, true, POSITION, 4, true),
          new VoteReply(8, false, true, 7),
          new Resignation(8, 2),
          new TransferRequired(8),
          new PeerMessage.ReachabilityReport(8, List.of(2), true),
          new PeerMessage.LeaderlessReport(8, 2),
          new Probe(-1),
          new PeerMessage.CatchUpQuery(),
          new PeerMessage.CatchUpReport(),
          new PeerMessage.PressureReport(Pressure.DISK_FULL),
          new ProbeReply(
              -1,
              8,
              POSITION,
              299,
              CONFIGURATION,
              new Configuration(MEMBERS.without(900)),
              true,
              false,
              List.of(4),
              new LogLoss(LogLoss.Cause.DAMAGED, new LogPosition(2, 3))),
          new FetchLog(-1, POSITION, true),
          new LogBatch(-1, 299, ENTRIES, 70_000),
          new LogMismatch(-1, POSITION),
          new Unavailable(-1),
          new OpenSnapshot(-1, StateTransfer.INITIAL_TIMEOUT_NANOS, new byte[] {1, 2}),
          new SnapshotHeader(
              -1,
              305,
              301,
              70_000,
              Range.closedOpen(7L, 1L << 32),
              new LogPosition(2, 301),
              POSITION,
              CONFIGURATION,
              new CommitHistory(List.of(new LogPosition(1, 7), POSITION)),
              true),
          new FetchPage(-1, 7),
          new PeerMessage.CloseSnapshot(-1),
          new SnapshotPage(-1, 7, 70_000, new byte[] {4, 5}));

  @Test
  void decodesEveryMessageAndRefusesEveryTruncation() {
    for (PeerMessage message : MESSAGES) {
      ByteBuf encoded = Unpooled.buffer();
      MessageCodec.write(encoded, message);
      for (int length = 0; length < encoded.readableBytes(); length++) {
        ByteBuf prefix = encoded.slice(0, length);
        assertThatThrownBy(() -> MessageCodec.read(prefix))
            .isInstanceOf(MalformedDataException.class);
      }
      assertThat(MessageCodec.read(encoded))
          .hasSameClassAs(message)
          .usingRecursiveComparison()
          .isEqualTo(message);
      assertThat(encoded.readableBytes()).isZero();
    }
  }

  @Test
  void refusesATruncatedHandshake() {
    assertThatThrownBy(() -> Handshake.read(Unpooled.buffer().writeByte(99)))
        .isInstanceOf(MalformedDataException.class);
  }
}
