package io.epochstream.client.tail;

import com.google.common.collect.Lists;
import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.TailReader;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.WorkingSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscription and its cursors. It tracks the tail offset and each visible attempt's record
 * count, and keeps no records: a cursor that misses an event reads it from the shard. Its
 * subscription holds a lease on the stream's TTL.
 */
final class StreamFeed implements ClusterChannel.Subscriber {
  /**
   * The events that a read returned, or its refusal.
   *
   * @param readNumber the feed's {@link #getReadCount} before the read was sent
   * @param rolledBackAttempts the committed attempts in {@code events} that had a rollback
   */
  record Page(
      long readNumber,
      List<TailEvent> events,
      Set<AttemptKey> rolledBackAttempts,
      long sizeBytes,
      Response.@Nullable Refused refusal) {}

  /** The estimated size of an entry of {@link #stagedCounts}, without its producer's characters. */
  private static final int ATTEMPT_BYTES = 160;

  private static final Response.Refused MEMORY_EXHAUSTED =
      new Response.Refused(ErrorCode.OVERLOADED, MemoryAccount.EXHAUSTED_DETAIL);

  private final ClusterChannel channel;
  private final PageScheduler pageScheduler;
  private final String stream;
  private final Runnable onClosed;
  private final TailReader reader;
  private final Caller caller;
  private final Cancellable subscription;
  private final Set<TailCursor> cursors = new LinkedHashSet<>(2);
  private final AttemptCounts stagedCounts = new AttemptCounts();
  private final WorkingSet workingSet = new WorkingSet();
  private final Map<Query, List<Consumer<Page>>> pendingReads = new HashMap<>(2);

  /** A copy of {@link #cursors} to iterate over, since listeners open and cancel cursors. */
  private @Nullable List<TailCursor> cursorList;

  private @Nullable StreamInfo snapshotInfo;
  private long incarnation;
  private long replacedIncarnation;
  private long snapshotCount;
  private long readCount;
  private long nextOffset;

  /** The size of the content type and the end reason, which a live event then need not read. */
  private long textBytes;

  private long estimatedBytes;
  private long chargedBytes;
  private TailEvent.@Nullable End end;
  private boolean closed;

  StreamFeed(
      EventLoop loop,
      ClusterChannel channel,
      PageScheduler pageScheduler,
      String stream,
      TailView view,
      Runnable onClosed) {

    this.channel = channel;
    this.pageScheduler = pageScheduler;
    this.stream = stream;
    this.onClosed = onClosed;
    this.caller = channel.createCaller();
    this.reader =
        TailReader.create(
            loop.getRandom(),
            caller.issuedNanos() == Caller.UNSET ? loop.nanoTime() : caller.issuedNanos());
    this.subscription = channel.subscribe(stream, view == TailView.PROVISIONAL, this);
  }

  PageScheduler getPageScheduler() {
    return pageScheduler;
  }

  String getStream() {
    return stream;
  }

  /** Returns 0 before the first snapshot and while the stream does not exist. */
  long getIncarnation() {
    return incarnation;
  }

  /**
   * Returns the stream's metadata in the last snapshot, without its reference, or null if that had
   * none.
   */
  @Nullable StreamInfo getSnapshotInfo() {
    return snapshotInfo;
  }

  /**
   * Returns whether the last snapshot has the next incarnation after {@code deletedIncarnation}.
   */
  boolean hasSuccessorOf(long deletedIncarnation) {
    return incarnation > deletedIncarnation && replacedIncarnation <= deletedIncarnation;
  }

  long getSnapshotCount() {
    return snapshotCount;
  }

  long getReadCount() {
    return readCount;
  }

  long getNextOffset() {
    return nextOffset;
  }

  AttemptCounts getStagedCounts() {
    return stagedCounts;
  }

  TailEvent.@Nullable End getEnd() {
    return end;
  }

  boolean hasCursors() {
    return !cursors.isEmpty();
  }

  void addCursor(TailCursor cursor) {
    cursors.add(cursor);
    cursorList = null;
    workingSet.clear();
  }

  void removeCursor(TailCursor cursor) {
    cursors.remove(cursor);
    cursorList = null;
    workingSet.clear();
    if (cursors.isEmpty()) {
      if (chargedBytes > 0) {
        boolean unused = cursor.getListener().tryAddFeedBytes(-chargedBytes);
        chargedBytes = 0;
      }
      close();
    }
  }

  /** Describes the stream and restarts its TTL, so no cursor starts before a renewal. */
  void describeStream(Query query, Consumer<Response> callback) {
    sendQuery(
        query,
        response ->
            TtlRenewer.deliverAfterRenewal(
                (renewal, onRenewal) -> channel.send(renewal, caller, onRenewal),
                response,
                callback));
  }

  /** Sends a query whose response has no records. */
  void sendQuery(Query query, Consumer<Response> callback) {
    pageScheduler.sendQuery(channel, caller, query, /* expectedBytes= */ 0, callback);
  }

  boolean isReading(Query query) {
    return pendingReads.containsKey(query);
  }

  /**
   * Sends a read, or joins an equal one in flight, whose page states which rollbacks it reflects.
   */
  void readPage(Query query, long expectedBytes, Consumer<Page> callback) {
    List<Consumer<Page>> callbacks =
        pendingReads.computeIfAbsent(query, unused -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      long readNumber = readCount++;
      pageScheduler.sendQuery(
          channel,
          caller,
          query,
          expectedBytes,
          response -> {
            Page page = createPage(readNumber, query, response);
            pageScheduler.deliverPage(
                page.events().size(),
                page.sizeBytes(),
                () -> {
                  // Until now, the cursors that finish the previous page have joined this read.
                  pendingReads.remove(query);
                  return Lists.transform(callbacks, waiting -> () -> waiting.accept(page));
                });
          });
    }
  }

  private Page createPage(long readNumber, Query query, Response response) {
    if (response instanceof Response.Refused refusal) {
      return new Page(readNumber, List.of(), Set.of(), 0, refusal);
    }
    if (query instanceof Query.ReadStaged read) {
      var page = (Response.StagedRecords) response;
      RecordBatch records = page.records();
      TailEvent event =
          new TailEvent.Provisional(
              stream,
              read.producer(),
              read.epoch(),
              read.sequence(),
              records,
              page.rollbackCount());
      return new Page(
          readNumber,
          records.getRecordCount() == 0 ? List.of() : List.of(event),
          Set.of(),
          records.getSizeBytes(),
          null);
    }
    List<TailEvent> events = new ArrayList<>();
    if (response instanceof Response.ConversationPage page) {
      page.entries().forEach(entry -> events.add(new TailEvent.Conversation(stream, entry)));
      return new Page(readNumber, events, Set.of(), ResponseSize.estimateBytes(response), null);
    }
    Set<AttemptKey> rolledBackAttempts = new HashSet<>();
    for (CommittedRecords range : ((Response.Records) response).ranges()) {
      events.add(
          new TailEvent.Records(
              stream,
              range.offset(),
              range.producer(),
              range.epoch(),
              range.records(),
              range.committedAtMs()));
      if (range.hasRollbacks()) {
        rolledBackAttempts.add(new AttemptKey(range.producer(), range.epoch()));
      }
    }
    return new Page(
        readNumber, events, rolledBackAttempts, ResponseSize.estimateBytes(response), null);
  }

  @Override
  public void onChange(StreamChange change) {
    if (change instanceof StreamChange.Staged staged) {
      var event =
          new TailEvent.Provisional(
              stream,
              staged.producer(),
              staged.epoch(),
              staged.sequence(),
              staged.records(),
              stagedCounts.getRollbackCount(staged.producer(), staged.epoch()));
      stagedCounts.setCount(
          event.producer(), event.epoch(), staged.sequence() + staged.records().getRecordCount());
      updateCharge();
      if (staged.records().getSizeBytes() <= ResponseSize.MAX_SMALL_BYTES) {
        List<TailCursor> readers = getCursors();
        for (int i = 0; i < readers.size(); i++) {
          readers.get(i).onStaged(event);
        }
      } else {
        offerLargeEvent(event);
      }
      // A commit has replaced some objects since the previous attempt.
      if (staged.sequence() == 0 || workingSet.isEmpty()) {
        updateWorkingSet();
      }
    } else if (change instanceof StreamChange.Committed committed) {
      applyCommit(committed);
    } else if (change instanceof StreamChange.Withdrawn withdrawn) {
      var event = new TailEvent.Withdraw(stream, withdrawn.producer(), withdrawn.epoch());
      stagedCounts.removeAttempt(event.attemptKey());
      updateCharge();
      getCursors().forEach(cursor -> cursor.onWithdrawn(event));
    } else if (change instanceof StreamChange.RolledBack rolledBack) {
      applyRollback(rolledBack.attempt());
    } else if (change instanceof StreamChange.Ended ended) {
      stagedCounts.clear();
      end = new TailEvent.End(stream, ended.offset(), ended.reason(), ended.next());
      updateTextBytes();
      updateCharge();
      getCursors().forEach(TailCursor::advance);
    } else {
      applySnapshot((StreamChange.Snapshot) change);
    }
  }

  private void updateWorkingSet() {
    List<TailCursor> readers = getCursors();
    List<Object> objects = Lists.newArrayList(this, stagedCounts, readers);
    if (!readers.isEmpty()) {
      readers.get(0).listWorkingSet(objects);
    }
    workingSet.setObjects(objects.toArray());
  }

  @Override
  public WorkingSet getWorkingSet() {
    return workingSet;
  }

  /** A cursor for which the output memory has no room reads the records later. */
  private void offerLargeEvent(TailEvent.Provisional event) {
    for (TailCursor cursor : getCursors()) {
      if (pageScheduler.canDeliver(event.records().getSizeBytes())) {
        cursor.onStaged(event);
      } else {
        cursor.advance();
      }
    }
  }

  private void applyRollback(StreamChange.StagedAttempt attempt) {
    setStagedCounts(attempt);
    updateCharge();
    if (attempt.recordCount() == 0) {
      var event = new TailEvent.Withdraw(stream, attempt.producer(), attempt.epoch());
      getCursors().forEach(cursor -> cursor.onWithdrawn(event));
    } else {
      getCursors().forEach(TailCursor::advance);
    }
  }

  private void setStagedCounts(StreamChange.StagedAttempt attempt) {
    stagedCounts.setCounts(
        attempt.producer(), attempt.epoch(), attempt.recordCount(), attempt.rollbackCount());
  }

  private void applyCommit(StreamChange.Committed change) {
    var commit =
        new TailEvent.Commit(
            stream,
            change.producer(),
            change.epoch(),
            change.offset(),
            change.recordCount(),
            change.committedAtMs());
    boolean hasRollbacks = stagedCounts.getRollbackCount(change.producer(), change.epoch()) > 0;
    stagedCounts.removeAttempt(commit.attemptKey());
    updateCharge();
    if (change.recordCount() == 0) {
      return;
    }
    nextOffset = change.offset() + change.recordCount();
    RecordBatch batch = change.records();
    TailEvent.Records records =
        batch == null
            ? null
            : new TailEvent.Records(
                stream,
                change.offset(),
                change.producer(),
                change.epoch(),
                batch,
                change.committedAtMs());
    if (batch == null || batch.getSizeBytes() <= ResponseSize.MAX_SMALL_BYTES) {
      getCursors().forEach(cursor -> cursor.onCommitted(commit, records, hasRollbacks));
      return;
    }
    for (TailCursor cursor : getCursors()) {
      cursor.onCommitted(
          commit, pageScheduler.canDeliver(batch.getSizeBytes()) ? records : null, hasRollbacks);
    }
  }

  private void applySnapshot(StreamChange.Snapshot change) {
    StreamInfo info = removeReference(change.stream());
    snapshotInfo = info;
    incarnation = info == null ? 0 : info.incarnation();
    replacedIncarnation = change.replacedIncarnation();
    snapshotCount++;
    nextOffset = info == null ? 0 : info.nextOffset();
    String endReason = info == null ? null : info.endReason();
    end =
        info == null || endReason == null
            ? null
            : new TailEvent.End(stream, nextOffset, endReason, getFork(info));
    stagedCounts.clear();
    change.attempts().forEach(this::setStagedCounts);
    updateTextBytes();
    updateCharge();
    getCursors().forEach(TailCursor::onSnapshot);
  }

  /** A fork can also follow the end. The continuation after a data loss is not a fork. */
  private static @Nullable String getFork(StreamInfo info) {
    return info.hasContinuation() ? info.getNextToRead() : info.next();
  }

  private @Nullable StreamInfo removeReference(@Nullable StreamInfo info) {
    return info == null
        ? null
        : new StreamInfo(
            stream,
            info.incarnation(),
            info.contentType(),
            info.firstOffset(),
            info.nextOffset(),
            info.closed(),
            info.endReason(),
            info.expiry(),
            /* reference= */ "",
            info.undecidedAttemptCount(),
            info.idleMs(),
            info.next(),
            /* redirection= */ null);
  }

  private void updateTextBytes() {
    textBytes =
        (snapshotInfo == null ? 0 : 2L * snapshotInfo.contentType().length())
            + (end == null ? 0 : 2L * end.reason().length());
  }

  /**
   * Charges the attempts and strings through the first cursor that can, and fails those before it.
   */
  private void updateCharge() {
    long sizeBytes = stagedCounts.estimateBytes(ATTEMPT_BYTES) + textBytes;
    if (sizeBytes == estimatedBytes) {
      return;
    }
    estimatedBytes = sizeBytes;
    for (TailCursor cursor : getCursors()) {
      TailListener listener = cursor.getListener();
      long addedBytes = Math.max(0, sizeBytes - listener.getUnchargedFeedBytes()) - chargedBytes;
      if (addedBytes == 0 || listener.tryAddFeedBytes(addedBytes)) {
        chargedBytes += addedBytes;
        return;
      }
      cursor.fail(MEMORY_EXHAUSTED);
    }
  }

  @Override
  public TailReader getReader() {
    return reader;
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    close();
    getCursors().forEach(cursor -> cursor.fail(refusal));
  }

  private List<TailCursor> getCursors() {
    if (cursorList == null) {
      cursorList = List.copyOf(cursors);
    }
    return cursorList;
  }

  private void close() {
    if (!closed) {
      closed = true;
      subscription.cancel();

      onClosed.run();
    }
  }
}
