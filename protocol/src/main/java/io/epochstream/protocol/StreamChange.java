package io.epochstream.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells the subscribers of one stream: a {@link Snapshot}, then every later change
 * in apply order. Only provisional subscribers get {@link Staged}, {@link RolledBack}, {@link
 * Withdrawn} and a snapshot's attempts.
 */
@InternalApi
public sealed interface StreamChange {
  /**
   * The linearizable state of the stream, which replaces all that the subscriber knew. It is sent
   * first, after each resubscription, and when the stream is created or deleted.
   *
   * @param stream null if the stream does not exist
   * @param attempts the visible undecided attempts that have records or rollbacks
   * @param replacedIncarnation the deleted incarnation that preceded {@code stream}, as in {@link
   *     Response.Absent}; 0 if there is none or {@code stream} is null
   */
  record Snapshot(
      @Nullable StreamInfo stream, List<StagedAttempt> attempts, long replacedIncarnation)
      implements StreamChange {
    public Snapshot(@Nullable StreamInfo stream, List<StagedAttempt> attempts) {
      this(stream, attempts, /* replacedIncarnation= */ 0);
    }

    /** Returns {@link Expiry#UNSET} if the stream is absent or has no TTL. */
    public long getTtlMs() {
      return stream == null ? Expiry.UNSET : stream.expiry().ttlMs();
    }
  }

  record StagedAttempt(String producer, Epoch epoch, long recordCount, int rollbackCount) {
    public StagedAttempt(String producer, Epoch epoch, long recordCount) {
      this(producer, epoch, recordCount, /* rollbackCount= */ 0);
    }
  }

  /** A rollback has left the records that {@code attempt} counts, and renumbered them from 0. */
  record RolledBack(StagedAttempt attempt) implements StreamChange {}

  /** {@code sequence} is an index into the records that no rollback has withdrawn. */
  record Staged(String producer, Epoch epoch, long sequence, RecordBatch records)
      implements StreamChange {}

  /**
   * The attempt was withdrawn, or is prepared and hidden by a retry. A hidden one may still commit.
   */
  record Withdrawn(String producer, Epoch epoch) implements StreamChange {}

  /**
   * An attempt or a plain append committed.
   *
   * @param records all of its records, or null if they are large, not in memory, or were staged
   *     visibly and without a rollback for a provisional subscriber; a subscriber that needs them
   *     then sends {@link Query.Read}
   */
  record Committed(
      String producer,
      Epoch epoch,
      long offset,
      long recordCount,
      @Nullable RecordBatch records,
      long committedAtMs)
      implements StreamChange {
    public Committed(
        String producer,
        Epoch epoch,
        long offset,
        long recordCount,
        @Nullable RecordBatch records) {
      this(producer, epoch, offset, recordCount, records, /* committedAtMs= */ 0);
    }
  }

  /** The end marker. {@code next} is {@link StreamInfo#getNextToRead}. */
  record Ended(long offset, String reason, @Nullable String next) implements StreamChange {
    public Ended(long offset, String reason) {
      this(offset, reason, null);
    }
  }
}
