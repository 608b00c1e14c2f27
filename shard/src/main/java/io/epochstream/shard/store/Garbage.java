package io.epochstream.shard.store;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;

/**
 * A durable note that some rows are unreachable. It is stored atomically with the change that made
 * them so, and deleted atomically with the last of them.
 *
 * @param from the attempt number for {@link Type#ATTEMPT}, the first offset for {@link
 *     Type#OFFSETS}
 * @param to the end offset for {@link Type#OFFSETS}
 */
public record Garbage(StreamId stream, Type type, long from, long to) {
  /** Which rows of the stream are unreachable. */
  public enum Type {
    ATTEMPT(1),
    OFFSETS(2),
    PRODUCERS(3),
    INCARNATION(4),
    /**
     * After a split: the parent's deadline rows for the child's streams, from time {@code from}.
     */
    FOREIGN_DEADLINES(5),
    /** After a split: the child has yet to write their replacements, from hash {@code from}. */
    MISSING_DEADLINES(6),
    /** A deleted incarnation whose idle producers stay. */
    RECORDS(7),
    /** Like {@link #OFFSETS}, but the extents stay. */
    OFFLOADED_OFFSETS(8),
    /**
     * The commit rows up to offset {@code to}, and the chunks of the attempts up to {@code from}.
     */
    OFFLOADED_RECORDS(9),
    /** The withdrawn records of the commit at offset {@code from}. */
    ROLLBACKS(10);

    private final int id;

    Type(int id) {
      this.id = id;
    }
  }

  static Garbage ofShard(ShardRoute route, Type type, long from) {
    return new Garbage(new StreamId(route.startHash(), 0), type, from, 0);
  }

  static Garbage ofKey(byte[] key) {
    StreamId stream = new StreamId(RowKind.getHash(key), RowKind.getNumber(key, 0));
    long typeId = RowKind.getNumber(key, 1);
    for (Type type : Type.values()) {
      if (type.id == typeId) {
        return new Garbage(stream, type, RowKind.getNumber(key, 2), RowKind.getNumber(key, 3));
      }
    }
    throw new MalformedDataException("unknown garbage type " + typeId);
  }

  Mutation toMutation() {
    byte[] key = RowKind.GARBAGE.createKey(stream.hash(), stream.incarnation(), type.id, from, to);
    return new Mutation.Put(Table.STATE, key, new byte[0]);
  }
}
