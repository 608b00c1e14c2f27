package io.epochstream.storage;

/** One change in an atomic write to a {@link KeyValueStore}. */
public sealed interface Mutation {
  Table table();

  /** Returns the first key that the mutation affects. */
  byte[] key();

  record Put(Table table, byte[] key, byte[] value) implements Mutation {}

  record Delete(Table table, byte[] key) implements Mutation {}

  /** Deletes {@code [fromKey, toKey)}. Each one slows reads, so it is for rare, large ranges. */
  record DeleteRange(Table table, byte[] fromKey, byte[] toKey) implements Mutation {
    @Override
    public byte[] key() {
      return fromKey;
    }
  }
}
