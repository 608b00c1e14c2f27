package io.epochstream.client.tail;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One reader's position in a stream. All calls are on the hub's loop.
 *
 * <p>A cursor buffers nothing. It passes on a live event that continues exactly from its {@link
 * DeliveredState}. In every other case (a new or paused cursor, a snapshot after a failover, a
 * commit without its records) {@link #advance} compares that state with the feed's and reads the
 * difference.
 *
 * <p>A rollback needs no event of its own. The cursor reads the attempt's remaining records, and
 * delivers them together with a withdrawal of the whole attempt. An attempt with a rollback commits
 * as {@link TailEvent.Records}, so no committed record depends on a provisional copy.
 */
@InternalApi
public final class TailCursor implements Cancellable {
  private static final int MAX_CONCURRENT_STAGED_READS = 8;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Function<String, StreamFeed> feedProvider;
  private final TailListener listener;
  private final boolean resumed;
  private final DeliveredState delivered;
  private final PageSizer pageSizer = new PageSizer();

  /** The feed of the requested name, until a description shows that the name is an alias. */
  private StreamFeed feed;

  /** The {@link TailPosition#attemptCount} of the start, until it is resolved. */
  private long startAttemptCount;

  private long maxDeletedIncarnation;

  /** The offset at which an awaited stream was created. Only a seed makes it positive. */
  private long awaitedOffset;

  private boolean locatingAwaitedOffset;
  private long initialTailOffset;
  private long describedSnapshotCount;
  private int pendingRequestCount;
  private boolean started;
  private boolean resetPending;

  /**
   * Whether the feed may lag behind the consumer's earlier cursor, so that an attempt that the feed
   * lacks need not be withdrawn.
   */
  private boolean mayBeAheadOfFeed;

  /**
   * Whether the feed's live events may precede a rollback or a withdrawal that the consumer got
   * from its earlier cursor. An attempt's first records then come from a read, which is current.
   */
  private boolean feedMayBeStale;

  /** The feed's earlier reads may precede the description, and so be stale too. */
  private long firstCurrentReadNumber;

  private boolean caughtUp;
  private boolean paused;
  private boolean retryScheduled;
  private boolean closed;

  /** Changes when a snapshot makes the response to the pending description obsolete. */
  private int descriptionGeneration;

  /**
   * Whether all commits and withdrawals that the feed has seen, and no later ones, were delivered.
   * Only then may an attempt's first provisional record be delivered: otherwise it could precede
   * its predecessor's withdrawal, or follow its own committed copy.
   */
  private boolean outcomesDelivered;

  /** The withdrawals of delivered attempts that arrived while the cursor took no live events. */
  private final List<TailEvent.Withdraw> missedWithdrawals = new ArrayList<>();

  /**
   * By producer, the delivered attempts that the last snapshot omitted. Each was withdrawn, or
   * committed at an offset that the cursor has not reached.
   */
  private ImmutableListMultimap<String, Epoch> omittedAttempts = ImmutableListMultimap.of();

  /** The remainder of the current scan of the feed's attempts for undelivered records. */
  private Iterator<AttemptKey> unscannedAttempts = Collections.emptyIterator();

  TailCursor(
      EventLoop loop,
      Function<String, StreamFeed> feedProvider,
      String stream,
      TailView view,
      TailPosition start,
      boolean resumed,
      @Nullable Map<AttemptKey, HeldRecords> provisionalCounts,
      long maxDeletedIncarnation,
      TailListener listener) {
    this.loop = loop;
    this.feedProvider = feedProvider;
    this.feed = feedProvider.apply(stream);
    boolean isProvisional = view == TailView.PROVISIONAL;
    Map<AttemptKey, HeldRecords> retainedCounts =
        isProvisional && provisionalCounts != null && start.incarnation() != 0
            ? provisionalCounts
            : Map.of();
    this.delivered = new DeliveredState(start, retainedCounts);
    this.startAttemptCount = start.attemptCount();
    this.resumed = resumed;
    this.maxDeletedIncarnation = maxDeletedIncarnation;
    this.resetPending = isProvisional && !retainedCounts.equals(provisionalCounts);
    this.listener = listener;
  }

  void joinFeed() {
    if (feed.hasCursors()) {
      mayBeAheadOfFeed = delivered.hasProvisionalRecords();
      feedMayBeStale = resumed;
      findOmittedAttempts();
    }
    feed.addCursor(this);
  }

  /** Follows the generation {@code stream} from now on, whatever its alias means later. */
  private void pinGeneration(String stream) {
    feed.removeCursor(this);
    feed = feedProvider.apply(stream);
    describedSnapshotCount = 0;
    outcomesDelivered = false;
    mayBeAheadOfFeed = false;
    feedMayBeStale = false;
    firstCurrentReadNumber = 0;
    joinFeed();
  }

  /**
   * Returns how many records of each undecided attempt were delivered, or null if the consumer may
   * hold others and has not got its reset yet.
   */
  public @Nullable Map<AttemptKey, HeldRecords> getProvisionalCounts() {
    return resetPending
        ? null
        : Maps.toMap(
            delivered.listProvisionalAttempts(),
            key ->
                new HeldRecords(
                    delivered.getProvisionalCount(key.producer(), key.epoch()),
                    delivered.getRollbackCount(key.producer(), key.epoch())));
  }

  /** Returns the position after all delivered events, including the one being delivered. */
  public TailPosition getPosition() {
    return delivered.getPosition();
  }

  /**
   * Returns the heap size of the undecided attempts with delivered records, if each takes {@code
   * bytesPerAttempt} besides its producer name.
   */
  public long estimateAttemptBytes(int bytesPerAttempt) {
    return delivered.estimateAttemptBytes(bytesPerAttempt);
  }

  void listWorkingSet(List<Object> objects) {
    objects.add(this);
    delivered.listWorkingSet(objects);
    listener.listWorkingSet(objects);
  }

  TailListener getListener() {
    return listener;
  }

  /**
   * Completes the position of a cursor that waits for its stream, which must be the next
   * incarnation after this one. See {@link Query.DescribeAwaited}.
   */
  public long getMaxDeletedIncarnation() {
    return maxDeletedIncarnation;
  }

  /** Returns whether every committed record that the hub knows of has been delivered. */
  public boolean isAtTail() {
    return delivered.getOffset() >= Math.max(initialTailOffset, feed.getNextOffset());
  }

  /** Returns whether the stream has ended and its last record has been delivered. */
  public boolean isAtEnd() {
    return feed.getEnd() != null
        && delivered.getIncarnation() == feed.getIncarnation()
        && isAtTail();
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
    boolean mayWait = delivered.getIncarnation() == 0 && delivered.getOffset() <= 0;
    int generation = descriptionGeneration;
    feed.describeStream(
        mayWait
            ? new Query.DescribeAwaited(feed.getStream(), maxDeletedIncarnation)
            : new Query.Describe(feed.getStream(), delivered.getIncarnation()),
        response -> {
          if (generation != descriptionGeneration) {
            return;
          }
          pendingRequestCount--;
          if (closed) {
            return;
          }
          if (startAttemptCount > 0 && response instanceof Response.Described described) {
            locateStart(described);
          } else {
            onDescribed(response);
          }
        });
  }

  private void locateStart(Response.Described described) {
    pendingRequestCount++;
    StreamInfo info = described.stream();
    StartLocator.locateStart(
        this::sendLocatorQuery,
        info,
        TailPosition.lastAttempts(startAttemptCount),
        info.nextOffset(),
        offset -> {
          pendingRequestCount--;
          delivered.setPosition(new TailPosition(info.incarnation(), offset));
          onDescribed(described);
        },
        this::fail);
  }

  /**
   * Asks whether the offsets before the first one of {@code info} were trimmed or never existed.
   */
  private void locateAwaitedOffset(StreamInfo info) {
    pendingRequestCount++;
    locatingAwaitedOffset = true;
    sendLocatorQuery(
        new Query.Read(info.name(), info.incarnation(), 0, /* maxBytes= */ 1, /* live= */ true),
        response -> {
          pendingRequestCount--;
          locatingAwaitedOffset = false;
          if (response instanceof Response.Records page) {
            awaitedOffset = page.stream().firstOffset();
            onDescribed(new Response.Described(info));
          } else {
            fail((Response.Refused) response);
          }
        });
  }

  private void sendLocatorQuery(Query query, Consumer<Response> callback) {
    if (closed) {
      return;
    }
    feed.sendQuery(
        query,
        response -> {
          if (response instanceof Response.Refused refusal
              && refusal.code() == ErrorCode.OVERLOADED) {
            loop.schedule(RETRY_DELAY_NANOS, () -> sendLocatorQuery(query, callback));
          } else if (!closed) {
            callback.accept(response);
          }
        });
  }

  private void onDescribed(Response response) {
    TailPosition position = delivered.getPosition();
    StreamInfo info = null;
    startAttemptCount = 0;
    if (response instanceof Response.Refused refusal) {
      fail(refusal);
      return;
    } else if (response instanceof Response.Absent absent) {
      boolean wasFirstDescription = maxDeletedIncarnation == Query.DescribeAwaited.ANY;
      maxDeletedIncarnation = absent.deletedIncarnation();
      delivered.setPosition(TailPosition.START);
      if (wasFirstDescription
          && maxDeletedIncarnation != 0
          && StreamNames.isGeneration(feed.getStream())) {
        // Only a waiting reader's description is refused if the generation cannot return.
        describeStream();
        return;
      }
    } else {
      info = ((Response.Described) response).stream();
      if ((started || resumed) && position.equals(TailPosition.START)) {
        if (awaitedOffset == 0 && info.firstOffset() > 0 && StreamNames.isGeneration(info.name())) {
          locateAwaitedOffset(info);
          return;
        }
        position = new TailPosition(info.incarnation(), awaitedOffset);
      }
      // Live events may have moved a started cursor beyond the tail offset in this reply.
      boolean validated = started && delivered.getIncarnation() == info.incarnation();
      Response.Refused refusal = validated ? null : position.findRefusal(info);
      if (refusal != null) {
        fail(refusal);
        return;
      }
      boolean isAlias = StreamNames.isPlain(feed.getStream()) && !StreamNames.isPlain(info.name());
      if (isAlias) {
        pinGeneration(info.name());
      }
      bindIncarnation(info, position.resolveOffset(info), isAlias);
    }
    if (!started) {
      started = true;
      firstCurrentReadNumber = feedMayBeStale ? feed.getReadCount() : 0;
      initialTailOffset = info == null ? 0 : info.nextOffset();
      listener.onStart(info);
    }
    advance();
  }

  private void bindIncarnation(StreamInfo info, long offset, boolean isAlias) {
    // A generation can take over the incarnation of an empty plain stream.
    boolean created = started && (delivered.getIncarnation() == 0 || isAlias);
    delivered.setPosition(new TailPosition(info.incarnation(), offset));
    if (created && !closed) {
      listener.onCreated(info);
    }
  }

  void onSnapshot() {
    outcomesDelivered = false;
    findOmittedAttempts();
    advance();
  }

  private void findOmittedAttempts() {
    omittedAttempts =
        delivered.listProvisionalAttempts().stream()
            .filter(key -> feed.getStagedCounts().getCount(key.producer(), key.epoch()) == 0)
            .collect(
                ImmutableListMultimap.toImmutableListMultimap(
                    AttemptKey::producer, AttemptKey::epoch));
  }

  void onStaged(TailEvent.Provisional event) {
    if (acceptsLiveEvents()
        && delivered.isContinuedBy(event)
        && (event.sequence() > 0 || (outcomesDelivered && !feedMayBeStale))) {
      deliverProvisional(event);
    } else {
      advance();
    }
  }

  void onCommitted(
      TailEvent.Commit commit, TailEvent.@Nullable Records records, boolean hasRollbacks) {
    feedMayBeStale &= !started || commit.offset() < initialTailOffset;
    boolean contiguous = acceptsLiveEvents() && delivered.getOffset() == commit.offset();
    if (contiguous) {
      dropReplacedAttempts(commit);
    }
    if (contiguous
        && !hasRollbacks
        && delivered.getProvisionalCount(commit.producer(), commit.epoch())
            == commit.recordCount()) {
      deliverEvent(commit);
    } else if (contiguous && records != null) {
      deliverEvent(records);
    } else if (outcomesDelivered) {
      if (!hasRollbacks) {
        delivered.offerPartialCommit(commit.attemptKey(), commit.offset(), commit.committedAtMs());
      }
      outcomesDelivered = false;
    }
    if (!outcomesDelivered || !caughtUp) {
      advance();
    }
  }

  void onWithdrawn(TailEvent.Withdraw event) {
    if (acceptsLiveEvents()) {
      deliverWithdrawal(event);
      return;
    }
    outcomesDelivered = false;
    if (delivered.getProvisionalCount(event.producer(), event.epoch()) > 0) {
      missedWithdrawals.add(event);
    }
  }

  private void deliverWithdrawal(TailEvent.Withdraw event) {
    if (delivered.getProvisionalCount(event.producer(), event.epoch()) > 0) {
      deliverEvent(event);
    }
  }

  /**
   * Makes the consumer drop each attempt that {@code committed} retried or superseded, before it
   * gets that event. The feed must have seen the commit.
   */
  private void dropReplacedAttempts(TailEvent.AttemptEvent committed) {
    if (outcomesDelivered) {
      return;
    }
    missedWithdrawals.forEach(this::deliverWithdrawal);
    missedWithdrawals.clear();
    String producer = committed.producer();
    for (Epoch epoch : omittedAttempts.get(producer)) {
      if (epoch.equals(committed.epoch()) || delivered.getProvisionalCount(producer, epoch) == 0) {
        continue;
      }
      if (epoch.isSameTask(committed.epoch())) {
        deliverEvent(new TailEvent.Withdraw(feed.getStream(), producer, epoch));
      } else if (epoch.compareTo(committed.epoch()) < 0) {
        // A withdrawal would be false for a concurrent task that has committed at a later offset.
        deliverEvent(new TailEvent.Reset(feed.getStream()));
      }
    }
  }

  private boolean acceptsLiveEvents() {
    return started
        && !closed
        && !paused
        && !resetPending
        && delivered.getIncarnation() == feed.getIncarnation();
  }

  /** Takes the next step from the delivered state towards the feed's state. */
  void advance() {
    if (closed || paused || locatingAwaitedOffset) {
      return;
    }
    if (started && delivered.getIncarnation() == 0 && feed.hasSuccessorOf(maxDeletedIncarnation)) {
      // A waiting cursor's only request asks for a missed incarnation, and the snapshot shows none.
      descriptionGeneration++;
      pendingRequestCount = 0;
    }
    if (pendingRequestCount > 0) {
      return;
    }
    if (resetPending) {
      resetPending = false;
      deliverEvent(new TailEvent.Reset(feed.getStream()));
    }
    if (feed.getSnapshotCount() == 0) {
      return;
    }
    StreamInfo info = feed.getSnapshotInfo();
    if (info != null
        && delivered.getIncarnation() == 0
        && feed.hasSuccessorOf(maxDeletedIncarnation)) {
      // During a query, the cursor would miss live records that a trim or delete may then remove.
      onDescribed(new Response.Described(info));
      return;
    }
    // Either the stream was created or deleted, or the feed lags and another snapshot will follow.
    boolean incarnationsDiffer = delivered.getIncarnation() != feed.getIncarnation();
    // An incarnation may have existed between the last description and a snapshot of an absent
    // stream.
    boolean mayHaveMissedStream = feed.getIncarnation() == 0;
    if ((incarnationsDiffer || mayHaveMissedStream)
        && describedSnapshotCount != feed.getSnapshotCount()) {
      describeStream();
      return;
    }
    if (incarnationsDiffer) {
      return;
    }
    if (delivered.getReadOffset() == feed.getNextOffset()) {
      finishPartialCommit();
    } else if (delivered.getPartialCommit() != null
        && delivered.getReadOffset() > feed.getNextOffset()) {
      // The consumer has claimed more records than the attempt has.
      deliverEvent(new TailEvent.Reset(feed.getStream()));
    }
    if (delivered.getOffset() < feed.getNextOffset()) {
      reportCaughtUp();
      readPage(
          new Query.Read(
              feed.getStream(),
              delivered.getIncarnation(),
              delivered.getReadOffset(),
              pageSizer.getPageBytes(),
              isLive()));
    } else if (delivered.getOffset() == feed.getNextOffset()) {
      advanceAtTail();
    }
  }

  private void advanceAtTail() {
    // Every committed attempt has left the delivered state, so one that is not visible was
    // withdrawn.
    if (!outcomesDelivered) {
      outcomesDelivered = true;
      missedWithdrawals.clear();
      omittedAttempts = ImmutableListMultimap.of();
      for (AttemptKey key : delivered.listProvisionalAttempts()) {
        if (feed.getStagedCounts().getCount(key.producer(), key.epoch()) > 0) {
          continue;
        }
        if (mayBeAheadOfFeed) {
          deliverEvent(new TailEvent.Reset(feed.getStream()));
          break;
        }
        deliverEvent(new TailEvent.Withdraw(feed.getStream(), key.producer(), key.epoch()));
      }
      mayBeAheadOfFeed = false;
    }
    readUnscannedAttempts();
    if (pendingRequestCount == 0) {
      // Only a complete scan without a read shows that the cursor is at the tail.
      unscannedAttempts = feed.getStagedCounts().listAttempts().iterator();
      readUnscannedAttempts();
    }
    if (pendingRequestCount == 0) {
      pageSizer.onTailReached();
      reportCaughtUp();
      TailEvent.End end = feed.getEnd();
      if (end != null) {
        deliverEvent(end);
        cancel();
      }
    }
  }

  private void readUnscannedAttempts() {
    while (pendingRequestCount < MAX_CONCURRENT_STAGED_READS && unscannedAttempts.hasNext()) {
      AttemptKey key = unscannedAttempts.next();
      long stagedCount = feed.getStagedCounts().getCount(key.producer(), key.epoch());
      long sequence =
          lacksRollback(key) ? 0 : delivered.getProvisionalCount(key.producer(), key.epoch());
      // The consumer's earlier cursor may have delivered a rollback that the feed has yet to see.
      boolean isAheadOfFeed =
          delivered.getRollbackCount(key.producer(), key.epoch())
              > feed.getStagedCounts().getRollbackCount(key.producer(), key.epoch());
      if (sequence < stagedCount && !isAheadOfFeed) {
        readPage(
            new Query.ReadStaged(
                feed.getStream(),
                delivered.getIncarnation(),
                key.producer(),
                key.epoch(),
                sequence,
                pageSizer.getPageBytes()));
      }
    }
    if (!unscannedAttempts.hasNext()) {
      // Releases the list.
      unscannedAttempts = Collections.emptyIterator();
    }
  }

  /**
   * Returns whether records of {@code key} were delivered before a rollback that the feed has seen.
   */
  private boolean lacksRollback(AttemptKey key) {
    return delivered.getRollbackCount(key.producer(), key.epoch())
            < feed.getStagedCounts().getRollbackCount(key.producer(), key.epoch())
        && delivered.getProvisionalCount(key.producer(), key.epoch()) > 0;
  }

  /** Waits for the result of a read, so that the remaining records can follow without a gap. */
  private void withdrawRolledBackAttempts() {
    for (AttemptKey key : feed.getStagedCounts().listRolledBackAttempts()) {
      if (lacksRollback(key)) {
        deliverEvent(new TailEvent.Withdraw(feed.getStream(), key.producer(), key.epoch()));
      }
    }
  }

  /** A reader that has fallen far behind again must not delay those at the tail. */
  private boolean isLive() {
    return caughtUp && pageSizer.isBacklogShort();
  }

  private void readPage(Query query) {
    pendingRequestCount++;
    long expectedBytes = pageSizer.getExpectedBytes();
    if (feed.isReading(query)) {
      feed.readPage(query, expectedBytes, this::onPage);
    } else {
      feed.getPageScheduler()
          .scheduleRead(
              query,
              expectedBytes,
              listener.getCredentialHash(),
              () -> startRead(query, expectedBytes));
    }
  }

  private void startRead(Query query, long expectedBytes) {
    if (closed || paused) {
      // In a task, because the caller may be advanceAtTail, which must see this read as pending.
      loop.execute(
          () -> {
            pendingRequestCount--;
            advance();
          });
    } else {
      feed.readPage(query, expectedBytes, this::onPage);
    }
  }

  private void onPage(StreamFeed.Page page) {
    pendingRequestCount--;
    withdrawRolledBackAttempts();
    Response.Refused refusal = page.refusal();
    if (refusal != null && refusal.code() == ErrorCode.OVERLOADED) {
      pageSizer.onOverloaded();
      scheduleRetry();
    } else if (refusal != null && refusal.code() != ErrorCode.NOT_OPEN) {
      fail(refusal);
    } else if (page.events().isEmpty()) {
      // After NOT_OPEN the feed reports the outcome, unless it already has.
      if (refusal != null && !outcomesDelivered) {
        advance();
      } else {
        scheduleRetry();
      }
    } else {
      offerPage(page);
      advance();
    }
  }

  /** Discards a page for which the consumer has no room. It is read again later. */
  private void offerPage(StreamFeed.Page page) {
    long sizeBytes = page.sizeBytes();
    PageScheduler scheduler = feed.getPageScheduler();
    pageSizer.onPageReceived(sizeBytes);
    if (paused ? scheduler.canDeliverWhilePaused(sizeBytes) : scheduler.canDeliver(sizeBytes)) {
      pageSizer.onPageDelivered(sizeBytes);
      page.events().forEach(event -> deliverIfContiguous(event, page));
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
  private void deliverIfContiguous(TailEvent event, StreamFeed.Page page) {
    if (event instanceof TailEvent.Records records
        && records.offset() == delivered.getReadOffset()) {
      deliverCommitted(records, page.rolledBackAttempts().contains(records.attemptKey()));
    } else if (event instanceof TailEvent.Conversation conversation
        && conversation.entry().offset() == delivered.getOffset()) {
      deliverEvent(event);
    } else if (event instanceof TailEvent.Provisional staged
        && delivered.getIncarnation() == feed.getIncarnation()) {
      AttemptKey key = staged.attemptKey();
      // Records that the feed has not announced yet are left to its live events.
      long announcedCount =
          feed.getStagedCounts().getCount(key.producer(), key.epoch()) - staged.sequence();
      if (announcedCount > 0
          && page.readNumber() >= firstCurrentReadNumber
          && staged.rollbackCount()
              == feed.getStagedCounts().getRollbackCount(key.producer(), key.epoch())
          && delivered.isContinuedBy(staged)) {
        deliverProvisional(truncateEvent(staged, announcedCount));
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
        event.stream(),
        event.producer(),
        event.epoch(),
        event.sequence(),
        records,
        event.rollbackCount());
  }

  private void deliverProvisional(TailEvent.Provisional event) {
    if (event.records().getRecordCount() > 0) {
      deliverEvent(event);
    }
  }

  private void deliverCommitted(TailEvent.Records event, boolean hasRollbacks) {
    if (!event.attemptKey().equals(delivered.getPartialCommit())) {
      finishPartialCommit();
      // Records beyond the feed's tail may follow a withdrawal that the feed has not seen.
      if (event.offset() >= feed.getNextOffset() && delivered.hasProvisionalRecords()) {
        return;
      }
      dropReplacedAttempts(event);
      if (!hasRollbacks) {
        delivered.offerPartialCommit(event.attemptKey(), event.offset(), event.committedAtMs());
      }
    }
    if (delivered.getPartialCommit() == null) {
      deliverEvent(event);
      return;
    }
    long deliveredCount = delivered.getReadOffset() - event.offset();
    int recordCount = event.records().getRecordCount();
    if (deliveredCount < recordCount) {
      deliverProvisional(
          new TailEvent.Provisional(
              event.stream(),
              event.producer(),
              event.epoch(),
              delivered.getReadOffset() - delivered.getOffset(),
              event.records().slice((int) deliveredCount, recordCount)));
    }
    if (delivered.getReadOffset() == feed.getNextOffset()) {
      finishPartialCommit();
    }
  }

  /** Requires that the next undelivered record, if there is one, is of another attempt. */
  private void finishPartialCommit() {
    AttemptKey key = delivered.getPartialCommit();
    if (key != null) {
      long offset = delivered.getOffset();
      deliverEvent(
          new TailEvent.Commit(
              feed.getStream(),
              key.producer(),
              key.epoch(),
              offset,
              delivered.getReadOffset() - offset,
              delivered.getPartialCommitTimeMs()));
    }
  }

  /** The feed's tail is not enough, because a shared feed may lag behind the leader. */
  private void reportCaughtUp() {
    if (!caughtUp && delivered.getOffset() >= initialTailOffset) {
      caughtUp = true;
      deliverEvent(new TailEvent.CaughtUp(feed.getStream(), delivered.getOffset()));
    }
  }

  private void deliverEvent(TailEvent event) {
    // The consumer may resume from the position, so it must not pass undelivered records.
    if (!closed) {
      delivered.applyEvent(event);
      listener.onEvent(event);
    }
  }
}
