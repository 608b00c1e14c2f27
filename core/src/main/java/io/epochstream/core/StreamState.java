package io.epochstream.core;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a shard knows about one stream name: nothing, a tombstone, or a live incarnation.
 * It holds no payload. Owned by the shard loop.
 *
 * <p>Before a command runs, the caller loads the stream's row ({@link RowCodec#decodeStream}), the
 * rows of all its active producers, and the row that {@link #findMissingProducer} names.
 */
public final class StreamState {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  /** The heap size of a cached stream without its strings and producers. */
  private static final int STREAM_BYTES = 550;

  /** The heap size of an {@link AttemptDecision} without the characters of its producer. */
  private static final int OUTCOME_BYTES = 130;

  private final String name;

  // Derived from the name, whose characters are rarely in the CPU's cache.
  private final int nameLength;
  private final boolean isConversation;
  private final boolean isGeneration;
  private final boolean isContinuation;
  final ProducerTable producers;
  StreamHeader header;
  // Not in the header, so that an append touches one object less.
  long lastWriteMs;
  long ttlRenewedAtMs;

  private long changeCount;
  @Nullable StreamState speculative;

  /** Creates the state of a name that has no row. */
  public StreamState(String name) {
    this(name, new StreamHeader(0, StartThreshold.NONE), new ProducerTable());
  }

  /** Creates the speculative view of {@code applied}. */
  private StreamState(StreamState applied) {
    name = applied.name;
    nameLength = applied.nameLength;
    isConversation = applied.isConversation;
    isGeneration = applied.isGeneration;
    isContinuation = applied.isContinuation;
    header = applied.header.copy();
    producers = new ProducerTable(applied.producers);
  }

  StreamState(String name, StreamHeader header, ProducerTable producers) {
    this.name = name;
    nameLength = name.length();
    isConversation = StreamNames.isConversation(name);
    isGeneration = StreamNames.isGeneration(name);
    isContinuation = isGeneration && StreamNames.isContinuation(name);
    this.header = header;
    this.producers = producers;
  }

  /**
   * Returns the leader's view of this state, which includes the commands still being replicated.
   * Creating it takes constant time.
   *
   * <p>While it exists, this state may run only commands that changed the view, in the same order
   * and with the same times.
   */
  public StreamState getSpeculative() {
    if (speculative == null) {
      speculative = new StreamState(this);
      speculative.changeCount = changeCount;
      speculative.lastWriteMs = lastWriteMs;
      speculative.ttlRenewedAtMs = ttlRenewedAtMs;
    }
    return speculative;
  }

  /**
   * Drops the leader's view. Required when leadership is lost, and allowed when no command is in
   * flight.
   */
  public void discardSpeculative() {
    speculative = null;
  }

  /**
   * Returns a counter that rises whenever a command or maintenance changes anything. Duplicates
   * leave it, and so do refusals that store no fence.
   */
  public long getChangeCount() {
    return changeCount;
  }

  void markChanged() {
    changeCount++;
  }

  /**
   * Returns the producer whose row must be passed to {@link #loadProducer} before {@code command}
   * runs, or null.
   */
  public @Nullable String findMissingProducer(Command command) {
    String producer = findProducerName(command);
    return producer != null && producers.isMissing(producer) ? producer : null;
  }

  /** Returns the only producer whose idle row {@code command} can need, or null. */
  public static @Nullable String findProducerName(Command command) {
    if (command instanceof Command.AttemptCommand attemptCommand) {
      return attemptCommand.attempt().producer();
    }
    // A close copies the owner's recent outcomes, so that a late commit still gets its offsets.
    if (command instanceof Command.PlainAppend append) {
      PlainProducer producer = append.producer();
      if (producer != null) {
        return producer.id();
      }
      return append.close() ? AttemptId.DEFAULT_PRODUCER : null;
    }
    return command instanceof Command.Close || command instanceof Command.Supersede
        ? AttemptId.DEFAULT_PRODUCER
        : null;
  }

  /**
   * Adds a producer of the current incarnation to the applied state, unless it is in memory
   * already.
   */
  public void loadProducer(ProducerState producer) {
    producers.load(producer);
  }

  /** Adds the result of reading a producer's row, which is null if there is none. */
  public void loadProducer(String producerName, byte @Nullable [] row) {
    loadProducer(row == null ? new ProducerState(producerName) : RowCodec.decodeProducer(row));
  }

  /**
   * Drops producers without an undecided attempt from memory, except the owner. Their latest
   * applied rows must be readable from the store.
   */
  public void evictIdleProducers() {
    producers.evictIdle(speculative == null ? null : speculative.producers);
  }

  public String getName() {
    return name;
  }

  public boolean exists() {
    return header.incarnation != 0;
  }

  /** Returns the incarnation, or 0 if the stream does not exist. */
  public long getIncarnation() {
    return header.visibleIncarnation;
  }

  /** Returns the incarnation with which the stream was created, which its storage keys have. */
  public long getStorageIncarnation() {
    return header.incarnation;
  }

  /** Returns the name's last deleted incarnation, or 0 if none or if its tombstone was purged. */
  public long getDeletedIncarnation() {
    return header.deletedIncarnation;
  }

  /** Returns the incarnation in the keys of the idle producers' rows, or 0 if there can be none. */
  public long getProducersIncarnation() {
    return header.keptProducersIncarnation != 0
        ? header.keptProducersIncarnation
        : header.incarnation;
  }

  /** Returns the value that distinguishes this incarnation's plain positions from kept ones. */
  long getPositionScope() {
    return header.inheritsPlainPositions ? header.incarnation : 0;
  }

  /** Returns the stub if this is the plain name of an archived name, and otherwise null. */
  public @Nullable NameStub getStub() {
    return header.stub;
  }

  /** Returns whether the stream has no running writer, and its row has all its state. */
  public boolean isArchivable() {
    return (!exists() || hasEnded() || StreamNames.isConversation(name))
        && getProducerRowCount() == 0
        && getActiveProducerCount() == 0
        && header.stub == null;
  }

  /** Takes the state of {@code source}, which is {@link #isArchivable} and is not used again. */
  void replaceContents(StreamState source) {
    header = source.header;
    producers.takeContents(source.producers);
    lastWriteMs = source.lastWriteMs;
    ttlRenewedAtMs = source.ttlRenewedAtMs;
    markChanged();
  }

  /** Returns the shard time of the last write. */
  public long getLastWriteMs() {
    return lastWriteMs;
  }

  public boolean isConversation() {
    return isConversation;
  }

  public boolean isGeneration() {
    return isGeneration;
  }

  /**
   * Returns whether the stream is absent, and has no tombstone. An abort may have stored fences.
   */
  public boolean isUnused() {
    return !exists() && header.deletedIncarnation == 0;
  }

  /**
   * Returns whether this is the tombstone of a generation that was closed, and so refuses every
   * attempt.
   */
  public boolean isRetired() {
    return isGeneration
        && !exists()
        && header.deletedIncarnation != 0
        && (header.keptProducersIncarnation == 0 || header.keepsFencesForFork);
  }

  /** Returns whether this is the tombstone of a generation that no attempt can create again. */
  public boolean isFinallyDeleted() {
    return isRetired() || (isGeneration && !exists() && getNext() != null);
  }

  /**
   * Returns whether the stream's producers may write again after its end or delete, here or in a
   * fork or a continuation, so that their fences must stay.
   */
  public boolean keepsFences() {
    StreamHeader.Closure closure = header.closure;
    return hasContinuation()
        || (isGeneration
            && (closure == null
                || closure.isCausedBy(StreamStateMachine.REASON_EXPIRED)
                || closure.isCausedBy(StreamInfo.REASON_SUPERSEDED)));
  }

  /** Returns whether all attempts go to {@link #getNext}, because of a {@link DataLoss}. */
  public boolean hasContinuation() {
    return !isRedirected() && StreamNames.isContinuationOf(getNext(), name);
  }

  public boolean isContinuation() {
    return isContinuation;
  }

  /** Returns the time with which the generation competes for the alias. Not positive if none. */
  public long getStartedAtMs() {
    return header.lineage.startedAtMs();
  }

  /** Returns the name of the successor, which a tombstone keeps, or null. */
  public @Nullable String getNext() {
    return header.lineage.next();
  }

  /** Returns the answer to a describe of a stream that does not exist. */
  public Response.Absent describeAbsence() {
    return new Response.Absent(
        header.deletedIncarnation,
        header.lineage.next(),
        header.lineage.redirection(),
        header.reference);
  }

  public boolean isRedirected() {
    return header.lineage.redirection() != null;
  }

  /**
   * Returns whether a supersede or a redirect created the generation, which therefore never had a
   * record.
   */
  public boolean isPlaceholder() {
    return header.lineage.origin() == Lineage.Origin.PLACEHOLDER;
  }

  /** Returns what a seed has yet to copy, or null. */
  public @Nullable SeedPlan getSeedPlan() {
    return header.seedPlan;
  }

  /**
   * Returns whether the stream is an existing generation whose commits are part of its name's
   * conversation.
   */
  public boolean isInConversation() {
    return exists() && wasInConversation();
  }

  /** Like {@link #isInConversation}, but also true for the tombstone of such a generation. */
  public boolean wasInConversation() {
    return isGeneration
        && !isUnused()
        && header.lineage.startedAtMs() != Lineage.DISCARDED
        && !StreamNames.isSideGeneration(name);
  }

  /** Returns whether a seed created the generation, which may then have divided attempts. */
  public boolean isSeeded() {
    return header.lineage.origin() == Lineage.Origin.SEED;
  }

  /** Returns whether this generation has the conversation's open segment. */
  public boolean isLinked() {
    return header.conversationDelta != StreamHeader.NOT_LINKED;
  }

  /**
   * Returns the offset in the conversation of a record that commits now at {@code offset}, or
   * {@link CommitInfo#NO_OFFSET}.
   */
  public long getConversationOffset(long offset) {
    return isLinked() ? offset + header.conversationDelta : CommitInfo.NO_OFFSET;
  }

  /**
   * Returns the directory of a conversation or its tombstone. That of any other stream is empty.
   */
  public NameDirectory getDirectory() {
    return header.directory;
  }

  /**
   * Returns the stream that the plain name of this conversation means, or null. It may be deleted.
   */
  public @Nullable String findAliasName() {
    AliasHistory.Target alias = header.directory.aliases().findAlias();
    return alias == null ? null : name + alias.generation();
  }

  public boolean hasTtl() {
    return header.expiry.ttlMs() != Expiry.UNSET;
  }

  public long getFirstOffset() {
    return header.firstOffset;
  }

  /** Returns the first offset at the stream's creation, or 0 if a seed has not stored that. */
  public long getInitialOffset() {
    return header.initialOffset;
  }

  public long getNextOffset() {
    return header.nextOffset;
  }

  public ContentKind getContentKind() {
    return header.contentKind;
  }

  public boolean isClosed() {
    return header.closure != null;
  }

  /** Returns whether the end marker is placed: the stream is closed and no attempt can commit. */
  public boolean hasEnded() {
    return isClosed() && header.undecidedAttemptCount == 0;
  }

  public int getUndecidedAttemptCount() {
    return header.undecidedAttemptCount;
  }

  /** Returns the number of producers that have an undecided attempt. */
  public int getActiveProducerCount() {
    return producers.getActiveCount();
  }

  /**
   * Returns the number of producer rows of this incarnation, in memory or not, besides the owner's.
   */
  public long getProducerRowCount() {
    return producers.getRowCount();
  }

  /** Returns the heap size of the applied state, with the producers that are in memory. */
  public long estimateBytes() {
    int characterCount =
        nameLength
            + header.contentType.length()
            + header.reference.length()
            + (header.streamSequence == null ? 0 : header.streamSequence.length())
            + (header.closure == null ? 0 : header.closure.countCharacters());
    long outcomeBytes = 0;
    for (AttemptDecision outcome : header.finalOutcomes) {
      outcomeBytes += OUTCOME_BYTES + 2L * outcome.producer().length();
    }
    return STREAM_BYTES
        + 2L * characterCount
        + outcomeBytes
        + header.lineage.estimateBytes()
        + header.directory.estimateBytes()
        + (header.seedPlan == null ? 0 : header.seedPlan.estimateBytes())
        + header.tailLeases.estimateBytes()
        + getActiveProducerBytes()
        + producers.getIdleBytes();
  }

  /** Returns the heap size of the active producers, without which the stream cannot be loaded. */
  public long getActiveProducerBytes() {
    return producers.getActiveBytes();
  }

  /** Returns the heap size of {@code producer}, whose row must be loaded. */
  public long estimateProducerBytes(String producer) {
    return producers.get(producer).estimateBytes();
  }

  /** Returns whether the task of {@code id} has an undecided attempt. */
  public boolean hasAttemptOfTask(AttemptId id) {
    return !producers.get(id.producer()).listTaskAttempts(id.epoch()).isEmpty();
  }

  /** Returns whether an abort of {@code id} would add a task to an active producer's fences. */
  public boolean isNewTaskOfActiveProducer(AttemptId id) {
    ProducerState producer = producers.get(id.producer());
    TaskFences fences = producer.getFences();
    return producer.isActive()
        && fences.isAboveFence(id.epoch())
        && !fences.isTaskWritable(id.epoch());
  }

  /** Returns the number of producers in memory. */
  public int getLoadedProducerCount() {
    return producers.getLoadedCount();
  }

  /**
   * Returns the shard time at which {@link StreamStateMachine#runMaintenance} is due, or {@link
   * #NO_DEADLINE}. Needs no producer row.
   */
  public long getNextDeadlineMs() {
    if (!exists()) {
      return header.retentionDeadlineMs;
    }
    if (!isClosed()) {
      return Math.min(header.attemptDeadlineMs, getExpiryDeadlineMs());
    }
    return hasEnded() ? Math.min(header.retentionDeadlineMs, getExpiryDeadlineMs()) : NO_DEADLINE;
  }

  /** Returns the shard time at which the TTL passes, or {@link #NO_DEADLINE}. */
  public long getTtlDeadlineMs() {
    return header.getTtlDeadlineMs(ttlRenewedAtMs);
  }

  long getExpiryDeadlineMs() {
    return Math.min(getTtlDeadlineMs(), header.fixedExpiryDeadlineMs);
  }

  /** Returns the metadata of a stream that exists. Needs no producer row. */
  public StreamInfo getInfo(long nowMs) {
    checkState(exists(), "stream %s does not exist", name);
    StreamHeader.Closure closure = header.closure;
    return new StreamInfo(
        name,
        header.visibleIncarnation,
        header.contentType,
        header.firstOffset,
        header.nextOffset,
        closure != null,
        closure != null && hasEnded() ? closure.reason() : null,
        header.expiry,
        header.reference,
        header.undecidedAttemptCount,
        Math.max(0, nowMs - lastWriteMs),
        header.lineage.next(),
        header.lineage.redirection());
  }

  /** Returns the producer of one of this state's undecided attempts. */
  public ProducerState getProducer(Attempt attempt) {
    return producers.get(attempt.getProducer());
  }

  /** Returns the undecided attempt that the writer of {@code id} opened, or null. */
  public @Nullable Attempt findAttempt(AttemptId id) {
    Attempt attempt = findAttempt(id.producer(), id.epoch());
    return attempt != null && attempt.getWriter().equals(id.writer()) ? attempt : null;
  }

  /** Returns whether {@code producer}, which must be loaded, has any state. */
  boolean hasProducer(String producer) {
    if (producers.isMissing(producer)) {
      return false;
    }
    ProducerState state = producers.get(producer);
    return state.isActive() || state.hasRow();
  }

  /** Returns an undecided attempt, or null. */
  public @Nullable Attempt findAttempt(String producer, Epoch epoch) {
    return producers.isMissing(producer) ? null : producers.get(producer).findAttempt(epoch);
  }

  /** Returns the undecided attempts of all producers, in the order in which they opened. */
  public List<Attempt> listAttempts() {
    List<Attempt> attempts = producers.listAttempts();
    checkState(
        attempts.size() == header.undecidedAttemptCount,
        "stream %s has %s undecided attempts, but %s are loaded",
        name,
        header.undecidedAttemptCount,
        attempts.size());
    return attempts;
  }

  /** Returns the prepared elements of {@link #listAttempts}. */
  public List<Attempt> listPreparedAttempts() {
    return producers.listPreparedAttempts(Integer.MAX_VALUE);
  }

  /** Returns the attempts whose records a provisional reader sees. */
  public List<StreamChange.StagedAttempt> listVisibleAttempts() {
    return listAttempts().stream()
        .filter(attempt -> !attempt.isHidden() && attempt.nextSequence > 0)
        .map(Attempt::describeStagedRecords)
        .toList();
  }
}
