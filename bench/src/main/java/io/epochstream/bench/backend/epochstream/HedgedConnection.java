package io.epochstream.bench.backend.epochstream;

import io.epochstream.bench.backend.ReaderTimeouts;
import io.epochstream.bench.backend.ReaderTransport.ReaderConnection;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.CoarseTimers;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request on a second server if its response is late, and keeps the connection that first
 * has a response or fails.
 */
final class HedgedConnection implements ReaderConnection {
  private SseConnection current;

  /** Cancels the hedge's timer, or closes its connection while that has no result. */
  private Cancellable pendingHedge;

  HedgedConnection(
      CoarseTimers timers,
      SseConnection first,
      Supplier<SseConnection> hedgeConnector,
      Runnable onHedgeSelected) {
    current = first;
    pendingHedge =
        timers.scheduleAt(
            System.nanoTime()
                + TimeUnit.MILLISECONDS.toNanos(ReaderTimeouts.HEDGE_DELAY_MS)
                + SseConnection.TIMER_SLOT_NANOS,
            () -> trackHedge(hedgeConnector.get(), onHedgeSelected));
    first.setResultHandler(this::cancelHedge);
  }

  private void trackHedge(SseConnection hedge, Runnable onSelected) {
    pendingHedge = hedge::close;
    hedge.setResultHandler(
        () -> {
          pendingHedge = () -> {};
          current.close();
          current = hedge;
          onSelected.run();
        });
  }

  private void cancelHedge() {
    pendingHedge.cancel();
  }

  @Override
  public @Nullable String getResumeToken() {
    return current.getResumeToken();
  }

  @Override
  public void close() {
    cancelHedge();
    current.close();
  }

  @Override
  public void leaveHalfOpen() {
    cancelHedge();
    current.leaveHalfOpen();
  }
}
