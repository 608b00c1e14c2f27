package io.epochstream.shard.leader;

import io.epochstream.protocol.wire.LogLabels;
import io.epochstream.runtime.DelayLog;
import io.epochstream.shard.state.PendingRequests;
import io.epochstream.shard.state.PendingRequests.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Logs what a leader's late entries and requests are waiting for. It samples them on each tick, so
 * that no request needs a timestamp.
 */
final class LeaderDelayMonitor {
  private final int shardId;
  private final Proposer proposer;
  private final PendingRequests pendingRequests;
  private final DelayLog delayLog = new DelayLog();
  private long sampledEntryCount;
  private long entrySampleNanos;
  private @Nullable Reply sampledReply;
  private long replySampleNanos;

  LeaderDelayMonitor(int shardId, Proposer proposer, PendingRequests pendingRequests) {
    this.shardId = shardId;
    this.proposer = proposer;
    this.pendingRequests = pendingRequests;
  }

  /** {@code serving} is false until the earlier terms are applied, and during a split. */
  void runTick(long nowNanos, boolean serving) {
    if (proposer.hasApplied(sampledEntryCount)) {
      sampledEntryCount = proposer.getOpenedCount();
      entrySampleNanos = nowNanos;
    }
    delayLog.reportWait(
        nowNanos,
        nowNanos - entrySampleNanos,
        () -> "A log entry of shard " + shardId,
        proposer::describeWait);

    Reply oldest = pendingRequests.findOldestReply();
    if (oldest != sampledReply) {
      sampledReply = oldest;
      replySampleNanos = nowNanos;
    } else if (oldest != null) {
      delayLog.reportWait(
          nowNanos,
          nowNanos - replySampleNanos,
          () -> LogLabels.describeRequest(oldest.getRequest()) + " in shard " + shardId,
          () -> serving ? oldest.describeWait() : "earlier terms or a split to be applied");
    }
  }
}
