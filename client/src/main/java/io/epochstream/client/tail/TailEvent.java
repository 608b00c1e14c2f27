package io.epochstream.client.tail;

import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * An immutable event that a reader receives. Readers of one client that are at the same position
 * receive the same instance, so a consumer can cache its encoding by identity.
 */
public sealed interface TailEvent {
  /** Returns the stream's name. For a reader of an alias, it includes the generation. */
  String stream();

  /** An event that concerns the records of one attempt. */
  sealed interface AttemptEvent extends TailEvent {
    String producer();

    Epoch epoch();

    default AttemptKey attemptKey() {
      return new AttemptKey(producer(), epoch());
    }
  }

  /**
   * Committed records, which replace any provisional copy of their attempt. A large attempt arrives
   * as several events.
   *
   * @param committedAtMs the cluster's Unix time at the commit, or 0 for a commit of release 0.3.0
   *     or earlier
   */
  record Records(
      String stream,
      long offset,
      String producer,
      Epoch epoch,
      RecordBatch records,
      long committedAtMs)
      implements AttemptEvent {
    public Records(String stream, long offset, String producer, Epoch epoch, RecordBatch records) {
      this(stream, offset, producer, epoch, records, /* committedAtMs= */ 0);
    }
  }

  /**
   * The end marker, which is the cursor's last event.
   *
   * @param next the stream that replaces this one, or null. A reader follows it only for the reason
   *     {@code superseded}, and then gets {@link Superseded} instead
   */
  record End(String stream, long offset, String reason, @Nullable String next)
      implements TailEvent {
    public End(String stream, long offset, String reason) {
      this(stream, offset, reason, null);
    }
  }

  /**
   * A fork has replaced the stream. The consumer must drop all its records, committed ones too.
   * Those of {@code next} follow from its start.
   */
  record Superseded(String stream, String next) implements TailEvent {}

  /** The next entry of a conversation, which has no other events but {@link CaughtUp}. */
  record Conversation(String stream, ConversationEntry entry) implements TailEvent {}

  /**
   * Staged records, which continue those of the attempt that were already delivered.
   *
   * @param sequence the first record's index among those that {@code rollbackCount} rollbacks have
   *     left
   */
  record Provisional(
      String stream,
      String producer,
      Epoch epoch,
      long sequence,
      RecordBatch records,
      int rollbackCount)
      implements AttemptEvent {
    public Provisional(
        String stream, String producer, Epoch epoch, long sequence, RecordBatch records) {
      this(stream, producer, epoch, sequence, records, /* rollbackCount= */ 0);
    }
  }

  /**
   * All {@code recordCount} records of the attempt were delivered, and are now committed.
   *
   * @param committedAtMs as in {@link Records}
   */
  record Commit(
      String stream,
      String producer,
      Epoch epoch,
      long offset,
      long recordCount,
      long committedAtMs)
      implements AttemptEvent {
    public Commit(String stream, String producer, Epoch epoch, long offset, long recordCount) {
      this(stream, producer, epoch, offset, recordCount, /* committedAtMs= */ 0);
    }
  }

  /**
   * The consumer must drop the attempt's provisional records. After a rollback, the remaining ones
   * follow.
   */
  record Withdraw(String stream, String producer, Epoch epoch) implements AttemptEvent {}

  /** The consumer must drop all provisional records. The surviving ones follow. */
  record Reset(String stream) implements TailEvent {}

  /** Sent once: every record that was committed when the cursor opened has been delivered. */
  record CaughtUp(String stream, long offset) implements TailEvent {}
}
