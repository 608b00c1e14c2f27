package io.epochstream.shard.store;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass over a shard's {@link Garbage} rows. Each replica reclaims by itself, outside the log.
 * Steps run on the write executor, and are short so that write batches can run between them.
 */
public final class ReclaimPass {
  private static final int SCANS_PER_STEP = 128;
  private static final int COMMIT_ROWS_PER_STEP = 16;

  /** A range with more rows is deleted with one range tombstone. */
  private static final int MAX_POINT_DELETES = 256;

  private final KeyValueStore store;
  private final ShardRoute route;
  private final List<Mutation> mutations = new ArrayList<>();
  private KeyRange remainingRange;
  private int scanCount;
  private boolean addedDeadlines;

  public ReclaimPass(KeyValueStore store, ShardRoute route) {
    this.store = store;
    this.route = route;
    this.remainingRange = RowKind.GARBAGE.getShardRange(route);
  }

  /** Deletes a bounded number of rows. Returns false once the pass is complete. Blocks. */
  public boolean runStep() {
    List<KeyRange.Row> rows = remainingRange.readRows(store, SCANS_PER_STEP);
    if (rows.isEmpty()) {
      return false;
    }
    scanCount = 0;
    for (int i = 0; i < rows.size() && scanCount < SCANS_PER_STEP; i++) {
      byte[] key = rows.get(i).key();
      remainingRange = remainingRange.startAfter(key);
      mutations.add(new Mutation.Delete(Table.STATE, key));
      reclaimGarbage(Garbage.ofKey(key));
    }
    store.write(List.copyOf(mutations));
    mutations.clear();
    return true;
  }

  public boolean hasAddedDeadlines() {
    return addedDeadlines;
  }

  private void reclaimGarbage(Garbage garbage) {
    StreamId stream = garbage.stream();
    switch (garbage.type()) {
      case ATTEMPT -> deleteRange(stream.getChunkRange(garbage.from(), 0));
      case OFFSETS -> {
        deleteRange(stream.getExtentRange(garbage.from(), garbage.to()));
        deleteOffsets(garbage);
      }
      case OFFLOADED_OFFSETS -> deleteOffsets(garbage);
      case OFFLOADED_RECORDS -> {
        deleteRange(stream.getCommitsThrough(garbage.to()));
        deleteRange(stream.getChunksThrough(garbage.from()));
      }
      case ROLLBACKS -> {
        scanCount += COMMIT_ROWS_PER_STEP;
        if (!RowEraser.tryEraseRollbacks(store, stream, garbage.from())) {
          mutations.add(garbage.toMutation());
        }
      }
      case PRODUCERS -> deleteRange(RowKind.IDLE_PRODUCER.getStreamRange(stream));
      case FOREIGN_DEADLINES -> startDeadlineStep().deleteForeignRows(garbage);
      case MISSING_DEADLINES -> {
        startDeadlineStep().addMissingRows(garbage);
        addedDeadlines = true;
      }
      case RECORDS -> deleteRecords(stream);
      case INCARNATION -> {
        deleteRange(RowKind.IDLE_PRODUCER.getStreamRange(stream));
        deleteRecords(stream);
      }
    }
  }

  private void deleteRecords(StreamId stream) {
    deleteRange(RowKind.EXTENT.getStreamRange(stream));
    deleteRange(RowKind.COMMIT.getStreamRange(stream));
    deleteRange(RowKind.CHUNK.getStreamRange(stream));
  }

  /** Ends the step after this task. A later task would move the cursor past its remainder. */
  private void endStepAfterTask() {
    scanCount = SCANS_PER_STEP;
  }

  private DeadlineIndexSplit startDeadlineStep() {
    endStepAfterTask();
    return new DeadlineIndexSplit(store, route, mutations);
  }

  /** Keeps the commit row and the chunk that straddle the end of {@code garbage}. */
  private void deleteOffsets(Garbage garbage) {
    StreamId stream = garbage.stream();
    long fromOffset = garbage.from();
    long toOffset = garbage.to();
    List<KeyRange.Row> rows = readCommitRows(stream.getCommitRange(fromOffset));
    scanCount += rows.size();
    long offset = fromOffset;
    for (int i = 0; i < rows.size() && offset < toOffset; i++) {
      ByteBuf input = Unpooled.EMPTY_BUFFER;
      int version = 0;
      if (ValueFormat.isLostRow(rows.get(i).value())) {
        // Only the row named its chunks, so they remain until the stream is deleted.
        offset = RowKind.getNumber(rows.get(i).key(), 1);
      } else {
        input = Unpooled.wrappedBuffer(rows.get(i).value());
        version = ValueFormat.readCommitRowVersion(input);
      }
      while (input.isReadable()) {
        CommitRow commit = CommitRow.readFrom(input, version);
        boolean hasChunks = RecordRows.readRecords(input).recordCount() < commit.getEndSequence();
        offset = commit.getEndOffset();
        if (commit.offset() < toOffset && hasChunks) {
          long toSequence = commit.withdrawn().findRemainingSequence(toOffset - commit.offset());
          deleteRange(stream.getChunkRange(commit.attemptNumber(), 0, toSequence));
        }
      }
      if (offset <= toOffset) {
        mutations.add(new Mutation.Delete(RowKind.COMMIT.table, rows.get(i).key()));
      }
    }
    if (offset < toOffset && !rows.isEmpty()) {
      mutations.add(new Garbage(stream, garbage.type(), offset, toOffset).toMutation());
      endStepAfterTask();
    }
  }

  /** A damaged row counts as lost, because the other replicas may have deleted theirs. */
  private List<KeyRange.Row> readCommitRows(KeyRange range) {
    try {
      return range.readRows(store, COMMIT_ROWS_PER_STEP);
    } catch (DamagedBlockException e) {
      List<KeyRange.Row> rows = new ArrayList<>();
      store.scanSizes(
          range.toBounds(),
          row ->
              rows.add(new KeyRange.Row(row.key(), RecordRows.readValueOrLostRow(store, row.key())))
                  && rows.size() < COMMIT_ROWS_PER_STEP);
      return rows;
    }
  }

  private void deleteRange(KeyRange range) {
    scanCount++;
    if (range.table() == Table.CHUNKS) {
      // The store finds these rows in its index, without reading their values.
      mutations.add(range.toDeletion());
      return;
    }
    List<Mutation> deletes = new ArrayList<>();
    range.scan(
        store,
        (key, value) ->
            deletes.add(new Mutation.Delete(range.table(), key))
                && deletes.size() <= MAX_POINT_DELETES);
    mutations.addAll(deletes.size() > MAX_POINT_DELETES ? List.of(range.toDeletion()) : deletes);
  }
}
