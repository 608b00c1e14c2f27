package io.epochstream.core;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Epoch;

/** An undecided attempt. Only the state machine modifies it. */
public final class Attempt {
  /** The phases in their only order. The ordinals are part of the row format. */
  enum Phase {
    OPEN,
    PREPARED,
    HIDDEN
  }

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

  Phase phase = Phase.OPEN;
  boolean closesStream;

  /** Set when the attempt leaves its producer, for callers that still hold this object. */
  boolean isDecided;

  long recordCount;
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
  }

  Attempt copy() {
    Attempt copy = new Attempt(producer, epoch, writer, reference, number, startedAtMs, deadlineMs);
    copy.lastWriteMs = lastWriteMs;
    copy.lastNumberAtPrepare = lastNumberAtPrepare;
    copy.phase = phase;
    copy.closesStream = closesStream;
    copy.recordCount = recordCount;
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

  /** Returns the number of staged records, which is also the next sequence. */
  public long getRecordCount() {
    return recordCount;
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
        getId(streamName), isPrepared(), reference, startedAtMs, recordCount, getIdleMs(nowMs));
  }
}
