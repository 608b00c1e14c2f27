package io.epochstream.shard.store;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Gives stored rows to other shards, for a rebuild. Every method blocks. */
public final class RangeReassignment {
  private RangeReassignment() {}

  /**
   * Atomically and durably replaces the shard that has {@code source} with {@code targets}, which
   * lie within it in hash order. It copies no stream.
   *
   * @return the deletions of the remaining rows, which a restart also completes
   */
  public static List<ShardDeletion> reassignRows(
      KeyValueStore store, ShardRoute source, List<ShardRow> targets) {
    List<Mutation> mutations = new ArrayList<>();
    List<ShardRow> remainders = new ArrayList<>();
    long nextHash = source.startHash();
    for (ShardRow target : targets) {
      ShardRoute route = target.route();
      if (nextHash < route.startHash()) {
        remainders.add(createUnownedRow(nextHash, route.startHash()));
      }
      nextHash = route.endHash();
      mutations.add(target.toMutation());
      if (route.startHash() != source.startHash()) {
        mutations.add(createDeadlineTask(route));
      } else if (route.endHash() != source.endHash()) {
        mutations.add(Garbage.ofShard(route, Garbage.Type.FOREIGN_DEADLINES, 0).toMutation());
      }
    }
    if (nextHash < source.endHash()) {
      remainders.add(createUnownedRow(nextHash, source.endHash()));
    }
    remainders.forEach(row -> mutations.add(row.toMutation()));
    store.write(mutations);
    store.flush();
    return remainders.stream()
        .map(row -> new ShardDeletion(store, row, /* keepsRange= */ false))
        .toList();
  }

  private static ShardRow createUnownedRow(long startHash, long endHash) {
    return ShardRow.createInitial(
        new ShardRoute(ShardRow.NO_SHARD_ID, startHash, endHash, List.of()), 0);
  }

  private static Mutation createDeadlineTask(ShardRoute route) {
    return Garbage.ofShard(route, Garbage.Type.MISSING_DEADLINES, route.startHash()).toMutation();
  }

  /**
   * Copies the streams of one range into a store that has no row there, in steps between which the
   * write executor can serve other shards. A restart before the last step deletes the copy.
   */
  public static final class Copy {
    private static final int STEP_BYTES = 1 << 20;

    private final KeyValueReader source;
    private final KeyValueStore target;
    private final ShardRow row;
    private final ArrayDeque<KeyRange> remainingRanges = new ArrayDeque<>();
    private long stepBytes;

    /** {@code row} describes the new shard. */
    public Copy(KeyValueReader source, KeyValueStore target, ShardRow row) {
      this.source = source;
      this.target = target;
      this.row = row;
      for (RowKind kind : RowKind.values()) {
        // The keys of these two have the start hash of the source's shard.
        if (kind != RowKind.SHARD && kind != RowKind.DEADLINE) {
          remainingRanges.add(kind.getShardRange(row.route()));
        }
      }
    }

    /** Returns false once the new shard is durable. */
    public boolean runStep() {
      KeyRange range = remainingRanges.poll();
      if (range == null) {
        target.write(List.of(row.toMutation(), createDeadlineTask(row.route())));
        target.flush();
        return false;
      }
      List<Mutation> mutations = new ArrayList<>();
      mutations.add(createUnownedRow(row.route().startHash(), row.route().endHash()).toMutation());
      stepBytes = 0;
      range.scan(
          source,
          (key, value) -> {
            mutations.add(new Mutation.Put(range.table(), key, value));
            stepBytes += key.length + value.length;
            if (stepBytes >= STEP_BYTES) {
              remainingRanges.addFirst(range.startAfter(key));
            }
            return stepBytes < STEP_BYTES;
          });
      target.write(mutations);
      return true;
    }
  }
}
