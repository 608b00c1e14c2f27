package io.epochstream.server.node;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Comparators;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.replication.GroupSalvage;
import io.epochstream.replication.LogLoss;
import io.epochstream.replication.LogPosition;
import io.epochstream.replication.LostLog;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.Disk;
import io.epochstream.storage.wal.ScannedLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Remembers across restarts that this node has lost its log. The file exists until the node has
 * recovered all its groups. Until then the loss also applies to groups that the node does not know
 * yet, such as the child of a split just before the loss. Owned by the shard loop.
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
  private final Set<Integer> recoveredGroupIds = new TreeSet<>();

  /** The groups that had recovered from {@link #cause} before the files were copied. */
  private final Map<Integer, LogLoss.Cause> copyCausesByGroupId = new TreeMap<>();

  private LogLoss.Cause cause = LogLoss.Cause.NONE;
  private Predicate<Set<Integer>> completenessCheck = groupIds -> false;

  private record Contents(
      LogLoss.Cause cause,
      Map<Integer, LogPosition> provenCommits,
      List<Integer> recoveredGroupIds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, LogLoss.Cause> copyCausesByGroupId) {}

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
    recordLoss(LogLoss.Cause.ERASED);
  }

  /** Records that the log may be old. A loss that the copy already records stays. Blocks. */
  static void recordCopy(Disk disk, LogLoss.Cause copyCause) {
    new LostLogFile(disk, NO_EXECUTOR).recordCopy(copyCause);
  }

  void recordCopy(LogLoss.Cause copyCause) {
    if (cause == LogLoss.Cause.NONE || cause.mayBeCopy()) {
      recordLoss(copyCause);
      return;
    }
    copyCausesByGroupId.replaceAll((groupId, previousCause) -> copyCause);
    recoveredGroupIds.forEach(groupId -> copyCausesByGroupId.put(groupId, copyCause));
    recoveredGroupIds.clear();
    disk.replaceFile(FILE_NAME, encodeContents());
  }

  /** Records the loss of {@code damagedLog}, with the commits that it still proves. Blocks. */
  void recordDamage(ScannedLog damagedLog) {
    for (int groupId : damagedLog.getGroupIds()) {
      provenCommits.merge(
          groupId, GroupSalvage.findProvenCommit(damagedLog.getGroup(groupId)), Comparators::max);
    }
    recordLoss(LogLoss.Cause.DAMAGED);
  }

  /** Sets the check of whether a set of group ids includes all of this node's groups. */
  void setCompletenessCheck(Predicate<Set<Integer>> check) {
    completenessCheck = check;
  }

  /** Ends the loss if the groups that have not recovered no longer name this node. */
  void deleteIfComplete() {
    if (cause != LogLoss.Cause.NONE && completenessCheck.test(recoveredGroupIds)) {
      endLoss(() -> {});
    }
  }

  @Override
  public LogLoss getLoss(int groupId) {
    return cause == LogLoss.Cause.NONE || recoveredGroupIds.contains(groupId)
        ? LogLoss.NONE
        : new LogLoss(
            copyCausesByGroupId.getOrDefault(groupId, cause),
            provenCommits.getOrDefault(groupId, LogPosition.ORIGIN));
  }

  @Override
  public void recordRecovery(int groupId, Runnable callback) {
    if (cause == LogLoss.Cause.NONE || !recoveredGroupIds.add(groupId)) {
      callback.run();
    } else if (completenessCheck.test(recoveredGroupIds)) {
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
    disk.replaceFile(FILE_NAME, encodeContents());
  }

  private void endLoss(Runnable callback) {
    cause = LogLoss.Cause.NONE;
    runBlocking(() -> deleteFrom(disk), callback);
  }

  private byte[] encodeContents() {
    return MetadataCodec.encodeValue(
        new Contents(cause, provenCommits, List.copyOf(recoveredGroupIds), copyCausesByGroupId));
  }

  private void runBlocking(Runnable operation, Runnable callback) {
    executor.submit(Executors.callable(operation, true), unused -> callback.run());
  }
}
