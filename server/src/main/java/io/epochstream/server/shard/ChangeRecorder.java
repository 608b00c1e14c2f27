package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.ProducerState;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamEffects;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.StreamChange;
import io.epochstream.server.shard.Subscriptions.Subscription;
import io.epochstream.server.shard.store.CommitRow;
import io.epochstream.server.shard.store.Garbage;
import io.epochstream.server.shard.store.StreamId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs committed operations, and turns their effects into unwritten changes and notifications. */
final class ChangeRecorder implements StreamEffects {
  /** The heap that a buffered batch, a commit or a changed producer takes until it is written. */
  private static final int BATCH_BYTES = 32;

  private static final int COMMIT_BYTES = 256;
  private static final int PRODUCER_BYTES = 512;

  private final ShardState shard;
  private final StoreWriter writer;
  private final Subscriptions subscriptions;
  private final ShardCounters counters;
  private final StreamStateMachine machine;
  private @Nullable CachedStream currentStream;

  ChangeRecorder(
      ShardState shard, StoreWriter writer, Subscriptions subscriptions, ShardCounters counters) {
    this.shard = shard;
    this.writer = writer;
    this.subscriptions = subscriptions;
    this.counters = counters;
    this.machine = new StreamStateMachine(shard, this);
  }

  /** Runs {@code operation}, whose rows must be loaded. */
  void applyOperation(Operation operation) {
    CachedStream stream = operation.stream;
    currentStream = stream;
    writer.captureStream(stream);
    StreamState state = stream.getState();
    long changeCount = state.getChangeCount();
    if (operation.command != null) {
      operation.response = machine.execute(operation.command, state, shard.getTimeMs());
    } else {
      machine.runMaintenance(state, shard.getTimeMs());
    }
    checkState(
        state.getChangeCount() != changeCount,
        "stream %s differs from the leader's: a logged operation changed nothing",
        stream.name);
    writer.markChanged(stream);
    subscriptions.deliverChanges();
  }

  @Override
  public void onCreated(StreamState state) {
    for (Subscription subscription : getSubscriptions()) {
      subscription.queueChange(
          new StreamChange.Snapshot(state.getInfo(shard.getTimeMs()), List.of()));
    }
  }

  @Override
  public void onRecordsStaged(
      StreamState state, Attempt attempt, long sequence, RecordBatch records) {
    AttemptBuffer buffer = getStream().buffers.get(attempt.getNumber());
    if (buffer == null) {
      buffer = new AttemptBuffer(attempt.getNumber(), sequence);
      getStream().buffers.put(attempt.getNumber(), buffer);
    }
    bufferRecords(buffer, records);
    if (!attempt.isHidden()) {
      notifyProvisional(
          new StreamChange.Staged(attempt.getProducer(), attempt.getEpoch(), sequence, records));
    }
  }

  @Override
  public void onAttemptHidden(StreamState state, Attempt attempt) {
    notifyProvisional(new StreamChange.Withdrawn(attempt.getProducer(), attempt.getEpoch()));
  }

  @Override
  public void onAttemptWithdrawn(StreamState state, Attempt attempt) {
    counters.addCount(ShardCounters.Counter.WITHDRAWN_ATTEMPTS, 1);
    AttemptBuffer buffer = getStream().buffers.remove(attempt.getNumber());
    if (buffer == null ? attempt.getRecordCount() > 0 : buffer.hasChunks()) {
      writer.addGarbage(
          new Garbage(getStream().getId(), Garbage.Type.ATTEMPT, attempt.getNumber(), 0));
    }
    if (buffer != null) {
      buffer.discardRecords();
    }
    if (!attempt.isHidden()) {
      onAttemptHidden(state, attempt);
    }
  }

  @Override
  public void onAttemptCommitted(StreamState state, Attempt attempt, long offset) {
    counters.addCount(ShardCounters.Counter.COMMITTED_ATTEMPTS, 1);
    recordCommit(
        new CommitRow(
            offset,
            attempt.getRecordCount(),
            attempt.getNumber(),
            attempt.getProducer(),
            attempt.getEpoch()),
        getStream().buffers.remove(attempt.getNumber()),
        /* stagedVisibly= */ !attempt.isHidden());
  }

  @Override
  public void onPlainRecordsCommitted(
      StreamState state, long attemptNumber, long offset, RecordBatch records) {
    AttemptBuffer buffer = new AttemptBuffer(attemptNumber, 0);
    bufferRecords(buffer, records);
    recordCommit(
        new CommitRow(offset, records.getRecordCount(), attemptNumber, "", new Epoch(0, 0, 0)),
        buffer,
        /* stagedVisibly= */ false);
  }

  @Override
  public void onProducerChanged(StreamState state, ProducerState producer) {
    if (writer.openChanges(getStream()).producers.put(producer.getName(), producer) == null) {
      writer.addUnwrittenBytes(PRODUCER_BYTES);
    }
  }

  @Override
  public void onTrimmed(StreamState state, long fromOffset, long toOffset) {
    writer.addGarbage(new Garbage(getStream().getId(), Garbage.Type.OFFSETS, fromOffset, toOffset));
  }

  @Override
  public void onEnded(StreamState state, long offset, String reason) {
    discardProducers(getStream().getId(), Garbage.Type.PRODUCERS);
    for (Subscription subscription : getSubscriptions()) {
      subscription.queueChange(new StreamChange.Ended(offset, reason));
    }
  }

  @Override
  public void onDeleted(StreamState state, long incarnation) {
    CachedStream stream = getStream();
    discardProducers(new StreamId(stream.hash, incarnation), Garbage.Type.INCARNATION);
    stream.listUnwrittenChanges().forEach(StreamChanges::discardRecords);
    for (Subscription subscription : getSubscriptions()) {
      subscription.queueChange(new StreamChange.Snapshot(null, List.of()));
    }
  }

  /** Active producer rows are deleted at once, because the attempt listing reads them. */
  private void discardProducers(StreamId id, Garbage.Type garbageType) {
    CachedStream stream = getStream();
    stream.listUnwrittenChanges().forEach(StreamChanges::discardProducers);
    stream.activeProducerRows.forEach(producer -> writer.deleteActiveProducer(id, producer));
    stream.activeProducerRows.clear();
    stream.producerGeneration++;
    writer.addGarbage(new Garbage(id, garbageType, 0, 0));
  }

  private void bufferRecords(AttemptBuffer buffer, RecordBatch records) {
    if (!buffer.hasUncapturedRecords()) {
      writer.openChanges(getStream()).buffers.add(buffer);
    }
    buffer.addRecords(records);
    writer.addUnwrittenBytes(BATCH_BYTES + records.getSizeBytes());
  }

  private void recordCommit(CommitRow row, @Nullable AttemptBuffer buffer, boolean stagedVisibly) {
    if (buffer != null) {
      buffer.mergeSmallBatches();
    }
    RecordBatch records = RecordBatch.EMPTY;
    if (row.recordCount() > 0) {
      writer.openChanges(getStream()).commits.add(new StreamChanges.Commit(row, buffer));
      writer.addUnwrittenBytes(COMMIT_BYTES);
      records = null;
    }
    for (Subscription subscription : getSubscriptions()) {
      boolean needsRecords = !(stagedVisibly && subscription.isProvisional());
      if (needsRecords && records == null && buffer != null && buffer.fitsNotification()) {
        records = RecordBatch.concat(buffer.copyRecords().batches());
      }
      subscription.queueChange(
          new StreamChange.Committed(
              row.producer(),
              row.epoch(),
              row.offset(),
              row.recordCount(),
              needsRecords ? records : null));
    }
  }

  private void notifyProvisional(StreamChange change) {
    for (Subscription subscription : getSubscriptions()) {
      if (subscription.isProvisional()) {
        subscription.queueChange(change);
      }
    }
  }

  private List<Subscription> getSubscriptions() {
    return subscriptions.getSubscriptions(getStream().name);
  }

  private CachedStream getStream() {
    return requireNonNull(currentStream);
  }
}
