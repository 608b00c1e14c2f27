package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Transmits the unanswered commands of one stream in call order, or one query. {@link
 * ResponseHandler} and {@link RequestTimeouts} decide which requests fail or need a resend, and the
 * {@link RequestQueue} decides when a refusal is final.
 *
 * <p>If a request must be resent, the pipeline stops sending, collects the outstanding responses,
 * and resends in order everything that did not succeed. That is safe because a refused request
 * stores nothing, and a command that could {@linkplain PendingRequest#mayFollow overtake} it has
 * not been sent. Except under overload, the node also refuses the attempt commands that are in
 * flight behind it.
 *
 * <p>Attempt commands go through the {@link RelaySelector relay} if that saves a connection. Any
 * other command, and any failure, moves the pipeline to the leader, where the unanswered requests
 * are resent. All of them are idempotent, so the copies at the relay are harmless.
 */
final class RequestPipeline {
  /** How long a deposed leader may take to answer a request that cannot be resent. */
  private static final long DEPOSED_LEADER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long any other node may be silent before a request stops waiting for its response. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Response.Refused PREDECESSOR_ABANDONED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "not sent, because an earlier command for the stream is unanswered and may still apply");

  private final RequestTracker tracker;
  private final Object key;
  private final long hash;
  private final RequestQueue requests = new RequestQueue();
  private final ResendScheduler resendScheduler;
  private @Nullable NodeConnection target;
  private long startNanos;

  /** The number of requests that are queued or in flight on a connection. */
  private int attachedCount;

  /** Whether {@link #target} is the relay and not the leader. */
  private boolean relayed;

  /** Whether {@link #target} is a follower, whose responses count as the unreachable leader's. */
  private boolean viaFollower;

  private boolean resendNeeded;

  /** Whether {@link #detachUnsentRequests} has run since the last resend. */
  private boolean unsentRequestsDetached;

  /** Whether the attached requests are on the connection of an earlier {@link #target}. */
  private boolean hasRetainedRequests;

  /** Whether {@link #resendNeeded} is set for a request that must not overtake its predecessor. */
  private boolean hasWaitingRequest;

  /** Whether an open has been refused as {@code OVERLOADED} since the last resend. */
  private boolean hasRefusedOpen;

  /** Whether the last resend used an {@link OpenDependencyFilter}. */
  private boolean resentOnlyOpen;

  /** The last request that {@link #abandonRequest} found unable to overtake its predecessors. */
  private @Nullable PendingRequest lastOrderedRequest;

  /** When the pipeline started, or last finished a request that others were waiting for. */
  private long progressNanos;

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

  long getProgressNanos() {
    return progressNanos;
  }

  boolean isRelayed() {
    return relayed;
  }

  /** Returns whether the target is to forward the requests to the leader. */
  boolean needsForwarding() {
    return relayed || viaFollower;
  }

  boolean isAwaitingPacer() {
    return resendScheduler.isAwaitingWindow();
  }

  RequestQueue getRequests() {
    return requests;
  }

  /** Queues {@code request}, and returns false if it was merged into the previous one. */
  boolean addRequest(Request request, Caller caller, Consumer<Response> callback) {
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
            caller,
            callback,
            tracker.loop.nanoTime(),
            tracker.options.requestTimeout().toNanos());
    if (request instanceof Command.Append) {
      tracker.relays.countAppend(pending.startNanos);
    }
    if (last == null) {
      startNanos = pending.startNanos;
      progressNanos = startNanos;
      chooseTarget(request);
    }
    requests.addRequest(pending);
    dispatchRequest(request, pending, last);
    return true;
  }

  /** Sends a new request, unless it must wait for {@code previous}, a resend or the pacer. */
  private void dispatchRequest(
      Request request, PendingRequest pending, @Nullable PendingRequest previous) {
    OpenPacer pacer =
        previous == null && target != null && !relayed && pending.isOpen()
            ? tracker.topology.findActivePacer(hash)
            : null;
    boolean followsOwnCommit =
        request instanceof Command.Abort abort && requests.hasCommit(abort.attempt());
    if (resendScheduler.isPaced() && !pending.dependsOn(requests.getFirst())) {
      resendScheduler.stopPacing();
      updateRoute();
    } else if (pacer != null) {
      startPacing(pacer);
      updateRoute();
    } else if (relayed && (!mayRelay(request) || followsOwnCommit)) {
      leaveRelay();
    } else if (previous != null
        && (!pending.mayFollow(previous, tracker.ownedByNode) || followsOwnCommit)) {
      resendNeeded = true;
      hasWaitingRequest = true;
    } else if (target != null && !resendNeeded) {
      attachedCount++;
      pending.dispatched = true;
      pending.forwarded = needsForwarding();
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
      viaFollower = tracker.topology.usesFollower(hash);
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

  /** Abandons the transmissions to the relay, and resends the requests to the leader. */
  void leaveRelay() {
    relayed = false;
    resendNeeded = true;
    requests.forEach(this::abandonTransmission);
    updateRoute();
  }

  void onResponse(PendingRequest request, Response response) {
    tracker.responses.handleResponse(request, response, detachRequest(request));
    // A node answers within its fixed timeout, because its own client has one too.
    if (removeFinishedRequests()
        && hasWaitingRequest
        && !tracker.ownedByNode
        && !isRetryableFailure(request)) {
      progressNanos = tracker.loop.nanoTime();
    }
    if (resendNeeded) {
      updateRoute();
    }
    tracker.runCallbacks();
  }

  private static boolean isRetryableFailure(PendingRequest request) {
    return request.finalResponse instanceof Response.Refused refusal
        && refusal.code().isRetryable();
  }

  void onRequestSucceeded(PendingRequest request) {
    if (request == requests.getFirst()) {
      resendScheduler.resetFailureCount();
    }
  }

  /** Slows the resends after the leader has refused {@code request} as {@code OVERLOADED}. */
  void onOverloaded(PendingRequest request) {
    resendScheduler.onOverloaded();
    hasRefusedOpen |= request.isOpen();
    if (hasStreamOverload(request)) {
      // The shard has capacity, so this stream must not occupy or narrow the pacer's window.
      resendScheduler.onOpenRefused();
      requireResendAfterBackoff(request);
      resendScheduler.stopPacing();
      return;
    }
    OpenPacer pacer =
        request == requests.getFirst() && request.isOpen()
            ? tracker.topology.ensurePacer(hash)
            : null;
    if (pacer != null) {
      pacer.onOpenRefused();
      resendScheduler.onOpenRefused();
      if (!resendScheduler.isPaced()
          && Iterables.all(requests, other -> other.dependsOn(request))) {
        startPacing(pacer);
      }
    }
  }

  private static boolean hasStreamOverload(PendingRequest request) {
    return request.lastOverload != null
        && request.lastOverload.detail().startsWith(Response.Refused.STREAM_OVERLOAD_PREFIX);
  }

  /** Stops sending until {@link #updateRoute} has resent the unfinished requests. */
  void requireResend() {
    resendNeeded = true;
  }

  /** Requires a resend of {@code request}, and delays it unless a resend is already pending. */
  void requireResendAfterBackoff(PendingRequest request) {
    if (!resendNeeded
        || ((resendScheduler.isPaced() || resentOnlyOpen || request.bound || hasWaitingRequest)
            && !resendScheduler.isBackingOff())) {
      resendNeeded = true;
      resendScheduler.startBackoff();
    }
  }

  /** Takes the unsent requests out of the send queue, from which they would overtake a resend. */
  void detachUnsentRequests() {
    if (!unsentRequestsDetached) {
      unsentRequestsDetached = true;
      for (PendingRequest request : requests) {
        if (request.connection != null && !request.sent) {
          detachRequest(request);
        }
      }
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
    boolean isFollower = tracker.topology.usesFollower(hash);
    if (leader != target || isFollower != viaFollower) {
      target = leader;
      viaFollower = isFollower;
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
    unsentRequestsDetached = false;
    hasWaitingRequest = false;
    hasRetainedRequests = false;
    resentOnlyOpen = hasRefusedOpen;
    hasRefusedOpen = false;
    OpenDependencyFilter filter = resentOnlyOpen ? new OpenDependencyFilter() : null;
    PendingRequest previous = null;
    Set<AttemptId> committingAttempts = new HashSet<>();
    for (PendingRequest request : requests) {
      request.heldRefusal = null;
      if (request.finalResponse == null) {
        hasWaitingRequest |= previous != null && !request.mayFollow(previous, tracker.ownedByNode);
        // An abort would succeed even if the leader refused its attempt's open, and so the commit.
        hasWaitingRequest |=
            request.getRequest() instanceof Command.Abort abort
                && committingAttempts.contains(abort.attempt());
        resendNeeded |= hasWaitingRequest;
        if (!resendNeeded && (filter == null || filter.admitRequest(request.getRequest()))) {
          if (request.getRequest() instanceof Command.Commit commit) {
            committingAttempts.add(commit.attempt());
          }
          attachedCount++;
          request.deferTimeouts(progressNanos);
          request.dispatched = true;
          request.forwarded = needsForwarding();
          leader.enqueueRequest(request, /* mayLinger= */ false);
        } else if (resendNeeded && !request.dispatched) {
          // No later request has been dispatched either, so none holds a refusal.
          break;
        }
        previous = request;
      }
      resendNeeded |= resendScheduler.isPaced();
    }
    resendNeeded |= resentOnlyOpen;
  }

  /** Abandons the retained requests whose node has since been deposed or become silent. */
  void checkRetainedRequests() {
    if (hasRetainedRequests) {
      requests.forEach(this::abandonTransmission);
    }
  }

  /**
   * Returns whether {@code request} needs the response to its current transmission, and may still
   * get it. A switch to or from a follower deposes no leader, so the response may only be late.
   */
  boolean isAwaitingResult(PendingRequest request) {
    NodeConnection connection = request.connection;
    return connection != null
        && request.losesResultOnResend()
        && connection.isReady()
        && !connection.isSilentFor(MAX_SILENCE_NANOS)
        && (request.forwarded || tracker.topology.isKnownLeader(hash, connection));
  }

  private void abandonTransmission(PendingRequest request) {
    if (request.connection == null) {
      return;
    }
    if (isAwaitingResult(request)) {
      hasRetainedRequests = true;
    } else if (!request.sent || request.isIdempotent()) {
      discardTransmission(request);
    } else {
      long nowNanos = tracker.loop.nanoTime();
      long timeoutNanos =
          request.connection.isReady() && !request.connection.isSilentFor(MAX_SILENCE_NANOS)
              ? DEPOSED_LEADER_TIMEOUT_NANOS
              : 0;
      request.deadlineNanos = nowNanos + Math.min(timeoutNanos, request.deadlineNanos - nowNanos);
    }
  }

  /** Explains, for a log line, what the oldest request waits for. */
  String describeWait() {
    PendingRequest oldest = requests.getFirst();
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

  void failRequest(PendingRequest request, Response.Refused refusal) {
    if (request.connection != null) {
      discardTransmission(request);
    }
    requests.recordFailure(refusal);
    tracker.completeRequest(request, request.qualifyFailure(refusal));
  }

  /**
   * Fails {@code request} without a result from the leader. An unanswered copy can apply at any
   * later time, so the commands that were waiting for its result fail too, without a transmission.
   * A gateway's waiting commands have independent callers, and so no order to keep.
   */
  void abandonRequest(PendingRequest request, Response.Refused refusal) {
    failRequest(request, refusal);
    if (request.caller.guard() instanceof RelayedCaller && request.isAttemptCommand()) {
      failRelayedSuccessors(request);
    }
    PendingRequest last = requireNonNull(requests.peekLast());
    if (!request.maybeApplied
        || tracker.ownedByNode
        || last.dispatched
        || PREDECESSOR_ABANDONED.equals(last.finalResponse)) {
      return;
    }
    boolean mayOvertake = false;
    // A request that is still unsent follows this one, so the previous traversal can continue.
    PendingRequest previous =
        lastOrderedRequest != null
                && !lastOrderedRequest.dispatched
                && lastOrderedRequest.finalResponse == null
            ? lastOrderedRequest
            : request;
    for (PendingRequest next = previous.nextInQueue; next != null; next = next.nextInQueue) {
      mayOvertake |= !next.mayFollow(previous, /* independentCallers= */ false);
      if (!mayOvertake) {
        lastOrderedRequest = next;
      } else if (!next.dispatched && next.finalResponse == null) {
        tracker.completeRequest(next, PREDECESSOR_ABANDONED);
      }
      previous = next;
    }
  }

  private void failRelayedSuccessors(PendingRequest failed) {
    if (failed.finalResponse instanceof Response.Refused refusal
        && refusal.code() == ErrorCode.UNAVAILABLE) {
      for (PendingRequest next = failed.nextInQueue; next != null; next = next.nextInQueue) {
        if (next.finalResponse == null
            && next.isAttemptCommand()
            && next.caller.guard().equals(failed.caller.guard())) {
          failRequest(next, refusal);
        }
      }
    }
  }

  private void discardTransmission(PendingRequest request) {
    if (request.sent) {
      request.markUnanswered();
    }
    detachRequest(request);
  }

  private NodeConnection detachRequest(PendingRequest request) {
    NodeConnection connection = requireNonNull(request.connection);
    connection.removeRequest(request);
    attachedCount--;
    return connection;
  }

  /**
   * Removes the finished requests, and removes this pipeline from the tracker if none is left.
   * Returns whether it removed any request.
   */
  boolean removeFinishedRequests() {
    boolean hasRemoved = requests.removeFinishedRequests(tracker);
    if (lastOrderedRequest != null && lastOrderedRequest.finalResponse != null) {
      lastOrderedRequest = null;
    }
    if (hasRemoved) {
      resendScheduler.stopPacing();
    }
    if (requests.isEmpty()) {
      resendScheduler.cancelBackoff();
      tracker.removePipeline(key);
    }
    return hasRemoved;
  }
}
