package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import io.epochstream.client.cluster.OverloadFilter.Action;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Transmits the unanswered commands of one caller and stream, or one query. {@link ResponseHandler}
 * and {@link RequestTimeouts} decide which requests fail or need a resend.
 *
 * <p>Each command names its unanswered predecessor, and the leader defers it if that one must be
 * resent. So commands are sent without waiting. After a deferral the pipeline collects the
 * outstanding responses, and resends the unfinished requests in order.
 *
 * <p>Attempt commands go through the {@link RelaySelector relay} if that saves a connection. Any
 * other command, and any failure, moves the pipeline to the leader, where the unanswered requests
 * are resent. All of them are idempotent, so the copies at the relay are harmless.
 */
final class RequestPipeline {
  private enum State {
    /** Every unfinished request is on the connection, and a new one follows at once. */
    SENDING,
    /** Some requests are unsent. They follow once the others are answered. */
    BLOCKED,
    /** Like {@link #BLOCKED}, after a refusal that has started a backoff. */
    RETRYING,
    /** A relay has returned a request to its client for a resend, and so returns the later ones. */
    RETURNING
  }

  private enum Route {
    LEADER,
    /** A follower forwards the requests, and its responses count as the unreachable leader's. */
    FOLLOWER,
    RELAY
  }

  /** How long a deposed leader may take to answer a request that cannot be resent. */
  private static final long DEPOSED_LEADER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long any other node may be silent before a request stops waiting for its response. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The size of the first resend after a deferral. A further one wastes at most the rest of it. */
  private static final int MIN_RESEND_LIMIT = 64;

  /** Beyond this, plain appends wait, so that a slow link does not time out those in flight. */
  private static final int MAX_UNREPEATABLE_BYTES = 1 << 20;

  private final RequestTracker tracker;
  private final Object key;
  private final long hash;
  private final RequestQueue requests = new RequestQueue();
  private final ResendScheduler resendScheduler;
  private @Nullable NodeConnection target;
  private long startNanos;

  /** The number of requests that are queued or in flight on a connection. */
  private int attachedCount;

  /** The sum of their {@link PendingRequest#getUnrepeatableBytes}. */
  private int unrepeatableBytes;

  /** The most requests that the next resend has. It doubles with each. */
  private int resendLimit = Integer.MAX_VALUE;

  /** In the state {@code SENDING}, the predecessor of a new request. Later ones have finished. */
  private @Nullable PendingRequest lastAttached;

  private State state = State.SENDING;
  private Route route = Route.LEADER;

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
    return route == Route.RELAY;
  }

  /** Returns whether the target is to forward the requests to the leader. */
  boolean needsForwarding() {
    return route != Route.LEADER;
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
        previous == null && target != null && !isRelayed() && pending.isOpen()
            ? tracker.topology.findActivePacer(hash)
            : null;
    if (resendScheduler.isPaced() && !pending.dependsOn(requests.getFirst())) {
      resendScheduler.stopPacing();
      updateRoute();
    } else if (pacer != null) {
      startPacing(pacer);
      updateRoute();
    } else if (isRelayed() && !mayRelay(request)) {
      leaveRelay();
    } else if (state == State.SENDING
        && (target == null || (lastAttached != null && !mayFollow(lastAttached)))) {
      state = State.BLOCKED;
    } else if (state == State.SENDING) {
      NodeConnection connection = attachRequest(pending, lastAttached);
      if (request instanceof Command.Append) {
        connection.addAppend(pending);
      } else {
        connection.enqueueRequest(pending, /* mayLinger= */ false);
      }
    }
  }

  /**
   * A lookup is certain to be deferred, and so would be its successor. A refused request may not
   * have reached the leader, and then does not link a successor to the earlier ones.
   */
  private boolean mayFollow(PendingRequest previous) {
    return !previous.isLookup()
        && !previous.hasSeveralSteps()
        && !(previous.finalResponse instanceof Response.Refused)
        && unrepeatableBytes < MAX_UNREPEATABLE_BYTES;
  }

  /** Links the successors of {@code request}, which will not be written, to its predecessor. */
  void skipTransmission(PendingRequest request) {
    for (PendingRequest next = request.nextInQueue; next != null; next = next.nextInQueue) {
      if (next.predecessorId == request.id) {
        next.predecessorId = request.predecessorId;
      }
    }
  }

  /** Prepares {@code request} for the returned connection, on which the caller must enqueue it. */
  private NodeConnection attachRequest(
      PendingRequest request, @Nullable PendingRequest predecessor) {
    attachedCount++;
    lastAttached = request;
    unrepeatableBytes += request.getUnrepeatableBytes();
    request.predecessorId =
        predecessor == null || predecessor.connection == null
            ? WireProtocol.NO_PREDECESSOR
            : predecessor.id;
    request.dispatched = true;
    request.forwarded = needsForwarding();
    return requireNonNull(target);
  }

  /** Returns the validity of {@code request}, which is now written behind {@code queuedBytes}. */
  @Nullable Validity startTransmission(PendingRequest request, long nowNanos, long queuedBytes) {
    if (request == requests.getFirst()) {
      request.predecessorId = WireProtocol.NO_PREDECESSOR;
    }
    boolean unused = request.hasValidCopy(nowNanos, tracker.topology);
    request.validity =
        request.chooseValidity(nowNanos, queuedBytes, tracker.topology, tracker.role);
    return request.validity;
  }

  private void chooseTarget(Request first) {
    NodeConnection relay = mayRelay(first) ? tracker.relays.findRelay() : null;
    if (relay == null) {
      target = tracker.topology.findLeaderConnection(hash);
      route = findDirectRoute();
    } else {
      target = relay;
      route = Route.RELAY;
      relay.markUsed();
    }
  }

  private Route findDirectRoute() {
    return tracker.topology.usesFollower(hash) ? Route.FOLLOWER : Route.LEADER;
  }

  private boolean mayRelay(Request request) {
    return request instanceof Command.AttemptCommand
        && tracker.topology.exceedsConnectionLimit(hash);
  }

  /** Abandons the transmissions to the relay, and resends the requests to the leader. */
  void leaveRelay() {
    route = Route.LEADER;
    state = State.BLOCKED;
    requests.forEach(this::abandonTransmission);
    updateRoute();
  }

  void onResponse(PendingRequest request, Response response) {
    tracker.responses.handleResponse(request, response, detachRequest(request));
    // A node answers within its fixed timeout, because its own client has one too.
    if (removeFinishedRequests()
        && state != State.SENDING
        && tracker.role == ChannelRole.CLIENT
        && !isRetryableFailure(request)) {
      progressNanos = tracker.loop.nanoTime();
    }
    if (state != State.SENDING) {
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
    } else if (request.getRequest() instanceof Command.Abort) {
      forgetFencedCopies(request);
    }
  }

  /** Ends the wait for the unanswered copies of a prepare, which {@code abort} has fenced. */
  private void forgetFencedCopies(PendingRequest abort) {
    for (PendingRequest request : requests) {
      if (request == abort) {
        return;
      }
      if (request.isPrepareAbortedBy(abort)) {
        request.copyValidity = null;
        if (request.pendingFailure != null) {
          reportPendingFailure(request);
        }
      }
    }
  }

  /** Resends {@code request}, which the leader had no capacity for, and slows the resends. */
  void onOverloaded(PendingRequest request) {
    resendScheduler.onOverloaded();
    request.overloaded = true;

    if (hasStreamOverload(request)) {
      // The shard has capacity, so this stream must not occupy or narrow the pacer's window.
      resendScheduler.onOpenRefused();
      requireResendAfterBackoff();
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
    requireResendAfterBackoff();
  }

  private static boolean hasStreamOverload(PendingRequest request) {
    return request.lastOverload != null
        && request.lastOverload.detail().startsWith(Response.Refused.STREAM_OVERLOAD_PREFIX);
  }

  /**
   * Requires a resend of a request whose predecessor was refused. That refusal sets the backoff.
   */
  void onPredecessorDeferred() {
    resendLimit = MIN_RESEND_LIMIT;
    requireResend();
  }

  /** Stops sending until {@link #updateRoute} has resent the unfinished requests. */
  void requireResend() {
    if (state == State.SENDING) {
      state = State.BLOCKED;
      detachUnsentRequests();
    }
  }

  /** Like {@link #requireResend}, and starts a backoff unless an earlier refusal has. */
  void requireResendAfterBackoff() {
    if (state == State.SENDING || state == State.BLOCKED) {
      state = State.RETRYING;
      detachUnsentRequests();
      resendScheduler.startBackoff();
    }
  }

  /** Takes the unsent requests out of the send queue, because the leader would only defer them. */
  private void detachUnsentRequests() {
    for (PendingRequest request : requests) {
      if (request.connection != null && !request.sent) {
        detachRequest(request);
      }
    }
  }

  private void startPacing(OpenPacer pacer) {
    requireResend();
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
    if (isRelayed()) {
      if (!requireNonNull(target).isReady()) {
        leaveRelay();
      }
      return;
    }
    NodeConnection leader = tracker.topology.findLeaderConnection(hash);
    Route directRoute = findDirectRoute();
    if (leader != target || directRoute != route) {
      target = leader;
      route = directRoute;
      state = state == State.RETURNING ? state : State.BLOCKED;
      resendLimit = Integer.MAX_VALUE;
      resendScheduler.stopPacing();
      resendScheduler.cancelBackoff();
      requests.forEach(this::abandonTransmission);
    }
    if ((state == State.BLOCKED || state == State.RETRYING)
        && leader != null
        && attachedCount == 0
        && resendScheduler.mayResend()) {
      resendRequests();
    }
  }

  /** Sends the unfinished requests in order, up to the first that must wait for a response. */
  private void resendRequests() {
    int limit = resendScheduler.isPaced() ? 1 : resendLimit;
    resendLimit = IntMath.saturatedMultiply(resendLimit, 2);
    state = resendScheduler.isPaced() ? State.BLOCKED : State.SENDING;
    lastAttached = null;
    if (requests.getFirst().pendingFailure != null) {
      state = State.BLOCKED;
      resendFencingAbort(requests.getFirst());
      return;
    }
    OverloadFilter filter = null;
    PendingRequest predecessor = null;
    for (PendingRequest request : requests) {
      if (request.finalResponse != null) {
        continue;
      }
      if (filter == null && request.overloaded && request.isAttemptCommand()) {
        filter = new OverloadFilter();
      }
      Action action = filter == null ? Action.SEND : filter.chooseAction(request.getRequest());
      if (attachedCount == limit
          || request.pendingFailure != null
          || (predecessor != null && !mayFollow(predecessor))) {
        action = Action.STOP;
      }
      if (action != Action.SEND) {
        state = State.BLOCKED;
      }
      if (action == Action.STOP) {
        return;
      }
      if (action != Action.OMIT) {
        if (predecessor != null) {
          request.rebindLike(predecessor);
        }
        request.overloaded = false;
        request.deferTimeouts(progressNanos);
        attachRequest(
                request,
                action == Action.PROBE
                    ? requireNonNull(filter).linkProbe(request, predecessor)
                    : predecessor)
            .enqueueRequest(request, /* mayLinger= */ false);
        predecessor = action == Action.SEND ? request : predecessor;
      }
    }
  }

  /** Only its attempt's abort may pass {@code failed}, because a late copy then has no effect. */
  private void resendFencingAbort(PendingRequest failed) {
    PendingRequest next = failed.nextInQueue;
    if (next != null
        && next.finalResponse == null
        && next.pendingFailure == null
        && failed.isPrepareAbortedBy(next)) {
      next.overloaded = false;
      attachRequest(next, null).enqueueRequest(next, /* mayLinger= */ false);
    }
  }

  /**
   * Abandons the requests on an earlier target, if its node has since been deposed or become
   * silent.
   */
  void checkRetainedRequests() {
    for (PendingRequest request : requests) {
      if (request.connection != target || request.forwarded != needsForwarding()) {
        abandonTransmission(request);
      }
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
    if (request.connection == null || isAwaitingResult(request)) {
      request.abandonmentNanos = null;
      return;
    }
    if (!request.sent || request.isIdempotent()) {
      discardTransmission(request);
    } else {
      long nowNanos = tracker.loop.nanoTime();
      long timeoutNanos =
          request.connection.isReady() && !request.connection.isSilentFor(MAX_SILENCE_NANOS)
              ? DEPOSED_LEADER_TIMEOUT_NANOS
              : 0;
      if (request.abandonmentNanos == null || request.abandonmentNanos - nowNanos > timeoutNanos) {
        request.abandonmentNanos = nowNanos + timeoutNanos;
      }
    }
  }

  /** Explains, for a log line, what the oldest request waits for. */
  String describeWait() {
    PendingRequest oldest = requests.getFirst();
    if (oldest.connection != null) {
      return oldest.connection.describeWait(oldest);
    } else if (oldest.pendingFailure != null) {
      return "the deadline of its unanswered copy";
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

  /** Ends {@code request} with the leader's permanent {@code refusal}. */
  void refuseRequest(PendingRequest request, Response.Refused refusal) {
    Response.Refused result = requests.chooseRefusal(request, refusal);
    if (WireProtocol.defersCommand(result)) {
      deferRelayedSuccessors();
    }
    if (request.getRequest() instanceof Command.IncarnationCommand
        || (request.isAttemptCommand()
            && RequestQueue.indicatesMissingPredecessor(refusal.code()))) {
      reportFailure(request, result);
    } else {
      // A late copy meets the same refusal, or the fence that has followed it.
      tracker.completeRequest(request, result);
    }
  }

  /** Ends {@code request} without a result from the state machine. */
  void failRequest(PendingRequest request, Response.Refused refusal) {
    if (request.connection != null) {
      discardTransmission(request);
    }
    requests.recordFailure(refusal);
    deferRelayedSuccessors();
    reportFailure(request, request.qualifyFailure(refusal));
  }

  /** Blocks the pipeline while a copy of {@code request} could take effect after its successor. */
  private void reportFailure(PendingRequest request, Response.Refused failure) {
    request.pendingFailure = failure;
    reportPendingFailure(request);
    if (request.finalResponse == null) {
      requireResend();
    }
  }

  /** A relay's client waits for the validity itself, and a closed channel cannot. */
  void reportPendingFailure(PendingRequest request) {
    if (tracker.role == ChannelRole.RELAY
        || tracker.topology.isClosed()
        || !request.hasValidCopy(tracker.loop.nanoTime(), tracker.topology)) {
      tracker.completeRequest(request, requireNonNull(request.pendingFailure));
      request.pendingFailure = null;
    }
  }

  /**
   * A relay's client resends the request that has just ended, so it gets the later ones back too.
   */
  void deferRelayedSuccessors() {
    if (tracker.role == ChannelRole.RELAY && state != State.RETURNING) {
      state = State.RETURNING;
      detachUnsentRequests();
    }
  }

  /** Must be called only once the leader has answered all transmissions, or they are abandoned. */
  private void returnDetachedRequests() {
    for (PendingRequest request : requests) {
      if (request.finalResponse == null) {
        tracker.completeRequest(request, request.qualifyFailure(WireProtocol.PREDECESSOR_DEFERRED));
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
    request.abandonmentNanos = null;
    unrepeatableBytes -= request.getUnrepeatableBytes();
    attachedCount--;
    return connection;
  }

  /**
   * Removes the finished requests, and removes this pipeline from the tracker if none is left.
   * Returns whether it removed any request.
   */
  boolean removeFinishedRequests() {
    if (state == State.RETURNING && attachedCount == 0) {
      returnDetachedRequests();
    }
    boolean hasRemoved = requests.removeFinishedRequests();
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
