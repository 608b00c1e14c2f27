package io.epochstream.shard.query;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.epochstream.core.Attempt;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.DeferrableWork;
import io.epochstream.shard.schedule.ReadScheduler;
import io.epochstream.shard.schedule.SlicedIteration;
import io.epochstream.shard.state.ActiveAttempt;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.CachedStream;
import io.epochstream.shard.state.HashOrderedStreams;
import io.epochstream.shard.state.UnwrittenCommits;
import io.epochstream.shard.store.BufferedRecords;
import io.epochstream.shard.store.ListingScan;
import io.epochstream.shard.store.Listings;
import io.epochstream.shard.store.RecordReader;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.shard.store.StreamId;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers queries from the applied state. The caller has made sure that it is linearizable. */
public final class QueryHandler {
  private static final int MAX_READ_BYTES = 4 << 20;
  private static final int MAX_COMMIT_PAGE_BYTES = 128 << 10;

  /** Bounds the memory of reads in progress, yet keeps the threads busy while the loop is slow. */
  private static final int MAX_RUNNING_READS = 6;

  /** Copying more from memory would delay the shard loop. */
  private static final int MAX_INLINE_READ_BYTES = 64 << 10;

  private static final int MAX_RUNNING_SCANS = 2;
  private static final int SCANNED_STREAMS_PER_TASK = 256;

  /** A read of a damaged row is repeated this often, which covers a repair from a peer. */
  private static final int MAX_REPAIR_POLLS = 5;

  private static final long REPAIR_POLL_NANOS = 100_000_000;
  private static final String REPAIR_DETAIL = "awaits its repair from another replica";

  private static final Response RETRY = new Response.NotLeader(false);

  private final AppliedState state;
  private final KeyValueStore store;
  private final BlockingExecutor readExecutor;
  private final SlicedIteration slices;
  private final TailedStreamIndex tailedStreams;
  private final OffloadedReads offloadedReads;
  private final ReadScheduler historyReads =
      new ReadScheduler(MAX_RUNNING_READS, this::getDeferralShare);

  /** Separate, because the commits of caught-up readers must not wait for other readers. */
  private final ReadScheduler liveReads = new ReadScheduler(MAX_RUNNING_READS);

  /** Separate, because a scan lasts for many loop tasks and readers must not wait behind it. */
  private final ReadScheduler scans = new ReadScheduler(MAX_RUNNING_SCANS);

  public QueryHandler(AppliedState state, BlockingExecutor readExecutor) {
    this.state = state;
    this.store = state.context.store;
    this.readExecutor = readExecutor;
    offloadedReads = new OffloadedReads(state.context, readExecutor);
    tailedStreams = new TailedStreamIndex(state);
    slices = new SlicedIteration(state.context.backgroundTasks, SCANNED_STREAMS_PER_TASK);
  }

  /**
   * Returns whether {@code query} only asks, for a reader that is following the stream, for records
   * that this replica has applied. Records never change, so such a query need not wait until the
   * state is known to be current, unless it {@linkplain #startsAttempt starts an attempt}.
   */
  public static boolean readsAppliedRecords(Query.StreamQuery query, CachedStream cachedStream) {
    StreamState stream = cachedStream.state;
    if (stream == null || !stream.exists()) {
      return false;
    }
    if (query instanceof Query.ReadStaged read && read.incarnation() == stream.getIncarnation()) {
      Attempt attempt = stream.findAttempt(read.producer(), read.epoch());
      return attempt != null && !startsAttempt(read) && read.sequence() < attempt.getRecordCount();
    }
    return query instanceof Query.Read read
        && read.live()
        && read.incarnation() == stream.getIncarnation()
        && read.offset() < stream.getNextOffset();
  }

  /**
   * Returns whether the reader of {@code query} holds no record of the attempt. It may have seen a
   * rollback or a withdrawal that this replica lacks, so the state must be known to be current.
   */
  public static boolean startsAttempt(Query.ReadStaged query) {
    return query.sequence() == 0;
  }

  /**
   * Returns whether {@code query} is a valid read of the committed records of a stream with a TTL.
   * A live read is exempt: its tail renews the TTL, and a delete could precede its renewal.
   */
  public boolean requiresTtlRenewal(Query.StreamQuery query, StreamState stream) {
    return query instanceof Query.Read read
        && !read.live()
        && stream.hasTtl()
        && checkOffset(stream, read.incarnation(), read.offset()) == null;
  }

  /** Returns whether {@link #readColdAttempt} may serve {@code query}. */
  public boolean isColdRead(Query.ReadStaged query) {
    return query.incarnation() != 0 && state.cache.findStream(query.stream()) == null;
  }

  /**
   * Reads an attempt of an uncached stream from the store, which has all applied changes of such a
   * stream. Loading the stream would decode all its undecided attempts for the read of one. See
   * journal/cold-staged-reads.md.
   *
   * @param callback receives records. They need no confirmation of their own, so the caller
   *     confirms the state before a read that {@linkplain #startsAttempt starts an attempt}
   * @param onMiss runs instead if the stream is cached by now, or if the store has no such record;
   *     only a state that is known to be current can give the reason
   */
  public void readColdAttempt(
      Query.ReadStaged query, Consumer<Response> callback, Runnable onMiss) {
    if (!isColdRead(query)) {
      onMiss.run();
      return;
    }
    ReadScheduler scheduler = selectScheduler(query);
    scheduler.queueRead(
        () ->
            submitRead(
                scheduler,
                () -> readStoredRecords(query),
                response -> response.ifPresentOrElse(callback, onMiss)));
  }

  /** Blocks, on a thread of the read executor. */
  private Optional<Response.StagedRecords> readStoredRecords(Query.ReadStaged query) {
    StreamId id = new StreamId(query.getRoutingHash(), query.incarnation());
    // Without a snapshot, the read could meet the erased records of a later rollback.
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      RecordReader reader =
          new RecordReader(snapshot, id, Math.min(query.maxBytes(), MAX_READ_BYTES));
      return Optional.ofNullable(
              StoredStream.readAttempt(
                  snapshot, query.stream(), id, query.producer(), query.epoch()))
          .map(
              attempt ->
                  new Response.StagedRecords(
                      reader.readAttempt(
                          attempt.getNumber(),
                          query.sequence(),
                          attempt.getRecordCount(),
                          attempt.getWithdrawnSequences(),
                          BufferedRecords.NONE),
                      attempt.getRollbackCount()))
          .filter(page -> page.records().getRecordCount() > 0);
    }
  }

  private double getDeferralShare() {
    return state.context.cpuPressure.getDeferralShare(
        DeferrableWork.BULK_READS, state.context.loop.nanoTime());
  }

  private ReadScheduler selectScheduler(Query.Read query) {
    return query.live() ? liveReads : historyReads;
  }

  private ReadScheduler selectScheduler(Query.ReadStaged query) {
    // A reader that has a prefix of the attempt was at the tail, and awaits the commit.
    return query.sequence() > 0 ? liveReads : historyReads;
  }

  /**
   * {@code stream} must stay pinned until {@code callback} has run. The query reserves {@code
   * costBytes} while it waits for the object store.
   */
  public void answerQuery(
      Query.StreamQuery query, int costBytes, CachedStream stream, Consumer<Response> callback) {
    if (query instanceof Query.Read read && precedesSeededRecords(read, stream.getState())) {
      callback.accept(new Response.Records(getInfo(stream.getState()), List.of()));
    } else if (query instanceof Query.Read read) {
      Response response = readCommittedInline(read, stream);
      if (response != null) {
        callback.accept(response);
      } else {
        queueRead(
            selectScheduler(read),
            stream,
            callback,
            reply -> readAfterRepair(read, costBytes, stream, MAX_REPAIR_POLLS, reply));
      }
    } else if (query instanceof Query.ReadStaged read) {
      Response response = readStagedInline(read, stream);
      if (response != null) {
        callback.accept(response);
      } else {
        queueRead(
            selectScheduler(read), stream, callback, reply -> readStaged(read, stream, reply));
      }
    } else if (query instanceof Query.ListCommits list) {
      queueRead(
          historyReads, stream, callback, reply -> listCommits(list, costBytes, stream, reply));
    } else if (query instanceof Query.DescribeAwaited awaited) {
      callback.accept(describeAwaited(awaited, stream.getState()));
    } else {
      // The incarnation of a description only selects a generation, or explains an absence.
      long incarnation =
          query instanceof Query.Describe describe && !stream.getState().exists()
              ? describe.incarnation()
              : 0;
      Response refusal = checkIncarnation(stream.getState(), incarnation);
      callback.accept(
          refusal != null ? refusal : new Response.Described(getInfo(stream.getState())));
    }
  }

  /** Returns whether {@code query} starts at offsets that the stream has never had. */
  private static boolean precedesSeededRecords(Query.Read query, StreamState stream) {
    return query.live()
        && query.incarnation() == stream.getIncarnation()
        && query.offset() < stream.getFirstOffset()
        && stream.getFirstOffset() == stream.getInitialOffset();
  }

  /** A stream that is archived meanwhile seems to be absent, so its refusal becomes a retry. */
  private static void queueRead(
      ReadScheduler scheduler,
      CachedStream stream,
      Consumer<Response> callback,
      Consumer<Consumer<Response>> read) {
    int archiveVersion = stream.archiveVersion;
    Consumer<Response> reply =
        response ->
            callback.accept(
                response instanceof Response.Refused && stream.archiveVersion != archiveVersion
                    ? RETRY
                    : response);
    scheduler.queueRead(() -> read.accept(reply));
  }

  private Response describeAwaited(Query.DescribeAwaited query, StreamState stream) {
    long deletedIncarnation = stream.getDeletedIncarnation();
    if (stream.exists()
        && query.maxDeletedIncarnation() != Query.DescribeAwaited.ANY
        && stream.getStorageIncarnation() <= query.maxDeletedIncarnation()) {
      return refuseRead(
          stream, ErrorCode.STREAM_REPLACED, "was deleted, but a restore has undone that");
    }
    if (query.maxDeletedIncarnation() != Query.DescribeAwaited.ANY && stream.isFinallyDeleted()) {
      return new Response.Refused(
          ErrorCode.STREAM_NOT_FOUND,
          "generation \"%s\" was deleted after its end".formatted(stream.getName()));
    }
    if (deletedIncarnation <= query.maxDeletedIncarnation()) {
      return stream.exists() ? new Response.Described(getInfo(stream)) : stream.describeAbsence();
    }
    String reason =
        "had incarnation %d, which was deleted before the reader got it"
            .formatted(deletedIncarnation);
    return stream.exists()
        ? refuseRead(stream, ErrorCode.STREAM_REPLACED, reason)
        : new Response.Refused(
            ErrorCode.STREAM_NOT_FOUND, "stream \"%s\" %s".formatted(stream.getName(), reason));
  }

  public void answerScan(Query.ScanQuery query, Consumer<Response> callback) {
    if (!ListingScan.isValidCursor(query.cursor())) {
      callback.accept(
          new Response.Refused(
              ErrorCode.INVALID_REQUEST, "the cursor does not come from an earlier page"));
      return;
    }
    scans.queueRead(() -> scanPage(query, callback));
  }

  /** Returns the number of reads that wait for the object store. */
  public int getWaitingReadCount() {
    return offloadedReads.getWaitingReadCount();
  }

  public void close() {
    slices.close();
    offloadedReads.close();
  }

  /**
   * Lists each stream as of some time after this call: from the store if that has all its changes
   * now, and otherwise from memory.
   */
  private void scanPage(Query.ScanQuery query, Consumer<Response> callback) {
    if (query instanceof Query.ListTailed tailed) {
      scanTailedPage(tailed, callback);
    } else {
      scanRowPage(query, (name, hash) -> true, callback);
    }
  }

  /** The page may omit the attempts of a stream that {@code filter} rejects. */
  private void scanRowPage(
      Query.ScanQuery query, TailedStreamIndex.Filter filter, Consumer<Response> callback) {
    long nowMs = state.clock.getTimeMs();
    ListingScan<?> scan = Listings.createScan(state.route, query, nowMs);
    if (query instanceof Query.ListAttempts list) {
      List<ActiveAttempt> attempts = state.cache.listAttempts(nowMs, list.minIdleMs());
      if (attempts != null) {
        finishPage(
            scan,
            attempts,
            active ->
                Listings.matchesQuery(active.getAttempt(), list, nowMs)
                        && filter.matchesStream(active.stream.name, active.stream.getHash())
                    ? active.stream
                    : null,
            callback);
        return;
      }
    }
    HashOrderedStreams.Snapshot unwritten = state.writer.snapshotUnwrittenStreams();
    submitRead(
        scans,
        () -> scan.readRows(store),
        stubs ->
            offloadedReads.addArchivedStreams(
                scan,
                stubs,
                () ->
                    finishPage(
                        scan,
                        unwritten.selectStreams(scan::coversHash),
                        stream -> stream,
                        callback),
                callback));
  }

  private void scanTailedPage(Query.ListTailed query, Consumer<Response> callback) {
    if (query.kind() == Query.ListTailed.Kind.OPEN_ATTEMPTS) {
      TailedStreamIndex.Filter filter = tailedStreams.createFilter();
      scanRowPage(
          new Query.ListAttempts(query.cursor(), true, false, query.minIdleMs(), query.limit()),
          filter,
          page -> callback.accept(retainTailedAttempts((Response.AttemptPage) page, filter)));
      return;
    }
    TailedStreamScan scan = new TailedStreamScan(state, tailedStreams, query);
    if (scan.hasCandidates()) {
      submitRead(
          scans,
          scan::selectStreams,
          streams ->
              submitRead(
                  scans,
                  scan.prepareRead(streams, store),
                  rows -> callback.accept(scan.createPage(rows))));
    } else {
      callback.accept(scan.createPage(List.of()));
    }
  }

  private static Response retainTailedAttempts(
      Response.AttemptPage page, TailedStreamIndex.Filter filter) {
    return new Response.AttemptPage(
        page.attempts().stream()
            .filter(
                attempt ->
                    filter.matchesStream(
                        attempt.id().stream(), StreamHash.hashName(attempt.id().stream())))
            .toList(),
        page.next());
  }

  /** {@code streamFinder} returns null for a candidate that the page cannot contain. */
  private <T> void finishPage(
      ListingScan<?> scan,
      List<T> candidates,
      Function<T, @Nullable CachedStream> streamFinder,
      Consumer<Response> callback) {
    // Each attempt of a stream is a candidate, but one replaceStream call lists them all.
    Set<CachedStream> listed = Sets.newIdentityHashSet();
    scans.acquireSlot();
    slices.forEachSlice(
        candidates,
        slice -> {
          List<CachedStream> covered = new ArrayList<>();
          for (T candidate : slice) {
            CachedStream stream = streamFinder.apply(candidate);
            if (stream != null && scan.coversHash(stream.getHash()) && listed.add(stream)) {
              covered.add(stream);
            }
          }
          state.context.prefetcher.loadCachedStreams(covered);
          covered.forEach(stream -> scan.replaceStream(stream.getHash(), stream.getListedState()));
        },
        () -> scans.releaseSlot(() -> callback.accept(scan.createPage())));
  }

  /** Returns null unless the first records are in memory, and all unwritten ones are small. */
  private @Nullable Response readCommittedInline(Query.Read query, CachedStream stream) {
    if (checkOffset(stream.getState(), query.incarnation(), query.offset()) != null) {
      return null;
    }
    List<RecordReader.BufferedRow> rows =
        copyUnwrittenCommits(stream, query.offset(), MAX_INLINE_READ_BYTES);
    if (rows.stream().mapToLong(RecordReader.BufferedRow::getSizeBytes).sum()
        > MAX_INLINE_READ_BYTES) {
      return null;
    }
    List<CommittedRecords> ranges =
        RecordReader.createWithoutStore(
                stream.getId(), Math.min(query.maxBytes(), MAX_INLINE_READ_BYTES))
            .readCommitted(query.offset(), query.offset(), rows);
    long recordCount = ranges.stream().mapToLong(range -> range.records().getRecordCount()).sum();
    boolean reachesTail = query.offset() + recordCount == stream.getState().getNextOffset();
    // Some stock clients read only one page of history, so that must not end early.
    return recordCount > 0 && (query.live() || reachesTail)
        ? new Response.Records(getInfo(stream.getState()), ranges)
        : null;
  }

  /** Returns null unless the requested records are in memory, and all buffered ones are small. */
  private @Nullable Response readStagedInline(Query.ReadStaged query, CachedStream stream) {
    Attempt attempt = stream.getState().findAttempt(query.producer(), query.epoch());
    if (attempt == null || checkIncarnation(stream.getState(), query.incarnation()) != null) {
      return null;
    }
    BufferedRecords buffered =
        requireNonNull(state.cache.findAttempt(attempt.getNumber())).copyRecords();
    if (buffered.getUnpackedBytes() > MAX_INLINE_READ_BYTES) {
      return null;
    }
    RecordBatch records =
        RecordReader.createWithoutStore(stream.getId(), query.maxBytes())
            .readAttempt(
                attempt.getNumber(),
                query.sequence(),
                attempt.getRecordCount(),
                attempt.getWithdrawnSequences(),
                buffered);
    return records.getRecordCount() == 0
        ? null
        : new Response.StagedRecords(records, attempt.getRollbackCount());
  }

  private void readAfterRepair(
      Query.Read query,
      int costBytes,
      CachedStream stream,
      int remainingPolls,
      Consumer<Response> callback) {
    Runnable retry = () -> readAfterRepair(query, costBytes, stream, remainingPolls - 1, callback);
    readCommitted(
        query,
        costBytes,
        stream,
        response -> {
          if (remainingPolls > 0
              && response instanceof Response.Refused refusal
              && refusal.detail().endsWith(REPAIR_DETAIL)) {
            schedulePoll(() -> selectScheduler(query).queueRead(retry));
          } else {
            callback.accept(response);
          }
        });
  }

  /** The executor drops {@code task}, like any read, once this handler's role has ended. */
  private void schedulePoll(Runnable task) {
    state.context.loop.schedule(
        REPAIR_POLL_NANOS, () -> readExecutor.submit(() -> true, unused -> task.run()));
  }

  private void readCommitted(
      Query.Read query, int costBytes, CachedStream stream, Consumer<Response> callback) {
    Response refusal = checkOffset(stream.getState(), query.incarnation(), query.offset());
    if (refusal != null) {
      callback.accept(refusal);
      return;
    }
    StreamInfo info = getInfo(stream.getState());
    if (query.offset() == info.nextOffset()) {
      callback.accept(new Response.Records(info, List.of()));
      return;
    }
    int maxBytes = Math.min(query.maxBytes(), MAX_READ_BYTES);
    List<RecordReader.BufferedRow> commits = copyUnwrittenCommits(stream, query.offset(), maxBytes);
    long storedEndOffset = commits.isEmpty() ? info.nextOffset() : commits.get(0).offset();
    RecordReader reader = new RecordReader(store, stream.getId(), maxBytes);
    readWithOffloaded(
        selectScheduler(query),
        stream,
        query.offset(),
        costBytes,
        () -> reader.readCommitted(query.offset(), storedEndOffset, commits),
        (block, incarnation, extent) ->
            block.readCommitted(incarnation, extent, query.offset(), maxBytes),
        callback,
        ranges -> {
          if (!ranges.isEmpty()) {
            callback.accept(new Response.Records(info, ranges));
            return;
          }
          // Only a trim or a delete during the read can have removed the first record.
          Response cause = checkOffset(stream.getState(), info.incarnation(), query.offset());
          if (cause == null && reader.hasReachedUnreadableRow()) {
            callback.accept(
                refuseUnreadableRecord(reader, stream.name, "offset " + query.offset()));
            return;
          }
          checkState(
              cause != null, "the store lacks offset %s of stream %s", query.offset(), stream.name);
          // A read of any incarnation takes effect between the delete and the next create.
          boolean replaced = stream.getState().getIncarnation() != info.incarnation();
          callback.accept(
              replaced && query.incarnation() == 0 ? refuseNotFound(stream.getState()) : cause);
        });
  }

  private void listCommits(
      Query.ListCommits query, int costBytes, CachedStream stream, Consumer<Response> callback) {
    long offset = Math.max(query.offset(), stream.getState().getFirstOffset());
    if (StreamNames.isConversation(stream.name)
        && offset > stream.getState().getNextOffset()
        && checkIncarnation(stream.getState(), query.incarnation()) == null) {
      // The conversation was trimmed into its open segment, which has no row.
      callback.accept(new Response.CommitPage(getInfo(stream.getState()), List.of()));
      return;
    }
    Response refusal = checkOffset(stream.getState(), query.incarnation(), offset);
    if (refusal != null) {
      callback.accept(refusal);
      return;
    }
    StreamInfo info = getInfo(stream.getState());
    List<RecordReader.BufferedRow> rows = copyUnwrittenCommits(stream, offset, MAX_READ_BYTES);
    long storedEndOffset = rows.isEmpty() ? info.nextOffset() : rows.get(0).offset();
    RecordReader reader = new RecordReader(store, stream.getId(), MAX_COMMIT_PAGE_BYTES);
    readWithOffloaded(
        historyReads,
        stream,
        offset,
        costBytes,
        () -> reader.listCommits(offset, storedEndOffset, rows),
        (block, incarnation, extent) ->
            block.listCommits(incarnation, extent, offset, MAX_COMMIT_PAGE_BYTES),
        callback,
        commits -> {
          if (!commits.isEmpty() || offset == info.nextOffset()) {
            callback.accept(
                new Response.CommitPage(
                    info,
                    // A segment's row describes its first offset.
                    StreamNames.isConversation(stream.name)
                        ? commits
                        : commits.stream()
                            .map(commit -> commit.slice(info.firstOffset(), Long.MAX_VALUE))
                            .toList()));
          } else if (reader.hasReachedUnreadableRow()) {
            callback.accept(refuseUnreadableRecord(reader, stream.name, "offset " + offset));
          } else {
            // Only a trim or a delete during the read can have removed the first commit.
            checkState(
                checkOffset(stream.getState(), info.incarnation(), offset) != null,
                "the store lacks offset %s of stream %s",
                offset,
                stream.name);
            answerQuery(query, costBytes, stream, callback);
          }
        });
  }

  /**
   * Passes {@code callback} the result of {@code localRead}, or that of {@code blockRead} if the
   * record at {@code offset} is offloaded. It is empty if neither has the record.
   */
  private <T> void readWithOffloaded(
      ReadScheduler scheduler,
      CachedStream stream,
      long offset,
      int costBytes,
      Callable<List<T>> localRead,
      OffloadedReads.BlockRead<T> blockRead,
      Consumer<Response> failureHandler,
      Consumer<List<T>> callback) {
    OffloadedReads.Read<T> read = offloadedReads.createRead(stream, offset, localRead);
    int archiveVersion = stream.archiveVersion;
    submitRead(
        scheduler,
        read::readLocally,
        items -> {
          if (read.isOffloaded()) {
            read.readBlock(scheduler, costBytes, blockRead, callback, failureHandler);
          } else if (items.isEmpty() && stream.archiveVersion != archiveVersion) {
            failureHandler.accept(RETRY);
          } else {
            callback.accept(items);
          }
        });
  }

  /** Returns the unwritten commit rows that end after {@code offset}, as far as a read can get. */
  private static List<RecordReader.BufferedRow> copyUnwrittenCommits(
      CachedStream stream, long offset, int maxBytes) {
    List<UnwrittenCommits> rows = new ArrayList<>();
    stream.listUnwrittenChanges().forEach(changes -> changes.forEachCommitRow(rows::add));
    List<RecordReader.BufferedRow> copies = new ArrayList<>();
    long bytes = 0;
    int match = Collections.binarySearch(Lists.transform(rows, row -> row.endOffset), offset + 1);
    for (int i = match < 0 ? ~match : match; i < rows.size() && bytes <= maxBytes; i++) {
      UnwrittenCommits row = rows.get(i);
      boolean isReadWhole = row.offset >= offset;
      bytes += isReadWhole ? row.getSizeBytes() : 0;
      copies.add(row.copyRow());
    }
    return copies;
  }

  private void readStaged(
      Query.ReadStaged query, CachedStream stream, Consumer<Response> callback) {
    Response refusal = checkIncarnation(stream.getState(), query.incarnation());
    Attempt attempt = stream.getState().findAttempt(query.producer(), query.epoch());
    if (refusal != null || attempt == null) {
      callback.accept(refusal != null ? refusal : refuseDecided(query));
      return;
    }
    long attemptNumber = attempt.getNumber();
    long recordCount = attempt.getRecordCount();
    int rollbackCount = attempt.getRollbackCount();
    SequenceRanges withdrawn = attempt.getWithdrawnSequences();
    BufferedRecords buffered = requireNonNull(state.cache.findAttempt(attemptNumber)).copyRecords();
    RecordReader reader =
        new RecordReader(store, stream.getId(), Math.min(query.maxBytes(), MAX_READ_BYTES));
    submitRead(
        selectScheduler(query),
        () -> reader.readAttempt(attemptNumber, query.sequence(), recordCount, withdrawn, buffered),
        records -> {
          if (records.getRecordCount() == 0 && reader.hasReachedUnreadableRow()) {
            callback.accept(
                refuseUnreadableRecord(reader, stream.name, "sequence " + query.sequence()));
            return;
          }
          boolean isReclaimed = records.getRecordCount() == 0 && query.sequence() < recordCount;
          // After the commit, the records that a later rollback has withdrawn become empty.
          boolean mayBeErased =
              attempt.getRollbackCount() != rollbackCount
                  && state.cache.findAttempt(attemptNumber) == null;
          callback.accept(
              isReclaimed || mayBeErased
                  ? refuseDecided(query)
                  : new Response.StagedRecords(records, rollbackCount));
        });
  }

  /**
   * The code for a lost record is final, because clients resend after a retryable one and hide its
   * detail.
   */
  private static Response refuseUnreadableRecord(
      RecordReader reader, String stream, String position) {
    if (reader.hasReachedDamagedRow()) {
      return new Response.Refused(
          ErrorCode.OVERLOADED,
          "this node's copy of stream \"%s\" is damaged at %s, and %s"
              .formatted(stream, position, REPAIR_DETAIL));
    }
    return new Response.Refused(
        ErrorCode.STREAM_CONFLICT,
        "stream \"%s\" has lost the record at %s to disk damage; an operator must trim or delete the stream"
            .formatted(stream, position));
  }

  private static Response refuseDecided(Query.ReadStaged query) {
    return new Response.Refused(
        ErrorCode.NOT_OPEN,
        "producer \"%s\" has no undecided attempt %s on stream \"%s\""
            .formatted(query.producer(), query.epoch(), query.stream()));
  }

  private @Nullable Response checkOffset(StreamState stream, long incarnation, long offset) {
    Response refusal = checkIncarnation(stream, incarnation);
    if (refusal != null) {
      return refusal;
    }
    if (offset < stream.getFirstOffset()) {
      return refuseRead(
          stream,
          ErrorCode.OFFSET_TRIMMED,
          "starts at offset %d, after offset %d".formatted(stream.getFirstOffset(), offset));
    }
    return offset <= stream.getNextOffset()
        ? null
        : refuseRead(
            stream,
            getInfo(stream).getCodeBeyondTail(),
            "ends at offset %d, before offset %d".formatted(stream.getNextOffset(), offset));
  }

  private @Nullable Response checkIncarnation(StreamState stream, long incarnation) {
    if (!stream.exists()) {
      return state.shard.isLostIncarnation(incarnation)
              && incarnation != stream.getDeletedIncarnation()
          ? new Response.Refused(
              ErrorCode.STREAM_REPLACED,
              "stream \"%s\" had incarnation %d, which a restore or a rebuild may have lost"
                  .formatted(stream.getName(), incarnation))
          : refuseNotFound(stream);
    }
    return incarnation == 0 || incarnation == stream.getIncarnation()
        ? null
        : refuseRead(
            stream,
            ErrorCode.STREAM_REPLACED,
            "has incarnation %d, expected %d".formatted(stream.getIncarnation(), incarnation));
  }

  private static Response refuseNotFound(StreamState stream) {
    return new Response.Refused(
        ErrorCode.STREAM_NOT_FOUND, "stream \"%s\" does not exist".formatted(stream.getName()));
  }

  private Response refuseRead(StreamState stream, ErrorCode code, String reason) {
    String detail = "stream \"%s\" %s".formatted(stream.getName(), reason);
    return new Response.Refused(code, detail, List.of(), getInfo(stream), null);
  }

  private StreamInfo getInfo(StreamState stream) {
    return stream.getInfo(state.clock.getTimeMs());
  }

  private <T> void submitRead(
      ReadScheduler scheduler, Callable<T> operation, Consumer<T> callback) {
    scheduler.acquireSlot();
    Runnable unpinRecords = state.writer.pinRecords();
    readExecutor.submit(
        operation,
        result -> {
          unpinRecords.run();
          scheduler.releaseSlot(() -> callback.accept(result));
        });
  }
}
