package io.epochstream.shard.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.protocol.Feature;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.HashOrderedStreams;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.state.ShardEntry;
import io.epochstream.shard.state.StreamOperation;
import io.epochstream.shard.tier.ObjectPacker;
import io.epochstream.shard.tier.ObjectTier;
import io.epochstream.shard.tier.PackedName;
import io.epochstream.shard.tier.Sweep;
import io.epochstream.shard.tier.TierSettings;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Sweep}s of one term of leadership. It is the only writer of extents, and proposes
 * one only after its object is durable. See journal/tiering.md for the safety argument.
 */
final class Offloader {
  private static final Logger LOG = LoggerFactory.getLogger(Offloader.class);

  /** The interval of a leader that offloads nothing, but has archived names with deadlines. */
  private static final long PASSIVE_SWEEP_INTERVAL_MS = 600_000;

  private static final long MAX_RETRY_DELAY_MS = 10_000;
  private static final long WARNING_INTERVAL_MS = 60_000;

  /** Bounds the rows for which the entries of clients wait on each replica. */
  private static final int STREAMS_PER_PROPOSAL = 32;

  private static final int CONCURRENT_RECALLS = 8;

  /**
   * One sweep recalls the archived names of obsolete objects, and the next copies their records.
   */
  private static final int SWEEPS_PER_ERASURE = 2;

  private final AppliedState state;
  private final ShardContext context;
  private final Leader leader;
  private final Proposer proposer;
  private final NameRecaller recaller;
  private final BlockingExecutor readExecutor;

  /**
   * The hashes of the stream operations proposed since the current object's first read, or null.
   */
  private @Nullable LongSet changedHashes;

  /**
   * Null until the term's first sweep has found them. That sweep changes no name, so that it keeps
   * the recalls of an earlier term's interrupted erasure.
   */
  private @Nullable ImmutableSet<ObjectId> obsoleteObjects;

  /** The number of coming sweeps that start without a pause. */
  private int immediateSweepCount;

  /** The store has all extents once it has the entry at this index. */
  private long requiredIndex;

  /** The number of stream rows that the last finished sweep has read. */
  private long rowCount;

  private long nextSweepMs;
  private long nextPassiveSweepMs;
  private long nextErasureMs;
  private long nextWarningMs;

  /** A base must be later than this shard time before any object so far can be collected. */
  private long latestDeadlineMs;

  private boolean sweeping;
  private boolean holdsSlot;
  private boolean closed;

  Offloader(
      AppliedState state,
      Leader leader,
      Proposer proposer,
      NameRecaller recaller,
      BlockingExecutor readExecutor) {
    this.state = state;
    this.leader = leader;
    this.proposer = proposer;
    this.recaller = recaller;
    this.readExecutor = readExecutor;
    context = state.context;
    requiredIndex = state.writer.getAppliedIndex();
  }

  /**
   * Must see each proposed {@link StreamOperation}. Any other operation needs an undecided attempt,
   * which keeps its name from being archived.
   */
  void recordChange(long hash) {
    if (changedHashes != null) {
      changedHashes.add(hash);
    }
  }

  void close() {
    closed = true;
    releaseSlot();
  }

  /** Must not be called once the leader has proposed a split. */
  void runTick() {
    ObjectTier tier = context.objectTier;
    long nowMs = state.clock.getTimeMs();
    if (tier == null
        || sweeping
        || nowMs < nextSweepMs
        || !state.writer.hasWritten(requiredIndex)) {
      return;
    }
    TierSettings settings =
        Feature.TIERING.isEnabledAt(state.shard.getFeatureLevel())
            ? tier.findOffloadSettings()
            : null;
    if (settings != null && latestDeadlineMs == 0) {
      // An earlier leader may have started an upload just before this term.
      latestDeadlineMs = nowMs + settings.uploadWindowMs();
    } else if (state.shard.getTimeMs() <= latestDeadlineMs
        && nowMs > latestDeadlineMs
        && latestDeadlineMs != 0) {
      proposer.addWallClockEntry(ShardEntry.NO_WALL_CLOCK);
    }
    if (settings != null || (state.shard.hasArchivedNames() && nowMs >= nextPassiveSweepMs)) {
      sweeping = true;
      new SweepRun(tier, settings, nowMs).startObject();
    }
  }

  private void releaseSlot() {
    if (holdsSlot) {
      holdsSlot = false;
      context.packSlots.releaseSlot(() -> {});
    }
  }

  /** Takes one sweep through its objects. Each step is dropped once the leader does not serve. */
  private final class SweepRun {
    private final ObjectTier tier;
    private final @Nullable TierSettings settings;
    private final Sweep sweep;

    SweepRun(ObjectTier tier, @Nullable TierSettings settings, long nowMs) {
      this.tier = tier;
      this.settings = settings;
      sweep =
          new Sweep(
              context.store,
              state.route,
              nowMs,
              state.shard.getCommitTimeMs() + nowMs - state.shard.getTimeMs(),
              // The second interval covers the duration of this sweep and the next.
              nowMs + 2 * getIntervalMs(),
              obsoleteObjects == null ? null : settings,
              settings == null || obsoleteObjects == null ? Set.of() : obsoleteObjects,
              recaller.pollRequestedNames()::contains);
    }

    void startObject() {
      context.packSlots.queueRead(
          () -> {
            if (!closed) {
              context.packSlots.acquireSlot();
              holdsSlot = true;
              changedHashes = new LongOpenHashSet();
              // A change is then in the store, in the unwritten streams, or in changedHashes.
              proposer.awaitBarrier(() -> readNames(state.writer.snapshotUnwrittenStreams()));
            }
          });
    }

    private void readNames(HashOrderedStreams.Snapshot unwritten) {
      readExecutor.submit(
          sweep::runStep,
          hasMoreSteps -> {
            if (hasMoreSteps) {
              readNames(unwritten);
            } else {
              uploadObject(unwritten);
            }
          });
    }

    private void uploadObject(HashOrderedStreams.Snapshot unwritten) {
      ObjectPacker packer = sweep.pollObject(tier);
      if (packer == null) {
        finishObject();
        return;
      }
      long deadlineMs = state.clock.getTimeMs() + requireNonNull(settings).uploadWindowMs();
      latestDeadlineMs = deadlineMs;
      long nonce = Integer.toUnsignedLong(context.loop.getRandom().nextInt());
      tier.submit(
          () -> packer.uploadObject(state.route.id(), deadlineMs, nonce),
          names -> {
            context.counters.addCount(ShardCounters.Counter.OBJECT_UPLOADS, 1);
            if (!closed) {
              LongSet hashes =
                  new LongOpenHashSet(names.stream().mapToLong(PackedName::hash).toArray());
              unwritten
                  .selectStreams(hashes::contains)
                  .forEach(stream -> recordChange(stream.getHash()));
              proposeNames(names, 0, deadlineMs);
            }
          },
          failure -> abandonSweep(String.valueOf(failure.getMessage())));
    }

    private void proposeNames(List<PackedName> names, int fromIndex, long deadlineMs) {
      if (fromIndex == names.size()) {
        sweep.recordCommitted(names);
        finishObject();
        return;
      }
      Set<String> streams = new LinkedHashSet<>();
      int toIndex = fromIndex;
      for (; toIndex < names.size() && streams.size() < STREAMS_PER_PROPOSAL; toIndex++) {
        names.get(toIndex).offloads().forEach(update -> streams.add(update.stream()));
        names.get(toIndex).archives().forEach(update -> streams.add(update.stream()));
      }
      int nextIndex = toIndex;
      leader.whenLoaded(
          List.copyOf(streams),
          unused -> {
            if (proposer.getOperationTimeMs() > deadlineMs) {
              abandonSweep(
                  "an object took longer than its %d ms"
                      .formatted(requireNonNull(settings).uploadWindowMs()));
              return;
            }
            leader.proposeUpdates(
                names.subList(fromIndex, nextIndex).stream()
                    .flatMap(name -> selectUpdates(name).stream())
                    .toList());
            proposer.awaitBarrier(
                () -> {
                  requiredIndex = state.writer.getAppliedIndex();
                  proposeNames(names, nextIndex, deadlineMs);
                });
          });
    }

    /** A name that has changed since it was read, or that a request is using, keeps its rows. */
    private List<StreamUpdate> selectUpdates(PackedName name) {
      boolean archives =
          !name.archives().isEmpty()
              && !requireNonNull(changedHashes).contains(name.hash())
              && name.archives().stream()
                  .allMatch(
                      update ->
                          requireNonNull(state.cache.findStream(update.stream())).leaderPinCount
                              == 0);
      context.counters.addCount(ShardCounters.Counter.ARCHIVED_NAMES, archives ? 1 : 0);
      return List.copyOf(archives ? name.archives() : name.offloads());
    }

    private void finishObject() {
      changedHashes = null;
      releaseSlot();
      recallNames(sweep.pollDueNames());
    }

    /** A name whose rows are unreadable stays archived until a later sweep. */
    private void recallNames(List<String> names) {
      if (names.isEmpty()) {
        continueSweep();
        return;
      }
      List<String> batch = names.subList(0, Math.min(names.size(), CONCURRENT_RECALLS));
      Set<String> pending = new HashSet<>(batch);
      for (String name : batch) {
        recaller.recallName(
            name,
            refusal -> {
              if (pending.remove(name) && pending.isEmpty()) {
                proposer.awaitBarrier(
                    () -> {
                      requiredIndex = state.writer.getAppliedIndex();
                      recallNames(names.subList(batch.size(), names.size()));
                    });
              }
            });
      }
    }

    private void continueSweep() {
      if (!sweep.isFinished()) {
        startObject();
        return;
      }
      long nowMs = state.clock.getTimeMs();
      rowCount = sweep.getRowCount();
      if (settings != null && nowMs >= nextErasureMs) {
        startErasure(settings, nowMs);
      }
      boolean isImmediate = immediateSweepCount > 0;
      immediateSweepCount -= isImmediate ? 1 : 0;
      endSweep(isImmediate ? 0 : getIntervalMs());
    }

    /**
     * A new term starts with the objects that are an erasure step old. So short terms neither
     * postpone an erasure, nor rewrite the same records each time.
     */
    private void startErasure(TierSettings tierSettings, long nowMs) {
      boolean isFirstSweep = obsoleteObjects == null;
      long maxDeadlineMs =
          isFirstSweep
              ? nowMs + tierSettings.uploadWindowMs() - tierSettings.erasureStepMs()
              : Long.MAX_VALUE;
      obsoleteObjects =
          sweep.listObsoleteObjects().stream()
              .filter(object -> object.deadlineMs() <= maxDeadlineMs)
              .collect(ImmutableSet.toImmutableSet());
      if (obsoleteObjects.isEmpty()) {
        immediateSweepCount = isFirstSweep ? 1 : 0;
      } else {
        immediateSweepCount = SWEEPS_PER_ERASURE;
        nextErasureMs = nowMs + tierSettings.erasureStepMs();
      }
    }

    private long getIntervalMs() {
      return settings == null ? PASSIVE_SWEEP_INTERVAL_MS : settings.getSweepIntervalMs(rowCount);
    }

    private void abandonSweep(String reason) {
      context.counters.addCount(ShardCounters.Counter.OBJECT_UPLOAD_FAILURES, 1);
      if (!closed && state.clock.getTimeMs() >= nextWarningMs) {
        nextWarningMs = state.clock.getTimeMs() + WARNING_INTERVAL_MS;
        LOG.warn("Shard {} keeps its old records for now: {}", state.route.id(), reason);
      }
      changedHashes = null;
      releaseSlot();
      endSweep(Math.min(MAX_RETRY_DELAY_MS, getIntervalMs()));
    }

    private void endSweep(long pauseMs) {
      sweeping = false;
      // The settings of a restarted node appear after a moment, and must not wait for a passive
      // pause.
      nextPassiveSweepMs = state.clock.getTimeMs() + pauseMs;
      nextSweepMs = settings == null ? 0 : nextPassiveSweepMs;
    }
  }
}
