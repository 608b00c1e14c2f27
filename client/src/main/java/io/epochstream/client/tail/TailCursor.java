package io.epochstream.client.tail;

import com.google.common.primitives.Longs;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One reader's position in a stream. All calls are on the hub's loop.
 *
 * <p>A cursor buffers nothing. It knows what it has delivered: an offset, and a record count for
 * each undecided attempt. It passes on a live event that continues exactly from there. In every
 * other case (a new or paused cursor, a snapshot after a failover, a commit without its records)
 * {@link #advance} compares that state with the feed's and reads the difference.
 */
public final class TailCursor implements Cancellable {
  static final int PAGE_BYTES = 128 << 10;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int BACKLOG_BYTES_PER_PAGE_BYTE = 32;
  private static final int MAX_CONCURRENT_STAGED_READS = 8;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A shorter delivered prefix of a committed attempt is sent again, as committed records. */
  private static final int MIN_RETAINED_RECORD_COUNT = 64;

  private final EventLoop loop;
  private final StreamFeed feed;
  private final TailListener listener;
  private final AttemptCounts deliveredCounts = new AttemptCounts();

  private TailPosition position;

  private long initialTailOffset;
  private long describedSnapshotCount;
  private int pendingRequestCount;
  private boolean started;
  private boolean resetPending;
  private boolean caughtUp;
  private boolean paused;
  private boolean retryScheduled;
  private boolean closed;

  /**
   * Whether all commits and withdrawals that the feed has seen, and no later ones, were delivered.
   * Only then may an attempt's first provisional record be delivered: otherwise it could precede
   * its predecessor's withdrawal, or follow its own committed copy.
   */
  private boolean outcomesDelivered;

  /**
   * The commit at {@link #position}, if only a prefix of its records was delivered. The remainder
   * follows as provisional records, so that a reader that is slightly behind does not receive a
   * long attempt twice.
   */
  private TailEvent.@Nullable Commit partialCommit;

  /** The size of the pages that were delivered since the cursor last had nothing to read. */
  private long deliveredBacklogBytes;

  TailCursor(
      EventLoop loop, StreamFeed feed, TailPosition start, boolean reset, TailListener listener) {
    this.loop = loop;
    this.feed = feed;
    this.position = start;
    this.resetPending = reset;
    this.listener = listener;
  }

  /** Returns the position after all delivered events, including the one being delivered. */
  public TailPosition getPosition() {
    return position;
  }

  /** Returns whether every committed record that the hub knows of has been delivered. */
  public boolean isAtTail() {
    return position.offset() >= Math.max(initialTailOffset, feed.getNextOffset());
  }

  /** Returns whether the stream has ended and its last record has been delivered. */
  public boolean isAtEnd() {
    return feed.getEnd() != null && position.incarnation() == feed.getIncarnation() && isAtTail();
  }

  /** Stops delivery. Pages that were already requested may still arrive. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    if (paused) {
      paused = false;
      loop.execute(this::advance);
    }
  }

  @Override
  public void cancel() {
    if (!closed) {
      closed = true;
      feed.removeCursor(this);
    }
  }

  void fail(Response.Refused refusal) {
    if (!closed) {
      cancel();
      listener.onFailure(refusal);
    }
  }

  /** Checks the position against the leader, because a shared feed may lag behind the caller. */
  void describeStream() {
    pendingRequestCount++;
    describedSnapshotCount = feed.getSnapshotCount();
    feed.describeStream(
        response -> {
          pendingRequestCount--;
          if (!closed) {
            onDescribed(response);
          }
        });
  }

  private void onDescribed(Response response) {
    StreamInfo info = null;
    if (response instanceof Response.Refused refusal) {
      boolean mayWait = position.incarnation() == 0 && position.offset() <= 0;
      if (refusal.code() != ErrorCode.STREAM_NOT_FOUND || !mayWait) {
        fail(refusal);
        return;
      }
      position = TailPosition.START;
    } else {
      info = ((Response.Described) response).stream();
      Response.Refused refusal = position.findRefusal(info);
      if (refusal != null) {
        fail(refusal);
        return;
      }
      bindIncarnation(info, started ? position.offset() : position.resolveOffset(info));
    }
    if (!started) {
      started = true;
      initialTailOffset = info == null ? 0 : info.nextOffset();
      listener.onStart(info);
    }
    advance();
  }

  private void bindIncarnation(StreamInfo info, long offset) {
    boolean created = started && position.incarnation() == 0;
    position = new TailPosition(info.incarnation(), offset);

    if (created && !closed) {
      listener.onCreated(info);
    }
  }

  void onSnapshot(@Nullable StreamInfo info) {
    outcomesDelivered = false;
    if (started && position.incarnation() == 0 && info != null && pendingRequestCount == 0) {
      bindIncarnation(info, 0);
    }
    advance();
  }

  void onStaged(AttemptKey key, TailEvent.Provisional event) {
    if (acceptsLiveEvents()
        && deliveredCounts.getCount(key) == event.sequence()
        && (outcomesDelivered || event.sequence() > 0)) {
      deliverProvisional(key, event);
    } else {
      advance();
    }
  }

  void onCommitted(AttemptKey key, TailEvent.Commit commit, TailEvent.@Nullable Records records) {
    boolean contiguous = acceptsLiveEvents() && position.offset() == commit.offset();
    if (contiguous && deliveredCounts.getCount(key) == commit.recordCount()) {
      deliverCommit(commit);
    } else if (contiguous && records != null) {
      deliverRecords(records);
    } else {
      if (outcomesDelivered
          && position.offset() == commit.offset()
          && deliveredCounts.getCount(key) >= MIN_RETAINED_RECORD_COUNT) {
        partialCommit = commit;
      }
      outcomesDelivered = false;
    }
    if (!outcomesDelivered) {
      advance();
    }
  }

  void onWithdrawn(AttemptKey key, TailEvent.Withdraw event) {
    if (!acceptsLiveEvents()) {
      outcomesDelivered = false;
    } else if (deliveredCounts.removeAttempt(key)) {
      deliver(event);
    }
  }

  private boolean acceptsLiveEvents() {
    return started
        && !closed
        && !paused
        && !resetPending
        && position.incarnation() == feed.getIncarnation();
  }

  /** Takes the next step from the delivered state towards the feed's state. */
  void advance() {
    if (closed || paused || pendingRequestCount > 0) {
      return;
    }
    if (resetPending) {
      resetPending = false;
      deliver(new TailEvent.Reset(feed.getStream()));
    }
    if (feed.getSnapshotCount() == 0) {
      return;
    }
    if (position.incarnation() != feed.getIncarnation()) {
      // Either the stream was deleted, or the feed lags and another snapshot will follow.
      if (describedSnapshotCount != feed.getSnapshotCount()) {
        describeStream();
      }
      return;
    }
    finishPartialCommit();
    if (position.offset() < feed.getNextOffset()) {
      if (position.offset() >= initialTailOffset) {
        reportCaughtUp();
      }
      readPage(
          new Query.Read(
              feed.getStream(), position.incarnation(), getReadOffset(), getPageBytes(), isLive()));
    } else if (position.offset() == feed.getNextOffset()) {
      advanceAtTail();
    }
  }

  private void advanceAtTail() {
    // Every committed attempt has left deliveredCounts, so one that is not visible was withdrawn.
    if (!outcomesDelivered) {
      outcomesDelivered = true;
      for (AttemptKey key : deliveredCounts.listAttempts()) {
        if (feed.getStagedCounts().getCount(key) == 0) {
          deliveredCounts.removeAttempt(key);
          deliver(new TailEvent.Withdraw(feed.getStream(), key.producer(), key.epoch()));
        }
      }
    }
    for (AttemptKey key : feed.getStagedCounts().listAttempts()) {
      long stagedCount = feed.getStagedCounts().getCount(key);
      long sequence = deliveredCounts.getCount(key);
      if (sequence < stagedCount && pendingRequestCount < MAX_CONCURRENT_STAGED_READS) {
        readPage(
            new Query.ReadStaged(
                feed.getStream(),
                position.incarnation(),
                key.producer(),
                key.epoch(),
                sequence,
                getPageBytes()));
      }
    }
    if (pendingRequestCount == 0) {
      deliveredBacklogBytes = 0;
      reportCaughtUp();
      TailEvent.End end = feed.getEnd();
      if (end != null) {
        deliver(end);
        cancel();
      }
    }
  }

  /**
   * Each page takes a round trip to a majority, so a long backlog needs large pages. A stalled
   * reader holds one page, so only a reader that has consumed many gets them.
   */
  private int getPageBytes() {
    return (int)
        Longs.constrainToRange(
            Long.highestOneBit(deliveredBacklogBytes / BACKLOG_BYTES_PER_PAGE_BYTE),
            PAGE_BYTES,
            MAX_PAGE_BYTES);
  }

  /** A reader that has fallen far behind again must not delay those at the tail. */
  private boolean isLive() {
    return caughtUp && deliveredBacklogBytes < MAX_PAGE_BYTES;
  }

  private void readPage(Query query) {
    pendingRequestCount++;
    feed.readPage(query, this::onPage);
  }

  private void onPage(StreamFeed.Page page) {
    pendingRequestCount--;
    Response.Refused refusal = page.refusal();
    if (refusal != null
        && refusal.code() != ErrorCode.NOT_OPEN
        && refusal.code() != ErrorCode.OVERLOADED) {
      fail(refusal);
    } else if (page.events().isEmpty()) {
      // After NOT_OPEN the feed reports the outcome, unless it already has.
      if (refusal != null && refusal.code() == ErrorCode.NOT_OPEN && !outcomesDelivered) {
        advance();
      } else {
        scheduleRetry();
      }
    } else if (!paused || page.sizeBytes() <= 2L * PAGE_BYTES) {
      deliveredBacklogBytes += page.sizeBytes();
      page.events().forEach(this::deliverIfContiguous);
      advance();
    }
  }

  private void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(
          RETRY_DELAY_NANOS,
          () -> {
            retryScheduled = false;
            advance();
          });
    }
  }

  /** Delivers an event of a page, unless live events have superseded it since it was requested. */
  private void deliverIfContiguous(TailEvent event) {
    if (closed) {
      // The consumer may resume from the position, so it must not pass undelivered records.
      return;
    }
    if (event instanceof TailEvent.Records records && records.offset() == getReadOffset()) {
      if (partialCommit == null) {
        deliverRecords(records);
      } else {
        deliverRemainder(records);
      }
    } else if (event instanceof TailEvent.Provisional staged
        && position.incarnation() == feed.getIncarnation()) {
      AttemptKey key = new AttemptKey(staged.producer(), staged.epoch());
      // Records that the feed has not announced yet are left to its live events.
      long announcedCount = feed.getStagedCounts().getCount(key) - staged.sequence();
      if (announcedCount > 0 && deliveredCounts.getCount(key) == staged.sequence()) {
        deliverProvisional(key, truncateEvent(staged, announcedCount));
      }
    }
  }

  private static TailEvent.Provisional truncateEvent(
      TailEvent.Provisional event, long maxRecordCount) {
    if (event.records().getRecordCount() <= maxRecordCount) {
      return event;
    }
    RecordBatch records = event.records().slice(0, (int) maxRecordCount);
    return new TailEvent.Provisional(
        event.stream(), event.producer(), event.epoch(), event.sequence(), records);
  }

  private void deliverProvisional(AttemptKey key, TailEvent.Provisional event) {
    if (event.records().getRecordCount() > 0) {
      deliveredCounts.setCount(key, event.sequence() + event.records().getRecordCount());
      deliver(event);
    }
  }

  /** Returns the offset of the first committed record that was not delivered in any form. */
  private long getReadOffset() {
    return partialCommit == null
        ? position.offset()
        : position.offset()
            + deliveredCounts.getCount(
                new AttemptKey(partialCommit.producer(), partialCommit.epoch()));
  }

  private void deliverRemainder(TailEvent.Records event) {
    deliverProvisional(
        new AttemptKey(event.producer(), event.epoch()),
        new TailEvent.Provisional(
            event.stream(),
            event.producer(),
            event.epoch(),
            event.offset() - position.offset(),
            event.records()));
    finishPartialCommit();
  }

  private void finishPartialCommit() {
    TailEvent.Commit commit = partialCommit;
    if (commit != null && !closed && getReadOffset() == commit.offset() + commit.recordCount()) {
      deliverCommit(commit);
    }
  }

  private void deliverCommit(TailEvent.Commit commit) {
    partialCommit = null;
    deliveredCounts.removeAttempt(new AttemptKey(commit.producer(), commit.epoch()));
    position = new TailPosition(position.incarnation(), commit.offset() + commit.recordCount());
    deliver(commit);
  }

  private void deliverRecords(TailEvent.Records event) {
    partialCommit = null;
    deliveredCounts.removeAttempt(new AttemptKey(event.producer(), event.epoch()));
    position =
        new TailPosition(position.incarnation(), event.offset() + event.records().getRecordCount());
    deliver(event);
  }

  private void reportCaughtUp() {
    if (!caughtUp) {
      caughtUp = true;
      deliver(new TailEvent.CaughtUp(feed.getStream(), position.offset()));
    }
  }

  private void deliver(TailEvent event) {
    if (!closed) {
      listener.onEvent(event);
    }
  }
}
