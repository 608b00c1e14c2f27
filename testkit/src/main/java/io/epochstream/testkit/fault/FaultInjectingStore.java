package io.epochstream.testkit.fault;

import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Delays each flush like a sync. The store itself keeps unflushed writes only in memory. */
record FaultInjectingStore(KeyValueStore delegate, Supplier<NodeFaults> faults)
    implements KeyValueStore {
  @Override
  public void flush() {
    faults.get().sleepForSyncDelay();
    delegate.flush();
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
  public void write(List<Mutation> mutations) {
    delegate.write(mutations);
  }

  @Override
  public long estimateBytes(Table table, byte[] fromKey, byte[] toKey) {
    return delegate.estimateBytes(table, fromKey, toKey);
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
