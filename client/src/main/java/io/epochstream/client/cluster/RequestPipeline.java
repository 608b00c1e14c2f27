package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered commands of one stream in call order, or one query.
 *
 * <p>A leader may reject an {@code open} and accept the pipelined append behind it, which it then
 * refuses as {@code NOT_OPEN}. So a success is final at once, but a refusal is final only when
 * every earlier request has its final response. If one of those must be resent, the pipeline stops
 * sending, collects the outstanding responses, and resends in order everything that did not
 * succeed. That is safe because a refused request stores nothing.
 *
 * <p>Attempt commands go through the {@link RelaySelector relay} if that saves a connection. Any
 * other command, and any failure, moves the pipeline to the leader, where the unanswered requests
 * are resent. All of them are idempotent, so the copies at the relay are harmless.
 */
final class RequestPipeline {
  /** How long a deposed leader may take to answer a request that cannot be resent. */
  private static final long DEPOSED_LEADER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RequestTracker tracker;
  private final Object key;
  private final long hash;
  private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>(4);
  private final ResendScheduler resendScheduler;
  private @Nullable NodeConnection target;
  private long startNanos;

  /** The number of requests that are queued or in flight on a connection. */
  private int attachedCount;

  /** Whether {@link #target} is the relay and not the leader. */
  private boolean relayed;

  private boolean resendNeeded;

  /** The retryable refusal that ended a request, which may explain the refusals behind it. */
  private Response.@Nullable Refused predecessorFailure;

  /** The number of requests, from the head, that may inherit {@link #predecessorFailure}. */
  private int successorCount;

  RequestPipeline(RequestTracker tracker, Object key, long hash) {
    this.tracker = tracker;
    this.key = key;
    this.hash = hash;
    this.resendScheduler = new ResendScheduler(tracker.loop, this);
  }

  long getRoutingHash() {
    return hash;
  }

  long getStartNanos() {
    return startNanos;
  }

  boolean isRelayed() {
    return relayed;
  }

  /** Queues {@code request}, and returns false if it was merged into the previous one. */
  boolean addRequest(Request request, BindingGuard guard, Consumer<Response> callback) {
    PendingRequest last = requests.peekLast();
    if (last != null
        && request instanceof Command.Append append
        && last.tryMergeAppend(append, callback)) {
      if (last.connection != null && !last.held) {
        last.connection.addLingeringBytes(append.records().getSizeBytes());
      }
      return false;
    }
    if (last != null && last.held) {
      requireNonNull(last.connection).releaseAppend(last);
    }
    PendingRequest pending =
        new PendingRequest(
            this,
            tracker.binder,
            request,
            guard,
            callback,
            tracker.loop.nanoTime(),
            tracker.options.requestTimeout().toNanos());
    if (request instanceof Command.Append) {
      tracker.relays.countAppend(pending.startNanos);
    }
    if (last == null) {
      startNanos = pending.startNanos;
      chooseTarget(request);
    }
    requests.add(pending);
    dispatchRequest(request, pending, last);
    return true;
  }

  /** Sends a new request, unless it must wait for {@code previous}, a resend or the pacer. */
  private void dispatchRequest(
      Request request, PendingRequest pending, @Nullable PendingRequest previous) {
    if (resendScheduler.isPaced() && !pending.dependsOn(requests.element())) {
      resendScheduler.stopPacing();
      updateRoute();
    } else if (previous == null
        && target != null
        && pending.isOpen()
        && target.getOpenPacer().isActive()) {
      startPacing(target.getOpenPacer());
      updateRoute();
    } else if (relayed && !mayRelay(request)) {
      leaveRelay();
    } else if (previous != null && !pending.mayFollow(previous)) {
      resendNeeded = true;
    } else if (target != null && !resendNeeded) {
      attachedCount++;
      if (request instanceof Command.Append) {
        target.addAppend(pending);
      } else {
        target.enqueueRequest(pending, /* mayLinger= */ false);
      }
    }
  }

  private void chooseTarget(Request first) {
    NodeConnection relay = mayRelay(first) ? tracker.relays.findRelay() : null;
    if (relay == null) {
      target = tracker.topology.findLeaderConnection(hash);
    } else {
      target = relay;
      relayed = true;
      relay.markUsed();
    }
  }

  private boolean mayRelay(Request request) {
    return request instanceof Command.AttemptCommand
        && tracker.topology.exceedsConnectionLimit(hash);
  }

  private void leaveRelay() {
    relayed = false;
    resendNeeded = true;
    requests.forEach(this::abandonTransmission);
    updateRoute();
  }

  void onResponse(PendingRequest request, Response response) {
    NodeConnection source = detachRequest(request);
    long requiredIncarnation =
        request.bound
            ? IncarnationBinder.findRequiredIncarnation(response)
            : IncarnationCommand.ANY;
    if (relayed
        && (response instanceof Response.Refused || response instanceof Response.NotLeader)) {
      if (!(response instanceof Response.Refused refusal) || refusal.code().isRetryable()) {
        tracker.relays.onRelayFailed();
      }
      request.maybeApplied = true;
      leaveRelay();
    } else if (response instanceof Response.NotLeader notLeader) {
      tracker.topology.onNotLeader(hash, source);
      retryRequest(request, notLeader.maybeApplied());
    } else if (requiredIncarnation != IncarnationCommand.ANY) {
      rebindRequest(request, requiredIncarnation);
    } else if (response instanceof Response.Refused refusal) {
      onRefusal(request, refusal);
    } else {
      onSuccess(request, response, source);
    }
    removeFinishedRequests();
    if (resendNeeded) {
      updateRoute();
    }
    tracker.runCallbacks();
  }

  private void onSuccess(PendingRequest request, Response response, NodeConnection source) {
    if (request == requests.peekFirst()) {
      resendScheduler.resetFailureCount();
    }
    if (!relayed && response instanceof Response.Appended) {
      tracker.relays.offerLeader(source, request.startNanos);
    } else if (response instanceof Response.Written written) {
      tracker.binder.onWritten(written);
    }
    tracker.completeRequest(request, response);
  }

  private void rebindRequest(PendingRequest request, long incarnation) {
    Response.Refused refusal =
        request.tryRebind(incarnation)
            ? request.guard.findRefusal()
            : new Response.Refused(
                ErrorCode.STREAM_REPLACED,
                "the stream was deleted while the request was unanswered");
    if (refusal == null) {
      resendNeeded = true;
    } else {
      failRequest(request, refusal);
    }
  }

  private void onRefusal(PendingRequest request, Response.Refused refusal) {
    if (refusal.code() == ErrorCode.UNAVAILABLE) {
      retryRequest(request, /* maybeApplied= */ true);
    } else if (refusal.code() == ErrorCode.OVERLOADED
        && tracker.loop.nanoTime() - request.startNanos
            < tracker.options.overloadTimeout().toNanos()) {
      onOverloaded(request, refusal);
    } else if (refusal.code().isRetryable()) {
      failRequest(request, refusal);
    } else {
      request.heldRefusal =
          request.maySucceedAfter(refusal) ? request.qualifyFailure(refusal) : refusal;
    }
  }

  private void onOverloaded(PendingRequest request, Response.Refused refusal) {
    request.lastOverload = refusal;
    resendScheduler.onOverloaded();
    if (request == requests.peekFirst() && request.isOpen()) {
      OpenPacer targetPacer = requireNonNull(target).getOpenPacer();
      targetPacer.onOpenRefused();
      resendScheduler.onOpenRefused();
      if (!resendScheduler.isPaced()
          && requests.stream().allMatch(other -> other.dependsOn(request))) {
        startPacing(targetPacer);
      }
    }
    retryRequest(request, /* maybeApplied= */ false);
  }

  private void retryRequest(PendingRequest request, boolean maybeApplied) {
    request.maybeApplied |= maybeApplied;
    if (maybeApplied && !request.isIdempotent()) {
      failUnanswered(request);
      return;
    }
    if (!resendNeeded
        || ((resendScheduler.isPaced() || request.bound) && !resendScheduler.isBackingOff())) {
      resendNeeded = true;
      resendScheduler.startBackoff();
    }
  }

  private void startPacing(OpenPacer pacer) {
    resendNeeded = true;
    resendScheduler.startPacing(pacer);
  }

  void onRoutesChanged() {
    resendScheduler.onRoutesChanged();
    updateRoute();
  }

  /** Follows a change of leader or connection, and resends if that is due. Runs no callback. */
  void updateRoute() {
    if (requests.isEmpty()) {
      return;
    }
    if (relayed) {
      if (!requireNonNull(target).isReady()) {
        leaveRelay();
      }
      return;
    }
    NodeConnection leader = tracker.topology.findLeaderConnection(hash);
    if (leader != target) {
      target = leader;
      resendNeeded = true;
      resendScheduler.stopPacing();
      resendScheduler.cancelBackoff();
      requests.forEach(this::abandonTransmission);
    }
    if (resendNeeded && leader != null && attachedCount == 0 && resendScheduler.mayResend()) {
      resendRequests(leader);
    }
  }

  /** Sends the unfinished requests in order, up to the first that must wait for a response. */
  private void resendRequests(NodeConnection leader) {
    resendNeeded = false;
    PendingRequest previous = null;
    for (PendingRequest request : requests) {
      request.heldRefusal = null;
      if (request.finalResponse == null) {
        resendNeeded |= previous != null && !request.mayFollow(previous);
        if (!resendNeeded) {
          attachedCount++;
          leader.enqueueRequest(request, /* mayLinger= */ false);
        }
        previous = request;
      }
      resendNeeded |= resendScheduler.isPaced();
    }
  }

  private void abandonTransmission(PendingRequest request) {
    if (request.connection == null) {
      return;
    }
    if (!request.sent || request.isIdempotent()) {
      request.maybeApplied |= request.sent;
      detachRequest(request);
    } else {
      long nowNanos = tracker.loop.nanoTime();
      long timeoutNanos = request.connection.isReady() ? DEPOSED_LEADER_TIMEOUT_NANOS : 0;
      request.deadlineNanos = nowNanos + Math.min(timeoutNanos, request.deadlineNanos - nowNanos);
    }
  }

  /** Applies the timeouts, and returns whether the oldest request is late. */
  boolean checkProgress(long nowNanos) {
    if (requests.isEmpty() || requests.element().held) {
      return false;
    }
    long waitNanos = nowNanos - requests.element().startNanos;
    tracker.delayLog.reportWait(
        nowNanos,
        waitNanos,
        () -> requests.element().describeRequest(),
        () -> describeWait() + "; " + tracker.topology.describeRoute(hash));
    if (waitNanos < RoutingChannel.TICK_NANOS
        || (resendScheduler.isAwaitingWindow()
            && nowNanos - requests.element().deadlineNanos < 0)) {
      return false;
    }
    if (!relayed) {
      tracker.topology.searchLeader(hash, waitNanos);
    } else if (waitNanos >= RelaySelector.TIMEOUT_NANOS) {
      tracker.relays.onRelayFailed();
      leaveRelay();
    }
    for (PendingRequest request : requests) {
      if (request.finalResponse == null && nowNanos - request.deadlineNanos >= 0) {
        failUnanswered(request);
      }
    }
    removeFinishedRequests();
    updateRoute();
    return true;
  }

  private String describeWait() {
    PendingRequest oldest = requests.element();
    if (oldest.connection != null) {
      return oldest.connection.describeWait(oldest);
    } else if (resendScheduler.isAwaitingWindow()) {
      return "earlier opens, because the leader refuses new attempts";
    } else if (target == null) {
      return "a connection to the leader";
    } else if (attachedCount > 0) {
      return "the responses to " + attachedCount + " later requests, before a resend";
    }
    return oldest.lastOverload == null
        ? "a resend, because the leader did not serve it"
        : "a resend after OVERLOADED: " + oldest.lastOverload.detail();
  }

  void failRequests(Response.Refused refusal) {
    for (PendingRequest request : requests) {
      if (request.finalResponse == null) {
        failRequest(request, refusal);
      }
    }
    removeFinishedRequests();
  }

  private void failUnanswered(PendingRequest request) {
    long waitMs = TimeUnit.NANOSECONDS.toMillis(tracker.loop.nanoTime() - request.startNanos);
    failRequest(
        request,
        request.lastOverload != null
            ? request.lastOverload
            : new Response.Refused(
                ErrorCode.UNAVAILABLE,
                "no result after " + waitMs + " ms; " + tracker.topology.describeRoute(hash)));
  }

  private void failRequest(PendingRequest request, Response.Refused refusal) {
    if (request.connection != null) {
      request.maybeApplied |= request.sent;
      detachRequest(request);
    }
    predecessorFailure = refusal;
    successorCount = requests.size();
    tracker.completeRequest(request, request.qualifyFailure(refusal));
  }

  private NodeConnection detachRequest(PendingRequest request) {
    NodeConnection connection = requireNonNull(request.connection);
    connection.removeRequest(request);
    attachedCount--;
    return connection;
  }

  /** Removes finished requests from the head, where a held refusal becomes final. */
  private void removeFinishedRequests() {
    for (PendingRequest head = requests.peek(); head != null; head = requests.peek()) {
      if (head.finalResponse == null) {
        Response.Refused refusal = head.heldRefusal;
        if (refusal == null) {
          return;
        }
        boolean inherits = successorCount > 0 && dependsOnPredecessor(refusal.code());
        tracker.completeRequest(
            head, inherits ? head.qualifyFailure(requireNonNull(predecessorFailure)) : refusal);
      }
      requests.remove();
      resendScheduler.stopPacing();
      successorCount = Math.max(0, successorCount - 1);
    }
    resendScheduler.cancelBackoff();
    tracker.removePipeline(key);
  }

  private static boolean dependsOnPredecessor(ErrorCode code) {
    return switch (code) {
      case NOT_OPEN, STREAM_NOT_FOUND, SEQUENCE_GAP, NOT_PREPARED -> true;
      default -> false;
    };
  }
}
