package io.epochstream.server.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayDeque;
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
    idleSinceNanos = gateway.getLoop().nanoTime();
    checkTimeout();
    gateway.addConnection(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closing = true;
    timeoutTimer.cancel();
    gateway.removeConnection(this);
    queuedRequests.forEach(this::releaseBody);
    if (partialRequest != null) {
      releaseBody(partialRequest);
    }
    if (exchange != null) {
      releaseBody(exchange.getRequest());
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
    if (size > 0 && request.getBodySize() == 0 && !checkAuthentication(request)) {
      return;
    }
    if (!checkBodySize(request, (long) request.getBodySize() + size)) {
      return;
    }
    if (!gateway.tryReserveBodyBytes(size)) {
      refuseRequest(
          request,
          ErrorCode.OVERLOADED,
          "request bodies in progress exceed the node's heap budget, or "
              + gateway.getSettings().getMaxBufferedBodyBytes()
              + " bytes on one I/O thread");
      return;
    }
    request.appendBody(content.content());
    if (content instanceof LastHttpContent) {
      partialRequest = null;
      queuedRequests.add(request);
    }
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
    releaseBody(request);
    request.setRefusal(new Response.Refused(code, detail));
    partialRequest = null;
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
      exchange = new HttpExchange(gateway, this, queuedRequests.remove());
      exchange.start();
    }
    dispatching = false;
    if (continueExpected && exchange == null && queuedRequests.isEmpty()) {
      continueExpected = false;
      getContext()
          .writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    getContext().channel().config().setAutoRead(queuedRequests.isEmpty());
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
    idleSinceNanos = gateway.getLoop().nanoTime();
    dispatchRequests();
  }

  void shutDown() {
    closing = true;
    if (exchange != null) {
      exchange.abort(new Response.Refused(ErrorCode.UNAVAILABLE, "the node is shutting down"));
    }
    getContext().close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.onWritabilityChanged();
    }
    dispatchRequests();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      logger.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  private void releaseBody(IncomingRequest request) {
    gateway.releaseBodyBytes(request.discardBody());
  }

  private void checkTimeout() {
    long idleNanos = exchange == null ? gateway.getLoop().nanoTime() - idleSinceNanos : 0;
    long remainingNanos = gateway.getSettings().requestTimeout().toNanos() - idleNanos;
    if (remainingNanos > 0) {
      timeoutTimer = gateway.getLoop().schedule(remainingNanos, this::checkTimeout);
    } else {
      getContext().close();
    }
  }
}
