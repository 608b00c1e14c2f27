package io.epochstream.testkit.engine;

import io.epochstream.client.AsyncClient;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.testkit.history.HistoryEvent;
import io.epochstream.testkit.history.ReaderHistory;
import io.epochstream.testkit.history.RecordRanges;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reads every stream from its start to its final tail, so that the checker also finds lost or extra
 * records on streams that nobody tailed.
 *
 * <p>A stream that lacks records or its end marker is polled, because the resolver may still have
 * to deliver an outcome. After the timeout it counts as a violation. A stream that cannot be read
 * by then stays unverified.
 */
final class ReadBack {
  private static final int MAX_CONCURRENT_STREAMS = 512;
  private static final int PAGE_BYTES = 256 << 10;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EngineContext context;
  private final AsyncClient client;
  private final Iterator<StreamSteps> remainingStreams;
  private final long timeoutNanos;
  private final Runnable onDone;
  private final long startNanos;
  private long lastResponseNanos;
  private int runningCount;

  ReadBack(
      EngineContext context,
      AsyncClient client,
      List<StreamSteps> streams,
      long timeoutNanos,
      Runnable onDone) {
    this.context = context;
    this.client = client;
    this.timeoutNanos = timeoutNanos;
    this.onDone = onDone;
    remainingStreams = streams.iterator();
    startNanos = context.loop.nanoTime();
    lastResponseNanos = startNanos;
  }

  void startReads() {
    while (runningCount < MAX_CONCURRENT_STREAMS
        && remainingStreams.hasNext()
        && !hasTimedOut(lastResponseNanos)) {
      runningCount++;
      new StreamRead(remainingStreams.next()).readPage();
    }
    if (runningCount == 0) {
      context.loop.execute(onDone);
    }
  }

  private boolean hasTimedOut(long sinceNanos) {
    return context.loop.nanoTime() - sinceNanos > timeoutNanos;
  }

  private final class StreamRead {
    private final StreamSteps steps;
    private final ReaderHistory reader;
    private long lastPageNanos = context.loop.nanoTime();
    private long offset;

    StreamRead(StreamSteps steps) {
      this.steps = steps;
      reader = context.history.startReader(steps.stream, false, 0);
    }

    void readPage() {
      client.send(new Query.Read(steps.stream, 0, offset, PAGE_BYTES), this::onResponse);
    }

    private void onResponse(Response response) {
      if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
        if (hasTimedOut(lastPageNanos)) {
          finishRead();
        } else {
          schedulePoll();
        }
        return;
      }
      lastPageNanos = context.loop.nanoTime();
      lastResponseNanos = lastPageNanos;
      if (response instanceof Response.Records page) {
        onPage(page);
      } else if (steps.isRetentionExpired()) {
        context.history.add(new HistoryEvent.RetentionExpired(steps.stream));
        finishRead();
      } else {
        onTail(false);
      }
    }

    private void onPage(Response.Records page) {
      for (CommittedRecords range : page.ranges()) {
        reader.onRecords(
            range.offset(), range.producer(), range.epoch(), RecordRanges.of(range.records()));
        offset += range.records().getRecordCount();
      }
      if (offset < page.stream().nextOffset() && !page.ranges().isEmpty()) {
        readPage();
        return;
      }
      if (page.stream().hasEnded()) {
        reader.onEnd(page.stream().nextOffset());
      }
      onTail(page.stream().hasEnded());
    }

    private void onTail(boolean ended) {
      if (ended || reader.isComplete() || hasTimedOut(startNanos)) {
        reader.onFinalTail();
        finishRead();
      } else {
        schedulePoll();
      }
    }

    private void schedulePoll() {
      context.timers.schedule(context.loop.nanoTime() + POLL_INTERVAL_NANOS, this::readPage);
    }

    private void finishRead() {
      reader.stop();
      runningCount--;
      startReads();
    }
  }
}
