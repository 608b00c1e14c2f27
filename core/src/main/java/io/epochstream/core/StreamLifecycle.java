package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import io.epochstream.core.StreamHeader.WriteMode;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import org.jspecify.annotations.Nullable;

/**
 * Moves a name through its states: absent, open, closed, ended, tombstone, and absent again.
 *
 * <p>Each state hands a fence to the next, so a zombie is refused however long it was paused:
 * epochs while the stream is open, then the closed flag, then the tombstone's start time threshold,
 * and finally the shard's purge horizon.
 *
 * <p>A generation needs no threshold, because all its attempts belong to one chain. If its workflow
 * may still write, its tombstone keeps the epochs' fences. Otherwise the tombstone refuses every
 * attempt.
 *
 * <p>Every deadline is in shard time. The wall clock can postpone a deletion, but never cause one.
 */
final class StreamLifecycle {
  /** The logged wall clock can lag, because the leader ignores offset changes of up to 10 ms. */
  private static final long WALL_CLOCK_TOLERANCE_MS = 10;

  private final ShardState shard;
  private final StreamEffects effects;
  private final AttemptTransitions transitions;

  StreamLifecycle(ShardState shard, StreamEffects effects, AttemptTransitions transitions) {
    this.shard = shard;
    this.effects = effects;
    this.transitions = transitions;
  }

  /** Returns the time at or before which a started attempt may belong to an earlier incarnation. */
  long getStartThresholdMs(StreamState stream) {
    return getStartThreshold(stream).toWallClockMs(shard.getWallClock());
  }

  /** Returns whether an unopened attempt with {@code startedAtMs} is permanently refused. */
  boolean isStartFenced(StreamState stream, long startedAtMs) {
    return startedAtMs <= getStartThresholdMs(stream)
        || stream.header.startThreshold.fencedStartsMs().contains(startedAtMs);
  }

  /** Refuses {@code startedAtMs} in this and all later incarnations of a deleted name. */
  void fenceStart(StreamState stream, long startedAtMs) {
    stream.header.startThreshold = stream.header.startThreshold.withFencedStart(startedAtMs);
    stream.markChanged();
  }

  private StartThreshold getStartThreshold(StreamState stream) {
    StartThreshold threshold = stream.header.startThreshold;
    return stream.exists() ? threshold : threshold.mergeWith(shard.getPurgeHorizon());
  }

  private long getMaxWallClockMs() {
    return shard.getTimeMs() + shard.getWallClock().getMaxOffsetMs();
  }

  /**
   * Returns the earliest shard time at which the wall clock may have reached {@code wallClockMs}.
   */
  private long toEarliestShardTimeMs(long wallClockMs) {
    return Math.max(
        0, LongMath.saturatedSubtract(wallClockMs, shard.getWallClock().getMaxOffsetMs()));
  }

  /**
   * Returns the shard time at which to check again whether the wall clock has reached {@code
   * wallClockMs}. The result is in the future unless it certainly has.
   */
  private long getRecheckTimeMs(long wallClockMs, long offsetMs) {
    return Math.min(
        LongMath.saturatedSubtract(wallClockMs, offsetMs),
        shard.getTimeMs() + WallClockEstimate.CONFIRMATION_MS);
  }

  /**
   * Returns whether the running operation is from a log entry of version 5, which must leave the
   * thresholds that later entries were checked against. Since version 6, a wall clock reading
   * precedes a shard's first operation.
   */
  private boolean isVersion5Entry() {
    return !shard.getWallClock().hasReading();
  }

  /**
   * Refuses a start time that would keep the name's tombstone, and block its reuse, far into the
   * future.
   */
  @Nullable Refused checkStartTime(AttemptId id, long startedAtMs) {
    String error = describeFutureStart(startedAtMs);
    return error == null ? null : Refusals.refuseAttempt(ErrorCode.INVALID_REQUEST, id, error);
  }

  /** Returns null unless {@code startedAtMs} is too far in the future. */
  @Nullable String describeFutureStart(long startedAtMs) {
    long maxFutureStartMs = shard.getSettings().maxFutureStartMs();
    return startedAtMs - getMaxWallClockMs() <= maxFutureStartMs
        ? null
        : "has startedAtMs %d, more than %d ms after the nodes' wall clock %d; check the clock that stamped it"
            .formatted(startedAtMs, maxFutureStartMs, getMaxWallClockMs());
  }

  /**
   * Refuses an unopened attempt whose start time is in the future, if the clock error that this
   * proves could hide a start before the name's delete.
   */
  @Nullable Refused checkStartAfterDelete(AttemptId id, long startedAtMs, StreamState stream) {
    StreamHeader header = stream.header;
    boolean wasDeleted = stream.exists() ? header.replacesTombstone : header.startThreshold.isSet();
    if (!wasDeleted || stream.isGeneration()) {
      return null;
    }
    long aheadMs = LongMath.saturatedSubtract(startedAtMs, getMaxWallClockMs());
    long deleteTimeMs = header.startThreshold.getDeleteTimeMs(shard.getWallClock());
    if (startedAtMs - deleteTimeMs > shard.getSettings().maxFutureStartMs()
        || isStartFenced(stream, startedAtMs)
        || stream.isClosed()
        || !stream.producers.get(id.producer()).getFences().isAboveFence(id.epoch())) {
      return null;
    }
    if (aheadMs - WALL_CLOCK_TOLERANCE_MS <= shard.getSettings().clockSkewMarginMs()) {
      // No attempt starts after its first command arrives, whatever its clock says.
      return getMaxWallClockMs() + WALL_CLOCK_TOLERANCE_MS > deleteTimeMs
          ? null
          : Refusals.refuseAttempt(
              ErrorCode.FENCED,
              id,
              "may belong to a deleted stream: it arrived at "
                  + getMaxWallClockMs()
                  + ", which is not after the threshold "
                  + deleteTimeMs);
    }
    return Refusals.refuseAttempt(
        ErrorCode.INVALID_REQUEST,
        id,
        "may belong to a deleted stream: startedAtMs "
            + startedAtMs
            + " is "
            + aheadMs
            + " ms after the nodes' wall clock; synchronize the clocks");
  }

  /**
   * Configures a stream that is {@link WriteMode#UNCONFIGURED}, and starts an incarnation first if
   * it is absent.
   */
  void createStream(StreamState stream, WriteMode writeMode, String contentType, Expiry expiry) {
    createStream(stream, writeMode, contentType, expiry, /* firstOffset= */ 0);
  }

  void createStream(
      StreamState stream,
      WriteMode writeMode,
      String contentType,
      Expiry requestedExpiry,
      long firstOffset) {
    StreamUpdate.Preset preset = stream.header.preset;
    Expiry expiry = preset == null ? requestedExpiry : preset.expiry();
    if (!stream.exists()) {
      startIncarnation(
          stream,
          getStartThreshold(stream),
          stream.header.startThreshold.isSet() || !stream.isUnused());
    } else if (!stream.header.matchesContentType(contentType) && !shard.precedesGenerations()) {
      // Readers have seen the content type that the abort gave, so it must not change.
      StreamHeader placeholder = stream.header;
      replaceByTombstone(stream, placeholder.startThreshold, /* keepsFences= */ true);
      startIncarnation(stream, placeholder.startThreshold, placeholder.replacesTombstone);
    }
    stream.header.firstOffset = firstOffset;
    stream.header.nextOffset = firstOffset;
    stream.header.writeMode = writeMode;
    stream.header.setContentType(contentType);
    stream.header.acceptsAnyText =
        stream.getContentKind() == ContentKind.TEXT && shard.precedesGenerations();
    stream.header.expiry = expiry;
    if (expiry.expiresAtMs() != Expiry.UNSET) {
      stream.header.fixedExpiryDeadlineMs = toEarliestShardTimeMs(expiry.expiresAtMs());
    }
    transitions.recordWrite(stream);
    effects.onCreated(stream);
  }

  private void startIncarnation(
      StreamState stream, StartThreshold threshold, boolean replacesTombstone) {
    StreamHeader absent = stream.header;
    long incarnation =
        absent.preset != null && absent.preset.incarnation() != 0
            ? absent.preset.incarnation()
            : shard.allocateIncarnation();
    StreamHeader header = absent.createSuccessor(incarnation, threshold);
    header.replacesTombstone = replacesTombstone;
    if (!shard.isLegacyEntry()) {
      header.deletedIncarnation = absent.deletedIncarnation;
    }
    header.keptProducersIncarnation = absent.keptProducersIncarnation;
    header.inheritsPlainPositions =
        absent.keptProducersIncarnation != 0
            && Feature.SCOPED_PRODUCER_POSITIONS.isEnabledAt(shard.getFeatureLevel());
    header.highestStartedAtMs = absent.highestStartedAtMs;
    header.conversationDelta = absent.conversationDelta;
    stream.header = header;
    if (header.keptProducersIncarnation == 0) {
      stream.producers.reset(incarnation, 0, 0);
    }
  }

  /** Lets an absent generation store fences, for one grace period from now. */
  void keepFencesWithoutStream(StreamState stream) {
    if (stream.header.keptProducersIncarnation == 0) {
      stream.header.keptProducersIncarnation = shard.allocateIncarnation();
      stream.producers.reset(stream.header.keptProducersIncarnation, 0, 0);
    }
    restartGracePeriod(stream);
  }

  /** Makes the row of an absent stream stay for the tombstones' grace period. */
  void restartGracePeriod(StreamState stream) {
    stream.header.retentionDeadlineMs =
        LongMath.saturatedAdd(
            shard.getTimeMs(), Math.max(1, shard.getSettings().tombstoneGraceMs()));
    stream.markChanged();
  }

  Response executeClose(Command.Close command, StreamState stream) {
    Refused refusal = Refusals.checkIncarnation(stream, command.incarnation(), shard.getTimeMs());
    if (refusal != null) {
      return refusal;
    }
    if (stream.header.seedPlan != null) {
      return Refusals.refuseSeeding(stream);
    }
    if (stream.isClosed()
        && !stream.hasEnded()
        && command.reason().equals(StreamInfo.REASON_OUTCOME_LOST)) {
      replaceCloseReason(stream, command.reason());
    } else if (!stream.isClosed()) {
      transitions.recordWrite(stream);
      String reason =
          command.reason().isEmpty() ? StreamStateMachine.REASON_CLOSED : command.reason();
      closeStream(
          stream,
          new StreamHeader.Closure(
              reason,
              shard.getTimeMs(),
              null,
              Feature.REQUESTED_CLOSES.isEnabledAt(shard.getFeatureLevel())),
          null);
    }
    return new Response.Described(stream.getInfo(shard.getTimeMs()));
  }

  /** A stream that is about to lose an attempt must not end as if it were whole. */
  private static void replaceCloseReason(StreamState stream, String reason) {
    StreamHeader.Closure closure = requireNonNull(stream.header.closure);
    if (!closure.reason().equals(reason)
        && !closure.isCausedBy(StreamInfo.REASON_SUPERSEDED)
        && !closure.reason().equals(StreamInfo.REASON_DATA_LOST)) {
      stream.header.closure =
          new StreamHeader.Closure(
              reason, closure.closedAtMs(), closure.plainProducer(), closure.isRequested());
      stream.markChanged();
    }
  }

  /** Closes an open stream, which keeps its recent outcomes after its producer rows are dropped. */
  void closeStream(StreamState stream, String reason, @Nullable PlainProducer plainProducer) {
    closeStream(stream, reason, plainProducer, null);
  }

  /** A legacy entry keeps {@code legacyOutcomes} instead, if that is not null. */
  void closeStream(
      StreamState stream,
      String reason,
      @Nullable PlainProducer plainProducer,
      @Nullable ImmutableList<AttemptDecision> legacyOutcomes) {
    closeStream(
        stream,
        new StreamHeader.Closure(
            reason, shard.getTimeMs(), plainProducer, /* isRequested= */ false),
        legacyOutcomes);
  }

  private void closeStream(
      StreamState stream,
      StreamHeader.Closure closure,
      @Nullable ImmutableList<AttemptDecision> legacyOutcomes) {
    // The close's own withdrawals must not displace the commits that clients may still repeat.
    ImmutableList<AttemptDecision> recentOutcomes =
        legacyOutcomes != null && shard.isLegacyEntry()
            ? legacyOutcomes
            : AttemptTransitions.listRecentOutcomes(stream);
    transitions.withdrawAttempts(stream, attempt -> !attempt.isPrepared());
    stream.header.closure = closure;
    stream.header.finalOutcomes = recentOutcomes;
    stream.header.seedPlan = null;
    endIfDecided(stream);
  }

  /** Places the end marker if the stream is closed and its last attempt has just been decided. */
  void endIfDecided(StreamState stream) {
    StreamHeader header = stream.header;
    StreamHeader.Closure closure = header.closure;
    if (closure == null || header.undecidedAttemptCount > 0) {
      return;
    }
    long retentionMs = shard.getSettings().retentionAfterCloseMs();
    // A redirect has no records, and serves its workflow for as long as that runs.
    if (retentionMs != Expiry.UNSET && !stream.isRedirected()) {
      header.retentionDeadlineMs = LongMath.saturatedAdd(shard.getTimeMs(), retentionMs);
    }
    if (shard.isLegacyEntry()) {
      // The release that wrote the entry dropped the producers.
      header.hasLegacyOutcomes = false;
    }
    if (!header.hasLegacyOutcomes && !stream.keepsFences() && !keepsFencesForFork(stream)) {
      stream.producers.reset(0, 0, 0);
    }
    effects.onEnded(stream, header.nextOffset, closure.reason());
  }

  /**
   * A later supersede redirects the opens of all producers but the owner, unless these fence them.
   */
  private boolean keepsFencesForFork(StreamState stream) {
    return (stream.isGeneration() || stream.getNext() != null)
        && stream.header.writeMode == WriteMode.ATTEMPTS
        && stream.getProducerRowCount() > 0
        && Feature.ENDED_GENERATION_FENCES.isEnabledAt(shard.getFeatureLevel());
  }

  Response executeDelete(Command.Delete command, StreamState stream) {
    Refused refusal = Refusals.checkIncarnation(stream, command.incarnation(), shard.getTimeMs());
    if (refusal != null) {
      return refusal;
    }
    deleteStream(stream);
    return StreamStateMachine.DONE;
  }

  void deleteStream(StreamState stream) {
    transitions.withdrawAttempts(stream, attempt -> true);
    StreamHeader deleted = stream.header;
    if (!StreamNames.isPlain(stream.getName())) {
      boolean keepsFences = stream.keepsFences();
      // A create can revive a closed generation, whose earlier attempts must then stay fenced.
      StartThreshold accepted =
          StartThreshold.ofStartTime(keepsFences ? 0 : deleted.highestStartedAtMs);
      boolean isForFork = !keepsFences && keepsFencesForFork(stream);
      replaceByTombstone(
          stream, deleted.startThreshold.mergeWith(accepted), keepsFences || isForFork);
      stream.header.keepsFencesForFork = isForFork;
      restartGracePeriod(stream);
      return;
    }
    StartThreshold threshold = deleted.startThreshold.mergeWith(computeDeleteThreshold(deleted));
    replaceByTombstone(stream, threshold, /* keepsFences= */ false);
    // A plain name is reused by unrelated chains.
    stream.header.lineage = Lineage.NONE;
    stream.header.retentionDeadlineMs =
        LongMath.saturatedAdd(
            toEarliestShardTimeMs(threshold.toWallClockMs(shard.getWallClock())),
            shard.getSettings().tombstoneGraceMs());
  }

  private void replaceByTombstone(
      StreamState stream, StartThreshold threshold, boolean keepsFences) {
    StreamHeader deleted = stream.header;
    long producersIncarnation = stream.getProducersIncarnation();
    stream.header = deleted.createSuccessor(0, threshold);
    stream.header.deletedIncarnation = deleted.visibleIncarnation;
    if (keepsFences) {
      stream.header.keptProducersIncarnation = producersIncarnation;
      stream.header.highestStartedAtMs = deleted.highestStartedAtMs;
    }
    stream.markChanged();
    effects.onDeleted(stream, deleted.incarnation);
    if (!keepsFences) {
      dropProducers(stream, deleted);
    }
  }

  private void dropProducers(StreamState stream, StreamHeader previous) {
    if (previous.keptProducersIncarnation != 0) {
      effects.onKeptProducersDropped(stream, previous.keptProducersIncarnation);
    }
    stream.producers.reset(0, 0, 0);
  }

  /**
   * Removes an empty plain stream, and restores the tombstone that it had replaced. Its incarnation
   * lives on in a generation.
   */
  void vacateStream(StreamState stream) {
    StreamHeader vacated = stream.header;
    stream.header =
        new StreamHeader(
            0, vacated.replacesTombstone ? vacated.startThreshold : StartThreshold.NONE);
    stream.producers.reset(0, 0, 0);
    stream.markChanged();
    if (vacated.replacesTombstone) {
      stream.header.deletedIncarnation = vacated.deletedIncarnation;
      restartGracePeriod(stream);
    }
    effects.onVacated(stream);
  }

  private StartThreshold computeDeleteThreshold(StreamHeader deleted) {
    long marginMs = shard.getSettings().clockSkewMarginMs();
    if (isVersion5Entry()) {
      long closedAtMs = deleted.closure == null ? shard.getTimeMs() : deleted.closure.closedAtMs();
      return StartThreshold.ofStartTime(
          Math.max(deleted.highestStartedAtMs, LongMath.saturatedAdd(closedAtMs, marginMs)));
    }
    return new StartThreshold(
        deleted.highestStartedAtMs,
        LongMath.saturatedAdd(getMaxWallClockMs(), marginMs),
        LongMath.saturatedAdd(shard.getTimeMs(), marginMs));
  }

  Response executeTrim(Command.Trim command, StreamState stream) {
    Refused refusal = Refusals.checkIncarnation(stream, command.incarnation(), shard.getTimeMs());
    if (refusal != null) {
      return refusal;
    }
    // A conversation's tail is in its last generation, so the leader has checked the offset.
    if (command.offset() > stream.getNextOffset()
        && !StreamNames.isConversation(stream.getName())) {
      return Refusals.refuseStream(
          ErrorCode.INVALID_REQUEST,
          stream,
          "cannot be trimmed to offset "
              + command.offset()
              + ", beyond its tail "
              + stream.getNextOffset());
    }
    long fromOffset = stream.getFirstOffset();
    if (command.offset() > fromOffset) {
      stream.header.firstOffset = command.offset();
      stream.markChanged();
      effects.onTrimmed(stream, fromOffset, command.offset());
    }
    return new Response.Described(stream.getInfo(shard.getTimeMs()));
  }

  Response executeRenewTtl(Command.RenewTtl command, StreamState stream) {
    if (!stream.exists()) {
      return Refusals.refuseNotFound(stream);
    }
    if (!stream.hasTtl()) {
      return StreamStateMachine.DONE;
    }
    long nowMs = shard.getTimeMs();
    TailLeases leases = stream.header.tailLeases;
    if (command.readerId() == Command.RenewTtl.NO_READER) {
      if (stream.ttlRenewedAtMs < nowMs) {
        stream.ttlRenewedAtMs = nowMs;
        stream.markChanged();
      }
    } else if (command.leaseMs() > 0) {
      stream.header.tailLeases =
          leases.withLease(command.readerId(), nowMs + command.leaseMs(), nowMs);
      stream.markChanged();
    } else if (leases.findEndMs(command.readerId()) != 0) {
      long readUntilMs = Math.min(nowMs, leases.findEndMs(command.readerId()));
      stream.ttlRenewedAtMs = Math.max(stream.ttlRenewedAtMs, readUntilMs);
      stream.header.tailLeases = leases.withoutLease(command.readerId());
      stream.markChanged();
    }
    return StreamStateMachine.DONE;
  }

  /**
   * Closes a stream that {@linkplain ShardState#mayLackCommits may lack commits}, so that no record
   * follows the gap. A stream that was closed already keeps its reason: no attempt could prepare
   * since then, so the outcomes of its prepared attempts complete it.
   */
  void applyDataLoss(StreamState stream) {
    StreamHeader.Closure closure = stream.header.closure;
    if (closure != null && closure.closedAtMs() >= shard.getDataLoss().unprovenTimeMs()) {
      // The close may never have committed.
      replaceCloseReason(stream, StreamInfo.REASON_DATA_LOST);
    }
    stream.markChanged();
    SeedPlan plan = stream.header.seedPlan;
    if (plan != null) {
      // The rest of the copy precedes the gap, and a later fork must find it.
      stream.header.seedPlan = plan.withGap(shard.getDataLoss().getContinuation(stream.getName()));
    } else if (!stream.isClosed() && !StreamNames.isConversation(stream.getName())) {
      // A conversation has no end, so its new incarnation tells its readers.
      closeAfterDataLoss(stream);
    }
    if (!stream.hasEnded() || shard.hasUnprovenWrite(stream)) {
      // The lost history may have other records at the offsets of prepared or unproven records.
      stream.header.visibleIncarnation = shard.allocateIncarnation();
    }
  }

  /**
   * Closes an open stream with {@code data-lost}, and names its continuation if it may need one.
   */
  void closeAfterDataLoss(StreamState stream) {
    if (stream.header.writeMode != WriteMode.PLAIN || stream.getNextOffset() == 0) {
      closeWithContinuation(stream, shard.getDataLoss().getContinuation(stream.getName()));
    } else {
      closeStream(stream, StreamInfo.REASON_DATA_LOST, null);
    }
  }

  void closeWithContinuation(StreamState stream, String continuation) {
    stream.header.lineage = stream.header.lineage.withNext(continuation);
    closeStream(stream, StreamInfo.REASON_DATA_LOST, null);
  }

  /** Takes every step that is due, so that the next deadline is in the future. */
  void runMaintenance(StreamState stream) {
    long nowMs = shard.getTimeMs();
    while (stream.getNextDeadlineMs() <= nowMs) {
      stream.markChanged();
      if (!stream.exists()) {
        purgeTombstone(stream);
      } else if (isFixedExpiryPremature(stream.header)) {
        stream.header.fixedExpiryDeadlineMs = getExpiryRecheckTimeMs(stream.header);
      } else if (stream.hasEnded()) {
        deleteStream(stream);
      } else if (stream.getExpiryDeadlineMs() <= nowMs) {
        closeStream(stream, StreamStateMachine.REASON_EXPIRED, null, ImmutableList.of());
      } else {
        withdrawTimedOutAttempts(stream, nowMs);
      }
    }
  }

  private boolean isFixedExpiryPremature(StreamHeader header) {
    return header.fixedExpiryDeadlineMs <= shard.getTimeMs()
        && getExpiryRecheckTimeMs(header) > shard.getTimeMs();
  }

  private long getExpiryRecheckTimeMs(StreamHeader header) {
    return getRecheckTimeMs(
        header.expiry.expiresAtMs(),
        shard.getWallClock().getExpiryOffsetMs(shard.getSettings().maxClockErrorMs()));
  }

  /**
   * Folds the tombstone into the purge horizon, or postpones that if it would fence other names.
   */
  private void purgeTombstone(StreamState stream) {
    StreamHeader tombstone = stream.header;
    StartThreshold threshold = tombstone.startThreshold;
    if (tombstone.highestStartedAtMs != 0) {
      // The epochs' fences are about to be dropped.
      threshold = threshold.mergeWith(StartThreshold.ofStartTime(tombstone.highestStartedAtMs));
    }
    if (!isVersion5Entry() && threshold.isSet()) {
      // deleteWallClockMs is in the future if an unconfirmed clock was ahead at the delete.
      long horizonMs =
          shard.isLegacyEntry()
              ? threshold.getLatestStartMs()
              : Math.max(threshold.getLatestStartMs(), threshold.deleteWallClockMs());
      long recheckTimeMs =
          getRecheckTimeMs(
              LongMath.saturatedAdd(horizonMs, shard.getSettings().tombstoneGraceMs()),
              shard.getWallClock().getMinOffsetMs());
      if (recheckTimeMs > shard.getTimeMs()) {
        stream.header.retentionDeadlineMs = recheckTimeMs;
        return;
      }
      threshold = threshold.toPurgeHorizon(shard.getWallClock());
    }
    shard.raisePurgeHorizon(threshold);
    shard.raisePurgedIncarnation(stream.header.deletedIncarnation);
    stream.header = new StreamHeader(0, StartThreshold.NONE);
    dropProducers(stream, tombstone);
  }

  private void withdrawTimedOutAttempts(StreamState stream, long nowMs) {
    transitions.withdrawAttempts(
        stream, attempt -> !attempt.isPrepared() && attempt.deadlineMs <= nowMs);
    stream.header.attemptDeadlineMs =
        stream.listAttempts().stream()
            .filter(attempt -> !attempt.isPrepared())
            .mapToLong(attempt -> attempt.deadlineMs)
            .min()
            .orElse(StreamState.NO_DEADLINE);
  }
}
