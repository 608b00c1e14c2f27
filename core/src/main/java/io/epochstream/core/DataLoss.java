package io.epochstream.core;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamNames;
import io.netty.buffer.ByteBuf;

/**
 * A shard's latest restore or lossy rebuild. Clients may have seen a <em>lost history</em>, which
 * continued from the shard's state with commits that the shard no longer has.
 *
 * @param restoreId identifies the latest restore of the whole cluster that the shard has logged, or
 *     is 0. A rebuild leaves it unchanged
 * @param lastKeptIncarnation the last incarnation that the shard had issued before the loss
 * @param lastSkippedIncarnation the end of the range that is reserved for the lost history
 * @param wallClockMs when the shard resumed. The lost history ended earlier
 * @param unprovenTimeMs the shard time from which the state has writes that may never have
 *     committed, so that the lost history may have others. It is {@link #NO_TIME} without such
 *     writes, and after the sweep
 * @param sweptHash no stream with a lower hash {@linkplain ShardState#mayLackCommits may lack
 *     commits} without having been closed
 */
public record DataLoss(
    long restoreId,
    long lastKeptIncarnation,
    long lastSkippedIncarnation,
    long wallClockMs,
    long unprovenTimeMs,
    long sweptHash) {
  static final long NO_TIME = Long.MAX_VALUE;

  public static final DataLoss NONE = new DataLoss(0, 0, 0, 0, NO_TIME, StreamHash.END);

  public DataLoss withRestoreId(long id) {
    return new DataLoss(
        id, lastKeptIncarnation, lastSkippedIncarnation, wallClockMs, unprovenTimeMs, sweptHash);
  }

  public DataLoss withSweptHash(long hash) {
    return new DataLoss(
        restoreId,
        lastKeptIncarnation,
        lastSkippedIncarnation,
        wallClockMs,
        hash == StreamHash.END ? NO_TIME : unprovenTimeMs,
        hash);
  }

  /** Returns the generation in which the writers of {@code stream} continue. */
  public String getContinuation(String stream) {
    return StreamNames.getContinuation(stream, lastSkippedIncarnation);
  }

  /**
   * Returns whether the lost history may have had commits in {@code stream}, which has none now, of
   * a chain that started at {@code chainStartedAtMs}. That time is 0 if it is unknown.
   */
  public boolean mayHaveLostChain(String stream, long chainStartedAtMs) {
    long lossId = StreamNames.getLossId(stream);
    if (lossId != 0) {
      // The continuation after an earlier loss may have been written before this one.
      return lastSkippedIncarnation != 0 && lossId != lastSkippedIncarnation;
    }
    return chainStartedAtMs > 0 && chainStartedAtMs <= wallClockMs;
  }

  /** Writes the value for a log entry or a row. */
  public void writeTo(ByteBuf output) {
    output.writeLong(restoreId);
    writeVarLong(output, lastKeptIncarnation);
    writeVarLong(output, lastSkippedIncarnation);
    writeVarLong(output, wallClockMs);
    writeVarLong(output, unprovenTimeMs);
    writeVarLong(output, sweptHash);
  }

  public static DataLoss readFrom(ByteBuf input) {
    return new DataLoss(
        input.readLong(),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input));
  }
}
