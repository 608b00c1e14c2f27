package io.epochstream.protocol.wire;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The sender's view of a connection's attempt handles. Binding a handle overwrites its previous
 * attempt, so the protocol needs no release message, and an abandoned attempt leaks nothing.
 */
final class AttemptHandles {

  private static final long REUSE_AFTER_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Binding {
    final int handle;
    long lastUseNanos;

    Binding(int handle) {
      this.handle = handle;
    }
  }

  /** In order of last use. The handles are exactly {@code [0, size)}. */
  private final Object2ObjectLinkedOpenHashMap<AttemptId, Binding> bindings =
      new Object2ObjectLinkedOpenHashMap<>(4);

  /**
   * Returns the handle of {@code attempt} and marks it as used, or returns {@link
   * WireProtocol#NO_HANDLE}.
   */
  int findHandle(AttemptId attempt, long nowNanos) {
    Binding binding = bindings.getAndMoveToLast(attempt);
    if (binding == null) {
      return WireProtocol.NO_HANDLE;
    }
    binding.lastUseNanos = nowNanos;
    return binding.handle;
  }

  /** Assigns a handle to {@code attempt}, which must have none. */
  int bindHandle(AttemptId attempt, long nowNanos) {
    boolean reuse =
        bindings.size() == WireProtocol.MAX_ATTEMPT_HANDLES
            || (!bindings.isEmpty()
                && nowNanos - requireNonNull(bindings.get(bindings.firstKey())).lastUseNanos
                    >= REUSE_AFTER_IDLE_NANOS);
    Binding binding = reuse ? bindings.removeFirst() : new Binding(bindings.size());
    binding.lastUseNanos = nowNanos;
    bindings.put(attempt, binding);
    return binding.handle;
  }

  /** Makes the handle of {@code attempt}, which expects no more appends, the next to be reused. */
  void releaseHandle(AttemptId attempt) {
    Binding binding = bindings.getAndMoveToFirst(attempt);
    if (binding != null) {
      binding.lastUseNanos -= REUSE_AFTER_IDLE_NANOS;
    }
  }
}
