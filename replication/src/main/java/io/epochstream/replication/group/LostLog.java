package io.epochstream.replication.group;

import org.jspecify.annotations.Nullable;

/** What a node knows about a log that it has lost. All calls are on the shard loop. */
public interface LostLog {
  /** A node that knows of no loss. */
  LostLog NONE =
      new LostLog() {
        @Override
        public LogLoss getLoss(int groupId) {
          return LogLoss.NONE;
        }

        @Override
        public void recordRecovery(int groupId, Runnable callback) {
          callback.run();
        }
      };

  /** Returns {@link LogLoss#NONE} once the recovery of {@code groupId} has been recorded. */
  LogLoss getLoss(int groupId);

  /** Durably ends the loss for {@code groupId}, then runs {@code callback}, possibly inline. */
  void recordRecovery(int groupId, Runnable callback);

  /**
   * Returns null unless {@link #recordRestoredLog} was called for the current loss of the group.
   */
  default @Nullable RestoredLog findRestoredLog(int groupId) {
    return null;
  }

  /** Durably stores {@code log} until the group has recovered, then runs {@code callback}. */
  default void recordRestoredLog(int groupId, RestoredLog log, Runnable callback) {
    callback.run();
  }
}
