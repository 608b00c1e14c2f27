package io.epochstream.shard.leader;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.DataLoss;
import io.epochstream.core.MachineClockReading;
import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.Operation;
import io.epochstream.shard.state.ShardCounters.Latency;
import io.epochstream.shard.state.ShardEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs a leader's accepted operations into log entries, and orders replies behind them.
 *
 * <p>An entry grows until it is full or the node's next batch is due; see {@link
 * ReplicaGroup#whenBatchDue}. While many entries are in flight it waits for a later batch.
 */
final class Proposer {
  private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 8;

  private final AppliedState state;
  private final ReplicaGroup group;
  private final Consumer<ShardEntry> appliedListener;

  // An entry passes through these queues in order. A sealed one waits for capacity in the group.
  private final ArrayDeque<Proposal> sealedProposals = new ArrayDeque<>();
  private final ArrayDeque<Proposal> uncommittedProposals = new ArrayDeque<>();
  private final ArrayDeque<Proposal> unappliedProposals = new ArrayDeque<>();

  /** Barriers whose leadership confirmation has arrived, in the order of their entry counts. */
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();

  private ByteBuf openBuffer = Unpooled.buffer();
  private @Nullable ShardEntry openEntry;
  private @Nullable ShardSettings unloggedSettings;
  private int unloggedFeatureLevel = ShardEntry.UNCHANGED_LEVEL;
  private long timeMs;
  private long openEntryStartNanos;

  /** The latest shard time in {@link #openBuffer}. */
  private long encodedTimeMs;

  /** The number of operations that the current group still lacks. */
  private int missingGroupCount;

  private long openedCount;
  private long proposedCount;
  private long appliedCount;

  private boolean flushQueued;
  private boolean closed;

  private final class Proposal {
    final ShardEntry entry;
    final byte[] encoded;
    private long stageStartNanos;

    Proposal(ShardEntry entry, byte[] encoded, long startNanos) {
      this.entry = entry;
      this.encoded = encoded;
      stageStartNanos = startNanos;
    }

    /** Records the time since the end of the previous stage. */
    void finishStage(Latency stage) {
      long nowNanos = state.context.loop.nanoTime();
      state.context.counters.getHistogram(stage).recordNanos(nowNanos - stageStartNanos);
      stageStartNanos = nowNanos;
    }
  }

  private record Barrier(long entryCount, Runnable callback) {}

  Proposer(AppliedState state, ReplicaGroup group, Consumer<ShardEntry> appliedListener) {
    this.state = state;
    this.group = group;
    this.appliedListener = appliedListener;
  }

  /** Makes {@code settings} take effect before the next operation. */
  void changeSettings(ShardSettings settings) {
    sealOpenEntry();
    unloggedSettings = settings;
  }

  /** Makes {@code level} take effect before the next operation. */
  void raiseFeatureLevel(int level) {
    sealOpenEntry();
    unloggedFeatureLevel = level;
  }

  /** Adds an entry without operations, unless an entry has the latest feature level. */
  void logFeatureLevel() {
    if (unloggedFeatureLevel != ShardEntry.UNCHANGED_LEVEL) {
      openEntry = startEntry(ShardEntry.NO_WALL_CLOCK);
      sealOpenEntry();
    }
  }

  /** Sets {@link #getOperationTimeMs} to the current shard time, and returns it. */
  long refreshOperationTimeMs() {
    timeMs = state.clock.getTimeMs();
    return timeMs;
  }

  /** Returns the shard time at which the next added operation will be applied. */
  long getOperationTimeMs() {
    return timeMs;
  }

  /** Adds an operation that changed the speculative state at {@link #getOperationTimeMs}. */
  void addOperation(Operation operation) {
    missingGroupCount = Math.max(missingGroupCount, operation.groupSize) - 1;
    if (openEntry == null) {
      openEntry = startEntry(ShardEntry.NO_WALL_CLOCK);
    }
    openEntry.operations().add(operation);
    operation.newTimeMs = timeMs == encodedTimeMs ? Operation.UNCHANGED_TIME : timeMs;
    encodedTimeMs = timeMs;
    ShardEntry.writeOperation(openBuffer, operation, state.context.settings.packsRecords());
    if (missingGroupCount == 0 && openBuffer.readableBytes() >= ShardEntry.FULL_ENTRY_BYTES) {
      sealOpenEntry();
    }
  }

  /** Adds and returns an entry without operations that has the current time on both clocks. */
  ShardEntry addWallClockEntry(long wallClockMs) {
    sealOpenEntry();
    timeMs = state.clock.getTimeMs();
    ShardEntry entry = startEntry(wallClockMs);
    openEntry = entry;
    sealOpenEntry();
    return entry;
  }

  /**
   * Adds an entry without operations that has the time of {@code machineClock}. Returns null
   * instead if a pause has separated that time from the shard time.
   */
  @Nullable ShardEntry tryAddMachineClockEntry(Supplier<MachineClockReading> machineClock) {
    long startMs = state.clock.getTimeMs();
    MachineClockReading reading = machineClock.get();
    long endMs = state.clock.getTimeMs();
    if (endMs - startMs > 1) {
      return null;
    }
    sealOpenEntry();
    timeMs = endMs;
    ShardEntry entry = startEntry(new ShardEntry(timeMs, reading));
    openEntry = entry;
    sealOpenEntry();
    return entry;
  }

  /** Adds an entry without operations that sets the shard's {@link DataLoss}. */
  void addDataLossEntry(DataLoss dataLoss) {
    sealOpenEntry();
    openEntry = startEntry(new ShardEntry(timeMs, dataLoss));
    sealOpenEntry();
  }

  private ShardEntry startEntry(long wallClockMs) {
    ShardEntry entry =
        new ShardEntry(
            timeMs, wallClockMs, unloggedFeatureLevel, unloggedSettings, new ArrayList<>());
    unloggedFeatureLevel = ShardEntry.UNCHANGED_LEVEL;
    unloggedSettings = null;
    return startEntry(entry);
  }

  private ShardEntry startEntry(ShardEntry entry) {
    entry.writeHeader(openBuffer);
    encodedTimeMs = timeMs;
    openEntryStartNanos = state.context.loop.nanoTime();
    openedCount++;
    queueFlush();
    return entry;
  }

  /** Adds an entry that the replica handles itself. No operation may follow it. */
  void addFinalEntry(byte[] encoded) {
    sealOpenEntry();
    sealedProposals.add(
        new Proposal(new ShardEntry(timeMs), encoded, state.context.loop.nanoTime()));
    openedCount++;
    queueFlush();
  }

  boolean hasUnappliedEntries() {
    return appliedCount < openedCount;
  }

  /** Ends the open entry, so that the next operation starts a new one. */
  void sealOpenEntry() {
    if (openEntry != null) {
      boolean takesArray =
          openBuffer.capacity() > ShardEntry.MAX_BUFFER_BYTES && !openBuffer.isWritable();
      byte[] encoded = takesArray ? openBuffer.array() : ByteBufUtil.getBytes(openBuffer);
      openEntry.moveRecordsTo(encoded);
      sealedProposals.add(new Proposal(openEntry, encoded, openEntryStartNanos));
      openEntry = null;
      openBuffer =
          openBuffer.capacity() > ShardEntry.MAX_BUFFER_BYTES
              ? Unpooled.buffer()
              : openBuffer.clear();
      queueFlush();
    }
  }

  /**
   * Runs {@code callback} once all operations added so far are applied, and a majority has
   * confirmed the leadership after this call. The callback is dropped if leadership is lost first.
   */
  void awaitBarrier(Runnable callback) {
    Barrier barrier = new Barrier(openedCount, callback);
    group.confirmLeadership(
        () -> {
          barriers.add(barrier);
          releaseBarriers();
        });
  }

  long getOpenedCount() {
    return openedCount;
  }

  boolean hasApplied(long entryCount) {
    return appliedCount >= entryCount;
  }

  /** Explains, for a log line, what the oldest unapplied entry waits for. */
  String describeWait() {
    String cause = "the node's next batch";
    if (!unappliedProposals.isEmpty()) {
      cause = "the applier";
    } else if (!uncommittedProposals.isEmpty()) {
      cause = "an fsync on a majority";
    }
    return "%s; %d entries are unproposed, %d uncommitted and %d unapplied"
        .formatted(
            cause,
            openedCount - proposedCount,
            uncommittedProposals.size(),
            unappliedProposals.size());
  }

  /** Passes the next proposed entry, which has committed at {@code index}, to the applier. */
  void commitEntry(long index, byte[] encoded) {
    Proposal proposal = uncommittedProposals.poll();
    checkState(
        proposal != null && Arrays.equals(proposal.encoded, encoded),
        "shard %s committed an entry at index %s that its leader did not propose next",
        state.route.id(),
        index);
    proposal.finishStage(Latency.ENTRY_REPLICATION);
    state.applier.addEntry(index, encoded, proposal.entry);
    unappliedProposals.add(proposal);
    state.applier.whenApplied(this::finishEntry);
  }

  /**
   * Records that the last {@code count} proposed entries never reached the log. {@link #close}
   * follows.
   */
  void discardProposals(int count) {
    for (int i = 0; i < count; i++) {
      sealedProposals.addFirst(uncommittedProposals.removeLast());
    }
  }

  /** Answers all unapplied commands with {@link Response.NotLeader}. */
  void close() {
    sealOpenEntry();
    closed = true;
    unappliedProposals.forEach(proposal -> failEntry(proposal.entry, /* maybeApplied= */ true));
    uncommittedProposals.forEach(proposal -> failEntry(proposal.entry, /* maybeApplied= */ true));
    sealedProposals.forEach(proposal -> failEntry(proposal.entry, /* maybeApplied= */ false));
  }

  private static void failEntry(ShardEntry entry, boolean maybeApplied) {
    for (Operation operation : entry.operations()) {
      if (operation.callback != null) {
        operation.callback.accept(new Response.NotLeader(maybeApplied));
      }
    }
  }

  private void finishEntry() {
    if (!closed) {
      appliedCount++;
      queueFlush();
      Proposal proposal = unappliedProposals.remove();
      proposal.finishStage(Latency.ENTRY_APPLY);
      appliedListener.accept(proposal.entry);
      releaseBarriers();
    }
  }

  private void releaseBarriers() {
    while (!closed && !barriers.isEmpty() && barriers.element().entryCount() <= appliedCount) {
      barriers.remove().callback().run();
    }
  }

  private void queueFlush() {
    if (!flushQueued && proposedCount < openedCount) {
      flushQueued = true;
      group.whenBatchDue(this::flushEntries);
    }
  }

  private void flushEntries() {
    if (proposedCount + sealedProposals.size() - appliedCount < MAX_PARTIAL_ENTRIES_IN_FLIGHT) {
      sealOpenEntry();
    }
    flushQueued = false;
    while (!closed
        && !sealedProposals.isEmpty()
        && proposedCount - appliedCount < ReplicaGroup.MAX_UNAPPLIED_PROPOSALS) {
      Proposal proposal = sealedProposals.remove();
      uncommittedProposals.add(proposal);
      proposedCount++;
      proposal.finishStage(Latency.ENTRY_BATCH);
      group.propose(proposal.encoded);
    }
  }
}
