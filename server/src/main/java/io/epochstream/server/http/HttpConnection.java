package io.epochstream.server.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.epochstream.runtime.netty.ReceiveReservation;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one connection within the size and time limits, and runs them one at a
 * time, so that pipelined requests take effect and are answered in order.
 *
 * <p>Netty's aggregator is not used, because it writes its refusals ahead of earlier responses and
 * has no bound across connections.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);

  private final HttpGateway gateway;

  /** Holds at most the requests of one socket read, since reading stops while it is not empty. */
  private final ArrayDeque<IncomingRequest> queuedRequests = new ArrayDeque<>(1);

  private @Nullable ChannelHandlerContext context;
  private @Nullable IncomingRequest partialRequest;
  private @Nullable HttpExchange exchange;

  /** Covers the oldest unanswered request, if it is large. Later requests wait unread. */
  private @Nullable ReceiveReservation reservation;

  private int partialLineBytes;
  private Cancellable timeoutTimer = () -> {};
  private long idleSinceNanos;
  private boolean continueExpected;
  private boolean dispatching;
  private boolean closing;

  HttpConnection(HttpGateway gateway) {
    this.gateway = gateway;
  }

  ChannelHandlerContext getContext() {
    return requireNonNull(context);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    restartTimeout();
    checkTimeout();
    gateway.addConnection(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closing = true;
    timeoutTimer.cancel();
    gateway.removeConnection(this);
    releaseReservation();
    if (exchange != null) {
      exchange.markFinished();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (closing) {
      return;
    }
    if (message instanceof HttpRequest head) {
      partialRequest = new IncomingRequest(head);
      partialLineBytes = 0;
      if (!hasUnansweredRequest()) {
        releaseReservation(); // It covered the request line.
      }
    }
    IncomingRequest request = partialRequest;
    if (request == null) {
      return; // The remaining body of a refused request.
    }
    Throwable failure = message.decoderResult().cause();
    if (failure != null) {
      HttpUtil.setKeepAlive(request.getHead(), false);
      refuseRequest(
          request,
          failure instanceof TooLongFrameException
              ? ErrorCode.LIMIT_EXCEEDED
              : ErrorCode.INVALID_REQUEST,
          "the HTTP request cannot be decoded: " + failure.getMessage());
    } else if (message instanceof HttpContent content) {
      receiveContent(request, content);
    } else {
      continueExpected = HttpUtil.is100ContinueExpected(request.getHead());
      checkBodySize(request, HttpUtil.getContentLength(request.getHead(), 0L));
    }
    dispatchRequests();
  }

  private void receiveContent(IncomingRequest request, HttpContent content) {
    continueExpected = false;
    int size = content.content().readableBytes();
    if (size > 0
        && request.getBodySize() == 0
        && !(checkAuthentication(request) && checkEncoding(request))) {
      return;
    }
    if (!checkBodySize(request, (long) request.getBodySize() + size)) {
      return;
    }

    request.appendBody(content.content());
    if (content instanceof LastHttpContent) {
      enqueueRequest(request);
    }
  }

  private void enqueueRequest(IncomingRequest request) {
    if (reservation != null && reservation.isGranted()) {
      reservation.markReceived();
    } else {
      releaseReservation();
    }
    partialRequest = null;
    queuedRequests.add(request);
  }

  /** Keeps requests without a valid token from using the body budget that all writers share. */
  private boolean checkAuthentication(IncomingRequest request) {
    Response.Refused failure;
    try {
      failure =
          gateway
              .getAccessPolicy()
              .findAuthenticationFailure(request, gateway.getLoop().currentTimeMillis());
    } catch (RefusalException e) {
      failure = e.getRefusal();
    }
    if (failure != null) {
      refuseRequest(request, failure.code(), failure.detail());
    }
    return failure == null;
  }

  /** Netty removes only the chunking, so any other coding would end up in the records. */
  private boolean checkEncoding(IncomingRequest request) {
    for (String name : List.of("Content-Encoding", "Transfer-Encoding")) {
      for (String coding : request.getHead().headers().getAll(name)) {
        if (!coding.equalsIgnoreCase("identity") && !coding.equalsIgnoreCase("chunked")) {
          refuseRequest(
              request,
              ErrorCode.INVALID_REQUEST,
              "%s is \"%s\", expected an uncompressed body".formatted(name, coding));
          return false;
        }
      }
    }
    return true;
  }

  private boolean checkBodySize(IncomingRequest request, long size) {
    int limit = gateway.getSettings().limits().maxRequestBytes();
    if (size > limit) {
      refuseRequest(
          request,
          ErrorCode.LIMIT_EXCEEDED,
          "the request body has at least %d bytes, the limit is %d".formatted(size, limit));
    }
    return size <= limit;
  }

  private void refuseRequest(IncomingRequest request, ErrorCode code, String detail) {
    if (continueExpected) {
      // The client may or may not send the body, so the next request's start is unknown.
      HttpUtil.setKeepAlive(request.getHead(), false);
      continueExpected = false;
    }
    request.discardBody();
    request.setRefusal(new Response.Refused(code, detail));
    enqueueRequest(request);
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
      exchange.start();
    }
    dispatching = false;
    if (continueExpected && !hasUnansweredRequest()) {
      continueExpected = false;
      getContext()
          .writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** Follows each socket read of {@code byteCount} bytes, once its messages have been handled. */
  void onBytesDecoded(int byteCount, int undecodedBytes) {
    partialLineBytes = undecodedBytes;
    if (reservation != null) {
      reservation.recordProgress(byteCount);
    }
    updateReading();
  }

  /** Pauses reads behind a queued request, and while a large one lacks a reservation. */
  private void updateReading() {
    int requiredBytes = getRequiredReservationBytes();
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
    getContext().channel().config().setAutoRead(mayRead);
  }

  /** Returns the size that the incomplete line or body can reach, or 0 while it is small. */
  private int getRequiredReservationBytes() {
    HttpSettings settings = gateway.getSettings();
    int bodyBytes = partialRequest == null ? 0 : partialRequest.getBodySize();
    if (partialLineBytes + bodyBytes <= ReceiveBudget.UNRESERVED_BYTES) {
      return 0;
    }
    return partialRequest == null
        ? settings.getMaxRequestLineBytes()
        : HttpUtil.getContentLength(partialRequest.getHead(), settings.limits().maxRequestBytes());
  }

  private boolean hasUnansweredRequest() {
    return exchange != null || !queuedRequests.isEmpty();
  }

  /** Writes the last part of the current response, and starts the next request. */
  void finishResponse(IncomingRequest request, LastHttpContent lastPart) {
    releaseBody(request);
    closing |= !HttpUtil.isKeepAlive(request.getHead());
    if (closing) {
      getContext().writeAndFlush(lastPart).addListener(ChannelFutureListener.CLOSE);
    } else {
      getContext().writeAndFlush(lastPart, getContext().voidPromise());
    }
    exchange = null;

    dispatchRequests();
    updateReading();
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
      logger.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  private void releaseBody(IncomingRequest request) {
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
