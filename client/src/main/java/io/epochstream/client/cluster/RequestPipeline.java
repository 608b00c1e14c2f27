package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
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

  /** A node admits opens per 100 ms, so the first, shortest backoffs would be wasted. */
  private static final int SKIPPED_OPEN_BACKOFF_STEPS = 3;

  private final RequestTracker tracker;
  private final Object key;
  private final long hash;
  private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>(4);
  private @Nullable NodeConnection target;
  private long startNanos;

  /** The number of requests that are queued or in flight on a connection. */
  private int attachedCount;

  /** Whether {@link #target} is the relay and not the leader. */
  private boolean relayed;

  private boolean resendNeeded;
  private @Nullable Cancellable backoffTimer;
  private boolean overloaded;
  private int failureCount;

  /** Not null while only the first request, an open, may be sent. */
  private @Nullable OpenPacer pacer;

  private boolean awaitsWindow;

  /** The retryable refusal that ended a request, which may explain the refusals behind it. */
  private Response.@Nullable Refused predecessorFailure;

  private int successorCount;

  RequestPipeline(RequestTracker tracker, Object key, long hash) {
    this.tracker = tracker;
    this.key = key;
    this.hash = hash;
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
  boolean addRequest(Request request, Consumer<Response> callback) {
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
            callback,
            tracker.loop.nanoTime(),
            tracker.options.requestTimeout().toNanos());
    boolean isAppend = request instanceof Command.Append;
    if (isAppend) {
      tracker.relays.countAppend(pending.startNanos);
    }
    if (last == null) {
      startNanos = pending.startNanos;
      chooseTarget(request);
    }
    requests.add(pending);
    if (pacer != null && !pending.dependsOn(requests.element())) {
      stopPacing();
      updateRoute();
    } else if (last == null
        && target != null
        && pending.isOpen()
        && target.getOpenPacer().isActive()) {
      startPacing(target.getOpenPacer());
      updateRoute();
    } else if (relayed && !mayRelay(request)) {
      leaveRelay();
    } else if (last != null && !pending.mayFollow(last)) {
      resendNeeded = true;
    } else if (target != null && !resendNeeded) {
      attachedCount++;
      if (isAppend) {
        target.addAppend(pending);
      } else {
        target.enqueueRequest(pending, /* mayLinger= */ false);
      }
    }
    return true;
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
    } else if (request.bound
        && IncarnationBinder.findRequiredIncarnation(response) != IncarnationCommand.ANY) {
      rebindRequest(request, IncarnationBinder.findRequiredIncarnation(response));
    } else if (response instanceof Response.Refused refusal) {
      onRefusal(request, refusal);
    } else {
      if (request == requests.peekFirst()) {
        failureCount = 0;
      }
      if (!relayed && response instanceof Response.Appended) {
        tracker.relays.offerLeader(source, request.startNanos);
      } else if (response instanceof Response.Written written) {
        tracker.binder.onWritten(written);
      }
      tracker.completeRequest(request, response);
    }
    removeFinishedRequests();
    if (resendNeeded) {
      updateRoute();
    }
    tracker.runCallbacks();
  }

  private void rebindRequest(PendingRequest request, long incarnation) {
    if (request.tryRebind(incarnation)) {
      resendNeeded = true;
    } else {
      failRequest(
          request,
          new Response.Refused(
              ErrorCode.STREAM_REPLACED,
              "the stream was deleted while the request was unanswered"));
    }
  }

  private void onRefusal(PendingRequest request, Response.Refused refusal) {
    if (refusal.code() == ErrorCode.UNAVAILABLE) {
      retryRequest(request, true);
    } else if (refusal.code() == ErrorCode.OVERLOADED
        && tracker.loop.nanoTime() - request.startNanos
            < tracker.options.overloadTimeout().toNanos()) {
      request.lastOverload = refusal;
      overloaded = true;
      if (request == requests.peekFirst() && request.isOpen()) {
        OpenPacer targetPacer = requireNonNull(target).getOpenPacer();
        targetPacer.onOpenRefused();
        failureCount = Math.max(failureCount, SKIPPED_OPEN_BACKOFF_STEPS);
        if (pacer == null && requests.stream().allMatch(other -> other.dependsOn(request))) {
          startPacing(targetPacer);
        }
      }
      retryRequest(request, false);
    } else if (refusal.code().isRetryable()) {
      failRequest(request, refusal);
    } else {
      request.heldRefusal =
          request.maySucceedAfter(refusal) ? qualifyFailure(request, refusal) : refusal;
    }
  }

  private void retryRequest(PendingRequest request, boolean maybeApplied) {
    request.maybeApplied |= maybeApplied;
    if (maybeApplied && !request.isIdempotent()) {
      failUnanswered(request);
      return;
    }
    if (!resendNeeded || ((pacer != null || request.bound) && backoffTimer == null)) {
      resendNeeded = true;
      long delayNanos = Backoff.RESEND.drawDelayNanos(++failureCount, tracker.loop.getRandom());
      backoffTimer =
          tracker.loop.schedule(
              delayNanos,
              () -> {
                cancelBackoff();
                updateRoute();
              });
    }
  }

  private void startPacing(OpenPacer targetPacer) {
    pacer = targetPacer;
    resendNeeded = true;
    awaitsWindow = !targetPacer.addPipeline(this);
  }

  private void stopPacing() {
    if (pacer != null) {
      pacer.removePipeline(this);
      pacer = null;
      awaitsWindow = false;
    }
  }

  void onWindowOpened() {
    awaitsWindow = false;
    // In a task, because a changed route would make this pipeline release the next, recursively.
    tracker.loop.execute(this::updateRoute);
  }

  private void cancelBackoff() {
    if (backoffTimer != null) {
      backoffTimer.cancel();
      backoffTimer = null;
    }
    overloaded = false;
  }

  void onRoutesChanged() {
    // The node that answered NotLeader may have announced that it now serves.
    if (!overloaded) {
      cancelBackoff();
    }
    updateRoute();
  }

  /** Follows a change of leader or connection, and resends if that is due. Runs no callback. */
  private void updateRoute() {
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
      stopPacing();
      cancelBackoff();
      requests.forEach(this::abandonTransmission);
    }
    if (resendNeeded
        && leader != null
        && backoffTimer == null
        && attachedCount == 0
        && !awaitsWindow) {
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
          leader.enqueueRequest(request, false);
        }
        previous = request;
      }
      resendNeeded |= pacer != null;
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
    if (waitNanos < RoutingChannel.TICK_NANOS
        || (awaitsWindow && nowNanos - requests.element().deadlineNanos < 0)) {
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
    tracker.completeRequest(request, qualifyFailure(request, refusal));
  }

  /** Only {@code UNAVAILABLE} admits that an earlier transmission may have taken effect. */
  private static Response.Refused qualifyFailure(PendingRequest request, Response.Refused refusal) {
    return request.maybeApplied && refusal.code() != ErrorCode.UNAVAILABLE
        ? new Response.Refused(
            ErrorCode.UNAVAILABLE,
            "the result is unknown after " + refusal.code() + ": " + refusal.detail())
        : refusal;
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
            head, inherits ? qualifyFailure(head, requireNonNull(predecessorFailure)) : refusal);
      }
      requests.remove();
      stopPacing();
      successorCount = Math.max(0, successorCount - 1);
    }
    cancelBackoff();
    tracker.removePipeline(key);
  }

  private static boolean dependsOnPredecessor(ErrorCode code) {
    return switch (code) {
      case NOT_OPEN, STREAM_NOT_FOUND, SEQUENCE_GAP, NOT_PREPARED -> true;
      default -> false;
    };
  }
}
