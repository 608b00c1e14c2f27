package io.epochstream.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request that changes one stream. Any command may get a {@link Response.Refused}. */
public sealed interface Command extends Request {
  String stream();

  @Override
  @InternalApi
  default long getRoutingHash() {
    return StreamHash.hashName(stream());
  }

  /** A change that only a shard's leader creates. The wire format has no encoding for it. */
  @InternalApi
  non-sealed interface Internal extends Command {}

  /** An idempotent operation of the attempt protocol. */
  sealed interface AttemptCommand extends Command {
    AttemptId attempt();

    @Override
    default String stream() {
      return attempt().stream();
    }
  }

  /** A command that has no epoch, and is fenced by the stream's incarnation instead. */
  sealed interface IncarnationCommand extends Command {
    /**
     * Matches every incarnation. A channel replaces it, so that a delayed copy matches only one.
     */
    long ANY = 0;

    /**
     * Matches no incarnation, so the command has no effect and its response names the right one.
     */
    long UNKNOWN = Epoch.MAX_COMPONENT;

    long incarnation();

    IncarnationCommand withIncarnation(long value);
  }

  /**
   * Starts an attempt and fences its predecessors. Answered by {@link Response.Opened}.
   *
   * @param timeoutMs how long the attempt may stay unprepared, or 0 for the server's default
   * @param chainStartedAtMs the start time of the generation's first run, or 0 if unknown
   */
  record Open(
      AttemptId attempt,
      long startedAtMs,
      List<Long> concurrentTasks,
      long timeoutMs,
      String contentType,
      String reference,
      SeedPolicy seed,
      long chainStartedAtMs)
      implements AttemptCommand {
    public Open(
        AttemptId attempt,
        long startedAtMs,
        List<Long> concurrentTasks,
        long timeoutMs,
        String contentType,
        String reference) {
      this(
          attempt,
          startedAtMs,
          concurrentTasks,
          timeoutMs,
          contentType,
          reference,
          SeedPolicy.NONE,
          0);
    }
  }

  /** Stages records from {@code sequence} on. Answered by {@link Response.Appended}. */
  record Append(AttemptId attempt, long sequence, RecordBatch records) implements AttemptCommand {}

  /**
   * Withdraws the staged records with these {@code sequences}. The rollback takes {@code sequence},
   * as a record would, so a resend of it or of an earlier append changes nothing. Answered by
   * {@link Response.Appended}.
   *
   * @param sequences each below {@code sequence}. They may include withdrawn ones
   */
  record Rollback(AttemptId attempt, long sequence, SequenceRanges sequences)
      implements AttemptCommand {}

  /**
   * Seals an attempt. Answered by {@link Response.Done}.
   *
   * @param recordCount the next sequence: the number of appended records and rollbacks
   * @param ordered whether the leader also refuses with {@link ErrorCode#IN_DOUBT} while an attempt
   *     of another producer that was prepared before this one opened is undecided, unless a
   *     resolver has found it running since. It is not logged
   */
  record Prepare(AttemptId attempt, long recordCount, boolean close, boolean ordered)
      implements AttemptCommand {
    public Prepare(AttemptId attempt, long recordCount, boolean close) {
      this(attempt, recordCount, close, /* ordered= */ false);
    }
  }

  /** Publishes a prepared attempt. Answered by {@link Response.Committed}. */
  record Commit(AttemptId attempt) implements AttemptCommand {}

  /**
   * Withdraws an attempt. Answered by {@link Response.Done}.
   *
   * @param startedAtMs the attempt's start time, or 0 if unknown; needed to fence in an absent
   *     stream
   * @param contentType the content type of the stream, if the abort creates it
   */
  record Abort(AttemptId attempt, long startedAtMs, String contentType) implements AttemptCommand {
    public Abort(AttemptId attempt, long startedAtMs) {
      this(attempt, startedAtMs, ContentKind.DEFAULT_CONTENT_TYPE);
    }
  }

  /**
   * Closes {@code stream} in favor of {@code next}, a generation of the same name. An absent
   * generation is created empty. The first {@code next} of a stream is final. Answered by {@link
   * Response.Superseded}.
   */
  record Supersede(String stream, String next) implements Command {}

  /**
   * Creates the generation {@code stream} with copies of {@code ranges}, in their order. It changes
   * nothing if the generation exists or was deleted, except that it finishes an interrupted seed.
   * Answered by {@link Response.Done}.
   *
   * @param predecessor the stream that was superseded for this fork, or empty. Its chain of
   *     successors leads to {@code stream}
   * @param ranges whole commits of streams with the same plain name. Trimmed and deleted records
   *     are left out
   * @param producerPrefixes the producers of the predecessors that continue in {@code stream}
   * @param contentType the content type if neither the predecessor nor a source exists
   * @param startedAtMs the start time of the generation's first run, or 0 if it must not become the
   *     alias
   */
  record Seed(
      String stream,
      String predecessor,
      List<SeedRange> ranges,
      List<String> producerPrefixes,
      String contentType,
      String reference,
      long startedAtMs)
      implements Command {}

  /**
   * Sends the writers and readers of the absent generation {@code stream} to {@code next}, which
   * may have any name. It changes nothing if the generation exists or was deleted. Answered by
   * {@link Response.Done}.
   */
  record Redirect(String stream, String next, Redirection redirection) implements Command {}

  /**
   * Stores which run may write an unused generation, which stays absent. A resolver can then end
   * its readers after the engine has deleted that run. The reference stays for at least half of the
   * tombstones' grace period. Answered by {@link Response.Done}.
   */
  @InternalApi
  record Register(String stream, String reference) implements Command {}

  /**
   * Closes a stream. Answered by {@link Response.Described}.
   *
   * @param incarnation the expected incarnation, or 0 for any
   */
  record Close(String stream, long incarnation, String reason) implements IncarnationCommand {
    @Override
    public Close withIncarnation(long value) {
      return new Close(stream, value, reason);
    }
  }

  /** Deletes a stream, of any incarnation if that is 0. Answered by {@link Response.Done}. */
  record Delete(String stream, long incarnation) implements IncarnationCommand {
    @Override
    public Delete withIncarnation(long value) {
      return new Delete(stream, value);
    }
  }

  /** Drops the records below {@code offset}. Answered by {@link Response.Described}. */
  record Trim(String stream, long incarnation, long offset) implements IncarnationCommand {
    @Override
    public Trim withIncarnation(long value) {
      return new Trim(stream, value, offset);
    }
  }

  /**
   * Restarts a stream's TTL. Answered by {@link Response.Done}.
   *
   * @param readerId identifies the tail whose lease this command replaces, or is {@link #NO_READER}
   * @param leaseMs how long that tail counts as reading, so that the TTL starts only afterwards. 0
   *     releases the lease
   */
  record RenewTtl(String stream, long readerId, long leaseMs) implements Command {
    public static final long NO_READER = 0;
    public static final long MAX_LEASE_MS = 10_000;

    public RenewTtl(String stream) {
      this(stream, NO_READER, 0);
    }
  }

  /**
   * Creates a stream, unless an identically configured one exists. Answered by {@link
   * Response.Written} or {@link Response.NotCreated}.
   *
   * @param incarnation from {@link Response.NotCreated}, or 0 for any. The command creates nothing
   *     once the name has had this incarnation or a later one deleted
   */
  record Create(
      String stream,
      long incarnation,
      String contentType,
      Expiry expiry,
      RecordBatch records,
      boolean close)
      implements IncarnationCommand {
    public Create(
        String stream, String contentType, Expiry expiry, RecordBatch records, boolean close) {
      this(stream, ANY, contentType, expiry, records, close);
    }

    @Override
    public Create withIncarnation(long value) {
      return new Create(stream, value, contentType, expiry, records, close);
    }
  }

  /**
   * Commits records at once, on a stream that no attempt has opened. Idempotent only with a {@code
   * producer}. Answered by {@link Response.Written}.
   *
   * @param incarnation the expected incarnation, or 0 for any
   * @param streamSequence a value that must rise bytewise from append to append, or null
   */
  record PlainAppend(
      String stream,
      long incarnation,
      String contentType,
      RecordBatch records,
      boolean close,
      @Nullable String streamSequence,
      @Nullable PlainProducer producer)
      implements IncarnationCommand {
    public PlainAppend(
        String stream,
        String contentType,
        RecordBatch records,
        boolean close,
        @Nullable String streamSequence,
        @Nullable PlainProducer producer) {
      this(stream, ANY, contentType, records, close, streamSequence, producer);
    }

    @Override
    public PlainAppend withIncarnation(long value) {
      return new PlainAppend(stream, value, contentType, records, close, streamSequence, producer);
    }
  }
}
