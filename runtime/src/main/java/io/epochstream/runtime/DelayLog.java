package io.epochstream.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what an operation that is a second late is waiting for. Each instance logs at most one line
 * in five seconds, and is owned by one event loop.
 */
public final class DelayLog {
  private static final Logger LOG = LoggerFactory.getLogger(DelayLog.class);
  private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private boolean hasLogged;
  private long lastLogNanos;

  /** Calls the suppliers only if a line is due. */
  public void reportWait(
      long nowNanos, long waitNanos, Supplier<String> operation, Supplier<String> cause) {
    if (waitNanos >= MIN_WAIT_NANOS && (!hasLogged || nowNanos - lastLogNanos >= INTERVAL_NANOS)) {
      hasLogged = true;
      lastLogNanos = nowNanos;
      LOG.warn(
          "{} has waited {} ms for {}",
          operation.get(),
          TimeUnit.NANOSECONDS.toMillis(waitNanos),
          cause.get());
    }
  }
}
