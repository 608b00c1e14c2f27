package io.epochstream.gateway.http.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochstream.runtime.netty.UnavailableResponder;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2Frame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives the answers of {@link UnavailableResponder} on an HTTP/2 socket or stream, and closes it.
 */
public final class Http2UnavailableResponder extends SimpleChannelInboundHandler<Http2Frame> {
  /** Covers a client that waits for the node's settings before it sends its request. */
  private static final long LINGER_MS = 1000;

  private static final int MAX_STREAM_COUNT = 100;
  private static final int MAX_HEAD_BYTES = 32 << 10;

  private final String detail;
  private final @Nullable String healthBody;

  Http2UnavailableResponder(String detail, @Nullable String healthBody) {
    this.detail = detail;
    this.healthBody = healthBody;
  }

  /**
   * Appends the handlers to the pipeline of an HTTP/2 socket.
   *
   * @param detail one line of ASCII
   * @param healthBody the JSON that answers {@code /healthz}, or null to refuse that too
   */
  public static void installHandlers(
      ChannelPipeline pipeline, String detail, @Nullable String healthBody) {
    var settings =
        new Http2Settings()
            .maxConcurrentStreams(MAX_STREAM_COUNT)
            .maxHeaderListSize(MAX_HEAD_BYTES);
    pipeline.addLast(
        Http2FrameCodecBuilder.forServer().initialSettings(settings).build(),
        new Http2UnavailableResponder(detail, healthBody));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var timer =
        context.executor().schedule(() -> context.close(), LINGER_MS, TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Http2Frame frame) {
    if (!(frame instanceof Http2HeadersFrame request) || request.headers().path() == null) {
      return;
    }
    Http2Headers headers = new DefaultHttp2Headers().status("200");
    String path = new QueryStringDecoder(request.headers().path().toString()).rawPath();
    String body;
    if (healthBody != null && path.equals("/healthz")) {
      headers.set("content-type", "application/json");
      body = healthBody;
    } else if (request.headers().get("accept", "").toString().startsWith("text/event-stream")) {
      headers
          .set("content-type", "text/event-stream")
          .set("cache-control", "no-store")
          .set("access-control-allow-origin", "*");
      body = UnavailableResponder.formatReconnectBody(detail);
    } else {
      headers
          .status("503")
          .set("content-type", "application/problem+json")
          .set("retry-after", "1")
          .set("request-executed", "false");
      body = UnavailableResponder.formatProblem(detail);
    }
    boolean isHead = String.valueOf(request.headers().method()).equals("HEAD");
    context.write(new DefaultHttp2HeadersFrame(headers, isHead).stream(request.stream()));
    if (!isHead) {
      context.write(
          new DefaultHttp2DataFrame(Unpooled.copiedBuffer(body, US_ASCII), /* endStream= */ true)
              .stream(request.stream()));
    }
    context.flush();
    if (!context.channel().isWritable()) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
