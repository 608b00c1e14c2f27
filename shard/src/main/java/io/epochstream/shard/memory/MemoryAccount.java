package io.epochstream.shard.memory;

import org.jspecify.annotations.Nullable;

/** An estimate of heap usage that also counts toward its parent's. Owned by the shard loop. */
public final class MemoryAccount {
  private final @Nullable MemoryAccount parent;
  private long bytes;

  public MemoryAccount(@Nullable MemoryAccount parent) {
    this.parent = parent;
  }

  public long getBytes() {
    return bytes;
  }

  public void addBytes(long delta) {
    for (MemoryAccount account = this; account != null; account = account.parent) {
      account.bytes += delta;
    }
  }

  public void releaseAll() {
    addBytes(-bytes);
  }
}
