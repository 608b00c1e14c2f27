package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.ProducerState;
import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamEffects;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.Extent;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.feed.FeedRecorder;
import io.epochstream.shard.store.CommitRow;
import io.epochstream.shard.store.Garbage;
import io.epochstream.shard.store.PackedRecords;
import io.epochstream.shard.store.StreamId;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs committed operations, and turns their effects into unwritten changes and notifications. */
final class ChangeRecorder implements StreamEffects {
  /** The heap that a commit row or a changed producer takes until it is written. */
  private static final int COMMIT_ROW_BYTES = 256;

  private static final int PRODUCER_BYTES = 512;

  /** The size of an ordinary stream, for which the writer's constant per changed stream stands. */
  private static final int ORDINARY_STREAM_BYTES = 2048;

  /** Stored at a rollback's sequence, so that a sequence stays an index into the stored records. */
  private static final RecordBatch ROLLBACK_PLACEHOLDER = RecordBatch.ofStrings("");

  private final ShardState shard;
  private final StreamCache cache;
  private final StoreWriter writer;
  private final Subscriptions subscriptions;
  private final ShardCounters counters;
  private final StreamStateMachine machine;
  private final FeedRecorder feed;

  /** The stream of the running operation, unless that is an append. */
  private @Nullable CachedStream currentStream;

  /** Whether the running operation copies a commit for a seed. The feed has the original. */
  private boolean copiesCommit;

  /** Whether the running operation's stream has an unfinished seed, which no subscriber may see. */
  private boolean isSeeding;

  ChangeRecorder(
      ShardState shard,
      StreamCache cache,
      StoreWriter writer,
      Subscriptions subscriptions,
      ShardCounters counters) {
    this.shard = shard;
    this.cache = cache;
    this.writer = writer;
    this.subscriptions = subscriptions;
    this.counters = counters;
    this.machine = new StreamStateMachine(shard, this);
    this.feed = new FeedRecorder(shard, writer::addFeedEntry);
  }

  void applyOperation(AttemptOperation operation, ActiveAttempt active) {
    if (operation.isAppend()) {
      applyAppend(operation, active);
    } else {
      writer.captureStream(active.stream);
      applyCommand(
          operation,
          active.stream,
          operation.toCommand(active.getAttempt().getId(active.stream.name)));
    }
  }

  /** Buffers the records itself, because {@link #onRecordsStaged} would have to find the buffer. */
  private void applyAppend(AttemptOperation append, ActiveAttempt active) {
    if (!active.isAttachedTo(writer.getFragments())) {
      addToOpenBatch(active);
    }
    Attempt attempt = active.getAttempt();
    checkState(
        machine.tryAppend(
            active.streamState,
            attempt,
            append.sequence,
            append.records.getRecordCount(),
            append.records.getUnpackedBytes(),
            shard.getTimeMs()),
        "attempt %s differs from the leader's: it refused the logged sequence %s",
        append.attemptNumber,
        append.sequence);
    active.addRecords(append.records);
    if (append.callback != null) {
      append.response = new Response.Appended(attempt.getNextSequence());
    }
    var subscription = subscriptions.findFirstProvisional(active);
    if (subscription != null) {
      notifyProvisional(
          subscription,
          new StreamChange.Staged(
              attempt.getProducer(),
              attempt.getEpoch(),
              attempt.getRecordCount() - append.records.getRecordCount(),
              append.records.unpack()));
    }
  }

  private void addToOpenBatch(ActiveAttempt active) {
    writer.captureStream(active.stream);
    markStreamChanged(active.stream);
    active.attachTo(writer.getFragments());

    markProducerChanged(active.stream, active.streamState.getProducer(active.getAttempt()));
  }

  /**
   * Runs {@code command}, or maintenance if that is null. The stream must be captured, and its rows
   * loaded.
   */
  void applyCommand(Operation operation, CachedStream stream, @Nullable Command command) {
    currentStream = stream;
    copiesCommit = command instanceof StreamUpdate.CopyCommit;
    StreamState state = stream.getState();
    long changeCount = state.getChangeCount();
    boolean wasSeeding = state.getSeedPlan() != null;
    isSeeding =
        wasSeeding || (command instanceof StreamUpdate.BeginSeed seed && !seed.parts().isEmpty());
    if (command != null) {
      operation.response =
          shard.isLegacyEntry()
              ? machine.execute(command, state, shard.getTimeMs())
              : machine.executeNewCommand(command, state, shard.getTimeMs());
    } else {
      machine.runMaintenance(state, shard.getTimeMs());
    }
    checkState(
        state.getChangeCount() != changeCount,
        "stream %s differs from the leader's: a logged operation changed nothing",
        stream.name);
    isSeeding = false;
    if (wasSeeding != (state.getSeedPlan() != null)) {
      // At the start, this makes a waiting reader ask for a description, which completes the copy
      // after a failover.
      notifySubscribers(() -> Subscriptions.createSnapshot(state, shard.getTimeMs(), List.of()));
    }
    long previousResidentBytes = stream.residentBytes;
    cache.updateSizeEstimate(stream);
    // Otherwise a replay of opens would cause no write, and so allow no eviction.
    writer.addUnwrittenBytes(Math.max(0, stream.residentBytes - previousResidentBytes));
    markStreamChanged(stream);
  }

  /** A changed stream cannot be evicted before its write, so its size counts as unwritten. */
  private void markStreamChanged(CachedStream stream) {
    writer.markChanged(stream);
    StreamChanges changes = writer.openChanges(stream);
    long addedBytes = stream.accountedBytes - ORDINARY_STREAM_BYTES - changes.pinnedBytes;
    if (addedBytes > 0) {
      changes.pinnedBytes += addedBytes;
      writer.addUnwrittenBytes(addedBytes);
    }
  }

  @Override
  public void onCreated(StreamState state) {
    if (state.isGeneration()) {
      writer.setGeneration(getStream().getId(), state.getName());
    }
    subscriptions.markCreated(getStream());
    notifySubscribers(() -> Subscriptions.createSnapshot(state, shard.getTimeMs(), List.of()));
  }

  @Override
  public void onAttemptOpened(StreamState state, Attempt attempt) {
    cache.addAttempt(getStream(), attempt).attachTo(writer.getFragments());
  }

  @Override
  public void onRolledBack(StreamState state, Attempt attempt) {
    ActiveAttempt active = requireNonNull(cache.findAttempt(attempt.getNumber()));
    if (!active.isAttachedTo(writer.getFragments())) {
      active.attachTo(writer.getFragments());
    }
    active.addRecords(PackedRecords.of(ROLLBACK_PLACEHOLDER));
    notifyProvisional(
        subscriptions.findFirst(getStream()),
        new StreamChange.RolledBack(attempt.describeStagedRecords()));
  }

  @Override
  public void onAttemptHidden(StreamState state, Attempt attempt) {
    notifyProvisional(
        subscriptions.findFirst(getStream()),
        new StreamChange.Withdrawn(attempt.getProducer(), attempt.getEpoch()));
  }

  @Override
  public void onAttemptWithdrawn(StreamState state, Attempt attempt) {
    counters.addCount(ShardCounters.Counter.WITHDRAWN_ATTEMPTS, 1);
    discardChunks(cache.removeAttempt(attempt));
    if (!attempt.isHidden()) {
      onAttemptHidden(state, attempt);
    }
  }

  private void discardChunks(AttemptBuffer buffer) {
    if (buffer.hasChunks()) {
      writer.addGarbage(
          new Garbage(getStream().getId(), Garbage.Type.ATTEMPT, buffer.getAttemptNumber(), 0));
    }
  }

  @Override
  public void onAttemptCommitted(StreamState state, Attempt attempt, long offset) {
    counters.addCount(ShardCounters.Counter.COMMITTED_ATTEMPTS, 1);
    feed.recordCommit(
        state, offset, attempt.getRecordCount(), attempt.getProducer(), attempt.getEpoch());
    recordCommit(
        new CommitRow(
            offset,
            attempt.getRecordCount(),
            attempt.getNumber(),
            attempt.getProducer(),
            attempt.getEpoch(),
            shard.getCommitTimeMs(),
            state.getConversationOffset(offset),
            attempt.getWithdrawnSequences()),
        cache.removeAttempt(attempt),
        /* stagedVisibly= */ !attempt.isHidden() && attempt.getRollbackCount() == 0);
  }

  @Override
  public void onCommitAdded(
      StreamState state, long attemptNumber, CommitInfo commit, RecordBatch records) {
    if (!copiesCommit) {
      feed.recordCommit(
          state, commit.offset(), commit.recordCount(), commit.producer(), commit.epoch());
    }
    AttemptBuffer buffer = new AttemptBuffer(attemptNumber, 0);
    buffer.attachTo(writer.getFragments());
    if (records.getRecordCount() > 0) {
      buffer.addRecords(PackedRecords.of(records));
    }
    recordCommit(CommitRow.of(commit, attemptNumber), buffer, /* stagedVisibly= */ false);
  }

  @Override
  public void onDirectoryChanged(StreamState conversation) {
    subscriptions.wakeAliasReaders(StreamNames.getPlainName(conversation.getName()));
  }

  @Override
  public void onSuperseded(StreamState state, String next) {
    feed.recordSuperseded(state, next);
  }

  @Override
  public void onVacated(StreamState state) {
    subscriptions.markDeleted(getStream());
  }

  @Override
  public void onKeptProducersDropped(StreamState state, long producersIncarnation) {
    discardProducers(
        new StreamId(getStream().getHash(), producersIncarnation), Garbage.Type.PRODUCERS);
  }

  @Override
  public void onProducerChanged(StreamState state, ProducerState producer) {
    markProducerChanged(getStream(), producer);
  }

  @Override
  public void onTrimmed(StreamState state, long fromOffset, long toOffset) {
    writer.addGarbage(new Garbage(getStream().getId(), Garbage.Type.OFFSETS, fromOffset, toOffset));
  }

  @Override
  public void onEnded(StreamState state, long offset, String reason) {
    feed.recordEnd(state, offset, reason);
    if (state.getProducerRowCount() == 0) {
      deleteActiveProducers(getStream().getId());
      // A generation that keeps its fences may store more producers under the same incarnation.
      if (state.keepsFences()) {
        getStream().listUnwrittenChanges().forEach(StreamChanges::discardProducers);
      } else {
        discardProducers(getStream().getProducersId(), Garbage.Type.PRODUCERS);
      }
    }
    notifySubscribers(
        () ->
            new StreamChange.Ended(
                offset, reason, state.getInfo(shard.getTimeMs()).getNextToRead()));
  }

  @Override
  public void onDeleted(StreamState state, long incarnation) {
    feed.recordDelete(state);
    CachedStream stream = getStream();
    StreamId id = new StreamId(stream.getHash(), incarnation);
    deleteActiveProducers(id);
    if (state.getProducersIncarnation() == 0) {
      discardProducers(id, Garbage.Type.INCARNATION);
    } else {
      writer.addGarbage(new Garbage(id, Garbage.Type.RECORDS, 0, 0));
    }
    if (state.isGeneration()) {
      writer.setGeneration(id, null);
    }
    stream.listUnwrittenChanges().forEach(StreamChanges::discardRecords);
    subscriptions.markDeleted(stream);
  }

  @Override
  public void onOffloaded(StreamState state, StreamUpdate.Offload offload) {
    List<Extent> extents = offload.extents();
    writer.replaceExtents(
        getStream().getId(),
        offload.replacedEndOffsets(),
        extents.stream().filter(extent -> extent.endOffset() > state.getFirstOffset()).toList());
    if (!extents.isEmpty()) {
      discardLocalRecords(
          state, extents.get(0).offset(), extents.get(extents.size() - 1).endOffset());
    }
  }

  @Override
  public void onArchiving(StreamState state, StreamUpdate.Archive archive) {
    CachedStream stream = getStream();
    stream.archivedRow = RowCodec.encodeStream(state);
    stream.archiveVersion++;
    cache.archivedStreamCount++;
    if (state.exists()) {
      writer.replaceExtents(stream.getId(), archive.endOffsets(), List.of());
      discardLocalRecords(state, 0, state.getNextOffset());
      stream.listUnwrittenChanges().forEach(StreamChanges::discardRecords);
      if (state.isGeneration()) {
        writer.setGeneration(stream.getId(), null);
      }
    }
  }

  @Override
  public void onRecalled(StreamState state, StreamUpdate.Recall recall) {
    CachedStream stream = getStream();
    stream.archivedRow = null;
    stream.archiveVersion++;
    if (state.exists()) {
      writer.replaceExtents(stream.getId(), List.of(), recall.extents());
      writer.openChanges(stream).recalledExtents = recall.extents();
      if (state.isGeneration()) {
        writer.setGeneration(stream.getId(), state.getName());
      }
    }
  }

  /** If no attempt so far has a local record left, the rows are deleted without being read. */
  private void discardLocalRecords(StreamState state, long fromOffset, long toOffset) {
    StreamId id = getStream().getId();
    writer.addGarbage(
        state.getUndecidedAttemptCount() == 0 && toOffset == state.getNextOffset()
            ? new Garbage(
                id, Garbage.Type.OFFLOADED_RECORDS, shard.getLastAttemptNumber(), toOffset)
            : new Garbage(id, Garbage.Type.OFFLOADED_OFFSETS, fromOffset, toOffset));
  }

  /** Active producer rows are deleted at once, because the attempt listing reads them. */
  private void deleteActiveProducers(StreamId id) {
    getStream().drainActiveProducerRows(producer -> writer.deleteActiveProducer(id, producer));
  }

  private void discardProducers(StreamId id, Garbage.Type garbageType) {
    CachedStream stream = getStream();
    stream.listUnwrittenChanges().forEach(StreamChanges::discardProducers);

    stream.producerGeneration++;
    writer.addGarbage(new Garbage(id, garbageType, 0, 0));
  }

  private void markProducerChanged(CachedStream stream, ProducerState producer) {
    if (writer.openChanges(stream).addProducer(producer)) {
      writer.addUnwrittenBytes(PRODUCER_BYTES);
    }
  }

  private void recordCommit(CommitRow row, AttemptBuffer buffer, boolean stagedVisibly) {
    // First, because the commit row takes records out of the buffer.
    if (!isSeeding
        && (getStream().getState().isGeneration() || !getStream().getState().isConversation())) {
      notifyCommit(row, buffer, stagedVisibly);
    }
    if (row.conversationOffset() != CommitInfo.NO_OFFSET && row.recordCount() > 0) {
      notifyConversation(row);
    }
    if (row.recordCount() == 0) {
      discardChunks(buffer);
    } else if (writer.openChanges(getStream()).addCommit(writer.getFragments(), row, buffer)) {
      writer.addUnwrittenBytes(COMMIT_ROW_BYTES);
    }
    if (row.recordCount() > 0 && !row.withdrawn().isEmpty()) {
      writer.addGarbage(new Garbage(getStream().getId(), Garbage.Type.ROLLBACKS, row.offset(), 0));
    }
  }

  /**
   * Only moves the readers' tail, and they read the entries. A seed's copy of earlier entries moves
   * nothing.
   */
  private void notifyConversation(CommitRow row) {
    CachedStream stream = getStream();
    var subscription = subscriptions.findFirstOfConversation(stream.name);
    if (subscription != null && stream.getState().isGeneration() && !stream.getState().isLinked()) {
      return;
    }
    for (; subscription != null; subscription = subscription.next) {
      subscription.subscriber.onChange(
          new StreamChange.Committed(
              row.producer(),
              row.epoch(),
              row.conversationOffset(),
              row.recordCount(),
              null,
              row.committedAtMs()));
    }
  }

  private void notifyCommit(CommitRow row, AttemptBuffer buffer, boolean stagedVisibly) {
    RecordBatch records = row.recordCount() == 0 ? RecordBatch.EMPTY : null;
    for (var subscription = subscriptions.findFirst(getStream());
        subscription != null;
        subscription = subscription.next) {
      boolean needsRecords = !(stagedVisibly && subscription.provisional);
      if (needsRecords && records == null && buffer.fitsNotification()) {
        records = buffer.gatherRecords(row.withdrawn());
      }
      subscription.subscriber.onChange(
          new StreamChange.Committed(
              row.producer(),
              row.epoch(),
              row.offset(),
              row.recordCount(),
              needsRecords ? records : null,
              row.committedAtMs()));
    }
  }

  private static void notifyProvisional(
      Subscriptions.@Nullable Subscription first, StreamChange change) {
    for (var subscription = first; subscription != null; subscription = subscription.next) {
      if (subscription.provisional) {
        subscription.subscriber.onChange(change);
      }
    }
  }

  private void notifySubscribers(Supplier<StreamChange> change) {
    if (isSeeding) {
      return;
    }
    for (var subscription = subscriptions.findFirst(getStream());
        subscription != null;
        subscription = subscription.next) {
      subscription.subscriber.onChange(change.get());
    }
  }

  private CachedStream getStream() {
    return requireNonNull(currentStream);
  }
}
