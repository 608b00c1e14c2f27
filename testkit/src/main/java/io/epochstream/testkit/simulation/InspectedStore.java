package io.epochstream.testkit.simulation;

import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes each value to {@code inspector} before it is written to {@code delegate}. */
record InspectedStore(KeyValueStore delegate, Consumer<byte[]> inspector) implements KeyValueStore {
  @Override
  public void write(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation.materialize() instanceof Mutation.Put put) {
        inspector.accept(put.value());
      }
    }
    delegate.write(mutations);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return delegate.get(table, key);
  }

  @Override
  public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    delegate.scan(table, fromKey, toKey, visitor);
  }

  @Override
  public void flush() {
    delegate.flush();
  }

  @Override
  public byte @Nullable [] findKey(Table table, byte[] fromKey, byte[] toKey, int skippedCount) {
    return delegate.findKey(table, fromKey, toKey, skippedCount);
  }

  @Override
  public boolean reclaimSpace() {
    return delegate.reclaimSpace();
  }

  @Override
  public Snapshot openSnapshot() {
    return delegate.openSnapshot();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
