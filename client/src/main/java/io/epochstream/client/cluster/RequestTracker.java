package io.epochstream.client.cluster;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Admits requests, assigns them to pipelines, and runs their callbacks. */
final class RequestTracker {
  /** Keeps a request within the transport's frame limit. Servers apply their own, lower limit. */
  private static final int MAX_PAYLOAD_BYTES = 60 << 20;

  private static final long MAX_PENDING_BYTES = 512L << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 192;

  private record OrderKey(Object caller, String stream) {}

  final EventLoop loop;
  final Topology topology;
  final ChannelOptions options;

  final ChannelRole role;

  final RelaySelector relays;
  final IncarnationBinder binder = new IncarnationBinder();
  final ResponseHandler responses = new ResponseHandler(this);
  final RequestTimeouts timeouts;

  /**
   * The non-empty pipelines, by stream and caller for ordered commands, and otherwise by a unique
   * key.
   */
  private final Map<Object, RequestPipeline> pipelines = new LinkedHashMap<>();

  /** Callbacks may send again, so they run only once the pipelines are consistent. */
  private final ArrayDeque<PendingRequest> completedRequests = new ArrayDeque<>(4);

  private long pendingBytes;

  RequestTracker(EventLoop loop, Topology topology, ChannelOptions options, ChannelRole role) {
    this.loop = loop;
    this.topology = topology;
    this.options = options;
    this.role = role;
    this.relays = new RelaySelector(loop);
    this.timeouts = new RequestTimeouts(loop, topology, relays);
  }

  boolean isEmpty() {
    return pipelines.isEmpty();
  }

  void addRequest(Request request, Caller caller, Consumer<Response> callback) {
    Response.Refused refusal = checkAdmission(request, caller.guard());
    if (refusal != null) {
      loop.execute(() -> callback.accept(refusal));
      return;
    }
    // A renewal has no order with other commands, and a read may be waiting for it.
    Object key =
        request instanceof Command command && !(command instanceof Command.RenewTtl)
            ? (caller.orderKey() == null
                ? command.stream()
                : new OrderKey(caller.orderKey(), command.stream()))
            : new Object();
    RequestPipeline pipeline = pipelines.get(key);
    if (pipeline == null) {
      pipeline = new RequestPipeline(this, key, request.getRoutingHash());
      pipelines.put(key, pipeline);
    }
    int payloadBytes = WireProtocol.getPayloadBytes(request);
    pendingBytes +=
        payloadBytes
            + (pipeline.addRequest(request, caller, callback) ? REQUEST_OVERHEAD_BYTES : 0);
  }

  private Response.@Nullable Refused checkAdmission(Request request, BindingGuard guard) {
    if (topology.isClosed()) {
      return RoutingChannel.CLOSED;
    }
    Response.Refused fieldRefusal = RequestFields.findRefusal(request);
    if (fieldRefusal != null) {
      return fieldRefusal;
    }
    int payloadBytes = WireProtocol.getPayloadBytes(request);
    if (payloadBytes > MAX_PAYLOAD_BYTES) {
      return new Response.Refused(
          ErrorCode.LIMIT_EXCEEDED,
          "the request has "
              + payloadBytes
              + " bytes of records; a frame holds at most "
              + MAX_PAYLOAD_BYTES);
    }
    if (pendingBytes > MAX_PENDING_BYTES) {
      return new Response.Refused(
          ErrorCode.OVERLOADED,
          "the client already holds " + pendingBytes + " bytes of unanswered requests");
    }
    // The first transmission may use a cached incarnation.
    return IncarnationBinder.needsBinding(request) ? guard.findRefusal() : null;
  }

  /** Records the final response. The caller must later call {@link #runCallbacks}. */
  void completeRequest(PendingRequest request, Response response) {
    request.finalResponse = response;
    pendingBytes -= request.getPayloadBytes() + REQUEST_OVERHEAD_BYTES;
    completedRequests.add(request);
  }

  void runCallbacks() {
    while (!completedRequests.isEmpty()) {
      completedRequests.remove().invokeCallback(loop);
    }
  }

  void removePipeline(Object key) {
    pipelines.remove(key);
    if (pipelines.isEmpty()) {
      timeouts.cancelPass();
    }
  }

  void rerouteRequests() {
    pipelines.values().forEach(RequestPipeline::onRoutesChanged);
  }

  /** Applies the timeouts, and returns whether any request is late. */
  boolean checkProgress(long nowNanos) {
    boolean hasLateRequest = timeouts.checkPipelines(pipelines.values(), nowNanos);
    runCallbacks();
    return hasLateRequest;
  }

  void failRequests(LongPredicate hashFilter, Response.Refused refusal) {
    for (RequestPipeline pipeline : List.copyOf(pipelines.values())) {
      if (hashFilter.test(pipeline.getRoutingHash())) {
        pipeline.failRequests(refusal);
      }
    }
    runCallbacks();
  }
}
