package io.epochstream.shard.store;

import static java.util.Objects.requireNonNullElse;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the rows that have both live records and trimmed or withdrawn ones, without the latter.
 * A trimmed record is dropped, and a withdrawn one becomes empty, because it keeps its sequence.
 * Every method blocks, and must run on the write executor.
 */
public final class RowEraser {
  /** Each trimmed stream takes a read of a segment. */
  private static final int STREAMS_PER_STEP = 16;

  private static final int ROWS_PER_STEP = 1024;

  private final KeyValueStore store;
  private final StreamId stream;

  private RowEraser(KeyValueStore store, StreamId stream) {
    this.store = store;
    this.stream = stream;
  }

  /** One pass over the trimmed streams of a shard, in short steps. */
  public static final class TrimPass {
    private final KeyValueStore store;
    private KeyRange remainingRange;

    public TrimPass(KeyValueStore store, ShardRoute route) {
      this.store = store;
      remainingRange = RowKind.STREAM.getShardRange(route);
    }

    /** Returns false once the pass is complete. */
    public boolean runStep() {
      List<KeyRange.Row> rows = remainingRange.readRows(store, ROWS_PER_STEP);
      for (int index = 0, streamCount = 0;
          index < rows.size() && streamCount < STREAMS_PER_STEP;
          index++) {
        byte[] key = rows.get(index).key();
        remainingRange = remainingRange.startAfter(key);
        StreamState state = RowCodec.decodeStream(RowKind.getName(key, 0), rows.get(index).value());
        if (state.exists() && state.getFirstOffset() > 0) {
          streamCount++;
          // The next pass repeats a stream with a damaged row.
          boolean unused =
              new RowEraser(
                      store, new StreamId(RowKind.getHash(key), state.getStorageIncarnation()))
                  .tryEraseAround(
                      state.getFirstOffset(), /* firstOffset= */ state.getFirstOffset());
        }
      }
      return !rows.isEmpty();
    }
  }

  /**
   * Erases the withdrawn records of the commit at {@code offset}, unless a row awaits its repair.
   */
  static boolean tryEraseRollbacks(KeyValueStore store, StreamId stream, long offset) {
    return new RowEraser(store, stream).tryEraseAround(offset, /* firstOffset= */ 0);
  }

  private boolean tryEraseAround(long offset, long firstOffset) {
    try {
      eraseAround(offset, firstOffset);
      return true;
    } catch (DamagedBlockException e) {
      return false;
    }
  }

  /** Erases in the first commit row after {@code offset}, and in the chunks of the commit there. */
  private void eraseAround(long offset, long firstOffset) {
    for (KeyRange.Row row : stream.getCommitRange(offset).readRows(store, 1)) {
      if (ValueFormat.isLostRow(row.value())) {
        return;
      }
      ByteBuf input = Unpooled.wrappedBuffer(row.value());
      int version = ValueFormat.readCommitRowVersion(input);
      ByteBuf output =
          Unpooled.buffer(row.value().length).writeByte(ValueFormat.COMMIT_ROW_VERSION);
      boolean isChanged = false;
      while (input.isReadable()) {
        CommitRow commit = CommitRow.readFrom(input, version);
        RecordRun records = RecordRows.readRecords(input);
        long firstSequence =
            firstOffset <= commit.offset()
                ? 0
                : commit
                    .withdrawn()
                    .findRemainingSequence(
                        Math.min(commit.recordCount(), firstOffset - commit.offset()));
        if (commit.offset() <= offset && offset < commit.getEndOffset()) {
          eraseChunks(commit, firstSequence);
        }
        RecordRun erased =
            eraseRecords(records, commit.getEndSequence(), firstSequence, commit.withdrawn());
        isChanged |= erased != null;
        // A pending trim finds the commit's chunks through its header, which therefore stays.
        commit.writeTo(output);
        RecordRows.writeRecords(List.of(requireNonNullElse(erased, records)), output);
      }
      if (isChanged) {
        replaceRow(row.key(), output);
      }
    }
  }

  private void eraseChunks(CommitRow commit, long firstSequence) {
    SequenceRanges.Cursor withdrawn = commit.withdrawn().createCursor();
    for (long sequence = firstSequence > 0 ? firstSequence : withdrawn.getFromSequence();
        sequence < commit.getEndSequence(); ) {
      List<KeyRange.Row> rows =
          stream.getChunkRange(commit.attemptNumber(), sequence).readRows(store, 1);
      if (rows.isEmpty()) {
        return;
      }
      KeyRange.Row row = rows.get(0);
      long endSequence = RowKind.getNumber(row.key(), 2);
      RecordRun erased =
          ValueFormat.isLostRow(row.value())
              ? null
              : eraseRecords(
                  RecordRows.readRecords(ValueFormat.openValue(row.value())),
                  endSequence,
                  firstSequence,
                  commit.withdrawn());
      if (erased != null) {
        ByteBuf output = ValueFormat.startValue(Unpooled.buffer());
        RecordRows.writeRecords(List.of(erased), output);
        replaceRow(row.key(), output);
      }
      while (withdrawn.getToSequence() <= endSequence) {
        withdrawn.advance();
      }
      sequence = Math.max(endSequence, withdrawn.getFromSequence());
    }
  }

  /** Returns null if {@code records}, which end at {@code endSequence}, have nothing to erase. */
  private static @Nullable RecordRun eraseRecords(
      RecordRun records, long endSequence, long firstSequence, SequenceRanges withdrawn) {
    long sequence = endSequence - records.recordCount();
    if (firstSequence <= sequence && withdrawn.getEndSequence() <= sequence) {
      return null;
    }
    RecordBatch.Builder kept = new RecordBatch.Builder();
    SequenceRanges.Cursor range = withdrawn.createCursor();
    boolean isChanged = false;
    for (byte[] record : records.toBatch().toList()) {
      while (range.getToSequence() <= sequence) {
        range.advance();
      }
      int length = range.getFromSequence() <= sequence ? 0 : record.length;
      if (sequence >= firstSequence) {
        kept.addRecord(record, 0, length);
      }
      isChanged |= sequence < firstSequence || length < record.length;
      sequence++;
    }
    return isChanged ? RecordRun.of(kept.build()) : null;
  }

  private void replaceRow(byte[] key, ByteBuf value) {
    store.write(
        List.of(
            new Mutation.Delete(Table.CHUNKS, key),
            new Mutation.Put(Table.CHUNKS, key, ByteBufUtil.getBytes(value))));
  }
}
