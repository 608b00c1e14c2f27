package io.epochstream.core;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.StreamChange;
import org.jspecify.annotations.Nullable;

/** An undecided attempt. Only the state machine modifies it. */
public final class Attempt {
  /** The phases in their only order. The ordinals are part of the row format. */
  enum Phase {
    OPEN,
    PREPARED,
    HIDDEN
  }

  /**
   * The result of {@code count} rollbacks.
   *
   * @param withdrawn the sequences of the withdrawn records, and of the rollbacks themselves
   */
  record Rollbacks(int count, WithdrawnSequences withdrawn) {}

  private final String producer;
  private final Epoch epoch;
  private final String writer;
  private final long number;
  final String reference;
  final long startedAtMs;
  final long deadlineMs;

  /**
   * Computed while the writer id is in the CPU's cache, for the attempt's {@link AttemptDecision}.
   */
  final long writerHash;

  /** The length of the writer id and the reference, computed at the same time. */
  final int characterCount;

  Phase phase = Phase.OPEN;
  boolean closesStream;

  /** Set when the attempt leaves its producer, for callers that still hold this object. */
  boolean isDecided;

  /** Each staged record and each rollback has taken one sequence. */
  long nextSequence;

  /** Null until the first rollback. */
  @Nullable Rollbacks rollbacks;

  long stagedBytes;
  long lastWriteMs;

  /** The shard's last attempt number at the prepare. It is not stored, and is 0 if unknown. */
  long lastNumberAtPrepare;

  Attempt(
      String producer,
      Epoch epoch,
      String writer,
      String reference,
      long number,
      long startedAtMs,
      long deadlineMs) {
    this.producer = producer;
    this.epoch = epoch;
    this.writer = writer;
    this.reference = reference;
    this.number = number;
    this.startedAtMs = startedAtMs;
    this.deadlineMs = deadlineMs;
    writerHash = AttemptDecision.hashWriter(writer);
    characterCount = writer.length() + reference.length();
  }

  Attempt copy() {
    Attempt copy = new Attempt(producer, epoch, writer, reference, number, startedAtMs, deadlineMs);
    copy.lastWriteMs = lastWriteMs;
    copy.lastNumberAtPrepare = lastNumberAtPrepare;
    copy.phase = phase;
    copy.closesStream = closesStream;
    copy.nextSequence = nextSequence;
    copy.rollbacks = rollbacks;
    copy.stagedBytes = stagedBytes;
    return copy;
  }

  public String getProducer() {
    return producer;
  }

  public Epoch getEpoch() {
    return epoch;
  }

  public String getWriter() {
    return writer;
  }

  /** Returns a number that is unique within the shard, for log entries and storage keys. */
  public long getNumber() {
    return number;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns the number of staged records that no rollback has withdrawn. */
  public long getRecordCount() {
    return rollbacks == null
        ? nextSequence
        : nextSequence - rollbacks.withdrawn().getSequenceCount();
  }

  public int getRollbackCount() {
    return rollbacks == null ? 0 : rollbacks.count();
  }

  /** Returns the sequences that readers skip: the withdrawn records and the rollbacks. */
  public SequenceRanges getWithdrawnSequences() {
    return rollbacks == null ? SequenceRanges.EMPTY : rollbacks.withdrawn().toRanges();
  }

  public StreamChange.StagedAttempt describeStagedRecords() {
    return new StreamChange.StagedAttempt(producer, epoch, getRecordCount(), getRollbackCount());
  }

  /** Returns the time since the last accepted write. */
  public long getIdleMs(long nowMs) {
    return Math.max(0, nowMs - lastWriteMs);
  }

  public boolean isPrepared() {
    return phase != Phase.OPEN;
  }

  /** For a prepared attempt. Returns true if the order is no longer known. */
  public boolean mayBePreparedBeforeOpenOf(Attempt other) {
    return Math.max(number, lastNumberAtPrepare) < other.number;
  }

  /** Returns whether the attempt is prepared and a retry of its task has started. */
  public boolean isHidden() {
    return phase == Phase.HIDDEN;
  }

  public AttemptId getId(String streamName) {
    return new AttemptId(streamName, getProducer(), getEpoch(), getWriter());
  }

  public AttemptInfo getInfo(String streamName, long nowMs) {
    return new AttemptInfo(
        getId(streamName),
        isPrepared(),
        reference,
        startedAtMs,
        getRecordCount(),
        getIdleMs(nowMs));
  }
}
