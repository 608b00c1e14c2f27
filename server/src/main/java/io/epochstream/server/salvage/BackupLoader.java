package io.epochstream.server.salvage;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.server.backup.BackupEnvironment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Loads states of a backup into the temporary stores of one salvage. Owned by the shard loop. */
final class BackupLoader {
  private static final long POLL_NANOS = 50_000_000;

  private final SalvageEnvironment environment;
  private final BackupEnvironment backup;
  private final Deque<BackupReplay> replays = new ArrayDeque<>();
  private boolean closed;

  BackupLoader(SalvageEnvironment environment, BackupEnvironment backup) {
    this.environment = environment;
    this.backup = backup;
  }

  /** Calls one of the two consumers, unless the loader is closed first. */
  void loadRows(
      NodeSurvey.BackupState state,
      Consumer<Salvage.Rows> callback,
      Consumer<RuntimeException> failureHandler) {
    Rebuild.Group group =
        new Rebuild.Group(
            state.route().id(),
            state.route().startHash(),
            state.route().endHash(),
            List.of(),
            List.of(),
            0,
            state.source(),
            /* lossless= */ false);
    Deque<RuntimeException> failures = new ArrayDeque<>();
    BackupReplay replay =
        new BackupReplay(environment, backup, environment.files(), group, failures::add);
    replays.push(replay);
    replay.start();
    awaitRows(replay, failures, callback, failureHandler);
  }

  /** Stops the replays, and then runs {@code callback}. The caller deletes their stores. */
  void close(Runnable callback) {
    closed = true;
    Steps.forEach(List.copyOf(replays), BackupReplay::stop, callback);
  }

  private void awaitRows(
      BackupReplay replay,
      Deque<RuntimeException> failures,
      Consumer<Salvage.Rows> callback,
      Consumer<RuntimeException> failureHandler) {
    if (closed) {
      return;
    }
    Salvage.Rows rows = replay.findRows();
    if (!failures.isEmpty()) {
      failureHandler.accept(failures.getFirst());
    } else if (rows != null) {
      callback.accept(rows);
    } else {
      environment
          .context()
          .loop()
          .schedule(POLL_NANOS, () -> awaitRows(replay, failures, callback, failureHandler));
    }
  }
}
