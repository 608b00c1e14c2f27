package io.epochstream.client.tail;

import io.epochstream.protocol.InternalApi;

/** The memory in which the consumers of a {@link PageScheduler} hold their unsent output. */
@InternalApi
public interface OutputMemory {
  /** The memory of consumers that bound their own buffers. */
  OutputMemory UNLIMITED =
      new OutputMemory() {
        @Override
        public long getLimitBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public long getUsedBytes() {
          return 0;
        }

        @Override
        public void evictStalledConsumers(long targetBytes) {}
      };

  long getLimitBytes();

  long getUsedBytes();

  /** Ends consumers that make no progress, until less than {@code targetBytes} is used. */
  void evictStalledConsumers(long targetBytes);
}
