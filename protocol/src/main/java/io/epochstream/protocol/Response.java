package io.epochstream.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. */
public sealed interface Response {
  record Done() implements Response {}

  /** Lists the stream's other prepared attempts, of all producers. */
  record Opened(List<AttemptInfo> prepared) implements Response {
    /** Bounds the size of a reply. A client that resolves a full list resends its open for more. */
    public static final int MAX_LISTED_ATTEMPTS = 1024;
  }

  record Appended(long nextSequence) implements Response {}

  record Committed(long offset, long recordCount) implements Response {}

  record Described(StreamInfo stream) implements Response {}

  /**
   * The stream does not exist.
   *
   * @param deletedIncarnation that of its tombstone, or 0
   * @param next the tombstone's {@link StreamInfo#next}
   * @param redirection the tombstone's {@link StreamInfo#redirection}
   * @param reference that of a {@link Command.Register}, or empty
   */
  @InternalApi
  record Absent(
      long deletedIncarnation,
      @Nullable String next,
      @Nullable Redirection redirection,
      String reference)
      implements Response {
    public Absent(long deletedIncarnation) {
      this(deletedIncarnation, null, null, "");
    }
  }

  /**
   * The result of a create or a plain append.
   *
   * @param duplicate whether the command had already taken effect
   * @param producer the highest accepted position of the command's producer, if it named one
   */
  record Written(StreamInfo stream, boolean duplicate, @Nullable PlainProducer producer)
      implements Response {}

  /** A create had no effect, and must be sent again with {@code incarnation}. */
  @InternalApi
  record NotCreated(long incarnation) implements Response {}

  record Records(StreamInfo stream, List<CommittedRecords> ranges) implements Response {}

  /** The records are among those that remained after {@code rollbackCount} rollbacks. */
  record StagedRecords(RecordBatch records, int rollbackCount) implements Response {
    public StagedRecords(RecordBatch records) {
      this(records, 0);
    }
  }

  /** The answer to a {@link Query.Read} of a conversation. */
  record ConversationPage(StreamInfo stream, List<ConversationEntry> entries) implements Response {}

  /** Consecutive commits. The listing is complete once they reach the tail of {@code stream}. */
  record CommitPage(StreamInfo stream, List<CommitInfo> commits) implements Response {}

  /**
   * The result of a {@link Command.Supersede}.
   *
   * @param next the stream's successor, which differs from the command's if it had one already
   * @param stream null if the stream is deleted
   */
  record Superseded(String next, @Nullable StreamInfo stream) implements Response {}

  /** A page of attempts. {@code next} is null after the last page of the last shard. */
  record AttemptPage(List<AttemptInfo> attempts, @Nullable ScanCursor next) implements Response {}

  /** A page of streams. {@code next} is null after the last page of the last shard. */
  record StreamPage(List<StreamInfo> streams, @Nullable ScanCursor next) implements Response {}

  /** {@code next} is null after the last page. */
  @InternalApi
  record RetentionPage(List<RetentionAction> actions, @Nullable ScanCursor next)
      implements Response {}

  /**
   * A shard's part of the feed of commits.
   *
   * @param segments the logs of the shard's ancestors, oldest first, and then its own
   * @param retainedSequence the first sequence of its own log that is within the retention
   */
  @InternalApi
  record FeedDescribed(long endHash, List<FeedSegment> segments, long retainedSequence)
      implements Response {
    public FeedSegment getOwnLog() {
      return segments.get(segments.size() - 1);
    }
  }

  /**
   * The matching entries of one feed log before {@code nextSequence}.
   *
   * @param endHash the end of the shard's range
   * @param ancestor the earlier log that has the query's position, or null. If it is set, there are
   *     no entries
   * @param logEndSequence the next sequence that the shard will assign
   */
  @InternalApi
  record FeedEntries(
      long endHash,
      @Nullable FeedSegment ancestor,
      List<SequencedFeedEntry> entries,
      long nextSequence,
      long logEndSequence)
      implements Response {}

  @InternalApi
  record Notified(boolean isResolverConnected) implements Response {}

  /**
   * A page of a leader's queue, with the position after it.
   *
   * @param endHash the end of the shard's range
   */
  @InternalApi
  record ResolverRequests(List<ResolverRequest> requests, long queueId, long sequence, long endHash)
      implements Response {}

  /**
   * The node does not lead the request's shard.
   *
   * @param maybeApplied whether the command was proposed before leadership was lost
   */
  @InternalApi
  record NotLeader(boolean maybeApplied) implements Response {}

  /**
   * A refusal. Nothing was stored, except that the effect is unknown after {@link
   * ErrorCode#UNAVAILABLE}. An earlier copy of a refused open, append or prepare may have been
   * accepted, but the refusal fails its attempt, whose records never commit.
   *
   * @param prepared the attempts that cause {@link ErrorCode#IN_DOUBT}
   * @param stream the stream's metadata, with {@code STREAM_CLOSED}, {@code OFFSET_TRIMMED} and
   *     {@code STREAM_REPLACED}
   * @param producer a plain producer's highest accepted position (sequence -1 if none), with {@code
   *     FENCED} and {@code SEQUENCE_GAP}
   * @param next the attempt to open instead, if an open gets {@code SUPERSEDED}
   */
  record Refused(
      ErrorCode code,
      String detail,
      List<AttemptInfo> prepared,
      @Nullable StreamInfo stream,
      @Nullable PlainProducer producer,
      @Nullable AttemptId next)
      implements Response {
    /**
     * Starts the {@code detail} of an {@code OVERLOADED} that the shard's other streams do not get.
     */
    @InternalApi public static final String STREAM_OVERLOAD_PREFIX = "undecided attempts ";

    /** Starts the {@code detail} of an {@code UNAVAILABLE} that only offloaded streams get. */
    @InternalApi
    public static final String OBJECT_STORE_PREFIX = "the object store is unavailable: ";

    public Refused(
        ErrorCode code,
        String detail,
        List<AttemptInfo> prepared,
        @Nullable StreamInfo stream,
        @Nullable PlainProducer producer) {
      this(code, detail, prepared, stream, producer, null);
    }

    public Refused(ErrorCode code, String detail) {
      this(code, detail, List.of(), null, null);
    }

    /**
     * Returns whether the object store caused this refusal, so that no other node would do better.
     */
    @InternalApi
    public boolean isObjectStoreFailure() {
      return code == ErrorCode.UNAVAILABLE && detail.startsWith(OBJECT_STORE_PREFIX);
    }
  }
}
