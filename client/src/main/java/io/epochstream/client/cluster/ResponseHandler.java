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
      retryRequest(request, notLeader.maybeApplied());
    } else if (WireProtocol.PREDECESSOR_REFUSED.equals(response)) {
      retryRequest(request, /* maybeApplied= */ false);
    } else if (requiredIncarnation != IncarnationCommand.ANY) {
      rebindRequest(request, requiredIncarnation);
    } else if (response instanceof Response.Refused refusal) {
      onRefusal(request, refusal, source);
    } else if (request.isAmbiguousCreate(response)) {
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
      request.pipeline.failRequest(request, refusal);
    }
  }

  private void onRefusal(PendingRequest request, Response.Refused refusal, NodeConnection source) {
    if (refusal.code() == ErrorCode.UNAVAILABLE) {
      tracker.topology.onUnavailable(request.pipeline.getRoutingHash(), source);
      retryRequest(request, /* maybeApplied= */ true);
    } else if (refusal.code() == ErrorCode.OVERLOADED
        && tracker.loop.nanoTime() - request.startNanos
            < tracker.options.overloadTimeout().toNanos()) {
      request.lastOverload = refusal;
      request.pipeline.onOverloaded(request);
      // The queued commands are still sent, because their outcomes free the leader's memory.
      request.pipeline.requireResendAfterBackoff(request);
    } else if (refusal.code().isRetryable()) {
      request.pipeline.abandonRequest(request, refusal);
    } else {
      request.heldRefusal = refusal;
    }
  }

  private void retryRequest(PendingRequest request, boolean maybeApplied) {
    if (maybeApplied) {
      request.markUnanswered();
    }
    if (maybeApplied && !request.isIdempotent()) {
      tracker.timeouts.failUnanswered(request);
    } else {
      request.pipeline.requireResendAfterBackoff(request);
      request.pipeline.detachUnsentRequests();
    }
  }
}
