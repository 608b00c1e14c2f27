package io.epochstream.shard.store;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.wire.FeedCodec;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored part of a shard's feed log. A row has its first sequence, the end of one second of
 * shard time, and consecutive entries of that second. Rows do not depend on the write batches, so
 * replicas have the same ones until each deletes them. Every method with a store blocks.
 */
public final class FeedRows {
  /** The result of {@link #deleteRowsBefore} if no row remains. */
  public static final long NO_ROW = -1;

  private static final int MAX_ROW_ENTRIES = 128;
  private static final long ROW_INTERVAL_MS = 1000;

  private FeedRows() {}

  /** An entry with the shard time at which it was applied. */
  public record TimedEntry(long timeMs, FeedEntry entry) {
    long getRowTimeMs() {
      return (timeMs / ROW_INTERVAL_MS + 1) * ROW_INTERVAL_MS;
    }
  }

  /** Receives consecutive entries. */
  @FunctionalInterface
  public interface EntryVisitor {
    /** Returns false to end the scan after {@code entry}. */
    boolean visitEntry(FeedEntry entry);
  }

  private record Row(long firstSequence, long endSequence, long timeMs, ByteBuf entries) {
    static Row decode(byte[] key, byte[] value) {
      ByteBuf input = ValueFormat.openValue(value);
      return new Row(readVarLong(input), RowKind.getNumber(key, 0), readVarLong(input), input);
    }

    static Row start(long sequence, TimedEntry entry) {
      return new Row(sequence, sequence, entry.getRowTimeMs(), Unpooled.buffer());
    }

    boolean acceptsEntry(TimedEntry entry) {
      return endSequence - firstSequence < MAX_ROW_ENTRIES && entry.getRowTimeMs() == timeMs;
    }

    Mutation toMutation(long hash) {
      return new Mutation.Put(
          RowKind.FEED.table,
          RowKind.FEED.createKey(hash, endSequence),
          ValueFormat.encodeValue(
              entries.readableBytes(),
              output -> {
                writeVarLong(output, firstSequence);
                writeVarLong(output, timeMs);
                output.writeBytes(entries);
              }));
    }
  }

  /**
   * Passes {@code output} the mutations that append {@code entries}, from {@code firstSequence} on.
   */
  static void appendEntries(
      KeyValueReader store,
      long hash,
      long firstSequence,
      List<TimedEntry> entries,
      Consumer<Mutation> output) {
    Row row = firstSequence == 0 ? null : findRow(store, hash, firstSequence - 1);
    if (row != null && row.acceptsEntry(entries.get(0))) {
      output.accept(
          new Mutation.Delete(RowKind.FEED.table, RowKind.FEED.createKey(hash, row.endSequence())));
      row =
          new Row(
              row.firstSequence(),
              row.endSequence(),
              row.timeMs(),
              Unpooled.buffer().writeBytes(row.entries()));
    } else {
      row = Row.start(firstSequence, entries.get(0));
    }
    for (TimedEntry entry : entries) {
      if (!row.acceptsEntry(entry)) {
        output.accept(row.toMutation(hash));
        row = Row.start(row.endSequence(), entry);
      }
      FeedCodec.writeEntry(row.entries(), entry.entry());
      row = new Row(row.firstSequence(), row.endSequence() + 1, row.timeMs(), row.entries());
    }
    output.accept(row.toMutation(hash));
  }

  /** Visits the entries from {@code sequence} on. It visits none if that one is not stored. */
  public static void scanEntries(
      KeyValueReader store, long hash, long sequence, EntryVisitor visitor) {
    long[] nextSequence = {sequence};
    getRowsAfter(hash, sequence)
        .scan(
            store,
            (key, value) -> {
              Row row = Row.decode(key, value);
              if (row.firstSequence() > nextSequence[0]) {
                return false;
              }
              for (long current = row.firstSequence(); current < row.endSequence(); current++) {
                FeedEntry entry = FeedCodec.readEntry(row.entries());
                if (current >= sequence && !visitor.visitEntry(entry)) {
                  return false;
                }
              }
              nextSequence[0] = row.endSequence();
              return true;
            });
  }

  /**
   * Returns the first sequence of the first row with a time of at least {@code timeMs}, or {@code
   * endSequence} if no row before that sequence has one. Row times ascend.
   */
  public static long findSequence(KeyValueReader store, long hash, long timeMs, long endSequence) {
    long lowSequence = 0;
    long highSequence = endSequence;
    long result = endSequence;
    // The first probe usually ends the search, because most logs have no older row.
    for (long probe = 0; lowSequence < highSequence; probe = (lowSequence + highSequence) >>> 1) {
      Row row = findRow(store, hash, probe);
      if (row != null && row.timeMs() < timeMs) {
        lowSequence = row.endSequence();
      } else {
        result = row == null ? result : Math.min(result, row.firstSequence());
        highSequence = Math.min(probe, result);
      }
    }
    return result;
  }

  /** Deletes the rows with a time before {@code timeMs}, and returns the time of the next row. */
  public static long deleteRowsBefore(
      KeyValueStore store, long hash, long timeMs, long endSequence) {
    Row firstRow = findRow(store, hash, 0);
    if (firstRow != null && firstRow.timeMs() < timeMs) {
      long sequence = findSequence(store, hash, timeMs, endSequence);
      store.write(
          List.of(
              new Mutation.DeleteRange(
                  RowKind.FEED.table,
                  RowKind.FEED.createKey(hash, firstRow.endSequence()),
                  RowKind.FEED.createKey(hash, Math.max(sequence, firstRow.endSequence()) + 1))));
      firstRow = findRow(store, hash, sequence);
    }
    return firstRow == null ? NO_ROW : firstRow.timeMs();
  }

  /** Returns the first row that ends after {@code sequence}. */
  private static @Nullable Row findRow(KeyValueReader store, long hash, long sequence) {
    List<KeyRange.Row> rows = getRowsAfter(hash, sequence).readRows(store, 1);
    return rows.isEmpty() ? null : Row.decode(rows.get(0).key(), rows.get(0).value());
  }

  private static KeyRange getRowsAfter(long hash, long sequence) {
    return new KeyRange(
        RowKind.FEED.table,
        RowKind.FEED.createKey(hash, sequence + 1),
        RowKind.FEED.createKey(hash + 1));
  }
}
