package io.epochstream.shard.store;

import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Durably deletes the rows of a shard, in steps between which the write executor can serve other
 * shards. The first step sets the applied index to 0, so a restart deletes whatever remains.
 */
public final class ShardDeletion {
  private static final int ROWS_PER_STEP = 4096;

  private final KeyValueStore store;
  private final ShardRow emptyRow;
  private final boolean keepsRange;

  /** Deleting from the chunk table takes time for each row. */
  private final ArrayDeque<KeyRange> chunkRanges = new ArrayDeque<>();

  /** With {@code keepsRange}, an empty shard with the range of {@code row} remains. */
  public ShardDeletion(KeyValueStore store, ShardRow row, boolean keepsRange) {
    this.store = store;
    this.keepsRange = keepsRange;
    emptyRow = ShardRow.createInitial(row.route(), row.rangeIndex());
    chunkRanges.addAll(listRanges(Table.CHUNKS));
  }

  /** Runs all steps. Blocks. */
  public void runToCompletion() {
    boolean hasMoreSteps = true;
    while (hasMoreSteps) {
      hasMoreSteps = runStep();
    }
  }

  /** Returns false once the deletion is durable. Blocks. */
  public boolean runStep() {
    List<Mutation> mutations = new ArrayList<>();
    while (!chunkRanges.isEmpty()) {
      KeyRange range = chunkRanges.remove();
      byte[] nextKey = store.findKey(range.table(), range.fromKey(), range.toKey(), ROWS_PER_STEP);
      if (nextKey != null) {
        chunkRanges.addFirst(range.startAt(nextKey));
        mutations.add(new Mutation.DeleteRange(range.table(), range.fromKey(), nextKey));
        mutations.add(emptyRow.toMutation());
        store.write(mutations);
        return true;
      }
      mutations.add(range.toDeletion());
    }
    listRanges(Table.STATE).forEach(range -> mutations.add(range.toDeletion()));
    if (keepsRange) {
      mutations.add(emptyRow.toMutation());
    }
    store.write(mutations);
    store.flush();
    return false;
  }

  private List<KeyRange> listRanges(Table table) {
    return RowKind.listShardRanges(table, emptyRow.route());
  }
}
