package io.epochstream.testkit.simulation;

import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.testkit.fault.ForwardingStore;
import java.util.List;
import java.util.function.Consumer;

/** Passes each value to {@code inspector} before it is written to {@code delegate}. */
record InspectedStore(KeyValueStore delegate, Consumer<byte[]> inspector)
    implements ForwardingStore {
  @Override
  public void write(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation.materialize() instanceof Mutation.Put put) {
        inspector.accept(put.value());
      }
    }
    delegate.write(mutations);
  }
}
