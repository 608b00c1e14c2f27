package io.epochstream.shard.leader;

import io.epochstream.core.StreamUpdate;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.shard.overload.AdmissionQueue;
import io.epochstream.shard.overload.AttemptCredits;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.DeleteBudget;
import io.epochstream.shard.state.PendingRequests;
import io.epochstream.shard.state.ShardContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses work that a leader or its followers have no time, memory or disk for. New attempts are
 * refused first, then records. Requests that finish work, and so free resources, are refused last.
 */
public final class Admission {
  /**
   * The budget for one leader's requests in progress. It keeps one stalled shard from taking the
   * node's whole budget.
   */
  private static final long LEADER_BUDGET_BYTES = 48L << 20;

  /** A large node gives a leader more, so that a saturated shard can queue through a collection. */
  private static final int LEADER_BUDGETS_PER_NODE = 8;

  /**
   * The requests of one leader that the node's budget does not limit. Without it, a small or nearly
   * used budget would leave a few requests per commit round, whose duration does not shrink.
   */
  private static final long MIN_WINDOW_BYTES = 32 << 10;

  /**
   * Records that arrive this late get a further {@link #MIN_WINDOW_BYTES} of the reserve. A held
   * request defers its successors, so their backlog would otherwise drain by one per round trip.
   */
  private static final long OVERDUE_NANOS = 1_000_000_000;

  private static final int OPEN_LIMIT_PERCENT = 60;
  private static final int RECORD_LIMIT_PERCENT = 80;
  private static final int OTHER_LIMIT_PERCENT = 150;

  /** Longer than a round trip between continents and an fsync. */
  private static final long CONGESTED_DELAY_NANOS = 300_000_000;

  private final AppliedState state;
  private final ShardContext context;
  private final ReplicaGroup group;
  private final AttemptCredits credits;
  private final long leaderBudgetBytes;
  private long admittedCount;

  // The requests that were admitted by markNanos. Their age is the leader's queueing delay.
  private long markedCount;
  private long markNanos;

  Admission(AppliedState state, ReplicaGroup group) {
    this.state = state;
    context = state.context;
    this.group = group;
    leaderBudgetBytes =
        Math.max(
            LEADER_BUDGET_BYTES, context.settings.memoryBudgetBytes() / LEADER_BUDGETS_PER_NODE);
    markNanos = context.loop.nanoTime();
    credits = new AttemptCredits(markNanos);
  }

  /** Returns what a node reports to the leaders of the shards that it follows. */
  public static Pressure getNodePressure(ShardContext context) {
    if (context.isDiskFull()) {
      return Pressure.DISK_FULL;
    }
    return context.cpuPressure.isOverloaded(context.loop.nanoTime())
            || checkNodeMemory(context, /* exemptBytes= */ 0, OPEN_LIMIT_PERCENT) != null
        ? Pressure.BUSY
        : Pressure.NONE;
  }

  /**
   * Returns null if {@code request} may proceed.
   *
   * @param ageNanos how long it had waited before its arrival
   * @param leaderBytes the size of the leader's requests in progress
   * @param requestCount their number
   */
  Response.@Nullable Refused checkRequest(
      Request request, long ageNanos, long leaderBytes, int requestCount) {
    boolean startsWork = AdmissionQueue.startsWork(request);
    boolean isOverdue = !startsWork && ageNanos >= OVERDUE_NANOS;
    Response.Refused refusal =
        checkSpace(request, startsWork, isOverdue, leaderBytes, requestCount);
    if (refusal != null) {
      return refusal;
    }
    if (!context.deleteBudget.tryAdmit(request)) {
      return DeleteBudget.REFUSAL;
    }
    if (startsWork) {
      long nowNanos = context.loop.nanoTime();
      if (!credits.tryAcquireCredit(isCongested(requestCount, nowNanos), nowNanos)) {
        return AttemptCredits.REFUSAL;
      }
    } else if (request instanceof Command.Commit || request instanceof Command.Abort) {
      credits.onAttemptFinished();
    }
    admittedCount++;
    return null;
  }

  /** Returns the callback for the admitted {@code request}. A create finishes with its response. */
  Consumer<Response> trackCompletion(Request request, Consumer<Response> callback) {
    return request instanceof Command.Create && AdmissionQueue.startsWork(request)
        ? callback.andThen(response -> credits.onAttemptFinished())
        : callback;
  }

  private boolean isCongested(int requestCount, long nowNanos) {
    if (admittedCount - requestCount >= markedCount) {
      markedCount = admittedCount;
      markNanos = nowNanos;
    }
    return context.cpuPressure.isOverloaded(nowNanos)
        || nowNanos - markNanos > CONGESTED_DELAY_NANOS
        || group.getFollowerPressure() == Pressure.BUSY;
  }

  private Response.@Nullable Refused checkSpace(
      Request request, boolean startsWork, boolean isOverdue, long leaderBytes, int requestCount) {
    RecordBatch records = findRecords(request);

    if (!startsWork && (records == null || records.getRecordCount() == 0)) {
      // Only the count applies, so that no amount of payload can lock out an outcome.
      return checkLimit(
          (long) requestCount * PendingRequests.REQUEST_OVERHEAD_BYTES,
          LEADER_BUDGET_BYTES,
          OTHER_LIMIT_PERCENT);
    }
    if (context.isDiskExhausted() || group.getFollowerPressure() == Pressure.DISK_FULL) {
      return new Response.Refused(
          ErrorCode.STORAGE_FULL,
          "too few replicas of the shard have free disk space; 'epochstream cluster status' names the full nodes");
    }
    int percent = startsWork ? OPEN_LIMIT_PERCENT : RECORD_LIMIT_PERCENT;
    Response.Refused refusal = checkLimit(leaderBytes, leaderBudgetBytes, percent);
    if (refusal != null) {
      return refusal;
    }
    refusal = checkNodeMemory(context, Math.min(leaderBytes, MIN_WINDOW_BYTES), percent);
    return refusal == null || fitsReserve(request, leaderBytes - (isOverdue ? MIN_WINDOW_BYTES : 0))
        ? null
        : refusal;
  }

  /**
   * The node's followers may fill its whole budget, and so would starve its leaders for as long as
   * the leaders on other nodes stay busy.
   */
  private boolean fitsReserve(Request request, long leaderBytes) {
    return leaderBytes + state.writer.getUnwrittenBytes() + PendingRequests.estimateBytes(request)
        <= Math.max(MIN_WINDOW_BYTES, context.getLeaderReserveBytes());
  }

  private static Response.@Nullable Refused checkNodeMemory(
      ShardContext context, long exemptBytes, int percent) {
    return checkLimit(
        context.getPendingBytes() - exemptBytes, context.settings.memoryBudgetBytes(), percent);
  }

  private static Response.@Nullable Refused checkLimit(long bytes, long budgetBytes, int percent) {
    long limitBytes = budgetBytes / 100 * percent;
    return bytes <= limitBytes
        ? null
        : new Response.Refused(
            ErrorCode.OVERLOADED,
            "the leader has "
                + bytes
                + " bytes of pending work; the limit for this request is "
                + limitBytes);
  }

  private static @Nullable RecordBatch findRecords(@Nullable Request request) {
    if (request instanceof Command.Append append) {
      return append.records();
    }
    if (request instanceof Command.PlainAppend append) {
      return append.records();
    }
    if (request instanceof StreamUpdate.CopyCommit copy) {
      return copy.records();
    }
    return request instanceof Command.Create create ? create.records() : null;
  }
}
