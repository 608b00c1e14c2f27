package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.concurrent.TimeUnit;

/** Answers one request to a node that does not serve yet: 200 for {@code /healthz}, or else 503. */
final class StartupHttpHandler extends SimpleChannelInboundHandler<HttpRequest> {
  private static final long CONNECTION_TIMEOUT_SECONDS = 10;

  private final String progress;

  private StartupHttpHandler(String progress) {
    this.progress = progress;
  }

  static void install(ChannelPipeline pipeline, String progress) {
    pipeline.addLast(new HttpServerCodec(), new StartupHttpHandler(progress));
    pipeline
        .channel()
        .eventLoop()
        .schedule(() -> pipeline.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    if ("text/event-stream".equals(request.headers().get("Accept"))) {
      // An EventSource reconnects after a network error, but never after a status other than 200.
      context.close();
      return;
    }
    FullHttpResponse response;
    if (new QueryStringDecoder(request.uri()).rawPath().equals("/healthz")) {
      response = createResponse(HttpResponseStatus.OK, "application/json", "{\"alive\":true}");
    } else {
      response =
          createResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, "text/plain", progress + "\n");
      response.headers().set("Retry-After", 1);
    }
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  private static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, String body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(body, UTF_8));
    response
        .headers()
        .set("Connection", "close")
        .set("Content-Type", contentType)
        .set("Content-Length", response.content().readableBytes());
    return response;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
