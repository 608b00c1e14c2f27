package io.epochstream.core;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;

/**
 * Executes commands on the streams of one shard. It is deterministic: the response, the effects and
 * the next state depend only on the arguments and the {@link ShardState}. Not thread-safe.
 *
 * <p>A refusal or a duplicate changes no stream and has no effect, which {@link
 * StreamState#getChangeCount} shows, so the leader need not log it. The one exception is in {@link
 * #executeNewCommand}.
 */
public final class StreamStateMachine {
  /** The end marker's reason after an attempt that was prepared with {@code close} commits. */
  public static final String REASON_COMPLETED = "completed";

  /** The end marker's reason after a close that gave none. */
  public static final String REASON_CLOSED = "closed";

  /** The end marker's reason after the stream's TTL or fixed deadline has passed. */
  public static final String REASON_EXPIRED = "expired";

  static final Response DONE = new Response.Done();

  private final ShardState shard;
  private final StreamLifecycle lifecycle;
  private final AttemptWrites attemptWrites;
  private final AttemptOutcomes attemptOutcomes;
  private final PlainWrites plainWrites;
  private final GenerationWrites generationWrites;
  private final TierWrites tierWrites;

  public StreamStateMachine(ShardState shard, StreamEffects effects) {
    this.shard = shard;
    AttemptTransitions transitions = new AttemptTransitions(shard, effects);
    lifecycle = new StreamLifecycle(shard, effects, transitions);
    attemptWrites = new AttemptWrites(shard, effects, transitions, lifecycle);
    attemptOutcomes = new AttemptOutcomes(shard, transitions, lifecycle);
    plainWrites = new PlainWrites(shard, effects, transitions, lifecycle);
    generationWrites = new GenerationWrites(shard, effects, transitions, lifecycle);
    tierWrites = new TierWrites(shard, effects);
  }

  /**
   * Executes {@code command}, which must have passed {@link RequestValidator}, on the loaded state
   * of its stream. Deadlines take effect only in {@link #runMaintenance}.
   *
   * @param nowMs the time of the command's log entry; the shard's time is used if that is later
   */
  public Response execute(Command command, StreamState stream, long nowMs) {
    shard.advanceTime(nowMs);
    if (command instanceof Command.Append append) {
      return attemptWrites.executeAppend(append, stream);
    } else if (command instanceof Command.Open open) {
      return attemptWrites.executeOpen(open, stream);
    } else if (command instanceof Command.Prepare prepare) {
      return attemptWrites.executePrepare(prepare, stream);
    } else if (command instanceof Command.Commit commit) {
      return attemptOutcomes.executeCommit(commit, stream);
    } else if (command instanceof Command.Abort abort) {
      return attemptOutcomes.executeAbort(abort, stream);
    } else if (command instanceof Command.Rollback rollback) {
      return attemptWrites.executeRollback(rollback, stream);
    } else if (command instanceof Command.PlainAppend append) {
      return plainWrites.executeAppend(append, stream);
    } else if (command instanceof Command.Create create) {
      return plainWrites.executeCreate(create, stream);
    } else if (command instanceof Command.Close close) {
      return lifecycle.executeClose(close, stream);
    } else if (command instanceof Command.Delete delete) {
      return lifecycle.executeDelete(delete, stream);
    } else if (command instanceof Command.Trim trim) {
      return lifecycle.executeTrim(trim, stream);
    } else if (command instanceof Command.Supersede supersede) {
      return generationWrites.executeSupersede(supersede, stream);
    } else if (command instanceof Command.Redirect redirect) {
      return generationWrites.executeRedirect(redirect, stream);
    } else if (command instanceof Command.Register register) {
      return generationWrites.executeRegister(register, stream);
    } else if (command instanceof StreamUpdate.TierUpdate update) {
      tierWrites.executeUpdate(update, stream);
      return DONE;
    } else if (command instanceof StreamUpdate update) {
      return generationWrites.executeUpdate(update, stream);
    }
    checkArgument(
        command instanceof Command.RenewTtl, "unknown command type %s", command.getClass());
    return lifecycle.executeRenewTtl((Command.RenewTtl) command, stream);
  }

  /**
   * Like {@link #execute}, with a check that does not apply to a {@linkplain
   * ShardState#isLegacyEntry legacy entry}, whose command an earlier release accepted. An open that
   * is fenced by its arrival time changes the stream, so that its later copies are fenced too.
   */
  public Response executeNewCommand(Command command, StreamState stream, long nowMs) {
    shard.advanceTime(nowMs);
    Response refusal = null;
    if (command instanceof Command.Open open) {
      refusal = lifecycle.checkStartAfterDelete(open.attempt(), open.startedAtMs(), stream);
      if (refusal instanceof Response.Refused refused && refused.code() == ErrorCode.FENCED) {
        lifecycle.fenceStart(stream, open.startedAtMs());
      }
    } else if (command instanceof Command.Abort abort) {
      refusal = lifecycle.checkStartAfterDelete(abort.attempt(), abort.startedAtMs(), stream);
      if (refusal instanceof Response.Refused refused && refused.code() == ErrorCode.FENCED) {
        // The arrival check ends with the skew margin and an abort stores no fence, so DONE would
        // let a delayed open succeed. Clients resend after OVERLOADED without a leader search.
        return Refusals.refuseAttempt(
            ErrorCode.OVERLOADED,
            abort.attempt(),
            "cannot be aborted within "
                + shard.getSettings().clockSkewMarginMs()
                + " ms of its stream's delete; resend the abort");
      }
    }
    return refusal != null ? refusal : execute(command, stream, nowMs);
  }

  /**
   * Stages {@code recordCount} records of {@code sizeBytes} in an attempt that {@code stream}
   * returned earlier, without a lookup by name. Returns false, and changes no stream, unless {@link
   * #execute} would stage all of them. The caller has the records, so {@link
   * StreamEffects#onRecordsStaged} is not called.
   */
  public boolean tryAppend(
      StreamState stream,
      Attempt attempt,
      long sequence,
      int recordCount,
      int sizeBytes,
      long nowMs) {
    shard.advanceTime(nowMs);
    return attemptWrites.tryStageRecords(stream, attempt, sequence, recordCount, sizeBytes);
  }

  /** See {@link StreamLifecycle#isStartFenced}. */
  boolean isStartFenced(StreamState stream, long startedAtMs) {
    return lifecycle.isStartFenced(stream, startedAtMs);
  }

  /** See {@link ShardState#hasArchivedNames}. */
  public boolean hasArchivedNames() {
    return shard.hasArchivedNames();
  }

  /** See {@link ShardState#mayLackCommits}. */
  public boolean mayLackCommits(StreamState stream) {
    return shard.mayLackCommits(stream);
  }

  /**
   * Applies the deadlines that have passed: attempt timeouts, expiry, retention after close, and
   * the folding of a tombstone. Changes the state exactly if {@link StreamState#getNextDeadlineMs}
   * has passed, and leaves that in the future. For a stream that {@linkplain
   * ShardState#mayLackCommits may lack commits}, it instead applies only that loss.
   */
  public void runMaintenance(StreamState stream, long nowMs) {
    shard.advanceTime(nowMs);
    if (shard.mayLackCommits(stream)) {
      lifecycle.applyDataLoss(stream);
    } else {
      lifecycle.runMaintenance(stream);
    }
  }
}
