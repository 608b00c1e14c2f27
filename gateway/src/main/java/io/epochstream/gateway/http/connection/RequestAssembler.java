package io.epochstream.gateway.http.connection;

import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the decoded parts of one connection's requests. It passes a request on when it is
 * complete, or as soon as it is refused.
 *
 * <p>Netty's aggregator is not used, because it writes its refusals ahead of earlier responses and
 * has no bound across connections.
 */
final class RequestAssembler {
  private final GatewayContext gateway;
  private final Consumer<IncomingRequest> listener;
  private MemoryAccount account = MemoryAccount.UNLIMITED;
  private @Nullable IncomingRequest partialRequest;
  private boolean continueExpected;

  RequestAssembler(GatewayContext gateway, Consumer<IncomingRequest> listener) {
    this.gateway = gateway;
    this.listener = listener;
  }

  void addMessage(HttpObject message) {
    if (message instanceof HttpRequest head) {
      partialRequest = new IncomingRequest(head, gateway.getLoop().nanoTime());
    }
    IncomingRequest request = partialRequest;
    if (request == null) {
      return; // The remaining body of a refused request.
    }
    Throwable failure = message.decoderResult().cause();
    if (failure != null) {
      request.disableKeepAlive();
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
      if (checkParameterCount(request)) {
        checkBodySize(request, HttpUtil.getContentLength(request.getHead(), 0L));
      }
    }
  }

  void setAccount(MemoryAccount account) {
    this.account = account;
  }

  @Nullable IncomingRequest getPartialRequest() {
    return partialRequest;
  }

  /**
   * Refuses the request that is being received, even if its head is incomplete, as the last one.
   */
  void refusePartialRequest(Response.Refused refusal) {
    IncomingRequest request =
        partialRequest != null
            ? partialRequest
            : new IncomingRequest(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
                gateway.getLoop().nanoTime());
    request.disableKeepAlive();
    refuseRequest(request, refusal.code(), refusal.detail());
  }

  /** Returns true once for a request whose client waits for {@code 100 Continue}. */
  boolean pollContinueExpected() {
    boolean expected = continueExpected;
    continueExpected = false;
    return expected;
  }

  /** Returns the size that the incomplete body can reach, or 0 while it is small. */
  int getRequiredReservationBytes() {
    return partialRequest == null || partialRequest.getBodySize() <= ReceiveBudget.UNRESERVED_BYTES
        ? 0
        : HttpUtil.getContentLength(
            partialRequest.getHead(), gateway.getSettings().limits().maxRequestBytes());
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
      finishRequest(request);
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
      if (failure == null) {
        account.setCredentialHash(MemoryAccount.hashCredential(request.getCredential()));
      }
    } catch (RefusalException e) {
      failure = e.getRefusal();
    }
    if (!account.trySetAuthenticated(failure == null) && failure == null) {
      failure = HttpConnection.MEMORY_EXHAUSTED;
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

  private boolean checkParameterCount(IncomingRequest request) {
    int count = request.getParameterCount();
    int limit = gateway.getSettings().getMaxParameterCount();
    if (count > limit) {
      request.discardHead();
      refuseRequest(
          request,
          ErrorCode.LIMIT_EXCEEDED,
          "the URL has %d parameters, the limit is %d".formatted(count, limit));
    }
    return count <= limit;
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
      request.disableKeepAlive();
      continueExpected = false;
    }
    request.discardBody();
    request.setRefusal(new Response.Refused(code, detail));
    finishRequest(request);
  }

  private void finishRequest(IncomingRequest request) {
    partialRequest = null;
    listener.accept(request);
  }
}
