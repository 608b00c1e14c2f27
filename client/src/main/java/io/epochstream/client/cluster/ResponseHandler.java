package io.epochstream.client.cluster;

import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;

/**
 * Decides whether a node's response completes its request, fails it or requires a resend. One
 * instance serves all pipelines of a channel.
 */
final class ResponseHandler {
  private static final Response.Refused AMBIGUOUS_CREATE =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "the stream exists, but it is unknown whether an unanswered copy of this request created it");

  private final RequestTracker tracker;

  ResponseHandler(RequestTracker tracker) {
    this.tracker = tracker;
  }

  /** Applies {@code response} to {@code request}, which is already detached from {@code source}. */
  void handleResponse(PendingRequest request, Response response, NodeConnection source) {
    RequestPipeline pipeline = request.pipeline;
    long requiredIncarnation =
        request.bound
            ? IncarnationBinder.findRequiredIncarnation(response)
            : IncarnationCommand.ANY;
    if (pipeline.isRelayed()
        && (response instanceof Response.Refused || response instanceof Response.NotLeader)) {
      onRelayRefusal(request, response);
    } else if (response instanceof Response.NotLeader notLeader) {
      tracker.topology.onNotLeader(pipeline.getRoutingHash(), source);
      if (notLeader.maybeApplied()) {
        // The copy is in a log, where it precedes every later command or never commits.
        request.markMaybeApplied();
      }
      retryRequest(request);
    } else if (WireProtocol.PREDECESSOR_DEFERRED.equals(response)) {
      onPredecessorDeferred(request);
    } else if (WireProtocol.TRANSMISSION_EXPIRED.equals(response)) {
      onExpired(request);
    } else if (requiredIncarnation != IncarnationCommand.ANY) {
      rebindRequest(request, requiredIncarnation);
    } else if (response instanceof Response.Refused refusal) {
      onRefusal(request, refusal, source);
    } else if (request.isAmbiguousCreate(response)) {
      request.forgetCopiesFencedBy((Response.Written) response);
      pipeline.failRequest(request, AMBIGUOUS_CREATE);
    } else {
      onSuccess(request, response, source);
    }
  }

  private void onSuccess(PendingRequest request, Response response, NodeConnection source) {
    request.pipeline.onRequestSucceeded(request);
    if (!request.pipeline.isRelayed() && response instanceof Response.Appended) {
      tracker.relays.offerLeader(source, request.startNanos);
    } else if (response instanceof Response.Written written) {
      tracker.binder.onWritten(written);
    }
    if (response instanceof Response.NotCreated) {
      request.pipeline.deferRelayedSuccessors();
    }
    tracker.completeRequest(request, response);
  }

  private void onRelayRefusal(PendingRequest request, Response response) {
    if (!(response instanceof Response.Refused refusal) || refusal.code().isRetryable()) {
      tracker.relays.onRelayFailed();
    }
    if (response instanceof Response.Refused refusal && refusal.code() == ErrorCode.UNAVAILABLE) {
      request.markUnanswered();
    }
    request.pipeline.leaveRelay();
  }

  private void rebindRequest(PendingRequest request, long incarnation) {
    Response.Refused refusal =
        request.tryRebind(incarnation)
            ? request.caller.guard().findRefusal()
            : new Response.Refused(
                ErrorCode.STREAM_REPLACED,
                "the stream was deleted while the request was unanswered");
    if (refusal == null) {
      request.pipeline.requireResend();
    } else {
      // Every copy names an incarnation that is gone.
      request.copyValidity = null;
      request.pipeline.failRequest(request, refusal);
    }
  }

  private void onPredecessorDeferred(PendingRequest request) {
    Response.Refused failure = request.pipeline.getRequests().findInheritedFailure(request);
    if (failure != null
        && request.addsData()
        && (failure.code() == ErrorCode.STORAGE_FULL
            || (failure.code() == ErrorCode.OVERLOADED && !mayAwaitOverload(request)))) {
      request.pipeline.failRequest(request, failure);
    } else {
      request.pipeline.onPredecessorDeferred();
    }
  }

  /** A relay has its client's deadline and term, which only that client can renew. */
  private void onExpired(PendingRequest request) {
    if (tracker.role == ChannelRole.RELAY) {
      request.pipeline.failRequest(request, WireProtocol.TRANSMISSION_EXPIRED);
    } else {
      request.recordExpiry(tracker.loop.nanoTime());
      retryRequest(request);
    }
  }

  private void onRefusal(PendingRequest request, Response.Refused refusal, NodeConnection source) {
    RequestPipeline pipeline = request.pipeline;
    // Set if a copy was valid when this one was sent, so that it may have followed this one.
    boolean mayBeOvertaken = request.copyValidity != null && tracker.role != ChannelRole.RELAY;
    if (refusal.code() == ErrorCode.UNAVAILABLE && !refusal.isObjectStoreFailure()) {
      tracker.topology.onUnavailable(pipeline.getRoutingHash(), source);
      request.markUnanswered();
      retryRequest(request);
    } else if (refusal.code().isRetryable()) {
      if (mayBeOvertaken || (refusal.code() == ErrorCode.OVERLOADED && mayAwaitOverload(request))) {
        request.lastOverload = refusal;
        pipeline.onOverloaded(request);
      } else {
        pipeline.failRequest(request, refusal);
      }
    } else if (refusal.code() == ErrorCode.SEQUENCE_GAP
        && !request.isAttemptCommand()
        && request.copyValidity != null) {
      // The other copy would succeed once the gap is filled, so this refusal is not final yet.
      retryRequest(request);
    } else {
      pipeline.refuseRequest(request, refusal);
    }
  }

  private boolean mayAwaitOverload(PendingRequest request) {
    return tracker.loop.nanoTime() - request.startNanos
        < tracker.options.overloadTimeout().toNanos();
  }

  private void retryRequest(PendingRequest request) {
    if (request.maybeApplied && !request.isIdempotent()) {
      tracker.timeouts.failUnanswered(request);
    } else {
      request.pipeline.requireResendAfterBackoff();
    }
  }
}
