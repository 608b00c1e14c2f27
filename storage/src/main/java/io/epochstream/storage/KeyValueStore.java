package io.epochstream.storage;

import java.util.List;

/**
 * A sorted, thread-safe map of byte strings, shared by the shards of one node. Every method may
 * block.
 *
 * <p>A write is atomic and immediately visible, but durable only after {@link #flush}. A crash
 * retains a prefix of the writes. Keys compare as unsigned bytes.
 */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
  void write(List<Mutation> mutations);

  /** Makes all earlier writes durable. */
  void flush();

  /** Pins the current contents until the snapshot is closed. */
  Snapshot openSnapshot();

  @Override
  void close();

  /** An immutable view of the store. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
  }
}
