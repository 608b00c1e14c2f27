package io.epochstream.gateway.flush;

import io.epochstream.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** A connection's unsent output, with the state that its {@link FlushScheduler} keeps for it. */
public abstract class FlushTarget {
  /** An entry in any other queue is obsolete. */
  @Nullable FlushPriority queuedPriority;

  @Nullable Cancellable delayTimer;
  long delayDeadlineNanos;

  protected final boolean isFlushDelayed() {
    return delayTimer != null;
  }

  /** Writes the output to the socket. */
  protected abstract void flushOutput(long nowNanos);
}
