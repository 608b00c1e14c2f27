package io.epochstream.replication.raft;

import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.log.EntryCache;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerLink;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.Append;
import io.epochstream.replication.peer.PeerMessage.AppendRejection;
import io.epochstream.replication.peer.PeerMessage.AppendReply;
import io.epochstream.replication.peer.PeerMessage.TransferRequired;
import io.epochstream.storage.wal.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A leader's stream of entries to one follower. It probes with empty appends until the logs match,
 * then pipelines entries within a window of bytes. A session loses no messages, so nothing is
 * retransmitted unless the follower rejects an append or the session changes.
 */
final class FollowerProgress {
  private static final long PROBE_INTERVAL_NANOS = 200_000_000;
  private static final long MAX_IN_FLIGHT_BYTES = 4L << 20;

  /** A follower is caught up if it acknowledges within this time plus two round trips. */
  private static final long CAUGHT_UP_DELAY_NANOS = 250_000_000;

  private record Batch(long lastIndex, long sizeBytes, long sendNanos) {}

  private final NodeContext node;
  private final ReplicaLog log;
  private final int peerId;
  private final long term;
  private final LongSupplier sequences;
  private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long nextIndex;
  private long matchIndex;
  private long sentCommitIndex;
  private long sentSequence;
  private long answeredSequence;

  /** The sequence of the first append since the last restart. Replies to earlier ones are stale. */
  private long firstSequence;

  private long confirmationSequence;
  private boolean probing;
  private boolean reading;
  private boolean eligible;
  private boolean optional;
  private boolean successor;
  private int loadPercent;
  private long lastSendNanos;
  private long sinceReplyNanos;
  private long caughtUpNanos;
  private boolean linkSuspected;
  private long suspectedAtNanos;

  FollowerProgress(NodeContext node, ReplicaLog log, int peerId, LongSupplier sequences) {
    this.node = node;
    this.log = log;
    this.peerId = peerId;
    this.sequences = sequences;
    term = log.getCurrentTerm();
    // Assuming that the logs match saves a round trip in most failovers.
    nextIndex = log.getLastIndex() + 1;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAnsweredSequence() {
    return answeredSequence;
  }

  /** Returns the last index that this follower does not need from the leader's cache. */
  long getEvictableIndex() {
    return isResponsive() ? nextIndex - 1 : Long.MAX_VALUE;
  }

  /** Returns whether the node is alive and its replica takes part in Raft. */
  boolean isResponsive() {
    return sinceReplyNanos < 3 * PeerLink.KEEPALIVE_NANOS && node.transport().isAlive(peerId);
  }

  /** Returns whether the follower could lead, or count in quorums, without a noticeable delay. */
  boolean isCaughtUp() {
    if (probing || !eligible || nextIndex <= log.getCommitIndex() || !isResponsive()) {
      return false;
    }
    Batch oldest = inFlight.peek();
    return oldest == null
        || node.loop().nanoTime() - oldest.sendNanos()
            < CAUGHT_UP_DELAY_NANOS + 2 * node.transport().getRoundTripNanos(List.of(peerId));
  }

  long getCaughtUpNanos() {
    return caughtUpNanos;
  }

  void resetCaughtUpTime() {
    caughtUpNanos = 0;
  }

  /** Sends a keepalive, and returns true on a later call if it has gone unanswered for too long. */
  boolean confirmLinkFailure() {
    if (!linkSuspected) {
      linkSuspected = true;
      suspectedAtNanos = node.loop().nanoTime();
      sendKeepalive();
    }
    return node.loop().nanoTime() - suspectedAtNanos
        > node.settings().failureTimeout().toNanos()
            + 2 * node.transport().getRoundTripNanos(List.of(peerId));
  }

  /** Discards a disk read in progress. */
  void stop() {
    firstSequence = Long.MAX_VALUE;
  }

  /** Forgets all acknowledgements, and looks for a match at {@code previousIndex} or below. */
  void restart(long previousIndex) {
    probing = true;
    reading = false;
    matchIndex = 0;
    nextIndex = previousIndex + 1;
    inFlight.clear();
    inFlightBytes = 0;
    firstSequence = sequences.getAsLong();
    sendKeepalive();
  }

  void runTick() {
    if (!node.transport().isTransferringSlowFrame(peerId)) {
      sinceReplyNanos += FailureDetector.TICK_NANOS;
    }
    recordOldestBatchAge();
    caughtUpNanos = isCaughtUp() ? caughtUpNanos + FailureDetector.TICK_NANOS : 0;

    // Keepalives are aligned to the clock, so that those of all groups share a frame.
    long intervalNanos = probing || !eligible ? PROBE_INTERVAL_NANOS : PeerLink.KEEPALIVE_NANOS;
    if (node.loop().nanoTime() / intervalNanos != lastSendNanos / intervalNanos) {
      sendKeepalive();
    }
    sendEntries();
    sendCommitNotice();
  }

  /**
   * Tells the follower of commits that no append has told it of, because its readers wait for them.
   */
  void sendCommitNotice() {
    long index = Math.min(log.getCommitIndex(), nextIndex - 1);
    if (!probing && index > sentCommitIndex && index >= log.getBaseIndex()) {
      sentCommitIndex = index;
      node.transport()
          .send(
              peerId, log.getGroupId(), new PeerMessage.CommitNotice(term, log.getPosition(index)));
    }
  }

  /** Sets whether the follower may ignore appends, and tells it at once when it is needed again. */
  void setOptional(boolean value) {
    boolean becomesRequired = optional && !value;
    optional = value;
    if (becomesRequired) {
      sendKeepalive();
    }
  }

  /** Takes effect with the next append or keepalive. */
  void setSuccessor(boolean value) {
    successor = value;
  }

  int getLoadPercent() {
    return loadPercent;
  }

  void sendKeepalive() {
    sendAppend(List.of());
  }

  /** Obtains a reply to a sequence above {@code sequence}, with one such request outstanding. */
  void requestConfirmation(long sequence) {
    if (sentSequence <= sequence && answeredSequence >= confirmationSequence) {
      sendKeepalive();
      confirmationSequence = sentSequence;
    }
  }

  void sendEntries() {
    while (!probing
        && !reading
        && nextIndex <= log.getLastIndex()
        && inFlightBytes < MAX_IN_FLIGHT_BYTES
        && node.transport().isWritable(peerId)) {
      List<LogEntry> entries = log.getCache().getBatch(nextIndex, ReplicaLog.MAX_READ_BYTES);
      if (entries.isEmpty() && nextIndex > log.getBaseIndex()) {
        sendFromDisk();
      } else {
        sendAppend(entries);
      }
    }
  }

  void handleReply(AppendReply reply) {
    if (recordAnswer(reply.sequence())) {
      probing = false;
      eligible = reply.eligible();
      loadPercent = reply.loadPercent();
      matchIndex = Math.max(matchIndex, reply.durableIndex());
      recordOldestBatchAge();
      while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= matchIndex) {
        inFlightBytes -= inFlight.remove().sizeBytes();
      }
    }
  }

  void handleRejection(AppendRejection rejection) {
    if (recordAnswer(rejection.sequence())) {
      LogPosition candidate = log.findPossibleMatch(rejection.hint());
      if (candidate == null) {
        node.transport().send(peerId, log.getGroupId(), new TransferRequired(term));
      }
      restart(candidate == null ? log.getLastIndex() : candidate.index());
    }
  }

  /** A follower that may ignore appends is not late. */
  private void recordOldestBatchAge() {
    Batch oldest = inFlight.peek();
    if (oldest != null && !optional) {
      node.transport().recordAppendLatency(peerId, node.loop().nanoTime() - oldest.sendNanos());
    }
  }

  private boolean recordAnswer(long sequence) {
    sinceReplyNanos = 0;
    linkSuspected = false;
    answeredSequence = Math.max(answeredSequence, sequence);
    return sequence >= firstSequence;
  }

  private void sendFromDisk() {
    long startSequence = firstSequence;
    reading = true;
    node.throttle()
        .readEntries(
            log,
            nextIndex,
            entries -> {
              if (firstSequence == startSequence) {
                reading = false;
                sendAppend(entries);
                sendEntries();
              }
            });
  }

  private void sendAppend(List<LogEntry> entries) {
    if (nextIndex <= log.getBaseIndex()) {
      // The entries were released. The follower rejects the new probe, and is told to copy.
      restart(log.getLastIndex());
      return;
    }
    lastSendNanos = node.loop().nanoTime();
    sentSequence = sequences.getAsLong();
    long backlogBytes =
        entries.isEmpty()
            ? 0
            : log.measureBacklog(
                nextIndex + entries.size(),
                log.getCommitIndex(),
                node.pressure().isDiskFull(peerId));
    node.transport()
        .send(
            peerId,
            log.getGroupId(),
            new Append(
                term,
                sentSequence,
                log.getPosition(nextIndex - 1),
                log.getCommitIndex(),
                entries,
                optional,
                log.getConfiguration().generation(),
                backlogBytes,
                successor));
    nextIndex += entries.size();
    sentCommitIndex = Math.min(log.getCommitIndex(), nextIndex - 1);
    if (!entries.isEmpty()) {
      Batch batch =
          new Batch(nextIndex - 1, EntryCache.sumSizeBytes(entries), node.loop().nanoTime());
      inFlight.add(batch);
      inFlightBytes += batch.sizeBytes();
    }
  }
}
