package io.epochstream.shard;

import org.jspecify.annotations.Nullable;

/** An estimate of heap usage that also counts toward its parent's. Owned by the shard loop. */
final class MemoryAccount {
  private final @Nullable MemoryAccount parent;
  private long bytes;

  MemoryAccount(@Nullable MemoryAccount parent) {
    this.parent = parent;
  }

  long getBytes() {
    return bytes;
  }

  void addBytes(long delta) {
    for (MemoryAccount account = this; account != null; account = account.parent) {
      account.bytes += delta;
    }
  }

  void releaseAll() {
    addBytes(-bytes);
  }
}
