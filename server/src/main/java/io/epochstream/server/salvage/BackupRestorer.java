package io.epochstream.server.salvage;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.backup.BackupEnvironment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs at most one {@link BackupReplay}, which bounds its memory and temporary disk space. Owned by
 * the shard loop.
 */
public final class BackupRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRestorer.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;
  private static final long RETRY_NANOS = 10_000_000_000L;

  private final SalvageEnvironment environment;
  final BackupEnvironment backup;
  private final SalvageFiles files;
  private final EventLoop loop;

  /** These groups wait for their retry, while the others are restored. */
  private final Set<Integer> failedGroupIds = new HashSet<>();

  private @Nullable BackupReplay replay;
  private boolean retained;
  private boolean closing;

  /** No salvage may use {@code files}, because the end of either deletes all temporary files. */
  public BackupRestorer(
      SalvageEnvironment environment, BackupEnvironment backup, SalvageFiles files) {
    this.environment = environment;
    this.backup = backup;
    this.files = files;
    loop = environment.context().loop();
  }

  /**
   * Starts to restore {@code group} unless a replay runs, and returns its rows once it has them.
   */
  public Salvage.@Nullable Rows pollRows(Rebuild.Group group) {
    if (replay == null && !closing && !failedGroupIds.contains(group.id())) {
      BackupReplay started =
          new BackupReplay(
              environment, backup, files, group, failure -> handleFailure(group.id(), failure));
      replay = started;
      started.start();
      closeWhenReplaced(started);
    }
    return replay != null && replay.group.id() == group.id() ? replay.findRows() : null;
  }

  /** Keeps the result of {@link #pollRows} open until the returned task deletes it. */
  public Runnable retainRows() {
    retained = true;
    return () -> closeReplay();
  }

  /**
   * Restores {@code source} for a repair, after any running replay. {@code consumer} gets the rows,
   * and the task that deletes them.
   */
  public void restoreTemporarily(
      BackupSource source, BiConsumer<Salvage.Rows, Runnable> consumer, Runnable failureHandler) {
    if (replay != null || closing) {
      loop.schedule(
          CHECK_INTERVAL_NANOS, () -> restoreTemporarily(source, consumer, failureHandler));
      return;
    }
    Rebuild.Group group =
        new Rebuild.Group(
            source.groupId(),
            source.startHash(),
            source.endHash(),
            List.of(),
            List.of(),
            0,
            source.toSource(environment.context().nodeId()),
            /* lossless= */ false);
    BackupReplay started =
        new BackupReplay(
            environment, backup, files, group, failure -> handleFailure(group.id(), failure));
    replay = started;
    started.start();
    awaitRows(started, consumer, failureHandler);
  }

  private void awaitRows(
      BackupReplay awaited, BiConsumer<Salvage.Rows, Runnable> consumer, Runnable failureHandler) {
    Salvage.Rows rows = awaited.findRows();
    if (!awaited.equals(replay)) {
      failureHandler.run();
    } else if (rows != null) {
      consumer.accept(rows, retainRows());
    } else {
      loop.schedule(CHECK_INTERVAL_NANOS, () -> awaitRows(awaited, consumer, failureHandler));
    }
  }

  private void closeWhenReplaced(BackupReplay checked) {
    if (!checked.equals(replay) || retained) {
      return;
    }
    ShardDescriptor shard = environment.context().map().findShard(checked.group.id());
    if (shard == null || !shard.hasProvisionalVersion()) {
      closeReplay();
    } else {
      loop.schedule(CHECK_INTERVAL_NANOS, () -> closeWhenReplaced(checked));
    }
  }

  private void handleFailure(int groupId, RuntimeException failure) {
    LOG.error(
        "The restore of shard {} has failed, and will start again: {}",
        groupId,
        failure.getMessage());
    if (!retained) {
      failedGroupIds.add(groupId);
      loop.schedule(RETRY_NANOS, () -> failedGroupIds.remove(groupId));
      closeReplay();
    }
  }

  private void closeReplay() {
    BackupReplay closed = requireNonNull(replay);
    replay = null;
    retained = false;
    closing = true;
    closed.close(() -> closing = false);
  }
}
