package io.epochstream.shard.state;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.Extent;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.shard.memory.MemoryAccount;
import io.epochstream.shard.schedule.ScopedExecutor;
import io.epochstream.shard.schedule.SlicedIteration;
import io.epochstream.shard.store.BufferedRecords;
import io.epochstream.shard.store.FeedRows;
import io.epochstream.shard.store.Garbage;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.StoredAttempts;
import io.epochstream.shard.store.StreamId;
import io.epochstream.shard.store.WriteBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's applied changes to the store, in batches that each hold the exact state after
 * one log entry. The store's applied index therefore matches its rows after any crash.
 *
 * <p>A batch is <em>open</em> while it collects changes. It is <em>sealed</em> between two entries.
 * Its streams are then <em>captured</em> (encoded) a few per loop task, so that a large batch does
 * not delay requests; a stream that is about to change is captured first. The write executor then
 * stores the batch. At most one batch is sealed at a time.
 */
public final class StoreWriter {
  /** The heap that a changed stream takes, beyond its cached state, until it is written. */
  private static final int CHANGED_STREAM_BYTES = 256;

  /** The heap of an unwritten feed entry, whose strings the stream already holds. */
  private static final int FEED_ENTRY_BYTES = 96;

  /**
   * A batch that keeps changing stays open for this many write intervals, because its cost depends
   * mostly on its stream count. See journal/store-cpu.md.
   */
  private static final int MAX_OPEN_INTERVALS = 4;

  /**
   * Applies once the node has many unwritten changes. It leaves memory for the backlog of a slow
   * write thread, and shortens the replay after a crash.
   */
  private static final int BUSY_OPEN_INTERVALS = 2;

  /** Keeps a batch well below the 2 GiB that a segment can address, whatever the memory budget. */
  private static final long MAX_OPEN_BYTES = 1L << 30;

  private final ShardContext context;
  private final ShardRoute route;
  private final long rangeIndex;
  private final ShardState shard;
  private final StreamCache cache;
  private final Subscriptions subscriptions;
  private final ScopedExecutor writeExecutor;
  private final SlicedIteration slices;
  private final Reclaimer reclaimer;
  private final MemoryAccount openMemory;
  private final MemoryAccount sealedMemory;

  private Batch openBatch;
  private @Nullable Batch sealedBatch;
  private long appliedIndex;
  private long sealedIndex;
  private boolean insideEntry;

  /** The applied index of the latest written batch, or 0. */
  private long writtenIndex;

  /** The earliest deadline of the streams written since {@link #pollEarliestWrittenDeadlineMs}. */
  private long earliestWrittenDeadlineMs = StreamState.NO_DEADLINE;

  private static final class Batch {
    final WriteBatch rows;
    final FragmentTable fragments;
    final HashOrderedStreams streams;
    final UnwrittenDeadlines deadlines = new UnwrittenDeadlines();

    /** The attempts that were undecided when the batch captured their records. */
    final List<ActiveAttempt> attempts = new ArrayList<>();

    final List<Runnable> callbacks = new ArrayList<>();
    final List<FeedRows.TimedEntry> feedEntries = new ArrayList<>();

    /** The names of the generations that the batch indexes, by incarnation. */
    final Map<Long, String> generationNames = new HashMap<>();

    long ageMs;

    /** The value of {@link #ageMs} when the latest entry was applied. */
    long lastEntryAgeMs;

    boolean hasGarbage;
    boolean writeRequested;

    Batch(ShardRoute route, FragmentTable fragments) {
      this.fragments = fragments;
      rows = new WriteBatch(route);
      streams = new HashOrderedStreams(route);
    }
  }

  StoreWriter(ShardContext context, ShardRow row, StreamCache cache, Subscriptions subscriptions) {
    this.context = context;
    this.route = row.route();
    this.rangeIndex = row.rangeIndex();
    this.shard = row.state();
    this.cache = cache;
    this.subscriptions = subscriptions;
    slices = new SlicedIteration(context.backgroundTasks);
    writeExecutor = new ScopedExecutor(context.writeExecutor);
    reclaimer =
        new Reclaimer(context.store, route, writeExecutor, () -> earliestWrittenDeadlineMs = 0);
    openMemory = new MemoryAccount(context.unwrittenMemory);
    sealedMemory = new MemoryAccount(context.sealedMemory);
    openBatch = createBatch();
    appliedIndex = row.appliedIndex();
    sealedIndex = appliedIndex;
  }

  /**
   * Counts the stored attempts, and resumes the reclamation that a restart or a snapshot left
   * unfinished.
   */
  void start() {
    writeExecutor.submit(
        () -> StoredAttempts.read(context.store, route, AttemptMemoryLimit.MAX_EVICTABLE_BYTES),
        cache::addStoredAttempts);
    reclaimer.requestPass();
  }

  void close() {
    slices.close();
    writeExecutor.close();
    openMemory.releaseAll();
    sealedMemory.releaseAll();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getUnwrittenBytes() {
    return openMemory.getBytes() + sealedMemory.getBytes();
  }

  /** Returns the stored index while another write will follow, and otherwise 0. */
  public long getRecentlyWrittenIndex() {
    return openBatch.streams.isEmpty() && sealedBatch == null ? 0 : writtenIndex;
  }

  /**
   * Returns whether further entries must wait for a running write. Admission bounds the entries of
   * a leader, whose outcomes therefore need not wait for other shards.
   */
  boolean isBacklogged(boolean isLeader) {
    return (!isLeader && context.isStoreBacklogged())
        || (sealedBatch != null && openMemory.getBytes() > MAX_OPEN_BYTES);
  }

  void beginEntry() {
    insideEntry = true;
  }

  void endEntry(long index) {
    insideEntry = false;
    appliedIndex = index;
    openBatch.lastEntryAgeMs = openBatch.ageMs;
    sealIfDue();
  }

  /** Adds {@code stream} to the open batch, and returns its changes in that batch. */
  StreamChanges openChanges(CachedStream stream) {
    if (stream.openChanges == null) {
      stream.openChanges = new StreamChanges();
      openBatch.streams.addStream(stream);
      openMemory.addBytes(CHANGED_STREAM_BYTES);
    }
    return stream.openChanges;
  }

  /** Must follow each operation that changed {@code stream}. */
  void markChanged(CachedStream stream) {
    openChanges(stream);
    stream.lastUseMs = context.getTickTimeMs();
    openBatch.deadlines.updateStream(stream);
  }

  /** Returns the table for the records that the open batch stages. */
  FragmentTable getFragments() {
    return openBatch.fragments;
  }

  /** Keeps all buffered records readable on other threads until the returned action runs. */
  public Runnable pinRecords() {
    List<FragmentTable> tables =
        sealedBatch == null
            ? List.of(openBatch.fragments)
            : List.of(openBatch.fragments, sealedBatch.fragments);
    tables.forEach(FragmentTable::addPin);
    return () -> tables.forEach(FragmentTable::removePin);
  }

  void addUnwrittenBytes(long bytes) {
    openMemory.addBytes(bytes);
  }

  /** Adds the entry that has the shard's latest feed sequence. */
  void addFeedEntry(FeedEntry entry) {
    openBatch.feedEntries.add(new FeedRows.TimedEntry(shard.getTimeMs(), entry));
    openMemory.addBytes(FEED_ENTRY_BYTES);
  }

  /** Returns the sequence of the first feed entry that the store may lack. */
  public long getWrittenFeedSequence() {
    return shard.getNextFeedSequence()
        - openBatch.feedEntries.size()
        - (sealedBatch == null ? 0 : sealedBatch.feedEntries.size());
  }

  /** Visits the feed entries from {@code sequence} on, which must all be unwritten. */
  public void scanUnwrittenFeedEntries(long sequence, FeedRows.EntryVisitor visitor) {
    List<FeedRows.TimedEntry> sealed = sealedBatch == null ? List.of() : sealedBatch.feedEntries;
    List<FeedRows.TimedEntry> open = openBatch.feedEntries;
    int index = Math.toIntExact(sequence - getWrittenFeedSequence());
    while (index < sealed.size() + open.size()
        && visitor.visitEntry(
            (index < sealed.size() ? sealed.get(index) : open.get(index - sealed.size()))
                .entry())) {
      index++;
    }
  }

  void addGarbage(Garbage garbage) {
    openBatch.rows.putGarbage(garbage);
    openBatch.hasGarbage = true;
    openMemory.addBytes(CHANGED_STREAM_BYTES);
  }

  /**
   * Deletes the extents that end at {@code replacedEndOffsets}, and then stores {@code extents}.
   */
  void replaceExtents(StreamId stream, List<Long> replacedEndOffsets, List<Extent> extents) {
    replacedEndOffsets.forEach(endOffset -> openBatch.rows.deleteExtent(stream, endOffset));
    extents.forEach(extent -> openBatch.rows.putExtent(stream, extent));
    openMemory.addBytes((long) CHANGED_STREAM_BYTES * extents.size());
  }

  /** Returns whether the store has all changes of streams up to the log entry at {@code index}. */
  public boolean hasWritten(long index) {
    return sealedBatch == null
        ? sealedIndex >= index || openBatch.streams.isEmpty()
        : writtenIndex >= index;
  }

  /**
   * Indexes a created generation by its incarnation, or removes a deleted one if {@code name} is
   * null.
   */
  void setGeneration(StreamId id, @Nullable String name) {
    openBatch.rows.setGeneration(id, name);
    if (name != null) {
      openBatch.generationNames.put(id.incarnation(), name);
    }
  }

  /**
   * Returns the name of a generation whose index row the store may lack, or null. It may have been
   * deleted since.
   */
  public @Nullable String findUnwrittenGeneration(long incarnation) {
    String name = openBatch.generationNames.get(incarnation);
    return name != null || sealedBatch == null
        ? name
        : sealedBatch.generationNames.get(incarnation);
  }

  void deleteActiveProducer(StreamId stream, String producer) {
    openBatch.rows.deleteActiveProducer(stream, producer);
  }

  /** Returns the streams whose stored rows may be stale. A stream may occur twice. */
  public HashOrderedStreams.Snapshot snapshotUnwrittenStreams() {
    HashOrderedStreams.Snapshot open = openBatch.streams.createSnapshot();
    if (sealedBatch == null) {
      return open;
    }
    HashOrderedStreams.Snapshot sealed = sealedBatch.streams.createSnapshot();
    return hashFilter -> {
      List<CachedStream> streams = open.selectStreams(hashFilter);
      streams.addAll(sealed.selectStreams(hashFilter));
      return streams;
    };
  }

  public long pollEarliestWrittenDeadlineMs() {
    long deadlineMs = earliestWrittenDeadlineMs;
    earliestWrittenDeadlineMs = StreamState.NO_DEADLINE;
    return deadlineMs;
  }

  /** Writes the open batch if the deadline index lacks a deadline before {@code timeMs}. */
  public void writeDeadlinesBefore(long timeMs) {
    if (openBatch.deadlines.hasDeadlineBefore(timeMs)) {
      openBatch.writeRequested = true;
      sealIfDue();
    }
  }

  /** Erases the trimmed records that share a row with live ones, as of the applied state. */
  public void eraseTrimmedRecords() {
    writeAppliedState(reclaimer::eraseTrimmedRecords);
  }

  /** Runs {@code callback} once the store has everything applied so far. */
  void writeAppliedState(Runnable callback) {
    openBatch.callbacks.add(callback);
    openBatch.writeRequested = true;
    sealIfDue();
  }

  public void runTick() {
    if (!openBatch.streams.isEmpty()) {
      openBatch.ageMs += ShardContext.TICK_MS;
      long intervalMs = context.settings.writeIntervalMs();
      int intervalCount =
          context.hasManyUnwrittenChanges() ? BUSY_OPEN_INTERVALS : MAX_OPEN_INTERVALS;
      // Busy shards take turns, because capturing all their batches at once would delay commits.
      openBatch.writeRequested |=
          openBatch.ageMs - openBatch.lastEntryAgeMs >= intervalMs
              || (openBatch.ageMs / intervalCount >= intervalMs
                  && context.sealedMemory.getBytes() == 0);
      // A changed stream can be evicted only after its write.
      openBatch.writeRequested |= context.residentLoads.isThrottled();
      sealIfDue();
    }
  }

  /** Encodes {@code stream} if the sealed batch still needs it. Must precede any change to it. */
  void captureStream(CachedStream stream) {
    if (stream.awaitsCapture) {
      stream.awaitsCapture = false;
      requireNonNull(stream.sealedChanges)
          .capture(stream, requireNonNull(sealedBatch).rows, this::captureAttempt);
      cache.updateSizeEstimate(stream);
    }
  }

  private void captureAttempt(Attempt attempt) {
    Batch batch = requireNonNull(sealedBatch);
    ActiveAttempt active = requireNonNull(cache.findAttempt(attempt.getNumber()));
    BufferedRecords records = active.captureRecords();
    if (!records.runs().isEmpty()) {
      batch.rows.putRecords(active.stream.getId(), attempt.getNumber(), records);
      batch.attempts.add(active);
    }
  }

  private Batch createBatch() {
    return new Batch(route, new FragmentTable(context.slabPool, openMemory));
  }

  private void sealIfDue() {
    Batch batch = openBatch;
    if (insideEntry
        || sealedBatch != null
        || !(batch.writeRequested || context.isWriteDue(openMemory.getBytes()))) {
      return;
    }
    openBatch = createBatch();
    sealedBatch = batch;
    sealedMemory.addBytes(openMemory.getBytes());
    openMemory.releaseAll();
    if (appliedIndex > sealedIndex) {
      sealedIndex = appliedIndex;
      batch.rows.putShard(new ShardRow(route, rangeIndex, appliedIndex, shard));
    }
    batch.rows.putFeedEntries(batch.feedEntries, shard.getNextFeedSequence());
    List<CachedStream> streams = batch.streams.listStreams();
    for (CachedStream stream : streams) {
      stream.sealedChanges = stream.openChanges;
      stream.openChanges = null;
      stream.awaitsCapture = true;
    }
    slices.forEachSlice(streams, this::captureStreams, () -> writeBatch(batch, streams));
  }

  private void captureStreams(List<CachedStream> streams) {
    context.prefetcher.loadCachedStreams(streams);
    streams.forEach(this::captureStream);
  }

  private void writeBatch(Batch batch, List<CachedStream> streams) {
    writeExecutor.submit(
        () -> batch.rows.writeTo(context.store),
        rowCount -> {
          context.counters.addCount(ShardCounters.Counter.ROW_WRITES, rowCount);
          slices.forEachSlice(
              batch.attempts,
              attempts -> attempts.forEach(this::releaseWrittenRecords),
              () -> slices.forEachSlice(streams, this::finishStreams, () -> finishBatch(batch)));
        });
  }

  private void finishStreams(List<CachedStream> streams) {
    for (CachedStream stream : streams) {
      stream.sealedChanges = null;
    }
    cache.evictWhileFull(2 * streams.size());
  }

  private void finishBatch(Batch batch) {
    sealedBatch = null;
    writtenIndex = sealedIndex;
    batch.fragments.removePin();
    sealedMemory.releaseAll();
    earliestWrittenDeadlineMs =
        Math.min(earliestWrittenDeadlineMs, batch.deadlines.getEarliestDeadlineMs());
    if (batch.hasGarbage) {
      reclaimer.requestPass();
    }
    sealIfDue();
    batch.callbacks.forEach(Runnable::run);
  }

  /** A subscribed stream keeps small undecided attempts, so that their commits need no read. */
  private void releaseWrittenRecords(ActiveAttempt attempt) {
    if (subscriptions.hasSubscriber(attempt.stream, /* provisional= */ false)
        && cache.findAttempt(attempt.getAttemptNumber()) != null
        && attempt.fitsNotification()
        && !context.isCacheFull()) {
      cache.setRetainedBytes(attempt, attempt.retainCapturedRecords());
    } else {
      attempt.releaseCapturedRecords();
      cache.setRetainedBytes(attempt, 0);
    }
  }
}
