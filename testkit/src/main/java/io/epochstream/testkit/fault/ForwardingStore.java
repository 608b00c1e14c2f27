package io.epochstream.testkit.fault;

import io.epochstream.storage.BulkScan;
import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Table;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Forwards every call, so that a decorator overrides only what it changes. */
public interface ForwardingStore extends KeyValueStore {
  KeyValueStore delegate();

  @Override
  default void flush() {
    delegate().flush();
  }

  @Override
  default byte @Nullable [] get(Table table, byte[] key) {
    return delegate().get(table, key);
  }

  @Override
  default void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    delegate().scan(table, fromKey, toKey, visitor);
  }

  @Override
  default void write(List<Mutation> mutations) {
    delegate().write(mutations);
  }

  @Override
  default long estimateBytes(Table table, byte[] fromKey, byte[] toKey) {
    return delegate().estimateBytes(table, fromKey, toKey);
  }

  @Override
  default byte @Nullable [] findKey(Table table, byte[] fromKey, byte[] toKey, int skippedCount) {
    return delegate().findKey(table, fromKey, toKey, skippedCount);
  }

  @Override
  default void scanSizes(KeyBounds bounds, Predicate<BulkScan.RowSize> visitor) {
    delegate().scanSizes(bounds, visitor);
  }

  @Override
  default @Nullable Scrubber enableRepair() {
    return delegate().enableRepair();
  }

  @Override
  default void eraseDeletedRows() {
    delegate().eraseDeletedRows();
  }

  @Override
  default boolean isErasing() {
    return delegate().isErasing();
  }

  @Override
  default boolean reclaimSpace() {
    return delegate().reclaimSpace();
  }

  @Override
  default Snapshot openSnapshot() {
    return delegate().openSnapshot();
  }

  @Override
  default void close() {
    delegate().close();
  }
}
