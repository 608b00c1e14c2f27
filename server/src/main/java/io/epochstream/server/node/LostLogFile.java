package io.epochstream.server.node;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Comparators;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LostLog;
import io.epochstream.replication.group.RestoredLog;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.Disk;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Remembers across restarts that this node has lost its log. The file exists until the node has
 * recovered all its groups. Until then the loss also applies to groups that the node does not know
 * yet, such as the child of a split just before the loss. The map of a copy may name none of them,
 * so that loss lasts until each group has recovered or has denied the node's membership. Owned by
 * the shard loop.
 */
final class LostLogFile implements LostLog {
  static final String FILE_NAME = "wal.lost";

  private static final BlockingExecutor NO_EXECUTOR =
      new BlockingExecutor() {
        @Override
        public <T> void submit(Callable<T> operation, Consumer<T> callback) {
          throw new UnsupportedOperationException("the file is opened only for a blocking write");
        }
      };

  private final Disk disk;
  private final BlockingExecutor executor;
  private final Map<Integer, LogPosition> provenCommits = new TreeMap<>();

  /** The last position of each group whose damaged log has an intact end. */
  private final Map<Integer, LogPosition> intactEnds = new TreeMap<>();

  private final Map<Integer, RestoredLog> restoredLogs = new TreeMap<>();
  private final Set<Integer> recoveredGroupIds = new TreeSet<>();

  /** The groups that had recovered from {@link #cause} before the files were copied. */
  private final Map<Integer, LogLoss.Cause> copyCausesByGroupId = new TreeMap<>();

  private LogLoss.Cause cause = LogLoss.Cause.NONE;

  /** The groups from this id on were created after the loss, or 0 if none is known to be. */
  private int firstUnaffectedId;

  /** Whether the files were copied during the loss, whatever its {@link #cause} is. */
  private boolean isCopy;

  private BooleanSupplier completenessCheck = () -> false;

  private record Contents(
      LogLoss.Cause cause,
      Map<Integer, LogPosition> provenCommits,
      List<Integer> recoveredGroupIds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, LogLoss.Cause> copyCausesByGroupId,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, LogPosition> intactEnds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int firstUnaffectedId,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isCopy,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, RestoredLog> restoredLogs) {}

  /** Reads the file, if any. Blocks. Later writes use {@code executor}, which must be serial. */
  LostLogFile(Disk disk, BlockingExecutor executor) {
    this.disk = disk;
    this.executor = executor;
    byte[] encoded = disk.readFile(FILE_NAME);
    if (encoded == null) {
      return;
    }
    try {
      Contents contents = MetadataCodec.decodeValue(encoded, Contents.class);
      cause = contents.cause();
      intactEnds.putAll(contents.intactEnds());
      restoredLogs.putAll(contents.restoredLogs());
      firstUnaffectedId = contents.firstUnaffectedId();
      isCopy = contents.isCopy() || cause == LogLoss.Cause.COPIED;
      provenCommits.putAll(contents.provenCommits());
      recoveredGroupIds.addAll(contents.recoveredGroupIds());
      copyCausesByGroupId.putAll(contents.copyCausesByGroupId());
    } catch (MalformedDataException e) {
      cause = LogLoss.Cause.DAMAGED;
    }
  }

  /** Durably deletes the file, if any. Blocks. */
  static void deleteFrom(Disk disk) {
    if (disk.listFiles().contains(FILE_NAME)) {
      disk.deleteFile(FILE_NAME);
      disk.syncDirectory();
    }
  }

  /** Records a loss that has left no files. Blocks. */
  void recordErasure() {
    intactEnds.clear();
    recordLoss(LogLoss.Cause.ERASED);
  }

  /** Records that the log may be old. A loss that the copy already records stays. Blocks. */
  static void recordCopy(Disk disk, LogLoss.Cause copyCause) {
    new LostLogFile(disk, NO_EXECUTOR).recordCopy(copyCause);
  }

  void recordCopy(LogLoss.Cause copyCause) {
    isCopy = copyCause == LogLoss.Cause.COPIED;
    if (cause == LogLoss.Cause.NONE || cause.mayBeCopy()) {
      recordLoss(copyCause);
      return;
    }
    intactEnds.clear();
    copyCausesByGroupId.replaceAll((groupId, previousCause) -> copyCause);
    recoveredGroupIds.forEach(groupId -> copyCausesByGroupId.put(groupId, copyCause));
    recoveredGroupIds.clear();
    firstUnaffectedId = 0;
    disk.replaceFile(FILE_NAME, encodeContents());
  }

  /** Records the loss of {@code damagedLog}, with the commits that it still proves. Blocks. */
  void recordDamage(ScannedLog damagedLog) {
    intactEnds.clear();
    for (int groupId : damagedLog.getGroupIds()) {
      ScannedGroup group = damagedLog.getGroup(groupId);
      if (damagedLog.hasIntactEnd(groupId) && getLoss(groupId).cause() == LogLoss.Cause.NONE) {
        intactEnds.put(groupId, new LogPosition(group.getLastTerm(), group.getLastIndex()));
      }
      provenCommits.merge(groupId, SalvagedLog.findProvenCommit(group), Comparators::max);
    }
    recordLoss(LogLoss.Cause.DAMAGED);
  }

  /** Returns whether the cluster map may be arbitrarily old, because the files are copies. */
  boolean isCopy() {
    return isCopy;
  }

  /** Returns whether the node may have lost entries of {@code groupId}. */
  boolean affectsGroup(int groupId) {
    return getLoss(groupId).cause() != LogLoss.Cause.NONE;
  }

  /** Sets the check of whether the loss {@linkplain #affectsGroup affects} none of the groups. */
  void setCompletenessCheck(BooleanSupplier check) {
    completenessCheck = check;
  }

  /** Ends the loss if the groups that have not recovered no longer name this node. */
  void deleteIfComplete() {
    if (cause != LogLoss.Cause.NONE && completenessCheck.getAsBoolean()) {
      endLoss(() -> {});
    }
  }

  /**
   * Durably records that no group from {@code firstId} on exists yet, then runs {@code callback}.
   */
  void excludeNewGroups(int firstId, Runnable callback) {
    if (cause == LogLoss.Cause.NONE) {
      callback.run();
      return;
    }
    firstUnaffectedId = firstUnaffectedId == 0 ? firstId : Math.min(firstUnaffectedId, firstId);
    byte[] encoded = encodeContents();
    runBlocking(() -> disk.replaceFile(FILE_NAME, encoded), callback);
  }

  /** Returns the last position of the damaged log of {@code groupId}, or null if it is unknown. */
  @Nullable LogPosition findIntactEnd(int groupId) {
    return getLoss(groupId).cause() == LogLoss.Cause.DAMAGED ? intactEnds.get(groupId) : null;
  }

  @Override
  public LogLoss getLoss(int groupId) {
    return cause == LogLoss.Cause.NONE
            || recoveredGroupIds.contains(groupId)
            || (firstUnaffectedId > 0 && groupId >= firstUnaffectedId)
        ? LogLoss.NONE
        : new LogLoss(
            copyCausesByGroupId.getOrDefault(groupId, cause),
            provenCommits.getOrDefault(groupId, LogPosition.ORIGIN));
  }

  @Override
  public @Nullable RestoredLog findRestoredLog(int groupId) {
    return getLoss(groupId).cause() == LogLoss.Cause.RESTORED ? restoredLogs.get(groupId) : null;
  }

  @Override
  public void recordRestoredLog(int groupId, RestoredLog log, Runnable callback) {
    restoredLogs.put(groupId, log);
    byte[] encoded = encodeContents();
    runBlocking(() -> disk.replaceFile(FILE_NAME, encoded), callback);
  }

  @Override
  public void recordRecovery(int groupId, Runnable callback) {
    restoredLogs.remove(groupId);
    if (cause == LogLoss.Cause.NONE || !recoveredGroupIds.add(groupId)) {
      callback.run();
    } else if (completenessCheck.getAsBoolean()) {
      endLoss(callback);
    } else {
      byte[] encoded = encodeContents();
      runBlocking(() -> disk.replaceFile(FILE_NAME, encoded), callback);
    }
  }

  private void recordLoss(LogLoss.Cause newCause) {
    cause = newCause;
    copyCausesByGroupId.clear();
    recoveredGroupIds.clear();
    firstUnaffectedId = 0;
    disk.replaceFile(FILE_NAME, encodeContents());
  }

  private void endLoss(Runnable callback) {
    cause = LogLoss.Cause.NONE;
    isCopy = false;
    runBlocking(() -> deleteFrom(disk), callback);
  }

  private byte[] encodeContents() {
    return MetadataCodec.encodeValue(
        new Contents(
            cause,
            provenCommits,
            List.copyOf(recoveredGroupIds),
            copyCausesByGroupId,
            intactEnds,
            firstUnaffectedId,
            isCopy,
            restoredLogs));
  }

  private void runBlocking(Runnable operation, Runnable callback) {
    executor.submit(Executors.callable(operation, true), unused -> callback.run());
  }
}
