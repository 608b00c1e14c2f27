package io.epochstream.replication.peer;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readBytes;
import static io.epochstream.protocol.Fields.readLength;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeBytes;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.Range;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.peer.PeerMessage.Append;
import io.epochstream.replication.peer.PeerMessage.AppendRejection;
import io.epochstream.replication.peer.PeerMessage.AppendReply;
import io.epochstream.replication.peer.PeerMessage.CloseSnapshot;
import io.epochstream.replication.peer.PeerMessage.CommitNotice;
import io.epochstream.replication.peer.PeerMessage.FetchLog;
import io.epochstream.replication.peer.PeerMessage.FetchPage;
import io.epochstream.replication.peer.PeerMessage.FollowerReport;
import io.epochstream.replication.peer.PeerMessage.LeaderlessReport;
import io.epochstream.replication.peer.PeerMessage.LeadershipOffer;
import io.epochstream.replication.peer.PeerMessage.LeadershipRequest;
import io.epochstream.replication.peer.PeerMessage.LogBatch;
import io.epochstream.replication.peer.PeerMessage.LogMismatch;
import io.epochstream.replication.peer.PeerMessage.OpenSnapshot;
import io.epochstream.replication.peer.PeerMessage.PressureReport;
import io.epochstream.replication.peer.PeerMessage.Probe;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import io.epochstream.replication.peer.PeerMessage.RaftMessage;
import io.epochstream.replication.peer.PeerMessage.ReachabilityReport;
import io.epochstream.replication.peer.PeerMessage.ReadIndexReply;
import io.epochstream.replication.peer.PeerMessage.ReadIndexRequest;
import io.epochstream.replication.peer.PeerMessage.Resignation;
import io.epochstream.replication.peer.PeerMessage.RollbackNotice;
import io.epochstream.replication.peer.PeerMessage.SheddingOffer;
import io.epochstream.replication.peer.PeerMessage.SnapshotHeader;
import io.epochstream.replication.peer.PeerMessage.SnapshotPage;
import io.epochstream.replication.peer.PeerMessage.StaleTerm;
import io.epochstream.replication.peer.PeerMessage.TransferRequired;
import io.epochstream.replication.peer.PeerMessage.Unavailable;
import io.epochstream.replication.peer.PeerMessage.VoteReply;
import io.epochstream.replication.peer.PeerMessage.VoteRequest;
import io.epochstream.replication.peer.PeerMessage.VoterReport;
import io.epochstream.storage.wal.LogEntry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Encodes a {@link PeerMessage} as its type code, then its fields in declaration order. */
public final class MessageCodec {
  /** Exchanged in the handshake. Nodes with different versions refuse each other. */
  static final int WIRE_VERSION = 13;

  private static final int PROBE = 1;
  private static final int PROBE_REPLY = 2;
  private static final int FETCH_LOG = 3;
  private static final int LOG_BATCH = 4;
  private static final int LOG_MISMATCH = 5;
  private static final int UNAVAILABLE = 6;
  private static final int OPEN_SNAPSHOT = 7;
  private static final int SNAPSHOT_HEADER = 8;
  private static final int FETCH_PAGE = 9;
  private static final int SNAPSHOT_PAGE = 10;
  private static final int APPEND = 11;
  private static final int APPEND_REPLY = 12;
  private static final int APPEND_REJECTION = 13;
  private static final int STALE_TERM = 14;
  private static final int VOTE_REQUEST = 15;
  private static final int VOTE_REPLY = 16;
  private static final int RESIGNATION = 17;
  private static final int TRANSFER_REQUIRED = 18;
  private static final int COMMIT_NOTICE = 24;
  private static final int READ_INDEX_REQUEST = 25;
  private static final int READ_INDEX_REPLY = 26;
  private static final int REACHABILITY_REPORT = 19;
  private static final int FOLLOWER_REPORT = 27;
  private static final int LEADERLESS_REPORT = 20;
  private static final int PRESSURE_REPORT = 30;
  private static final int LEADERSHIP_OFFER = 31;
  private static final int LEADERSHIP_REQUEST = 32;
  private static final int SHEDDING_OFFER = 33;
  private static final int VOTER_REPORT = 34;
  private static final int DELAY_REPORT = 40;

  private static final int GROUP_SEALED = 50;
  private static final int CLOCK_REPORT = 90;
  private static final int ROLLBACK_NOTICE = 35;
  private static final int CLOSE_SNAPSHOT = 36;
  private static final int CATCH_UP_QUERY = 37;
  private static final int CATCH_UP_REPORT = 38;
  private static final int DIAL_BACK_REQUEST = 60;
  private static final int ARBITER_REQUEST = 61;
  private static final int ARBITER_REPLY = 62;

  /** Indexed by wire code. */
  private static final List<Pressure> PRESSURES =
      List.of(Pressure.NONE, Pressure.BUSY, Pressure.DISK_FULL);

  private static final List<LogLoss.Cause> LOSS_CAUSES = List.of(LogLoss.Cause.values());

  private MessageCodec() {}

  public static void write(ByteBuf output, PeerMessage message) {
    if (message instanceof RaftMessage raftMessage) {
      writeRaftMessage(output, raftMessage);
    } else if (message instanceof Probe probe) {
      writeNumbers(
          output,
          PROBE,
          probe.nonce(),
          probe.best().term(),
          probe.best().index(),
          probe.commitIndex());
    } else if (message instanceof ProbeReply reply) {
      writeNumbers(
          output,
          PROBE_REPLY,
          reply.nonce(),
          reply.term(),
          reply.last().term(),
          reply.last().index(),
          reply.commitIndex());
      reply.latest().write(output);
      reply.committed().write(output);
      output.writeBoolean(reply.hasState()).writeBoolean(reply.leading());
      Membership.writeNodeIds(output, reply.referredIds());
      LogLoss loss = reply.loss();
      writeNumbers(
          output,
          LOSS_CAUSES.indexOf(loss.cause()),
          loss.committed().term(),
          loss.committed().index());
    } else if (message instanceof PeerMessage.CatchUpQuery) {
      writeNumbers(output, CATCH_UP_QUERY);
    } else if (message instanceof PeerMessage.CatchUpReport) {
      writeNumbers(output, CATCH_UP_REPORT);
    } else if (message instanceof PressureReport report) {
      writeNumbers(output, PRESSURE_REPORT, PRESSURES.indexOf(report.pressure()));
    } else if (message instanceof PeerMessage.DelayReport report) {
      writeNumbers(output, DELAY_REPORT, report.loopDelayMs());
      output
          .writeBoolean(report.isRecipientSlow())
          .writeBoolean(report.isRecipientLate())
          .writeBoolean(report.isSenderContended());
    } else if (message instanceof VoterReport report) {
      writeNumbers(output, VOTER_REPORT);
      Membership.writeNodeIds(output, report.voters().nodeIds());
      writeNumbers(output, report.voters().generation());
    } else if (message instanceof PeerMessage.GroupSealed) {
      writeNumbers(output, GROUP_SEALED);
    } else if (message instanceof RollbackNotice) {
      writeNumbers(output, ROLLBACK_NOTICE);
    } else if (message instanceof PeerMessage.ClockReport report) {
      writeNumbers(output, CLOCK_REPORT, report.nodeId());
      Fields.writeZigZag(output, report.offsetMs());
    } else if (message instanceof PeerMessage.DialBackRequest) {
      writeNumbers(output, DIAL_BACK_REQUEST);
    } else if (message instanceof PeerMessage.ArbiterRequest request) {
      writeNumbers(output, ARBITER_REQUEST, request.nonce(), request.revokedToken());
    } else if (message instanceof PeerMessage.ArbiterReply reply) {
      writeNumbers(output, ARBITER_REPLY, reply.nonce(), reply.token());
    } else if (message instanceof LeadershipOffer) {
      writeNumbers(output, LEADERSHIP_OFFER);
    } else if (message instanceof SheddingOffer offer) {
      writeNumbers(output, SHEDDING_OFFER);
      output.writeBoolean(offer.urgent());
    } else if (message instanceof LeadershipRequest request) {
      writeNumbers(output, LEADERSHIP_REQUEST, request.utilizationPercent());
    } else if (message instanceof FetchLog fetch) {
      writeNumbers(
          output, FETCH_LOG, fetch.nonce(), fetch.previous().term(), fetch.previous().index());
      output.writeBoolean(fetch.diskFull());
    } else if (message instanceof LogBatch batch) {
      writeNumbers(output, LOG_BATCH, batch.nonce(), batch.commitIndex());
      writeEntries(output, batch.entries());
      writeVarLong(output, batch.backlogBytes());
    } else if (message instanceof LogMismatch mismatch) {
      writeNumbers(
          output, LOG_MISMATCH, mismatch.nonce(), mismatch.hint().term(), mismatch.hint().index());
    } else if (message instanceof Unavailable unavailable) {
      writeNumbers(output, UNAVAILABLE, unavailable.nonce());
    } else if (message instanceof OpenSnapshot open) {
      writeNumbers(output, OPEN_SNAPSHOT, open.nonce(), open.idleTimeoutNanos());
      Fields.writeBytes(output, open.position());
    } else if (message instanceof SnapshotHeader header) {
      writeNumbers(
          output,
          SNAPSHOT_HEADER,
          header.nonce(),
          header.stateIndex(),
          header.minStateIndex(),
          header.estimatedDiskBytes(),
          header.hashRange().lowerEndpoint(),
          header.hashRange().upperEndpoint(),
          header.split().term(),
          header.split().index(),
          header.marker().term(),
          header.marker().index());
      header.configuration().write(output);
      header.history().write(output);
      output.writeBoolean(header.resumed());
    } else if (message instanceof FetchPage fetch) {
      writeNumbers(output, FETCH_PAGE, fetch.nonce(), fetch.pageIndex());
    } else if (message instanceof CloseSnapshot close) {
      writeNumbers(output, CLOSE_SNAPSHOT, close.nonce());
    } else if (message instanceof SnapshotPage page) {
      writeNumbers(
          output, SNAPSHOT_PAGE, page.nonce(), page.pageIndex(), page.remainingDiskBytes());
      writeBytes(output, page.page());
    } else {
      throw new IllegalArgumentException("no encoding for " + message.getClass());
    }
  }

  public static PeerMessage read(ByteBuf input) {
    int type = readVarInt(input);
    return switch (type) {
      case APPEND ->
          new Append(
              readVarLong(input),
              readVarLong(input),
              readPosition(input),
              readVarLong(input),
              readEntries(input),
              readBoolean(input),
              readVarLong(input),
              readVarLong(input),
              readBoolean(input));
      case APPEND_REPLY ->
          new AppendReply(
              readVarLong(input),
              readVarLong(input),
              readVarLong(input),
              readBoolean(input),
              readVarInt(input));
      case APPEND_REJECTION ->
          new AppendRejection(readVarLong(input), readVarLong(input), readPosition(input));
      case COMMIT_NOTICE -> new CommitNotice(readVarLong(input), readPosition(input));
      case READ_INDEX_REQUEST -> new ReadIndexRequest(readVarLong(input), readVarLong(input));
      case READ_INDEX_REPLY ->
          new ReadIndexReply(readVarLong(input), readVarLong(input), readVarLong(input));
      case FOLLOWER_REPORT -> new FollowerReport(readVarLong(input), readBytes(input));
      case STALE_TERM -> new StaleTerm(readVarLong(input));
      case VOTE_REQUEST ->
          new VoteRequest(
              readVarLong(input),
              readBoolean(input),
              readPosition(input),
              readVarLong(input),
              readBoolean(input));
      case VOTE_REPLY ->
          new VoteReply(
              readVarLong(input), readBoolean(input), readBoolean(input), readVarLong(input));
      case RESIGNATION -> new Resignation(readVarLong(input), readVarInt(input));
      case TRANSFER_REQUIRED -> new TransferRequired(readVarLong(input));

      case REACHABILITY_REPORT ->
          new ReachabilityReport(
              readVarLong(input), Membership.readNodeIds(input), readBoolean(input));
      case LEADERLESS_REPORT -> new LeaderlessReport(readVarLong(input), readVarInt(input));
      case PROBE -> new Probe(readVarLong(input), readPosition(input), readVarLong(input));
      case PROBE_REPLY ->
          new ProbeReply(
              readVarLong(input),
              readVarLong(input),
              readPosition(input),
              readVarLong(input),
              Configuration.read(input),
              Configuration.read(input),
              readBoolean(input),
              readBoolean(input),
              Membership.readNodeIds(input),
              readLogLoss(input));
      case CATCH_UP_QUERY -> new PeerMessage.CatchUpQuery();
      case CATCH_UP_REPORT -> new PeerMessage.CatchUpReport();
      case PRESSURE_REPORT -> new PressureReport(readPressure(input));
      case DELAY_REPORT ->
          new PeerMessage.DelayReport(
              Fields.readVarInt(input), readBoolean(input), readBoolean(input), readBoolean(input));
      case VOTER_REPORT ->
          new VoterReport(new CommittedVoters(Membership.readNodeIds(input), readVarLong(input)));
      case GROUP_SEALED -> new PeerMessage.GroupSealed();
      case ROLLBACK_NOTICE -> new RollbackNotice();
      case CLOCK_REPORT ->
          new PeerMessage.ClockReport(Fields.readVarInt(input), Fields.readZigZag(input));
      case DIAL_BACK_REQUEST -> new PeerMessage.DialBackRequest();
      case ARBITER_REQUEST ->
          new PeerMessage.ArbiterRequest(readVarLong(input), readVarLong(input));
      case ARBITER_REPLY -> new PeerMessage.ArbiterReply(readVarLong(input), readVarLong(input));
      case LEADERSHIP_OFFER -> new LeadershipOffer();
      case SHEDDING_OFFER -> new SheddingOffer(readBoolean(input));
      case LEADERSHIP_REQUEST -> new LeadershipRequest(Fields.readVarInt(input));
      case FETCH_LOG -> new FetchLog(readVarLong(input), readPosition(input), readBoolean(input));
      case LOG_BATCH ->
          new LogBatch(
              readVarLong(input), readVarLong(input), readEntries(input), readVarLong(input));
      case LOG_MISMATCH -> new LogMismatch(readVarLong(input), readPosition(input));
      case UNAVAILABLE -> new Unavailable(readVarLong(input));
      case OPEN_SNAPSHOT ->
          new OpenSnapshot(readVarLong(input), readVarLong(input), Fields.readBytes(input));
      case SNAPSHOT_HEADER ->
          new SnapshotHeader(
              readVarLong(input),
              readVarLong(input),
              readVarLong(input),
              readVarLong(input),
              readHashRange(input),
              readPosition(input),
              readPosition(input),
              Configuration.read(input),
              CommitHistory.read(input),
              readVarLong(input) != 0);
      case FETCH_PAGE -> new FetchPage(readVarLong(input), readVarLong(input));
      case CLOSE_SNAPSHOT -> new CloseSnapshot(readVarLong(input));
      case SNAPSHOT_PAGE ->
          new SnapshotPage(
              readVarLong(input), readVarLong(input), readVarLong(input), readBytes(input));
      default -> throw new MalformedDataException("unknown peer message type " + type);
    };
  }

  private static Pressure readPressure(ByteBuf input) {
    int code = Fields.readVarInt(input);
    if (code >= PRESSURES.size()) {
      throw new MalformedDataException("unknown pressure " + code);
    }
    return PRESSURES.get(code);
  }

  private static LogLoss readLogLoss(ByteBuf input) {
    int code = Fields.readVarInt(input);
    if (code >= LOSS_CAUSES.size()) {
      throw new MalformedDataException("unknown log loss " + code);
    }
    return new LogLoss(LOSS_CAUSES.get(code), readPosition(input));
  }

  private static void writeRaftMessage(ByteBuf output, RaftMessage message) {
    long term = message.term();
    if (message instanceof Append append) {
      writeNumbers(
          output,
          APPEND,
          term,
          append.sequence(),
          append.previous().term(),
          append.previous().index(),
          append.commitIndex());
      writeEntries(output, append.entries());
      output.writeBoolean(append.optional());
      writeNumbers(output, append.generation());
      writeVarLong(output, append.backlogBytes());
      output.writeBoolean(append.successor());
    } else if (message instanceof AppendReply reply) {
      writeNumbers(output, APPEND_REPLY, term, reply.sequence(), reply.durableIndex());
      output.writeBoolean(reply.eligible());
      writeVarLong(output, reply.loadPercent());
    } else if (message instanceof AppendRejection rejection) {
      writeNumbers(
          output,
          APPEND_REJECTION,
          term,
          rejection.sequence(),
          rejection.hint().term(),
          rejection.hint().index());
    } else if (message instanceof VoteRequest request) {
      writeNumbers(output, VOTE_REQUEST, term);
      output.writeBoolean(request.preVote());
      writeNumbers(output, request.last().term(), request.last().index(), request.generation());
      output.writeBoolean(request.successor());
    } else if (message instanceof VoteReply reply) {
      writeNumbers(output, VOTE_REPLY, term);
      output.writeBoolean(reply.preVote()).writeBoolean(reply.granted());
      writeVarLong(output, reply.leaseNanos());
    } else if (message instanceof Resignation resignation) {
      writeNumbers(output, RESIGNATION, term, resignation.successorId());
    } else if (message instanceof CommitNotice notice) {
      writeNumbers(
          output, COMMIT_NOTICE, term, notice.position().term(), notice.position().index());
    } else if (message instanceof ReadIndexRequest request) {
      writeNumbers(output, READ_INDEX_REQUEST, term, request.nonce());
    } else if (message instanceof ReadIndexReply reply) {
      writeNumbers(output, READ_INDEX_REPLY, term, reply.nonce(), reply.commitIndex());
    } else if (message instanceof FollowerReport report) {
      writeNumbers(output, FOLLOWER_REPORT, term);
      writeBytes(output, report.content());
    } else if (message instanceof StaleTerm) {
      writeNumbers(output, STALE_TERM, term);
    } else if (message instanceof TransferRequired) {
      writeNumbers(output, TRANSFER_REQUIRED, term);
    } else if (message instanceof ReachabilityReport report) {
      writeNumbers(output, REACHABILITY_REPORT, term);
      Membership.writeNodeIds(output, report.unreachableIds());
      output.writeBoolean(report.shuttingDown());
    } else if (message instanceof LeaderlessReport report) {
      writeNumbers(output, LEADERLESS_REPORT, term, report.voterId());
    } else {
      throw new IllegalArgumentException("no encoding for " + message.getClass());
    }
  }

  private static void writeNumbers(ByteBuf output, long... values) {
    for (long value : values) {
      writeVarLong(output, value);
    }
  }

  private static Range<Long> readHashRange(ByteBuf input) {
    long startHash = readVarLong(input);
    long endHash = readVarLong(input);
    if (endHash < startHash) {
      throw new MalformedDataException("endHash " + endHash + " is below startHash " + startHash);
    }
    return Range.closedOpen(startHash, endHash);
  }

  private static LogPosition readPosition(ByteBuf input) {
    return new LogPosition(readVarLong(input), readVarLong(input));
  }

  private static void writeEntries(ByteBuf output, List<LogEntry> entries) {
    writeVarLong(output, entries.size());
    for (LogEntry entry : entries) {
      writeNumbers(output, entry.index(), entry.term(), entry.kind());
      writeBytes(output, entry.payload());
    }
  }

  private static List<LogEntry> readEntries(ByteBuf input) {
    List<LogEntry> entries = new ArrayList<>();
    for (int remaining = readLength(input); remaining > 0; remaining--) {
      entries.add(
          new LogEntry(
              readVarLong(input), readVarLong(input), (byte) readVarInt(input), readBytes(input)));
    }
    return entries;
  }
}
