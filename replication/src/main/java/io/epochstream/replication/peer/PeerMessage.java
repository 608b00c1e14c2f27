package io.epochstream.replication.peer;

import com.google.common.collect.Range;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.load.LoopUtilization;
import io.epochstream.replication.load.StarvationDetector;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;

/** A message between two replicas of one group. {@link MessageCodec} defines the encoding. */
public sealed interface PeerMessage {
  /** A message of the Raft protocol, which only a recovered replica handles. */
  sealed interface RaftMessage extends PeerMessage {
    long term();
  }

  /**
   * Entries that follow {@code previous}. {@code sequence} rises with each append of a term. A
   * follower without disk space may ignore an {@code optional} append.
   *
   * @param generation that of the last configuration in the leader's log
   * @param successor whether the recipient has priority in the election after this leader
   * @param backlogBytes a lower bound on the size of the committed entries after {@code entries}.
   *     It is 0 only if there are none, or if {@code entries} is empty
   */
  record Append(
      long term,
      long sequence,
      LogPosition previous,
      long commitIndex,
      List<LogEntry> entries,
      boolean optional,
      long generation,
      long backlogBytes,
      boolean successor)
      implements RaftMessage {}

  /**
   * The logs match through {@code durableIndex}. An {@code eligible} follower is able to lead, and
   * the {@code SuccessorSelector} compares its {@code loadPercent}.
   */
  record AppendReply(long term, long sequence, long durableIndex, boolean eligible, int loadPercent)
      implements RaftMessage {}

  /** The logs differ at the append's previous position, and may agree at {@code hint}. */
  record AppendRejection(long term, long sequence, LogPosition hint) implements RaftMessage {}

  /** The sender's log is committed through {@code position}. It gets no reply. */
  record CommitNotice(long term, LogPosition position) implements RaftMessage {}

  /** Asks the leader for an index that covers everything committed so far. */
  record ReadIndexRequest(long term, long nonce) implements RaftMessage {}

  /**
   * The commit index of a leader that a majority confirmed after the request with {@code nonce}.
   */
  record ReadIndexReply(long term, long nonce, long commitIndex) implements RaftMessage {}

  /** A message from a follower's state machine to the leader's. It may be lost. */
  record FollowerReport(long term, byte[] content) implements RaftMessage {}

  /** Answers an append of an earlier term. */
  record StaleTerm(long term) implements RaftMessage {}

  /**
   * {@code generation} is that of the last configuration in the candidate's log. A {@code
   * successor} was designated by its last leader.
   */
  record VoteRequest(
      long term, boolean preVote, LogPosition last, long generation, boolean successor)
      implements RaftMessage {}

  /** {@code leaseNanos} is the rest of the voter's {@code LeaderLease}, in a granted vote. */
  record VoteReply(long term, boolean preVote, boolean granted, long leaseNanos)
      implements RaftMessage {}

  /**
   * The leader of {@code term} no longer leads. The node {@code successorId}, if not 0, campaigns
   * at once.
   */
  record Resignation(long term, int successorId) implements RaftMessage {}

  /** The leader has released the entries that the recipient needs. */
  record TransferRequired(long term) implements RaftMessage {}

  /** Tells the leader which voters the sender cannot reach. */
  record ReachabilityReport(long term, List<Integer> unreachableIds, boolean shuttingDown)
      implements RaftMessage {}

  /** The follower {@code voterId} has asked the sender for a pre-vote, so it hears no leader. */
  record LeaderlessReport(long term, int voterId) implements RaftMessage {}

  /** The sender's committed voters, which it reports to the other members in each session. */
  record VoterReport(CommittedVoters voters) implements PeerMessage {}

  /** The sender's replica is sealed, so the group must not continue under its id. */
  record GroupSealed() implements PeerMessage {}

  /** Starts a session whose recipient has resumed from an old memory image. */
  record RollbackNotice() implements PeerMessage {}

  /** The wall clock of {@code nodeId}, which the sender no longer reaches, minus the sender's. */
  record ClockReport(int nodeId, long offsetMs) implements PeerMessage {}

  /** Asks the recipient to connect to the sender's address, for its {@link AddressVerifier}. */
  record DialBackRequest() implements PeerMessage {}

  /** Asks for the recipient's token as an arbiter, which must no longer be {@code revokedToken}. */
  record ArbiterRequest(long nonce, long revokedToken) implements PeerMessage {}

  record ArbiterReply(long nonce, long token) implements PeerMessage {}

  /** The state of the sending node, for all its groups. */
  record PressureReport(Pressure pressure) implements PeerMessage {}

  /** Asks a node that has returned from an outage for a {@link CatchUpReport}. */
  record CatchUpQuery() implements PeerMessage {}

  /** The sending node has all committed entries of its groups. See {@code OutageTracker}. */
  record CatchUpReport() implements PeerMessage {}

  /**
   * A message of the {@link SlowNodeDetector}.
   *
   * @param loopDelayMs the delay of the sender's slowest event loop
   * @param isRecipientLate whether the latest interval supports {@code isRecipientSlow}
   * @param isSenderContended see {@link StarvationDetector#isContended}
   */
  record DelayReport(
      int loopDelayMs, boolean isRecipientSlow, boolean isRecipientLate, boolean isSenderContended)
      implements PeerMessage {}

  /** A message of the {@code LeadershipTransferScheduler}. It is only a hint, so it has no term. */
  sealed interface BalanceMessage extends PeerMessage {}

  /** The leader is saturated, and would return the group to its preferred leader. */
  record LeadershipOffer() implements BalanceMessage {}

  /**
   * The leader is slow, and resigns if a voter requests the group.
   *
   * @param urgent whether even a voter without spare CPU would be a better leader
   */
  record SheddingOffer(boolean urgent) implements BalanceMessage {}

  /**
   * A follower whose loops and process have at most this {@link LoopUtilization} asks to lead the
   * group.
   */
  record LeadershipRequest(int utilizationPercent) implements BalanceMessage {}

  /** A request that any replica answers, outside Raft. */
  sealed interface TransferRequest extends PeerMessage {
    long nonce();
  }

  /** The answer to the {@link TransferRequest} with the same random nonce. */
  sealed interface TransferReply extends PeerMessage {
    long nonce();
  }

  /** Also states that a log which contains {@code best} is committed up to {@code commitIndex}. */
  record Probe(long nonce, LogPosition best, long commitIndex) implements TransferRequest {
    public Probe(long nonce) {
      this(nonce, LogPosition.ORIGIN, 0);
    }
  }

  /**
   * The sender's log. It is {@code leading} if it is the leader of {@code term}.
   *
   * @param referredIds the published voters, if the sender is not one of them and has no log
   * @param loss why the sender lost its log, until it has recovered the group
   */
  record ProbeReply(
      long nonce,
      long term,
      LogPosition last,
      long commitIndex,
      Configuration latest,
      Configuration committed,
      boolean hasState,
      boolean leading,
      List<Integer> referredIds,
      LogLoss loss)
      implements TransferReply {
    public Membership membership() {
      return latest.membership();
    }

    public Quorum getQuorum() {
      return new Quorum(committed, latest);
    }

    public LogSummary summarizeLog() {
      return LogSummary.create(last, getQuorum());
    }
  }

  /** Asks for the entries after {@code previous}, and if {@code diskFull} for their total size. */
  record FetchLog(long nonce, LogPosition previous, boolean diskFull) implements TransferRequest {}

  /** The source has at least {@code backlogBytes} of entries after {@code entries}. */
  record LogBatch(long nonce, long commitIndex, List<LogEntry> entries, long backlogBytes)
      implements TransferReply {}

  /** The logs differ at the requested position, and may agree at {@code hint}. */
  record LogMismatch(long nonce, LogPosition hint) implements TransferReply {}

  /** The requested entries or snapshot cannot be served. */
  record Unavailable(long nonce) implements TransferReply {}

  /**
   * Pins a state until no page of it has been requested for {@code idleTimeoutNanos}. {@code
   * position} is that of a partial copy from the receiver, or empty.
   */
  record OpenSnapshot(long nonce, long idleTimeoutNanos, byte[] position)
      implements TransferRequest {
    public OpenSnapshot(long nonce, long idleTimeoutNanos) {
      this(nonce, idleTimeoutNanos, new byte[0]);
    }
  }

  /** Describes a pinned state. {@code marker} is committed, and not above {@code stateIndex}. */
  record SnapshotHeader(
      long nonce,
      long stateIndex,
      long minStateIndex,
      long estimatedDiskBytes,
      Range<Long> hashRange,
      LogPosition split,
      LogPosition marker,
      Configuration configuration,
      CommitHistory history,
      boolean resumed)
      implements TransferReply {}

  /** Asks for the next page of the snapshot that was opened with {@code nonce}. */
  record FetchPage(long nonce, long pageIndex) implements TransferRequest {}

  /**
   * One page of a snapshot, and the estimated disk space for the later ones. An empty page follows
   * the last.
   */
  record SnapshotPage(long nonce, long pageIndex, long remainingDiskBytes, byte[] page)
      implements TransferReply {}

  /** Releases the snapshot that was opened with {@code nonce}. */
  record CloseSnapshot(long nonce) implements TransferRequest {}
}
