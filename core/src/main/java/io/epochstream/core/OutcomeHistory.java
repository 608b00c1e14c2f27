package io.epochstream.core;

import static io.epochstream.protocol.Fields.readVarLong;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.ArrayCursor;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The last {@link AttemptDecision#HISTORY_LENGTH} outcomes of a producer, as a byte array that is
 * the same in memory and in a row. Only a late outcome or a close decodes it.
 *
 * <p>A history that is not empty starts with the run, task and offset of its newest outcome, in a
 * fixed width. Entries follow from newest to oldest. Each starts with its length, and ends with the
 * differences that lead to the next entry's run, task and offset. So adding an outcome re-encodes
 * no entry, and the size does not grow as runs chain. A withdrawal keeps its predecessor's offset.
 */
final class OutcomeHistory {
  static final byte[] EMPTY = {};

  private static final int HEADER_BYTES = 3 * Long.BYTES;
  private static final int MAX_ENTRY_BYTES = 1 + Long.BYTES + 5 * ArrayCursor.MAX_VAR_LONG_BYTES;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private OutcomeHistory() {}

  /**
   * Returns {@code history} with {@code outcome} as its newest element. Reuses the array if its
   * size is unchanged, as it is for most full histories, so that the collector has no new survivor.
   */
  static byte[] addOutcome(byte[] history, AttemptDecision outcome) {
    Epoch epoch = outcome.epoch();
    boolean isFirst = history.length == 0;

    long previousRun = isFirst ? epoch.run() : readHeaderField(history, 0);
    long previousTask = isFirst ? epoch.task() : readHeaderField(history, 1);
    long previousOffset = isFirst ? outcome.offset() : readHeaderField(history, 2);
    long offset = outcome.isCommitted() ? outcome.offset() : previousOffset;

    ArrayCursor output = new ArrayCursor(new byte[HEADER_BYTES + MAX_ENTRY_BYTES], 0);
    output.writeLong(epoch.run());
    output.writeLong(epoch.task());
    output.writeLong(offset);
    output.writeByte(0);
    output.writeLong(outcome.writerHash());
    output.writeVarLong(epoch.attempt() * 2 + (outcome.isCommitted() ? 1 : 0));
    output.writeVarLong(outcome.recordCount());
    output.writeZigZag(previousRun - epoch.run());
    output.writeZigZag(previousTask - epoch.task());
    output.writeZigZag(previousOffset - offset);
    int prefixBytes = output.getIndex();
    output.getArray()[HEADER_BYTES] = (byte) (prefixBytes - HEADER_BYTES);

    int end = HEADER_BYTES;
    for (int count = 1; count < AttemptDecision.HISTORY_LENGTH && end < history.length; count++) {
      end += history[end];
    }
    int sizeBytes = prefixBytes + end - HEADER_BYTES;
    byte[] next = sizeBytes == history.length ? history : new byte[sizeBytes];
    if (!isFirst) {
      System.arraycopy(history, HEADER_BYTES, next, prefixBytes, end - HEADER_BYTES);
    }
    System.arraycopy(output.getArray(), 0, next, 0, prefixBytes);
    return next;
  }

  private static long readHeaderField(byte[] history, int index) {
    return (long) LONG_VIEW.get(history, index * Long.BYTES);
  }

  /** Returns the outcomes in {@code history}, oldest first. */
  static ImmutableList<AttemptDecision> decodeOutcomes(byte[] history, String producer) {
    if (history.length == 0) {
      return ImmutableList.of();
    }
    ByteBuf input = Unpooled.wrappedBuffer(history);
    long run = input.readLong();
    long task = input.readLong();
    long offset = input.readLong();
    ImmutableList.Builder<AttemptDecision> outcomes = ImmutableList.builder();
    while (input.isReadable()) {
      long writerHash = input.skipBytes(1).readLong();
      long attemptAndFlag = readVarLong(input);
      outcomes.add(
          new AttemptDecision(
              producer,
              new Epoch(run, task, attemptAndFlag / 2),
              writerHash,
              attemptAndFlag % 2 == 0 ? AttemptDecision.WITHDRAWN : offset,
              readVarLong(input)));
      run += Fields.readZigZag(input);
      task += Fields.readZigZag(input);
      offset += Fields.readZigZag(input);
    }
    return outcomes.build().reverse();
  }
}
