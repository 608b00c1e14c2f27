package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochstream.gateway.http.connection.Http2UnavailableResponder;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.UnavailableResponder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.regex.Pattern;

/**
 * Answers {@code /healthz} for a node that does not serve yet. Other requests get a response that
 * tells the client to retry.
 */
final class StartupHttpHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Pattern HEALTH_REQUEST = Pattern.compile("(GET|HEAD) /healthz[ ?]");
  private static final String BODY = "{\"alive\":true}";
  private static final String RESPONSE_HEAD =
      "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: "
          + BODY.length()
          + "\r\n\r\n";

  private StartupHttpHandler() {}

  static void installHandler(ChannelPipeline pipeline, String progress) {
    String detail = progress.replaceAll("[^ -~]", " ");
    if (PortListener.isHttp2(pipeline.channel())) {
      Http2UnavailableResponder.installHandlers(pipeline, detail, BODY);
    } else {
      pipeline.addLast(new StartupHttpHandler(), new UnavailableResponder(detail));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf requestStart) {
    String request = requestStart.toString(US_ASCII);
    if (HEALTH_REQUEST.matcher(request).lookingAt()) {
      String response = request.startsWith("HEAD") ? RESPONSE_HEAD : RESPONSE_HEAD + BODY;
      context.channel().config().setAutoRead(false);
      context
          .writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII))
          .addListener(ChannelFutureListener.CLOSE);
    } else {
      context.fireChannelRead(requestStart.retain());
    }
  }
}
