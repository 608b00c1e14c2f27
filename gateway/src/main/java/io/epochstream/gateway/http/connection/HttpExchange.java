package io.epochstream.gateway.http.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.Splitter;
import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.PageScheduler;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.output.LargeBodyWriter;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.JsonBody;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response. All calls are on the gateway's loop. A response to a client that
 * has disconnected is dropped.
 */
public final class HttpExchange {
  private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);
  private static final Response.Refused STALE_REQUEST =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "the request was not executed, because it may have waited through a pause of this node; send it again");
  private static final Response.Refused RESPONSE_DISCARDED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "the node's response buffers are full; the request may have taken effect");

  /**
   * The estimated size of an exchange, its closed channel, and its entry in the cluster channel.
   */
  private static final int ABANDONED_OVERHEAD_BYTES = 4 << 10;

  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString RESOURCE_POLICY =
      AsciiString.cached("cross-origin-resource-policy");
  private static final AsciiString SAME_ORIGIN = AsciiString.cached("same-origin");

  private final GatewayContext gateway;
  private final HttpConnection connection;
  private final IncomingRequest request;
  private Caller caller;
  private final List<Cancellable> resources = new ArrayList<>(0);

  /** Null before its first use, and once the exchange has finished. */
  private @Nullable Set<PendingCallback> pendingCallbacks;

  /** Null before their first use, and while a response streams. */
  private @Nullable HttpHeaders responseHeaders;

  private Consumer<Response.Refused> abortHandler = this::abortBeforeResponse;

  /** The streams that this exchange may read as forks of a granted generation. */
  private Set<String> readableForks = Set.of();

  private boolean finished;
  private boolean hasDeadline;
  private boolean isTail;
  private boolean hasCredentialHash;
  private boolean admittedToCluster;
  private int unansweredRequestCount;
  private long stateBytes;
  private long parsedBytes;
  private @Nullable Cancellable abandonedCharge;

  HttpExchange(GatewayContext gateway, HttpConnection connection, IncomingRequest request) {
    this.gateway = gateway;
    this.connection = connection;
    this.request = request;
    // HEAD restarts no TTL, so it need not be in time for one.
    this.caller =
        (request.getMethod().equals(HttpMethod.HEAD)
                ? Caller.DEFAULT
                : gateway.getChannel().createCaller())
            .withOrderKey(this);
  }

  public IncomingRequest getRequest() {
    return request;
  }

  /** Returns the headers to send, which may be changed until then. */
  public HttpHeaders getResponseHeaders() {
    if (responseHeaders == null) {
      responseHeaders =
          new DefaultHttpHeaders()
              .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
              .add(CONTENT_TYPE_OPTIONS, NO_SNIFF)
              .add(RESOURCE_POLICY, SAME_ORIGIN);
    }
    return responseHeaders;
  }

  /** Returns the loop on which a handler that used another thread must respond. */
  public EventLoop getLoop() {
    return gateway.getLoop();
  }

  public Channel getChannel() {
    return getContext().channel();
  }

  /** Responds with {@code value}, serialized by Jackson. */
  public void sendJson(int status, Object value) {
    sendBytes(status, "application/json", JsonReplies.serialize(value));
  }

  public void sendBytes(int status, CharSequence contentType, byte[] body) {
    getResponseHeaders().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    sendResponse(status, Unpooled.wrappedBuffer(body));
  }

  public void sendEmpty(int status) {
    sendResponse(status, Unpooled.EMPTY_BUFFER);
  }

  /** Responds with {@code application/problem+json}. */
  public void sendRefusal(Response.Refused refusal) {
    sendRefusal(refusal.code().getHttpStatus(), refusal);
  }

  public RefusalCounts getRefusalCounts() {
    return gateway.getRefusalCounts();
  }

  /** Adds {@code response} to the node's metrics if it is a refusal. */
  public void recordResponse(Response response) {
    gateway.getRefusalCounts().recordResponse(response);
  }

  public void sendRefusal(int status, Response.Refused refusal) {
    recordResponse(refusal);
    if (status == 401) {
      getResponseHeaders().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    if (refusal.code().isRetryable()) {
      getResponseHeaders().set(HttpHeaderNames.RETRY_AFTER, "1");
    }
    sendBytes(
        status,
        "application/problem+json",
        JsonReplies.serialize(JsonReplies.createProblem(status, refusal)));
  }

  private void sendResponse(int status, ByteBuf body) {
    boolean isHead = request.getMethod().equals(HttpMethod.HEAD);
    if (!isHead
        && !finished
        && !gateway.getOutputBudget().tryAdmitEncoding(body.readableBytes(), 0)) {
      getResponseHeaders().remove(HttpHeaderNames.CONTENT_ENCODING);
      sendRefusal(RESPONSE_DISCARDED);
      return;
    }
    if (!isHead && status != 204 && status != 304) {
      getResponseHeaders().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    }
    if (hasUnresolvedWrite()) {
      // A pipelined request, which may not have arrived yet, could overtake that write.
      request.disableKeepAlive();
    }
    setConnectionHeader();
    if (!isHead && !finished && body.readableBytes() > OutputBudget.EXEMPT_BYTES) {
      getContext()
          .write(
              new DefaultHttpResponse(
                  HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), getResponseHeaders()));
      OutputBudget budget = gateway.getOutputBudget();
      // The account bounds a body that tryAdmitEncoding admitted above the hard limit.
      boolean isBoundedByBudget = budget.checkHardLimit(0) && getAccount().isAuthenticated();
      int chargedBodyBytes = isBoundedByBudget ? 0 : body.readableBytes();
      new LargeBodyWriter(getLoop(), getContext(), budget).writeBody(body);
      finishResponse(LastHttpContent.EMPTY_LAST_CONTENT, chargedBodyBytes);
      return;
    }
    finishResponse(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            isHead ? Unpooled.EMPTY_BUFFER : body,
            getResponseHeaders(),
            EmptyHttpHeaders.INSTANCE),
        isHead ? 0 : body.readableBytes());
  }

  /**
   * Writes the headers of a 200 response of unknown length, without a flush, and frees them and the
   * request's head.
   *
   * @return whether the caller must frame the body in chunks
   */
  public boolean beginStreamingResponse() {
    // nginx proxies with HTTP/1.0 by default, where only a close can end such a body.
    boolean chunked = !request.getHead().protocolVersion().equals(HttpVersion.HTTP_1_0);
    if (chunked) {
      getResponseHeaders().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    } else {
      request.disableKeepAlive();
    }
    setConnectionHeader();
    getContext()
        .write(
            new DefaultHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.OK, getResponseHeaders()));
    responseHeaders = null;
    request.discardHead();
    if (!finished) {
      connection.suspendTimeout();
    }
    boolean unused = connection.tryUpdateCharge();
    return chunked && !connection.isHttp2Stream();
  }

  /** Ends a streaming response after {@link #markFinished}, once its body has been written. */
  public void endStreamingResponse() {
    connection.finishResponse(request, LastHttpContent.EMPTY_LAST_CONTENT, /* responseBytes= */ 0);
  }

  /** Returns whether a command of this exchange can still reach its leader after the response. */
  boolean hasUnresolvedWrite() {
    return unansweredRequestCount > 0 && !isRead();
  }

  private void setConnectionHeader() {
    if (!request.isKeepAlive()) {
      getResponseHeaders().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.getHead().protocolVersion().isKeepAliveDefault()) {
      getResponseHeaders().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
  }

  private void finishResponse(LastHttpContent lastPart, int chargedBodyBytes) {
    if (!finished) {
      markFinished();
      connection.finishResponse(request, lastPart, countHeaderBytes() + chargedBodyBytes);
    }
  }

  private long countHeaderBytes() {
    long byteCount = 0;
    for (var headers = getResponseHeaders().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      byteCount += header.getKey().length() + header.getValue().length();
    }
    return byteCount;
  }

  public boolean isFinished() {
    return finished;
  }

  /**
   * Releases the resources, and starts the timeout within which the client must read the response.
   */
  public void markFinished() {
    finished = true;
    connection.restartTimeout();
    resources.forEach(Cancellable::cancel);
    resources.clear();
    if (pendingCallbacks != null) {
      pendingCallbacks.forEach(callback -> callback.delegate = null);
      pendingCallbacks = null;
    }
  }

  /** Finishes after a disconnect. Unanswered cluster requests then still hold memory. */
  void abandon() {
    chargeUnansweredRequests();
    markFinished();
    abortHandler = refusal -> {};
    request.discardHead();
    request.discardBody();
  }

  /**
   * Runs {@code responder} if the response is unfinished at {@code deadlineNanos}. Unanswered
   * cluster requests then count as abandoned.
   */
  public void scheduleTimeoutResponse(long deadlineNanos, Runnable responder) {
    Runnable handler =
        () -> {
          chargeUnansweredRequests();
          responder.run();
        };
    long delayNanos = Math.max(0, deadlineNanos - getLoop().nanoTime());
    cancelOnFinish(getLoop().schedule(delayNanos, () -> runHandler(handler)));
  }

  private void chargeUnansweredRequests() {
    if (unansweredRequestCount > 0 && abandonedCharge == null) {
      abandonedCharge =
          gateway
              .getAbandonedRequests(request.getMethod())
              .addRequest(
                  estimateAbandonedBytes(),
                  requireNonNullElse(pendingCallbacks, Set.<PendingCallback>of()).stream()
                      .mapToLong(callback -> callback.clusterRequest.getRoutingHash()));
    }
  }

  private long estimateAbandonedBytes() {
    return ABANDONED_OVERHEAD_BYTES + request.getHeadBytes() + request.getBodySize() + stateBytes;
  }

  /** Refuses the exchange before its first cluster request if abandoned ones fill their memory. */
  public void checkClusterAdmission(List<? extends Request> clusterRequests) {
    if (!admittedToCluster) {
      gateway
          .getAbandonedRequests(request.getMethod())
          .checkCapacity(
              estimateAbandonedBytes(),
              () -> clusterRequests.stream().mapToLong(Request::getRoutingHash));
      admittedToCluster = true;
    }
  }

  /**
   * Counts {@code clusterRequest} as unanswered until the returned callback runs. That calls and
   * retains {@code callback} only while the exchange is unfinished.
   */
  public Consumer<Response> trackClusterRequest(
      Request clusterRequest, Consumer<Response> callback) {
    unansweredRequestCount++;
    PendingCallback pending = new PendingCallback(clusterRequest, callback);
    return response -> {
      if (--unansweredRequestCount == 0 && abandonedCharge != null) {
        abandonedCharge.cancel();
        abandonedCharge = null;
      }
      pending.removeDelegate().accept(response);
    };
  }

  /**
   * Keeps a request that outlives the exchange from retaining the handler's state, whose charge has
   * ended.
   */
  private final class PendingCallback {
    final Request clusterRequest;
    @Nullable Consumer<Response> delegate;

    PendingCallback(Request clusterRequest, Consumer<Response> delegate) {
      this.clusterRequest = clusterRequest;
      if (!finished) {
        this.delegate = delegate;
        pendingCallbacks = pendingCallbacks == null ? new HashSet<>(2) : pendingCallbacks;
        pendingCallbacks.add(this);
      }
    }

    Consumer<Response> removeDelegate() {
      Consumer<Response> removed = delegate;
      delegate = null;
      if (pendingCallbacks != null) {
        pendingCallbacks.remove(this);
      }
      return removed == null ? response -> {} : removed;
    }
  }

  /** Parses the body's JSON object, and charges its values until the response ends. */
  public JsonFields parseBody(List<String> fieldNames) {
    return JsonBody.parseObject(request.getBody(), fieldNames, this::reserveParsedBytes);
  }

  /** Like {@link #reserveStateBytes}, for the values of a JSON text. */
  public void reserveParsedBytes(long byteCount) {
    reserveStateBytes(byteCount);
    parsedBytes += byteCount;
  }

  /** Ends the charge for parsed values. The caller has reserved whatever it retains of them. */
  public void releaseParsedBytes() {
    if (parsedBytes > 0) {
      boolean unused = tryAddStateBytes(-parsedBytes);
      parsedBytes = 0;
    }
  }

  /** Charges memory that a handler retains until the response ends, or refuses the request. */
  public void reserveStateBytes(long byteCount) {
    if (!tryAddStateBytes(byteCount)) {
      throw new RefusalException(HttpConnection.MEMORY_EXHAUSTED);
    }
  }

  /** Like {@link #reserveStateBytes}, but returns false. A negative {@code byteCount} releases. */
  public boolean tryAddStateBytes(long byteCount) {
    stateBytes += byteCount;
    if (connection.tryUpdateCharge() || byteCount <= 0) {
      return true;
    }
    stateBytes -= byteCount;
    return false;
  }

  /** Keeps this exchange's later commands from taking effect after {@code deadlineNanos}. */
  public void setCommandDeadline(long deadlineNanos) {
    caller = caller.withDeadlineNanos(deadlineNanos);
  }

  public Caller getCaller() {
    return caller;
  }

  public MemoryAccount getAccount() {
    return connection.getAccount();
  }

  long getStateBytes() {
    return stateBytes;
  }

  /** Cancels {@code resource} when the response ends or the client disconnects. */
  public void cancelOnFinish(Cancellable resource) {
    resources.add(resource);
  }

  /**
   * Ends the response with {@code refusal} if it is unfinished at {@code deadlineMs}. Only the
   * first call counts.
   */
  public void setDeadline(long deadlineMs, Response.Refused refusal) {
    if (!hasDeadline) {
      hasDeadline = true;
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(deadlineMs - getLoop().currentTimeMillis());
      cancelOnFinish(getLoop().schedule(delayNanos, () -> runHandler(() -> abort(refusal))));
    }
  }

  void start() {
    Response.Refused originRefusal = gateway.getAccessPolicy().checkOrigin(this);
    Response.Refused refusal = originRefusal != null ? originRefusal : request.getRefusal();
    if (refusal != null) {
      abort(refusal);
    } else if (gateway.getIsolationGuard().isIsolated()
        && "true".equals(request.getHeader("Proxy-Failover"))) {
      // A proxy can count 502 as a failure of this node, which the 503 of a shard is not.
      getResponseHeaders().set("Request-Executed", "false");
      sendRefusal(502, IsolationGuard.ISOLATED);
    } else {
      runHandler(this::routeRequest);
    }
  }

  /** A handler checks its access first, so it can start again once its forks are authorized. */
  private void routeRequest() {
    try {
      startHandler();
    } catch (UnauthorizedForksException e) {
      releaseParsedBytes();
      reserveStateBytes(e.reads.stream().mapToLong(ForkRead::estimateBytes).sum());
      authorizeForks(e.reads, 0);
    }
  }

  private void startHandler() {
    boolean followsEvents = request.getRawPath().equals("/v1/events");
    gateway.routeRequest(this);
    if (followsEvents && !finished) {
      connection.releaseBody(request); // A tail would hold it indefinitely.
    }
  }

  private void authorizeForks(List<ForkRead> reads, int index) {
    if (index == reads.size()) {
      readableForks = reads.stream().map(ForkRead::stream).collect(toUnmodifiableSet());
      startHandler();
      return;
    }
    gateway
        .getForkAuthorizer()
        .authorizeRead(
            reads.get(index),
            this::forwardAuthorizedQuery,
            refusal -> {
              if (refusal != null) {
                throw new RefusalException(refusal);
              }
              getLoop().execute(() -> runHandler(() -> authorizeForks(reads, index + 1)));
            });
  }

  /** Interrupts a handler whose reads are allowed only if their streams are forks. */
  private static final class UnauthorizedForksException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient List<ForkRead> reads;

    UnauthorizedForksException(List<ForkRead> reads) {
      super(null, null, false, false);
      this.reads = reads;
    }
  }

  /** Throws unless the request may perform {@code access}. */
  public void checkAccess(Access access) {
    ForkRead read = applyPolicy(access);
    if (read != null) {
      throw new UnauthorizedForksException(List.of(read));
    }
  }

  /** Like {@link #checkAccess}, for reads of all {@code streams}. */
  public void checkReadAccess(List<String> streams) {
    List<ForkRead> reads =
        streams.stream()
            .map(stream -> applyPolicy(new Access(Access.Action.READ, stream)))
            .filter(Objects::nonNull)
            .toList();
    if (!reads.isEmpty()) {
      throw new UnauthorizedForksException(reads);
    }
  }

  /**
   * The one point where the access policy sees a request's action and stream. Returns null if
   * {@code access} is allowed, or the condition under which it is. Otherwise throws.
   */
  private @Nullable ForkRead applyPolicy(Access access) {
    Response.Refused refusal = gateway.getAccessPolicy().findRefusal(this, access);
    ForkRead read =
        refusal != null && refusal.code() == ErrorCode.FORBIDDEN
            ? gateway.getAccessPolicy().findForkRead(this, access)
            : null;
    if (read != null) {
      refusal = null;
    }
    if (access.action() != Access.Action.NONE) {
      boolean authenticated = refusal == null || refusal.code() == ErrorCode.FORBIDDEN;
      if (authenticated && !hasCredentialHash) {
        hasCredentialHash = true;
        getAccount().setCredentialHash(MemoryAccount.hashCredential(request.getCredential()));
      }
      if (!connection.getAccount().trySetAuthenticated(authenticated) && refusal == null) {
        refusal = HttpConnection.MEMORY_EXHAUSTED;
      }
    }
    if (refusal != null) {
      throw new RefusalException(refusal);
    }
    return readableForks.contains(access.stream()) ? null : read;
  }

  /** Marks this exchange as a tail, which an isolated node refuses or aborts. */
  public void admitAsTail() {
    isTail = true;
    if (connection.hasInputEnded()) {
      throw RefusalException.invalidRequest(
          "the client has shut down its sending side, which a live read needs open");
    }
    gateway.getIsolationGuard().admitTail(this);
  }

  boolean isFiniteRead() {
    return !isTail && isRead();
  }

  private boolean isRead() {
    return request.getMethod().equals(HttpMethod.GET)
        || request.getMethod().equals(HttpMethod.HEAD);
  }

  /** See {@link IsolationGuard#failTail}. */
  public void failTail(Response.Refused refusal, Runnable failure) {
    gateway.getIsolationGuard().failTail(this, refusal, failure);
  }

  /** Checks access, and passes the cluster's response or refusal to {@code callback}. */
  public void forwardRequest(Request clusterRequest, Consumer<Response> callback) {
    checkAccess(Access.of(clusterRequest));
    checkClusterAdmission(List.of(clusterRequest));
    Consumer<Response> handler = response -> runHandler(() -> callback.accept(response));
    if (clusterRequest instanceof Command.IncarnationCommand) {
      // A task runs after the current socket read, which may also deliver the client's close.
      getLoop()
          .execute(
              () ->
                  runHandler(
                      () ->
                          gateway
                              .getChannel()
                              .send(
                                  clusterRequest,
                                  caller.withGuard(this::findStaleRefusal),
                                  trackClusterRequest(clusterRequest, handler))));
    } else if (clusterRequest instanceof Query query) {
      scheduleQuery(query, /* expectedBytes= */ 0, handler);
    } else {
      gateway
          .getChannel()
          .send(clusterRequest, caller, trackClusterRequest(clusterRequest, handler));
    }
  }

  /**
   * Like {@link #forwardRequest(Request, Consumer)}, for a query that an earlier access check
   * covers.
   */
  public void forwardAuthorizedQuery(Query query, Consumer<Response> callback) {
    runHandler(
        () -> {
          checkClusterAdmission(List.of(query));
          scheduleQuery(
              query,
              /* expectedBytes= */ 0,
              response -> runHandler(() -> callback.accept(response)));
        });
  }

  private void scheduleQuery(Query query, long expectedBytes, Consumer<Response> handler) {
    PendingCallback pending = new PendingCallback(query, handler);
    gateway
        .getOutputBudget()
        .getPageScheduler()
        .scheduleRead(
            query,
            expectedBytes,
            getAccount().getCredentialHash(),
            () -> runHandler(() -> sendQuery(query, expectedBytes, pending.removeDelegate())));
  }

  /** Repeats {@code query} if its response arrives while the output memory has no room for it. */
  private void sendQuery(Query query, long expectedBytes, Consumer<Response> handler) {
    PageScheduler scheduler = gateway.getOutputBudget().getPageScheduler();
    scheduler.sendQuery(
        gateway.getChannel(),
        caller,
        query,
        expectedBytes,
        trackClusterRequest(
            query,
            response -> {
              long sizeBytes = ResponseSize.estimateBytes(response);
              if (response.equals(ResponseSize.BUFFERS_FULL)) {
                scheduleQuery(
                    query, Math.max(expectedBytes, PageScheduler.REFUSED_PAGE_BYTES), handler);
              } else if (scheduler.canDeliver(sizeBytes)) {
                handler.accept(response);
              } else {
                scheduleQuery(query, sizeBytes, handler);
              }
            }));
  }

  public OutputBudget getOutputBudget() {
    return gateway.getOutputBudget();
  }

  public void reserveOutputUntilFinished(long sizeBytes) {
    OutputBudget budget = gateway.getOutputBudget();
    budget.addUsedBytes(sizeBytes);
    cancelOnFinish(() -> budget.addUsedBytes(-sizeBytes));
  }

  /**
   * Returns whether the output memory, after evictions if necessary, can take {@code sizeBytes}.
   */
  public boolean tryAdmitOutput(long sizeBytes) {
    return gateway.getOutputBudget().getPageScheduler().tryAdmitOutput(sizeBytes);
  }

  /**
   * Returns a refusal if the client may have stopped waiting, and otherwise null. A request without
   * an epoch or incarnation must then not run, because it could undo the client's later requests.
   */
  public Response.@Nullable Refused findStaleRefusal() {
    return getContext().channel().isActive() && !gateway.mayPredatePause(request)
        ? null
        : STALE_REQUEST;
  }

  /** Like {@link #forwardRequest(Request, Consumer)}, but sends a refusal to the client. */
  public <T extends Response> void forwardRequest(
      Request clusterRequest, Class<T> type, Consumer<T> onSuccess) {
    forwardRequest(
        clusterRequest,
        response -> {
          if (response instanceof Response.Refused refusal) {
            sendRefusal(refusal);
          } else {
            onSuccess.accept(type.cast(response));
          }
        });
  }

  /** Runs a step of an unfinished request, so that its failure affects no other connection. */
  public void runHandler(Runnable step) {
    if (finished) {
      return;
    }
    try {
      step.run();
    } catch (RefusalException e) {
      abort(e.getRefusal());
    } catch (UnauthorizedForksException e) {
      abort(e.reads.get(0).refusal());
    } catch (RuntimeException e) {
      LOG.error("An HTTP {} request failed", request.getMethod(), e);
      abort(
          new Response.Refused(
              ErrorCode.UNAVAILABLE, "internal error; the node's log has the cause"));
    }
  }

  public void abort(Response.Refused refusal) {
    abortHandler.accept(refusal);
  }

  /** Returns whether the {@code Accept} header lists {@code mediaType}. */
  public boolean acceptsMediaType(String mediaType) {
    return request.getHead().headers().getAll(HttpHeaderNames.ACCEPT).stream()
        .flatMap(Splitter.on(',')::splitToStream)
        .anyMatch(type -> ContentKind.getMediaType(type).equals(mediaType));
  }

  private void abortBeforeResponse(Response.Refused refusal) {
    if (refusal.code().isRetryable()
        && request.getRawPath().equals("/v1/events")
        && acceptsMediaType("text/event-stream")) {
      // An EventSource reconnects only after status 200.
      getResponseHeaders().set(HttpHeaderNames.CACHE_CONTROL, "no-store");
      sendBytes(200, "text/event-stream", "retry: 1000\n".getBytes(UTF_8));
    } else {
      sendRefusal(refusal);
    }
  }

  /** Replaces the problem response, for use once the headers are sent. */
  public void setAbortHandler(Consumer<Response.Refused> handler) {
    abortHandler = handler;
  }

  public ChannelHandlerContext getContext() {
    return connection.getContext();
  }

  public boolean usesTls() {
    Channel socket = connection.isHttp2Stream() ? getChannel().parent() : getChannel();
    return socket.pipeline().get(SslHandler.class) != null;
  }

  public ChannelHandlerContext getBodyContext() {
    return connection.getBodyContext();
  }

  /** See {@link ClusterChannel#findShardEnd}. */
  public OptionalLong findShardEnd(long hash) {
    return gateway.getChannel().findShardEnd(hash);
  }

  public HttpSettings getSettings() {
    return gateway.getSettings();
  }
}
