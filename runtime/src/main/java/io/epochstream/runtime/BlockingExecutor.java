package io.epochstream.runtime;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs blocking I/O for one event loop, on other threads. */
public interface BlockingExecutor {
  /**
   * Runs {@code operation} off the loop, then passes its result to {@code callback} on the loop. An
   * exception from {@code operation} signals broken infrastructure and stops the node.
   *
   * <p>An executor with one thread is <em>serial</em>: operations and callbacks run in submission
   * order.
   */
  <T> void submit(Callable<T> operation, Consumer<T> callback);
}
