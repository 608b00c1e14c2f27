package io.epochstream.testkit.fault;

import io.epochstream.storage.KeyValueStore;
import java.util.function.Supplier;

/** Delays each flush like a sync. The store itself keeps unflushed writes only in memory. */
record FaultInjectingStore(KeyValueStore delegate, Supplier<NodeFaults> faults)
    implements ForwardingStore {
  @Override
  public void flush() {
    faults.get().sleepForSyncDelay();
    delegate.flush();
  }
}
