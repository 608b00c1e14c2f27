package io.epochstream.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.LatencyBuckets;
import io.epochstream.storage.Disk;
import io.epochstream.storage.StorageOwner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable logs and hard state of all Raft groups of one node, in one sequence of segment files.
 *
 * <p>A write returns a <em>position</em> at once, and is visible to the getters at once. It is
 * durable when {@link #getDurablePosition} reaches that position. Writes share fsyncs, as timed by
 * a {@link CommitPacer}. A crash retains a prefix of the writes, and never separates those of one
 * loop task. Payload arrays are not copied, so callers must not modify them. Callers bound the
 * queue by means of {@link #getPendingBytes}.
 *
 * <p>Each segment starts with every group's hard state and snapshot marker, so only unreleased
 * entries keep an old segment alive. An unknown group behaves like one with an empty log.
 *
 * <p>{@link #open} and {@link #close} block. All other methods and all callbacks run on the loop,
 * and never block.
 */
public final class WriteAheadLog implements AutoCloseable {
  public static final long DEFAULT_SEGMENT_BYTES = 32 << 20;
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  /** Below it, a second fsync costs less than a copy of the block. */
  public static final long DEFAULT_SLOW_SYNC_NANOS = 1_000_000;

  /** One writes a block's copy while the other syncs the end file. */
  public static final int COPY_THREAD_COUNT = 2;

  private static final long MAX_COPY_BATCH_BYTES = 4 << 20;

  private final Disk disk;
  private final EventLoop loop;
  private final BlockingExecutor readExecutor;
  private final long segmentBytes;
  private final BlockCommitter committer;
  private final SpareFiles spareFiles;
  private final Queue<Runnable> diskProbes = new ArrayDeque<>();
  private final long ownerStamp;
  private final CommitPacer pacer;
  private final SegmentList segments;
  private final TreeMap<Integer, GroupIndex> groups;
  private final GroupIndex emptyGroup = new GroupIndex();
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::position).thenComparingLong(Waiter::sequence));

  /** The latest result of {@link #getGroup}, which Raft calls many times for each message. */
  private @Nullable GroupIndex lastGroup;

  private int lastGroupId;
  private @Nullable Block openBlock;

  /** The callbacks of {@link #startCleanSegment} that wait for the next block. */
  private final List<LongConsumer> segmentRequests = new ArrayList<>();

  private boolean writing;

  /** Whether a round ended during the current write, so that the next one starts at once. */
  private boolean writeOverdue;

  /** The write executor resets it between the two fsyncs of a group commit. */
  private volatile long writeStartNanos;

  private final LatencyBuckets syncLatency = new LatencyBuckets();
  private long segmentStartNanos;
  private long appendedPosition;
  private long durablePosition;
  private long nextWaiterSequence;

  private record Waiter(long position, long sequence, Runnable callback) {}

  private WriteAheadLog(
      Disk disk,
      StorageOwner owner,
      EventLoop loop,
      BlockingExecutor writeExecutor,
      BlockingExecutor readExecutor,
      long segmentBytes,
      LogRecovery recovery) {
    this.disk = disk;
    this.loop = loop;
    this.readExecutor = readExecutor;
    this.segmentBytes = segmentBytes;

    ownerStamp = owner.stamp();
    BlockWriter writer =
        new BlockWriter(disk, segmentBytes, () -> writeStartNanos = loop.nanoTime());
    committer =
        new BlockCommitter(disk, loop, writeExecutor, writer, ownerStamp, recovery.endPosition);
    spareFiles = new SpareFiles(disk, readExecutor);
    pacer = new CommitPacer(loop, this::startWrite);
    segments =
        new SegmentList(
            recovery.segments,
            spareFiles,
            this::findFirstEntryPosition,
            task -> whenDurable(appendedPosition, task));
    groups = recovery.groups;
    appendedPosition = recovery.endPosition;
    durablePosition = recovery.endPosition;
  }

  /**
   * Recovers the log on {@code disk}, or starts an empty one. Unrelated files are ignored.
   *
   * @param writeExecutor a serial executor for writes and fsyncs
   * @param readExecutor reads entries and deletes segments, so that neither delays an fsync
   * @param segmentBytes the size after which the next group commit starts a new segment
   * @throws CorruptLogException if durable data is damaged or missing
   * @throws IllegalStateException if a segment does not belong to {@code owner}
   */
  public static WriteAheadLog open(
      Disk disk,
      StorageOwner owner,
      EventLoop loop,
      BlockingExecutor writeExecutor,
      BlockingExecutor readExecutor,
      long segmentBytes) {
    return open(
        disk, owner, loop, writeExecutor, readExecutor, segmentBytes, Map.of(), StoredStates.NONE);
  }

  /**
   * Also reports corruption if a group's log ends before its index in {@code requiredIndexes}, and
   * deletes damaged segments that {@code storedStates} make redundant.
   */
  public static WriteAheadLog open(
      Disk disk,
      StorageOwner owner,
      EventLoop loop,
      BlockingExecutor writeExecutor,
      BlockingExecutor readExecutor,
      long segmentBytes,
      Map<Integer, Long> requiredIndexes,
      StoredStates storedStates) {
    checkArgument(
        segmentBytes > Segment.HEADER_BYTES,
        "segmentBytes must exceed %s: %s",
        Segment.HEADER_BYTES,
        segmentBytes);
    return new WriteAheadLog(
        disk,
        owner,
        loop,
        writeExecutor,
        readExecutor,
        segmentBytes,
        LogRecovery.recoverLog(disk, owner, requiredIndexes, storedStates));
  }

  /** Returns the names of the files on {@code disk} that belong to a log. Blocks. */
  public static List<String> listFileNames(Disk disk) {
    return Streams.concat(
            Segment.listFileNames(disk).stream(),
            SpareFiles.listFileNames(disk).stream(),
            disk.listFiles().stream().filter(WriteAheadLog::describesLogEnd))
        .toList();
  }

  /**
   * Returns the files that a {@link ScannedLog} reads, in an order in which a running log can be
   * copied. Blocks.
   */
  public static List<String> listScannedFileNames(Disk disk) {
    return Streams.concat(
            disk.listFiles().stream().filter(WriteAheadLog::describesLogEnd),
            Segment.listFileNames(disk).stream())
        .toList();
  }

  /** Returns whether the log on {@code disk} has released no segment. Blocks. */
  public static boolean hasFirstSegment(Disk disk) {
    return Segment.listFileNames(disk).stream()
        .anyMatch(name -> Segment.parseBasePosition(name) == 0);
  }

  private static boolean describesLogEnd(String fileName) {
    return fileName.equals(LogEndFile.FILE_NAME) || BlockCopy.FILE_NAMES.contains(fileName);
  }

  /**
   * Lets a group commit wait for one fsync instead of two, while a sync takes {@code slowSyncNanos}
   * or more. See {@link BlockCommitter}.
   *
   * @param executor has {@link #COPY_THREAD_COUNT} threads that run nothing else
   */
  public void enableBlockCopies(BlockingExecutor executor, long slowSyncNanos) {
    committer.enableCopies(executor, slowSyncNanos);
  }

  /** Appends {@code entry}, whose index must follow the group's last index. */
  public long appendEntry(int groupId, LogEntry entry) {
    long nextIndex = getLastIndex(groupId) + 1;
    checkIndex("entry index", groupId, entry.index(), nextIndex, nextIndex);
    long previousIndex = nextIndex - 1;
    boolean hasPreviousTerm =
        previousIndex >= getFirstIndex(groupId)
            || previousIndex == getSnapshotMarker(groupId).index();
    return appendRecord(
        LogRecord.ofEntry(
            groupId,
            entry,
            hasPreviousTerm ? getTerm(groupId, previousIndex) : LogRecord.UNKNOWN_TERM));
  }

  /** Removes the entries from {@code fromIndex} on, which must be above the snapshot marker. */
  public long truncateSuffix(int groupId, long fromIndex) {
    checkIndex(
        "fromIndex",
        groupId,
        fromIndex,
        getSnapshotMarker(groupId).index() + 1,
        getLastIndex(groupId) + 1);
    return appendRecord(LogRecord.ofIndex(LogRecord.Type.TRUNCATE_SUFFIX, groupId, fromIndex));
  }

  public long saveHardState(int groupId, HardState state) {
    return appendRecord(LogRecord.ofHardState(groupId, state));
  }

  /** Advances the snapshot marker within the log. Entries stay until {@link #releasePrefix}. */
  public long saveSnapshotMarker(int groupId, SnapshotMarker marker) {
    checkIndex(
        "marker index",
        groupId,
        marker.index(),
        getSnapshotMarker(groupId).index(),
        getLastIndex(groupId));
    return appendRecord(LogRecord.ofMarker(LogRecord.Type.SNAPSHOT_MARKER, groupId, marker));
  }

  /** Removes all entries and continues the log after {@code marker}. The hard state stays. */
  public long resetGroup(int groupId, SnapshotMarker marker) {
    long position = appendRecord(LogRecord.ofMarker(LogRecord.Type.RESET, groupId, marker));
    segments.deleteUnusedSegments();
    return position;
  }

  /**
   * Releases the entries through {@code throughIndex}, which the snapshot marker must cover. A
   * release is not logged: after a restart, entries in surviving segments are readable again.
   */
  public void releasePrefix(int groupId, long throughIndex) {
    checkIndex("throughIndex", groupId, throughIndex, 0, getSnapshotMarker(groupId).index());
    getGroup(groupId).releasePrefix(throughIndex);
    segments.deleteUnusedSegments();
  }

  /**
   * Appends the group's entries above its snapshot marker again, so that they keep no old segment
   * alive. Each batch is read once the previous one is durable. The originals stay in use until the
   * last entry is copied, so a crash retains one whole copy. The rewrite ends early if the marker
   * or the entries change.
   *
   * @param callback receives the number of appended bytes
   */
  public void rewriteSuffix(int groupId, LongConsumer callback) {
    GroupIndex group = getGroup(groupId);
    long markerIndex = group.marker.index();
    long lastIndex = group.getLastIndex();
    long lastPosition = group.getPosition(lastIndex);
    BooleanSupplier isUnchanged =
        () ->
            group.marker.index() == markerIndex
                && group.getLastIndex() == lastIndex
                && group.getPosition(lastIndex) == lastPosition;
    copyEntries(groupId, markerIndex + 1, isUnchanged, 0, callback);
  }

  private void copyEntries(
      int groupId,
      long fromIndex,
      BooleanSupplier isUnchanged,
      long copiedBytes,
      LongConsumer callback) {
    long lastIndex = getLastIndex(groupId);
    long batchBytes = Math.min(segmentBytes, MAX_COPY_BATCH_BYTES);
    readEntries(
        groupId,
        fromIndex,
        Math.min(lastIndex, fromIndex + batchBytes / LogRecord.HEADER_BYTES),
        batchBytes,
        entries -> {
          if (!isUnchanged.getAsBoolean()) {
            callback.accept(copiedBytes);
            return;
          }
          long startPosition = appendedPosition;
          entries.forEach(entry -> appendRecord(LogRecord.ofEntryCopy(groupId, entry)));
          long totalBytes = copiedBytes + appendedPosition - startPosition;
          long nextIndex = fromIndex + entries.size();
          if (nextIndex > lastIndex) {
            segments.deleteUnusedSegments();
            callback.accept(totalBytes);
            return;
          }
          whenDurable(
              appendedPosition,
              () -> {
                if (isUnchanged.getAsBoolean()) {
                  copyEntries(groupId, nextIndex, isUnchanged, totalBytes, callback);
                } else {
                  callback.accept(totalBytes);
                }
              });
        });
  }

  /**
   * Returns whether the group's entries above its snapshot marker take at most {@code maxBytes}.
   */
  public boolean isSuffixWithin(int groupId, long maxBytes) {
    GroupIndex group = getGroup(groupId);
    long totalBytes = 0;
    for (long index = group.getLastIndex();
        index > group.marker.index() && totalBytes <= maxBytes;
        index--) {
      totalBytes += LogRecord.HEADER_BYTES + group.getPayloadBytes(index);
    }
    return totalBytes <= maxBytes;
  }

  /**
   * Starts a segment, and passes its position to {@code callback} once it is durable. When the
   * earlier segments are released, no file has a byte of them.
   */
  public void startCleanSegment(LongConsumer callback) {
    segmentRequests.add(callback);
    // A block that is open now stays in its segment, and an idle log writes no other.
    whenDurable(
        appendedPosition,
        () -> {
          if (!segmentRequests.isEmpty() && !groups.isEmpty()) {
            saveHardState(groups.firstKey(), getHardState(groups.firstKey()));
          }
        });
  }

  /** Returns the position of the group's first retained entry, or {@link Long#MAX_VALUE}. */
  public long getFirstPosition(int groupId) {
    return getGroup(groupId).getFirstPosition();
  }

  /** Returns the position of the latest write. */
  public long getAppendedPosition() {
    return appendedPosition;
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the number of bytes that are not yet durable. */
  public long getPendingBytes() {
    return appendedPosition - durablePosition;
  }

  /** Returns how long the current write and fsync have been running, or 0 if there is none. */
  public long getSyncDelayNanos() {
    return writing ? loop.nanoTime() - writeStartNanos : 0;
  }

  /** Returns the times from the start of each group commit until the loop learned of its end. */
  public LatencyBuckets getSyncLatency() {
    return syncLatency;
  }

  /** Runs {@code callback} when the next fsync completes. An idle log starts one for that. */
  public void probeDisk(Runnable callback) {
    diskProbes.add(callback);
    if (!writing && openBlock == null) {
      submitWrite(null);
    }
  }

  /**
   * Runs {@code callback} once {@code position} is durable, and never inline. Waiting callbacks run
   * in order of position, then of registration.
   */
  public void whenDurable(long position, Runnable callback) {
    checkArgument(
        position <= appendedPosition,
        "position %s exceeds the appended position %s",
        position,
        appendedPosition);
    waiters.add(new Waiter(position, nextWaiterSequence++, callback));
    if (position <= durablePosition) {
      loop.execute(this::notifyWaiters);
    }
  }

  /**
   * Runs {@code task} just before the next group commit, which includes what the task appends. An
   * idle log runs it after the tasks that are queued on the loop.
   */
  public void whenBatchDue(Runnable task) {
    pacer.addBatchTask(task);
  }

  /** Sets the source of the share, from 0 to 1, of the longest interval between group commits. */
  public void setDelayShareSource(DoubleSupplier source) {
    pacer.setDelayShareSource(source);
  }

  /** Returns the ids of all groups in ascending order. */
  public List<Integer> getGroupIds() {
    return List.copyOf(groups.keySet());
  }

  public HardState getHardState(int groupId) {
    return getGroup(groupId).hardState;
  }

  public SnapshotMarker getSnapshotMarker(int groupId) {
    return getGroup(groupId).marker;
  }

  /** Returns the first readable index, which is at most one above the snapshot marker's. */
  public long getFirstIndex(int groupId) {
    return getGroup(groupId).getFirstIndex();
  }

  /** Returns the last index, which is one below the first index if no entry is retained. */
  public long getLastIndex(int groupId) {
    return getGroup(groupId).getLastIndex();
  }

  /** Returns the term of a retained entry or of the snapshot marker. */
  public long getTerm(int groupId, long index) {
    return getGroup(groupId).getTerm(index);
  }

  public byte getKind(int groupId, long index) {
    return getGroup(groupId).getKind(index);
  }

  public int getPayloadBytes(int groupId, long index) {
    return getGroup(groupId).getPayloadBytes(index);
  }

  /**
   * Reads the longest prefix of {@code [fromIndex, toIndex]} whose payloads fit in {@code
   * maxBytes}, but at least one entry. The result is the log as of this call, whatever is written
   * later.
   */
  public void readEntries(
      int groupId, long fromIndex, long toIndex, long maxBytes, Consumer<List<LogEntry>> callback) {
    GroupIndex group = getGroup(groupId);
    checkIndex("fromIndex", groupId, fromIndex, group.getFirstIndex(), group.getLastIndex());
    checkIndex("toIndex", groupId, toIndex, fromIndex, group.getLastIndex());
    List<EntryLocation> locations = new ArrayList<>();
    long totalBytes = 0;
    for (long index = fromIndex; index <= toIndex; index++) {
      int payloadBytes = group.getPayloadBytes(index);
      totalBytes += payloadBytes;
      if (totalBytes > maxBytes && index > fromIndex) {
        break;
      }
      long position = group.getPosition(index);
      Segment segment = segments.getSegmentAt(position);
      locations.add(new EntryLocation(groupId, index, segment, position, payloadBytes));
    }
    long firstPosition = locations.get(0).position();
    segments.pinPosition(firstPosition);
    whenDurable(
        locations.get(locations.size() - 1).position(),
        () ->
            readExecutor.submit(
                () -> locations.stream().map(EntryLocation::readEntry).toList(),
                entries -> {
                  segments.unpinPosition(firstPosition);
                  callback.accept(entries);
                }));
  }

  /** Returns the total size of all segments. */
  public long getSizeBytes() {
    return segments.isEmpty() ? 0 : appendedPosition - segments.getFirstPosition();
  }

  /** Returns the groups with entries in segments older than the newest {@code retainedBytes}. */
  public List<Integer> getPinningGroups(long retainedBytes) {
    long boundary = getRetentionBoundary(retainedBytes);
    return groups.keySet().stream()
        .filter(groupId -> getGroup(groupId).getFirstPosition() < boundary)
        .toList();
  }

  /** Returns the index through which a group must release to leave {@link #getPinningGroups}. */
  public long getLastPinningIndex(int groupId, long retainedBytes) {
    return getGroup(groupId).findLastIndexBelow(getRetentionBoundary(retainedBytes));
  }

  /** Closes the files without writing pending records. The executors must have stopped. */
  @Override
  public void close() {
    segments.closeFiles();
    committer.close();
  }

  private long getRetentionBoundary(long retainedBytes) {
    return segments.findBasePosition(appendedPosition - retainedBytes);
  }

  private GroupIndex getGroup(int groupId) {
    GroupIndex group = lastGroup;
    if (group == null || groupId != lastGroupId) {
      group = groups.get(groupId);
      lastGroup = group;
      lastGroupId = groupId;
    }
    return group == null ? emptyGroup : group;
  }

  private long appendRecord(LogRecord record) {
    checkArgument(
        record.payload().length <= MAX_PAYLOAD_BYTES,
        "payload of %s bytes exceeds the limit of %s",
        record.payload().length,
        MAX_PAYLOAD_BYTES);
    Block block = openBlock;
    if (block == null) {
      block = createBlock();
      openBlock = block;
      pacer.requestSync();
    }
    GroupIndex.applyToGroups(groups, record, block.getNextRecordPosition());

    block.addRecord(record);
    appendedPosition = block.getEndPosition();
    return appendedPosition;
  }

  private Block createBlock() {
    Segment last = segments.findLastSegment();
    if (last != null
        && last.isWritable()
        && segmentRequests.isEmpty()
        && appendedPosition - last.basePosition < segmentBytes) {
      long writtenBytes = durablePosition - last.basePosition;
      if (writtenBytes > segmentBytes / 2
          && writtenBytes
              < (loop.nanoTime() - segmentStartNanos)
                  / 1e9
                  * SpareFiles.MAX_FILL_BYTES_PER_SECOND) {
        spareFiles.ensureAvailable(segmentBytes);
      }
      return createBlockAt(last, appendedPosition);
    }
    if (!segmentRequests.isEmpty()) {
      long position = appendedPosition;
      spareFiles.discardFilesBefore(position);
      committer.discardCopiesAt(position);
      for (LongConsumer callback : segmentRequests) {
        waiters.add(
            new Waiter(position + 1, nextWaiterSequence++, () -> callback.accept(position)));
      }
      segmentRequests.clear();
    }
    segmentStartNanos = loop.nanoTime();
    long salt = loop.getRandom().nextLong() ^ appendedPosition;
    Segment segment = segments.addSegment(appendedPosition, salt, ownerStamp);
    return createBlockAt(segment, segment.basePosition + Segment.HEADER_BYTES);
  }

  private Block createBlockAt(Segment segment, long position) {
    Block block = new Block(segment, position, disk.getBlockBytes());
    if (block.isFirstInSegment()) {
      groups.forEach(
          (groupId, group) -> {
            block.addRecord(
                LogRecord.ofIndex(LogRecord.Type.LOG_END, groupId, group.getLastIndex()));
            block.addRecord(LogRecord.ofHardState(groupId, group.hardState));
            block.addRecord(
                LogRecord.ofMarker(LogRecord.Type.SNAPSHOT_MARKER, groupId, group.marker));
          });
    }
    return block;
  }

  private void startWrite() {
    Block block = openBlock;
    writeOverdue = writing && block != null;
    if (writing || block == null) {
      return;
    }
    openBlock = null;
    submitWrite(block);
  }

  /** Without a block, it only probes the disk. */
  private void submitWrite(@Nullable Block block) {
    writing = true;
    long submitNanos = loop.nanoTime();
    writeStartNanos = submitNanos;
    committer.commitBlock(
        block,
        endPosition -> {
          writing = false;
          syncLatency.recordNanos(loop.nanoTime() - submitNanos);
          durablePosition = endPosition;
          if (writeOverdue) {
            startWrite();
          }
          if (block != null && block.isFirstInSegment()) {
            segments.deleteUnusedSegments();
          }
          for (int remaining = diskProbes.size(); remaining > 0; remaining--) {
            diskProbes.remove().run();
          }
          notifyWaiters();
        });
  }

  private void notifyWaiters() {
    while (!waiters.isEmpty() && waiters.element().position <= durablePosition) {
      waiters.remove().callback.run();
    }
  }

  private long findFirstEntryPosition() {
    return groups.values().stream()
        .mapToLong(GroupIndex::getFirstPosition)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static void checkIndex(String name, int groupId, long index, long minimum, long maximum) {
    if (index < minimum || index > maximum) {
      throw new IllegalArgumentException(
          "%s %s of group %s is outside [%s, %s]"
              .formatted(name, index, groupId, minimum, maximum));
    }
  }
}
