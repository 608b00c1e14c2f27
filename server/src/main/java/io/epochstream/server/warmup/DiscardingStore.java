package io.epochstream.server.warmup;

import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store that stays empty, for a {@link ScratchShard} whose streams never leave its cache. */
final class DiscardingStore implements KeyValueStore, KeyValueStore.Snapshot {
  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return null;
  }

  @Override
  public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {}

  @Override
  public void write(List<Mutation> mutations) {}

  @Override
  public void flush() {}

  @Override
  public Snapshot openSnapshot() {
    return this;
  }

  @Override
  public void close() {}
}
