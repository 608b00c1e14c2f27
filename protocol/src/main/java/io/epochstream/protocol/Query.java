package io.epochstream.protocol;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A linearizable request that changes nothing but a TTL. An incarnation of 0 matches any. */
public sealed interface Query extends Request {
  /** A query about one stream. */
  sealed interface StreamQuery extends Query {
    String stream();

    @Override
    @InternalApi
    default long getRoutingHash() {
      return StreamHash.hashName(stream());
    }
  }

  /** One page of a listing, from one shard. A page may be empty and still have a successor. */
  sealed interface ScanQuery extends Query {
    ScanCursor cursor();

    @Override
    @InternalApi
    default long getRoutingHash() {
      return cursor().hash();
    }
  }

  /**
   * Answered by {@link Response.Described}.
   *
   * @param incarnation selects a generation of a plain name, in place of the alias. It is no
   *     precondition
   */
  record Describe(String stream, long incarnation) implements StreamQuery {
    public Describe(String stream) {
      this(stream, 0);
    }
  }

  /**
   * Lists commits from {@code offset} or from the trim point, whichever is later, and at least one
   * below the tail. The first commit may start before {@code offset}. Answered by {@link
   * Response.CommitPage}.
   *
   * <p>A conversation also lists its notices and omitted ranges. Only those have the {@link
   * CommitInfo#conversationOffset} {@link CommitInfo#NO_OFFSET}.
   */
  record ListCommits(String stream, long incarnation, long offset) implements StreamQuery {}

  /**
   * Like {@link Describe}, for a reader that waits for the stream's creation. An absent stream is
   * answered by {@link Response.Absent}.
   *
   * @param maxDeletedIncarnation the value of an earlier {@link Response.Absent}, or {@link #ANY}.
   *     If the name's deleted incarnation is higher, the reader has missed that one, and the query
   *     is refused with {@code STREAM_NOT_FOUND} or {@code STREAM_REPLACED}. So is any value but
   *     {@link #ANY} for a deleted generation that no attempt can create again
   */
  @InternalApi
  record DescribeAwaited(String stream, long maxDeletedIncarnation) implements StreamQuery {
    public static final long ANY = Long.MAX_VALUE;
  }

  /**
   * Reads about {@code maxBytes} of committed records, at least one below the tail. Answered by
   * {@link Response.Records}. The leader restarts the stream's TTL before it reads, unless {@code
   * live} is set.
   *
   * @param live whether a caught-up reader waits for the records. Such a read precedes queued reads
   *     of history. If it names its incarnation and finds records, it is not linearizable: the
   *     stream's metadata in its response may be stale. Before the first offset of a seeded stream
   *     that no trim has changed, it returns no records instead of {@code OFFSET_TRIMMED}
   */
  record Read(String stream, long incarnation, long offset, int maxBytes, boolean live)
      implements StreamQuery {
    public Read(String stream, long incarnation, long offset, int maxBytes) {
      this(stream, incarnation, offset, maxBytes, /* live= */ false);
    }
  }

  /**
   * Reads an undecided attempt's records. Answered by {@link Response.StagedRecords}, or refused
   * with {@link ErrorCode#NOT_OPEN} once the attempt is decided. A read with {@code sequence} 0 is
   * linearizable. For any other, a replica that has not applied a rollback or the outcome yet may
   * still return records.
   *
   * @param sequence an index into the records that no rollback has withdrawn
   */
  record ReadStaged(
      String stream, long incarnation, String producer, Epoch epoch, long sequence, int maxBytes)
      implements StreamQuery {}

  /**
   * Lists undecided attempts. Answered by {@link Response.AttemptPage}.
   *
   * @param name the name of the attempts' stream, or with {@code isPrefix} its start
   */
  record ListAttempts(
      ScanCursor cursor,
      boolean includeOpen,
      boolean includePrepared,
      long minIdleMs,
      int limit,
      String name,
      boolean isPrefix)
      implements ScanQuery {
    public ListAttempts(
        ScanCursor cursor,
        boolean includeOpen,
        boolean includePrepared,
        long minIdleMs,
        int limit) {
      this(cursor, includeOpen, includePrepared, minIdleMs, limit, "", /* isPrefix= */ true);
    }

    @InternalApi
    public boolean matchesStream(String stream) {
      return isPrefix
          ? stream.startsWith(name)
          : stream.equals(name) || StreamNames.getPlainName(stream).equals(name);
    }
  }

  /**
   * Lists streams in hash order. Answered by {@link Response.StreamPage}. A {@code prefix} that
   * contains a whole plain name and its separator visits only that name's shard.
   */
  record ListStreams(
      ScanCursor cursor, String prefix, boolean includeClosed, long minIdleMs, int limit)
      implements ScanQuery {
    @Override
    @InternalApi
    public long getRoutingHash() {
      return StreamNames.isPlain(prefix) ? cursor.hash() : StreamHash.hashName(prefix);
    }
  }

  /**
   * Queues a {@link ResolverRequest}. Answered by {@link Response.Notified}.
   *
   * @param attempt an attempt of {@code stream} if {@code reason} is about one, and otherwise null
   */
  @InternalApi
  record NotifyResolver(
      ResolverRequest.Reason reason, String stream, String reference, @Nullable AttemptId attempt)
      implements StreamQuery {
    public static NotifyResolver createForAttempt(AttemptId attempt, boolean reported) {
      return new NotifyResolver(
          reported ? ResolverRequest.Reason.REPORTED : ResolverRequest.Reason.UNDECIDED,
          attempt.stream(),
          "",
          attempt);
    }
  }

  /**
   * Answers a {@link ResolverRequest.Reason#PRECEDING} request: the engine has not recorded a
   * completion of {@code attempt}. The numbers are those of the request. Answered by {@link
   * Response.Done}.
   */
  @InternalApi
  record ReportRunning(AttemptId attempt, long queueId, long lastAttemptNumber)
      implements StreamQuery {
    @Override
    public String stream() {
      return attempt.stream();
    }
  }

  /**
   * Waits up to {@link #TIMEOUT} for the requests that follow {@code sequence} in the queue of the
   * shard of {@code hash}. If that queue has another id, it returns at once with the first ones.
   * Answered by {@link Response.ResolverRequests}.
   */
  @InternalApi
  record AwaitResolverRequests(long hash, long queueId, long sequence, long elapsedMs)
      implements ScanQuery {
    /** A fault at the end of the hold adds to it, and their sum must stay below 3.5 s. */
    public static final Duration TIMEOUT = Duration.ofSeconds(1);

    public AwaitResolverRequests(long hash, long queueId, long sequence) {
      this(hash, queueId, sequence, /* elapsedMs= */ 0);
    }

    /** Counts {@code ageNanos} toward the timeout, so that a resend does not start it again. */
    public AwaitResolverRequests withAge(long ageNanos) {
      return new AwaitResolverRequests(
          hash, queueId, sequence, Duration.ofNanos(ageNanos).toMillis());
    }

    @Override
    public ScanCursor cursor() {
      return new ScanCursor(hash, "");
    }
  }

  /**
   * Lists what readers are waiting for, so that a resolver can prefer it. An item may be out of
   * date.
   */
  @InternalApi
  record ListTailed(ScanCursor cursor, Kind kind, long minIdleMs, int limit) implements ScanQuery {
    /** The items to list. */
    public enum Kind {
      /** Answered by {@link Response.AttemptPage}. */
      OPEN_ATTEMPTS,
      /** Answered by {@link Response.StreamPage}. */
      OPEN_STREAMS,
      /**
       * Answered by {@link Response.StreamPage}. Each item has incarnation 0, and has been idle
       * since its first reader arrived.
       */
      ABSENT_STREAMS
    }
  }

  /** A query about the feed of commits, for a caller that may read {@code prefix}. */
  @InternalApi
  sealed interface FeedQuery extends ScanQuery {
    long hash();

    String prefix();

    @Override
    default ScanCursor cursor() {
      return new ScanCursor(hash(), "");
    }
  }

  /** Answered by the shard of {@code hash} with {@link Response.FeedDescribed}. */
  @InternalApi
  record DescribeFeed(long hash, String prefix) implements FeedQuery {}

  /**
   * Reads the feed log of the shard of {@code hash}, from {@code position} up to {@code
   * endSequence}. A range that starts within the shard is cut at the shard's end. Answered by
   * {@link Response.FeedEntries}. Refused with {@code OFFSET_TRIMMED} if the log no longer has the
   * position, and with {@code STREAM_REPLACED} if it has another history.
   */
  @InternalApi
  record ReadFeed(long hash, String prefix, FeedPosition position, long endSequence, int limit)
      implements FeedQuery {}

  /** Lists what {@code policies} would remove now. Answered by {@link Response.RetentionPage}. */
  @InternalApi
  record PreviewRetention(ScanCursor cursor, List<RetentionPolicy> policies) implements ScanQuery {}
}
