package io.epochstream.bench.reader;

import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import java.util.function.Consumer;

/**
 * What the readers of one partition share.
 *
 * @param violationHandler receives wrong answers that the history has no event for
 */
public record ReaderContext(
    EventLoop loop,
    ReaderTransport transport,
    History history,
    Recorder recorder,
    Consumer<String> violationHandler) {
  /** Runs {@code task} at {@code nanos}, and records the lag. */
  Cancellable scheduleAt(long nanos, Runnable task) {
    long dueNanos = Math.max(nanos, loop.nanoTime());
    return loop.schedule(
        dueNanos - loop.nanoTime(),
        () -> {
          recorder.recordLatency(Latency.GENERATOR_LAG, dueNanos, loop.nanoTime() - dueNanos);
          task.run();
        });
  }
}
