package io.epochstream.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.List;

/**
 * One step of splitting a deadline index in the background: the parent deletes the rows of the
 * child's streams, and the child derives its own from its stream rows. Steps run on the write
 * executor, so no write batch comes between their reads and their mutations.
 */
final class DeadlineIndexSplit {
  private static final int ROWS_PER_STEP = 1024;

  private final KeyValueReader reader;
  private final ShardRoute route;
  private final List<Mutation> mutations;
  private int rowCount;

  DeadlineIndexSplit(KeyValueReader reader, ShardRoute route, List<Mutation> mutations) {
    this.reader = reader;
    this.route = route;
    this.mutations = mutations;
  }

  void deleteForeignRows(Garbage task) {
    reader.scan(
        Table.STATE,
        new Deadline(task.from(), "").getKey(route),
        RowKind.DEADLINE.createKey(route.startHash() + 1),
        (key, value) -> {
          if (deferRemainder(task, RowKind.getNumber(key, 0))) {
            return false;
          }
          if (!Deadline.ofKey(key).belongsTo(route)) {
            mutations.add(new Mutation.Delete(Table.STATE, key));
          }
          return true;
        });
  }

  void addMissingRows(Garbage task) {
    reader.scan(
        Table.STATE,
        RowKind.STREAM.createKey(Math.min(task.from(), route.endHash())),
        RowKind.STREAM.createKey(route.endHash()),
        (key, value) -> {
          if (deferRemainder(task, RowKind.getHash(key))) {
            return false;
          }
          String name = RowKind.getName(key, 0);
          long deadlineMs = RowCodec.decodeStream(name, value).getNextDeadlineMs();
          if (deadlineMs != StreamState.NO_DEADLINE) {
            mutations.add(
                new Mutation.Put(
                    Table.STATE, new Deadline(deadlineMs, name).getKey(route), new byte[0]));
          }
          return true;
        });
  }

  /** Returns true if the step is full, after storing a task that resumes at {@code position}. */
  private boolean deferRemainder(Garbage task, long position) {
    if (++rowCount <= ROWS_PER_STEP || position == task.from()) {
      return false;
    }
    mutations.add(Garbage.ofShard(route, task.type(), position).toMutation());
    return true;
  }
}
