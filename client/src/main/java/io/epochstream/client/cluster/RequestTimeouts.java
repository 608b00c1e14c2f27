package io.epochstream.client.cluster;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.DelayLog;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Finds a channel's late requests on each tick. A late request is logged and starts a search for
 * its leader, and it fails at its deadline.
 */
final class RequestTimeouts {
  // Many late pipelines are checked over several ticks, so that the checks do not add much to an
  // overload.
  private static final int MIN_CHECKS_PER_TICK = 128;
  private static final int MAX_TICKS_PER_PASS = 10;

  private final EventLoop loop;
  private final Topology topology;
  private final RelaySelector relays;
  private final DelayLog delayLog = new DelayLog();

  /** The pipelines that the current pass of {@link #checkPipelines} has yet to visit. */
  private final ArrayDeque<RequestPipeline> uncheckedPipelines = new ArrayDeque<>(0);

  private int checksPerTick;

  RequestTimeouts(EventLoop loop, Topology topology, RelaySelector relays) {
    this.loop = loop;
    this.topology = topology;
    this.relays = relays;
  }

  /**
   * Applies the timeouts to {@code pipelines}, which must be in creation order, and returns whether
   * any request is late.
   */
  boolean checkPipelines(Collection<RequestPipeline> pipelines, long nowNanos) {
    int lateCount = 0;
    if (uncheckedPipelines.isEmpty()) {
      collectOldPipelines(pipelines, nowNanos);
      checksPerTick = Math.max(MIN_CHECKS_PER_TICK, pipelines.size() / MAX_TICKS_PER_PASS + 1);
    }
    while (lateCount < checksPerTick && !uncheckedPipelines.isEmpty()) {
      lateCount += checkPipeline(uncheckedPipelines.remove(), nowNanos) ? 1 : 0;
    }
    return lateCount > 0;
  }

  /** Discards the pipelines that the current pass has not visited. */
  void cancelPass() {
    uncheckedPipelines.clear();
  }

  /** Fails {@code request} with its last {@code OVERLOADED}, or else with {@code UNAVAILABLE}. */
  void failUnanswered(PendingRequest request) {
    RequestPipeline pipeline = request.pipeline;
    long waitMs = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - request.startNanos);
    pipeline.failRequest(
        request,
        request.lastOverload != null
            ? request.lastOverload
            : new Response.Refused(
                ErrorCode.UNAVAILABLE,
                "no result after "
                    + waitMs
                    + " ms; "
                    + topology.describeRoute(pipeline.getRoutingHash())));
  }

  /** Stops at the first recent pipeline, because a request is never older than its pipeline. */
  private void collectOldPipelines(Collection<RequestPipeline> pipelines, long nowNanos) {
    for (RequestPipeline pipeline : pipelines) {
      if (nowNanos - pipeline.getStartNanos() < RoutingChannel.TICK_NANOS) {
        return;
      }
      uncheckedPipelines.add(pipeline);
    }
  }

  private boolean hasTimedOut(PendingRequest request, long nowNanos) {
    return nowNanos - request.deadlineNanos >= 0
        || (request.abandonmentNanos != null && nowNanos - request.abandonmentNanos >= 0)
        || (!request.pipeline.isAwaitingResult(request)
            && topology.hasRelayTimedOut(
                request.pipeline.getRoutingHash(), nowNanos - request.startNanos));
  }

  /** Returns whether the oldest request of {@code pipeline} is late. */
  private boolean checkPipeline(RequestPipeline pipeline, long nowNanos) {
    RequestQueue requests = pipeline.getRequests();
    if (requests.isEmpty() || requests.getFirst().held) {
      return false;
    }
    PendingRequest oldest = requests.getFirst();
    long hash = pipeline.getRoutingHash();
    long waitNanos = nowNanos - oldest.startNanos;
    if (oldest.buildRequest() instanceof Query.AwaitResolverRequests
        && waitNanos > RoutingChannel.TICK_NANOS) {
      // The leader holds this request. It counts as barely late, so that an election is noticed.
      waitNanos =
          Math.max(
              RoutingChannel.TICK_NANOS, waitNanos - Query.AwaitResolverRequests.TIMEOUT.toNanos());
    }
    delayLog.reportWait(
        nowNanos,
        waitNanos,
        oldest::describeRequest,
        () -> pipeline.describeWait() + "; " + topology.describeRoute(hash));
    if (waitNanos < RoutingChannel.TICK_NANOS
        || (pipeline.isAwaitingPacer() && nowNanos - oldest.deadlineNanos < 0)) {
      return false;
    }
    if (!pipeline.isRelayed()) {
      topology.searchLeader(hash, waitNanos);
    } else if (waitNanos >= RelaySelector.TIMEOUT_NANOS) {
      relays.onRelayFailed();
      pipeline.leaveRelay();
    }
    pipeline.checkRetainedRequests();
    for (PendingRequest request : requests) {
      request.deferTimeouts(pipeline.getProgressNanos());
      if (request.pendingFailure != null) {
        pipeline.reportPendingFailure(request);
      } else if (request.finalResponse == null
          && hasTimedOut(request, nowNanos)
          && !request.mayBeReceivingPage()) {
        failUnanswered(request);
      }
    }
    pipeline.removeFinishedRequests();
    pipeline.updateRoute();
    return true;
  }
}
