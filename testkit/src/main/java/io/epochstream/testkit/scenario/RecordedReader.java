package io.epochstream.testkit.scenario;

import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.history.ReaderHistory;
import io.epochstream.testkit.history.RecordRanges;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tails one stream into a {@link History}, and resumes after every failure, until the end marker.
 */
public final class RecordedReader implements TailListener {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final TailHub hub;
  private final String stream;
  private final TailView view;
  private final ReaderHistory history;
  private final Consumer<TailEvent> consumer;
  private TailCursor cursor;
  private Cancellable resumeTimer = () -> {};
  private Cancellable pauseTimer = () -> {};
  private boolean ended;

  /** Connects at {@code start}. Each event is recorded, and then passed to {@code consumer}. */
  public RecordedReader(
      EventLoop loop,
      TailHub hub,
      History history,
      String stream,
      TailView view,
      TailPosition start,
      Consumer<TailEvent> consumer) {
    this.loop = loop;
    this.hub = hub;
    this.stream = stream;
    this.view = view;
    this.consumer = consumer;
    long offset = start.equals(TailPosition.NOW) ? ReaderHistory.FROM_TAIL : start.offset();
    this.history = history.startReader(stream, view == TailView.PROVISIONAL, offset);
    cursor = hub.openCursor(stream, view, start, this);
  }

  /** Disconnects now, and resumes from the same position after {@code offlineNanos}. */
  public void reconnect(long offlineNanos) {
    scheduleResume(offlineNanos, history::onResume);
  }

  /** Takes no events for {@code durationNanos}, as a consumer with a full socket does. */
  public void pauseDelivery(long durationNanos) {
    cursor.pause();
    pauseTimer.cancel();
    pauseTimer =
        loop.schedule(
            durationNanos,
            () -> {
              history.onResume();
              cursor.resume();
            });
  }

  private void scheduleResume(long delayNanos, Runnable onResume) {
    disconnect();
    if (!ended) {
      resumeTimer =
          loop.schedule(
              delayNanos,
              () -> {
                onResume.run();
                cursor =
                    hub.resumeCursor(
                        stream,
                        view,
                        cursor.getPosition(),
                        loop.getRandom().nextInt(4) == 0 ? null : cursor.getProvisionalCounts(),
                        cursor.getMaxDeletedIncarnation(),
                        this);
              });
    }
  }

  private void disconnect() {
    cursor.cancel();
    resumeTimer.cancel();
    pauseTimer.cancel();
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Returns whether the reader has received all that the engine has decided so far. */
  public boolean isComplete() {
    return history.isComplete();
  }

  /** Disconnects for good. It is a violation if the reader is not {@link #isComplete complete}. */
  public void finish() {
    disconnect();
    history.onFinalTail();
    history.stop();
  }

  @Override
  public void onEvent(TailEvent event) {
    if (event instanceof TailEvent.Provisional staged) {
      history.onProvisional(
          staged.producer(), staged.epoch(), staged.sequence(), RecordRanges.of(staged.records()));
    } else if (event instanceof TailEvent.Records records) {
      history.onRecords(
          records.offset(),
          records.producer(),
          records.epoch(),
          RecordRanges.of(records.records()));
    } else if (event instanceof TailEvent.Commit commit) {
      history.onCommit(commit.producer(), commit.epoch(), commit.offset(), commit.recordCount());
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      history.onWithdraw(withdraw.producer(), withdraw.epoch());
    } else if (event instanceof TailEvent.Reset) {
      history.onReset();
    } else if (event instanceof TailEvent.End end) {
      ended = true;
      history.onEnd(end.offset());
    }
    consumer.accept(event);
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    history.onRefusal(refusal.code());
    if (refusal.code().isRetryable()) {
      scheduleResume(RETRY_DELAY_NANOS, () -> {});
    }
  }
}
