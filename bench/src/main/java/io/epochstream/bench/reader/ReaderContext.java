package io.epochstream.bench.reader;

import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.schedule.Timer;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the readers of one partition share.
 *
 * @param steerReaders whether readers ask for a redirect to a replica of their stream
 * @param violationHandler receives wrong answers that the history has no event for
 */
public record ReaderContext(
    EventLoop loop,
    Timer timer,
    ReaderTransport transport,
    boolean steerReaders,
    History history,
    Recorder recorder,
    Consumer<String> violationHandler) {
  /** Runs {@code task} at {@code nanos}. The timer records the lag. */
  Cancellable scheduleAt(long nanos, Runnable task) {
    CancellableTask cancellable = new CancellableTask(task);
    timer.scheduleAt(Math.max(nanos, loop.nanoTime()), cancellable);
    return cancellable;
  }

  private static final class CancellableTask implements Runnable, Cancellable {
    private @Nullable Runnable task;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
