package io.epochstream.gateway.http.connection;

import static java.util.Objects.requireNonNull;

import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.epochstream.runtime.netty.ReceiveReservation;
import io.epochstream.runtime.netty.UnavailableResponder;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests of one connection one at a time, so that pipelined requests take effect and are
 * answered in order. It reads from the socket only while the next request can be held.
 *
 * <p>Each stream of an {@link Http2Session} has one of these too.
 */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  public static final Response.Refused MEMORY_EXHAUSTED =
      new Response.Refused(ErrorCode.OVERLOADED, MemoryAccount.EXHAUSTED_DETAIL);

  /** An estimate for a response's status line, buffer objects, queue entries and promise. */
  private static final int PENDING_WRITE_OVERHEAD_BYTES = 512;

  private final GatewayContext gateway;
  private final RequestInput input;
  private final RequestAssembler assembler;

  /** Holds at most one request, since reading and decoding stop while it is not empty. */
  private final ArrayDeque<IncomingRequest> queuedRequests = new ArrayDeque<>(1);

  private @Nullable ChannelHandlerContext context;
  private @Nullable HttpExchange exchange;

  /** Covers the oldest unanswered request, if it is large. Later requests wait unread. */
  private @Nullable ReceiveReservation reservation;

  private MemoryAccount account = MemoryAccount.UNLIMITED;
  private long chargedBytes;

  /** Null during a tail, so that thousands of them do not slow the loop's other timers. */
  private @Nullable Cancellable timeoutTimer;

  private long idleSinceNanos;
  private boolean dispatching;
  private boolean closing;

  /** Whether the client has shut down its sending side, or closed the connection. */
  private boolean inputEnded;

  /** Whether a {@link LingeringClose} discards the input, so that reads must stay enabled. */
  private boolean lingering;

  public HttpConnection(
      GatewayContext gateway, Function<HttpConnection, RequestInput> inputFactory) {
    this.gateway = gateway;
    assembler = new RequestAssembler(gateway, this::enqueueRequest);
    input = inputFactory.apply(this);
  }

  public RequestInput getInput() {
    return input;
  }

  boolean isHttp2Stream() {
    return !(input instanceof RequestDecoder);
  }

  /** Returns where a streaming body's bytes enter. In HTTP/1.1 they bypass the encoder. */
  ChannelHandlerContext getBodyContext() {
    return isHttp2Stream()
        ? getContext()
        : getContext().pipeline().context(HttpResponseEncoder.class);
  }

  MemoryAccount getAccount() {
    return account;
  }

  ChannelHandlerContext getContext() {
    return requireNonNull(context);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    setHalfClosureAllowed(true);
    account = ConnectionBudget.getAccount(context.channel());
    assembler.setAccount(account);
    restartTimeout();
    gateway.addConnection(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closing = true;
    setHalfClosureAllowed(false);
    gateway.removeConnection(this);
    releaseReservation();
    if (exchange != null) {
      exchange.abandon();
    }
    suspendTimeout();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (closing) {
      return;
    }
    assembler.addMessage(message);
    dispatchRequests();
  }

  private void setHalfClosureAllowed(boolean allowed) {
    if (!isHttp2Stream() && getContext().channel().isOpen()) {
      getContext().channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, allowed);
    }
  }

  /**
   * A shutdown cannot be told from a close, so only a read that ends by itself gets its response. A
   * write could otherwise take effect after its client's later requests.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) {
      context.fireUserEventTriggered(event);
      return;
    }
    inputEnded = true;
    queuedRequests.clear();
    if (exchange == null) {
      closing = true;
      context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else if (exchange.isFiniteRead()) {
      exchange.getRequest().disableKeepAlive();
    } else {
      context.close();
    }
  }

  boolean hasInputEnded() {
    return inputEnded;
  }

  private void enqueueRequest(IncomingRequest request) {
    if (reservation != null && reservation.isGranted()) {
      reservation.markReceived();
    } else {
      releaseReservation();
    }
    queuedRequests.add(request);
  }

  private void dispatchRequests() {
    if (dispatching) {
      return;
    }
    dispatching = true;
    while (exchange == null
        && !closing
        && !queuedRequests.isEmpty()
        && getContext().channel().isWritable()) {
      IncomingRequest request = queuedRequests.remove();
      if (request.getMethod().equals(HttpMethod.GET)) {
        releaseBody(request); // A tail would hold it indefinitely.
      }
      exchange = new HttpExchange(gateway, this, request);
      if (request.getRefusal() == null && !tryUpdateCharge()) {
        request.setRefusal(MEMORY_EXHAUSTED);
        request.disableKeepAlive();
      }
      if (gateway.isDraining()) {
        request.disableKeepAlive();
      }
      exchange.start();
    }
    dispatching = false;
    if (!hasUnansweredRequest() && assembler.pollContinueExpected()) {
      getContext()
          .writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** Follows each socket read of {@code byteCount} bytes, once its messages have been handled. */
  void onBytesDecoded(int byteCount) {
    if (reservation != null) {
      reservation.recordProgress(byteCount);
    }
    updateReading();
    if (tryUpdateCharge() || closing) {
      return;
    }
    if (hasUnansweredRequest()) {
      // A refusal would wait behind that request, and retain the input meanwhile.
      getContext().close();
    } else if (assembler.getPartialRequest() == null && input.isReadingEventsHead()) {
      sendReconnectResponse();
    } else {
      assembler.refusePartialRequest(MEMORY_EXHAUSTED);
      input.discardInput();
      dispatchRequests();
    }
  }

  /** Refuses a reader whose {@code Accept} and {@code Origin} headers are still unknown. */
  private void sendReconnectResponse() {
    closing = true;
    gateway.getRefusalCounts().recordResponse(MEMORY_EXHAUSTED);
    input.discardInput();
    getBodyContext()
        .writeAndFlush(UnavailableResponder.createReconnectResponse(MEMORY_EXHAUSTED.detail()))
        .addListener(written -> startLingeringClose());
    boolean unused = tryUpdateCharge();
  }

  private void startLingeringClose() {
    if (inputEnded) {
      getContext().close();
      return;
    }
    setHalfClosureAllowed(false);
    lingering = true;
    LingeringClose.closeChannel(getContext().channel());
  }

  /** Charges what the connection now retains to its account, or returns false. */
  boolean tryUpdateCharge() {
    long retainedBytes =
        input.getRetainedBytes()
            + getUnreservedBytes(assembler.getPartialRequest())
            + getUnreservedBytes(queuedRequests.peek());
    if (exchange != null) {
      retainedBytes += getUnreservedBytes(exchange.getRequest()) + exchange.getStateBytes();
    }
    if (!account.tryAddBytes(retainedBytes - chargedBytes)) {
      return false;
    }
    chargedBytes = retainedBytes;
    return true;
  }

  private long getUnreservedBytes(@Nullable IncomingRequest request) {
    if (request == null) {
      return 0;
    }
    boolean isBodyReserved = reservation != null && reservation.isGranted();
    return request.getHeadBytes() + (isBodyReserved ? 0 : request.getBodyCapacity());
  }

  /** Pauses reads behind a queued request, and while a large one lacks a reservation. */
  private void updateReading() {
    if (lingering) {
      input.setReading(/* enabled= */ true, /* reservedBytes= */ 0);
      return;
    }
    if (queuedRequests.isEmpty() && !closing) {
      input.resumeDecoding();
    }
    int requiredBytes = assembler.getRequiredReservationBytes();
    boolean mayRead =
        queuedRequests.isEmpty() && (requiredBytes == 0 || (exchange == null && !closing));
    if (mayRead && requiredBytes > 0) {
      if (reservation == null) {
        reservation =
            new ReceiveReservation(
                gateway.getReceiveBudget(),
                requiredBytes,
                getContext().channel(),
                this::updateReading);
      }
      mayRead = reservation.isGranted();
    }
    input.setReading(mayRead, mayRead ? requiredBytes : 0);
  }

  boolean hasQueuedRequest() {
    return !queuedRequests.isEmpty();
  }

  /** Returns whether a request has begun to arrive, and has no response yet. */
  boolean isBusy() {
    return hasUnansweredRequest() || assembler.getPartialRequest() != null;
  }

  private boolean hasUnansweredRequest() {
    return exchange != null || !queuedRequests.isEmpty();
  }

  /** Writes the last part of the current response, and starts the next request. */
  void finishResponse(IncomingRequest request, LastHttpContent lastPart, long responseBytes) {
    releaseBody(request);
    closing |= !request.isKeepAlive();
    if (closing
        && (request.getRefusal() != null || (exchange != null && exchange.hasUnresolvedWrite()))) {
      // The client may still be sending this request, or pipelined ones.
      queuedRequests.clear();
      input.discardInput();
      writeLastPart(lastPart, responseBytes).addListener(written -> startLingeringClose());
    } else if (closing) {
      writeLastPart(lastPart, responseBytes).addListener(ChannelFutureListener.CLOSE);
    } else {
      writeLastPart(lastPart, responseBytes)
          .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
    exchange = null;

    dispatchRequests();
    updateReading();
    boolean unused = tryUpdateCharge();
  }

  /**
   * Charges {@code responseBytes}, which the {@link OutputBudget} does not bound, to the account
   * until the socket has accepted {@code lastPart}. Disconnects if the account refuses the charge.
   */
  private ChannelFuture writeLastPart(LastHttpContent lastPart, long responseBytes) {
    ChannelFuture write = getContext().writeAndFlush(lastPart);
    if (!write.isDone()) {
      long sizeBytes = PENDING_WRITE_OVERHEAD_BYTES + responseBytes;
      if (account.tryAddBytes(sizeBytes)) {
        write.addListener(written -> account.releaseBytes(sizeBytes));
      } else {
        closing = true;
        // Bypasses a TLS handler, which would wait to send its close_notify behind the output.
        getContext().pipeline().firstContext().close();
      }
    }
    return write;
  }

  void shutDown() {
    closing = true;
    if (exchange != null) {
      exchange.abort(IsolationGuard.STOPPING);
    }
    getContext().close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    dispatchRequests();
    updateReading();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  void releaseBody(IncomingRequest request) {
    request.discardBody();
    releaseReservation();
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }

  void restartTimeout() {
    idleSinceNanos = gateway.getLoop().nanoTime();
    if (timeoutTimer == null && !getContext().isRemoved()) {
      checkTimeout();
    }
  }

  /** Cancels the timer until {@link #restartTimeout}. */
  void suspendTimeout() {
    if (timeoutTimer != null) {
      timeoutTimer.cancel();
      timeoutTimer = null;
    }
  }

  private void checkTimeout() {
    long idleNanos =
        exchange == null || exchange.isFinished()
            ? gateway.getLoop().nanoTime() - idleSinceNanos
            : 0;
    long remainingNanos = gateway.getSettings().requestTimeout().toNanos() - idleNanos;
    if (remainingNanos > 0) {
      timeoutTimer = gateway.getLoop().schedule(remainingNanos, this::checkTimeout);
    } else {
      getContext().close();
    }
  }
}
