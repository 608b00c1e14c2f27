package io.epochstream.core;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import org.jspecify.annotations.Nullable;

/** The fields of a stream's own row. Its size does not depend on the number of producers. */
final class StreamHeader {
  /** What has written to the stream. The ordinals are part of the row format. */
  enum WriteMode {
    /** An abort created the stream to hold a fence. The first write chooses the content type. */
    UNCONFIGURED,
    PLAIN,
    /** An attempt has opened, so plain appends are refused. */
    ATTEMPTS
  }

  /**
   * How a stream was closed.
   *
   * @param plainProducer the position of the plain append that closed it, whose resend must succeed
   * @param isRequested whether a request chose the reason, which then implies no expiry or fork
   */
  record Closure(
      String reason, long closedAtMs, @Nullable PlainProducer plainProducer, boolean isRequested) {
    /** Returns whether the cluster itself closed the stream, for {@code clusterReason}. */
    boolean isCausedBy(String clusterReason) {
      return !isRequested && reason.equals(clusterReason);
    }

    int countCharacters() {
      return reason.length() + (plainProducer == null ? 0 : plainProducer.id().length());
    }
  }

  static final long NOT_LINKED = Long.MIN_VALUE;

  /** The incarnation in the stream's storage keys. 0 if the stream does not exist. */
  final long incarnation;

  /** The incarnation that clients see. Only a {@link DataLoss} raises it. */
  long visibleIncarnation;

  /** Fences the attempts of earlier incarnations. For an absent stream, it is the tombstone. */
  StartThreshold startThreshold;

  /** The incarnation whose deletion left this tombstone or the one that this replaced, or 0. */
  long deletedIncarnation;

  /** Whether the name had a tombstone when this incarnation was created. */
  boolean replacesTombstone;

  WriteMode writeMode = WriteMode.UNCONFIGURED;
  String contentType = ContentKind.DEFAULT_CONTENT_TYPE;
  ContentKind contentKind = ContentKind.JSON;
  Expiry expiry = Expiry.NEVER;
  TailLeases tailLeases = TailLeases.NONE;
  String reference = "";
  @Nullable String streamSequence;
  long firstOffset;
  long nextOffset;

  /** The {@link #firstOffset} with which a seed created the stream, or 0. */
  long initialOffset;

  /**
   * Whether this is a text stream that was created before records had to be whole characters. Its
   * running writers may split them.
   */
  boolean acceptsAnyText;

  long highestStartedAtMs;
  int undecidedAttemptCount;

  /** A lower bound on the deadlines of the unprepared attempts. Maintenance makes it exact. */
  long attemptDeadlineMs = StreamState.NO_DEADLINE;

  /** The shard time at which the wall clock is next compared with {@link Expiry#expiresAtMs}. */
  long fixedExpiryDeadlineMs = StreamState.NO_DEADLINE;

  long retentionDeadlineMs = StreamState.NO_DEADLINE;
  @Nullable Closure closure;

  /**
   * The last outcomes of all producers, which outlive the producer rows. Empty while the stream is
   * open and only its owner has outcomes, because they then equal the owner's history.
   */
  ImmutableList<AttemptDecision> finalOutcomes = ImmutableList.of();

  /**
   * Whether producer rows of an earlier release may have outcomes that {@link #finalOutcomes}
   * lacks. The producers then stay until the stream is deleted.
   */
  boolean hasLegacyOutcomes;

  Lineage lineage = Lineage.NONE;

  /**
   * The incarnation in the keys of the idle producers' rows, if their fences have outlived or
   * preceded an incarnation. Otherwise 0.
   */
  long keptProducersIncarnation;

  /** Whether the producers' rows may have the plain positions of an earlier incarnation. */
  boolean inheritsPlainPositions;

  /** Whether this tombstone refuses every attempt, and keeps its fences only for a fork. */
  boolean keepsFencesForFork;

  /** What a seed has yet to copy, or null. */
  @Nullable SeedPlan seedPlan;

  /**
   * For the generation that has committed last, a record's offset in the conversation minus its
   * own. Otherwise {@link #NOT_LINKED}.
   */
  long conversationDelta = NOT_LINKED;

  /** Only a conversation and its tombstone have another value. */
  NameDirectory directory = NameDirectory.EMPTY;

  /** Set only for the plain name of an archived name, whose other fields are then unset. */
  @Nullable NameStub stub;

  /**
   * Configures the next incarnation. It is set only inside a group of operations, so no row has it.
   */
  StreamUpdate.@Nullable Preset preset;

  StreamHeader(long incarnation, StartThreshold startThreshold) {
    this.incarnation = incarnation;
    visibleIncarnation = incarnation;
    this.startThreshold = startThreshold;
  }

  /** Gives a legacy row and the replay of its entries the same {@link #hasLegacyOutcomes}. */
  void detectLegacyOutcomes(long producerRowCount) {
    hasLegacyOutcomes = writeMode == WriteMode.ATTEMPTS && producerRowCount > 0;
  }

  /**
   * Returns the header of the name's next incarnation, or of its tombstone if {@code
   * nextIncarnation} is 0.
   */
  StreamHeader createSuccessor(long nextIncarnation, StartThreshold threshold) {
    StreamHeader successor = new StreamHeader(nextIncarnation, threshold);
    successor.lineage = lineage;
    successor.directory = directory;
    return successor;
  }

  StreamHeader copy() {
    StreamHeader copy = createSuccessor(incarnation, startThreshold);
    copy.keptProducersIncarnation = keptProducersIncarnation;
    copy.inheritsPlainPositions = inheritsPlainPositions;
    copy.keepsFencesForFork = keepsFencesForFork;
    copy.seedPlan = seedPlan;
    copy.stub = stub;
    copy.conversationDelta = conversationDelta;
    copy.visibleIncarnation = visibleIncarnation;
    copy.deletedIncarnation = deletedIncarnation;
    copy.replacesTombstone = replacesTombstone;
    copy.writeMode = writeMode;
    copy.contentType = contentType;
    copy.contentKind = contentKind;
    copy.expiry = expiry;
    copy.tailLeases = tailLeases;
    copy.reference = reference;
    copy.streamSequence = streamSequence;
    copy.firstOffset = firstOffset;
    copy.nextOffset = nextOffset;
    copy.initialOffset = initialOffset;
    copy.acceptsAnyText = acceptsAnyText;
    copy.highestStartedAtMs = highestStartedAtMs;
    copy.undecidedAttemptCount = undecidedAttemptCount;
    copy.attemptDeadlineMs = attemptDeadlineMs;
    copy.retentionDeadlineMs = retentionDeadlineMs;
    copy.fixedExpiryDeadlineMs = fixedExpiryDeadlineMs;
    copy.closure = closure;
    copy.finalOutcomes = finalOutcomes;
    copy.hasLegacyOutcomes = hasLegacyOutcomes;
    return copy;
  }

  void setContentType(String value) {
    // Streams of the default type keep sharing one String.
    if (!value.equals(contentType)) {
      contentType = value;
      contentKind = ContentKind.of(value);
    }
  }

  boolean matchesContentType(String value) {
    return value.equals(contentType)
        || ContentKind.getMediaType(value).equals(ContentKind.getMediaType(contentType));
  }

  long getTtlDeadlineMs(long ttlRenewedAtMs) {
    return expiry.ttlMs() == Expiry.UNSET
        ? StreamState.NO_DEADLINE
        : LongMath.saturatedAdd(
            Math.max(ttlRenewedAtMs, tailLeases.getLatestEndMs()), expiry.ttlMs());
  }
}
