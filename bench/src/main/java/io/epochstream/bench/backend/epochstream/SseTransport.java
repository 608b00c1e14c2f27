package io.epochstream.bench.backend.epochstream;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.escape.Escaper;
import com.google.common.net.UrlEscapers;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.bench.backend.HeldAttempt;
import io.epochstream.bench.backend.ReaderTimeouts;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.runtime.CoarseTimers;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyTransport;
import io.epochstream.runtime.netty.TransportSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Connects readers to {@code /v1/events}, with one TCP connection each. */
final class SseTransport implements ReaderTransport {
  private static final int BUFFER_BYTES = 64 << 10;

  /** As in the TypeScript reader. A resume without the position starts with a reset. */
  private static final int MAX_PROVISIONAL_LENGTH = 4096;

  private static final String PROVISIONAL_PARAMETERS =
      "&view=provisional&activeKeepAliveMs=" + ReaderTimeouts.ACTIVE_KEEP_ALIVE_MS;

  private final SseConnection.Shared shared;
  private final String token;
  private final Function<URI, TransportSecurity> securityByUrl;
  private final Map<URI, InetSocketAddress> addresses = new HashMap<>();

  SseTransport(NettyEventLoop loop, String token, Function<URI, TransportSecurity> securityByUrl) {
    this.token = token;
    this.securityByUrl = securityByUrl;
    shared =
        new SseConnection.Shared(
            loop,
            new Bootstrap()
                .group(loop.getDelegate())
                .channel(NettyTransport.getSocketChannelClass()),
            new CoarseTimers(loop, SseConnection.TIMER_SLOT_NANOS),
            new InputBarrier(loop),
            new byte[BUFFER_BYTES],
            new EventCache());
  }

  @Override
  public ReaderConnection connect(
      URI server, Subscription subscription, DeliveryListener listener) {
    SseConnection first = openConnection(server, subscription, listener);
    URI hedgeServer = subscription.hedgeServer();
    return hedgeServer == null
        ? first
        : new HedgedConnection(
            shared,
            ReaderTimeouts.HEDGE_DELAYS_MS.get(subscription.retryLevel()),
            first,
            () -> openConnection(hedgeServer, subscription, listener),
            () -> listener.onHedgeSelected(hedgeServer));
  }

  private SseConnection openConnection(
      URI server, Subscription subscription, DeliveryListener listener) {
    double responseTimeoutMs =
        ReaderTimeouts.getResponseTimeoutMs(
            subscription.retryLevel(), server.equals(subscription.failedServer()));
    InetSocketAddress address =
        addresses.computeIfAbsent(
            server, url -> new InetSocketAddress(url.getHost(), url.getPort()));
    SseConnection connection =
        new SseConnection(
            shared, subscription, Timeline.millisToNanos(responseTimeoutMs), listener);
    connection.sendRequest(
        address, securityByUrl.apply(server), createRequest(server, subscription));
    return connection;
  }

  private static String formatResumeParameters(Subscription subscription) {
    String token = subscription.resumeToken();
    if (token == null) {
      return "";
    }
    Escaper escaper = UrlEscapers.urlFormParameterEscaper();
    String parameters = "&lastEventId=" + escaper.escape(token);
    if (!subscription.provisional()) {
      return parameters;
    }
    ArrayNode attempts = JsonNodeFactory.instance.arrayNode();
    for (HeldAttempt held : subscription.heldAttempts()) {
      attempts
          .addObject()
          .put("stream", subscription.stream())
          .put("producer", held.producer())
          .put("recordCount", held.recordCount())
          .putArray("epoch")
          .add(held.epoch().run())
          .add(held.epoch().task())
          .add(held.epoch().attempt());
    }
    String position = escaper.escape(attempts.toString());
    return position.length() > MAX_PROVISIONAL_LENGTH
        ? parameters
        : parameters + "&provisional=" + position;
  }

  private static String formatRedirectParameters(Subscription subscription) {
    if (!subscription.acceptsRedirect()) {
      return "";
    }
    URI failedServer = subscription.failedServer();
    return failedServer == null
        ? "&redirect=replica"
        : "&redirect=replica&avoid="
            + UrlEscapers.urlFormParameterEscaper().escape(failedServer.toString());
  }

  private HttpRequest createRequest(URI server, Subscription subscription) {
    String path =
        "/v1/events?caughtUp=true&earlyHeaders=true&keepAliveMs="
            + ReaderTimeouts.KEEP_ALIVE_MS
            + "&stream="
            + UrlEscapers.urlFormParameterEscaper().escape(subscription.stream())
            + (subscription.provisional() ? PROVISIONAL_PARAMETERS : "")
            + (subscription.fromStart() ? "" : "&offset=now")
            + formatResumeParameters(subscription)
            + (subscription.isMovable() ? "&movable=true" : "")
            + formatRedirectParameters(subscription);
    HttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, path, Unpooled.EMPTY_BUFFER);
    request
        .headers()
        .set(HttpHeaderNames.HOST, server.getAuthority())
        .set(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM);
    if (!token.isEmpty()) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }

    return request;
  }
}
