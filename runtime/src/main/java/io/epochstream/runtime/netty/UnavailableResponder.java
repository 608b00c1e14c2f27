package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.regex.Pattern;

/**
 * Tells an HTTP client that the node has no capacity for its connection. It decides from the first
 * socket read, because waiting for the rest of the request would hold the connection.
 */
public final class UnavailableResponder extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Pattern ACCEPTS_EVENTS =
      Pattern.compile("\r\naccept: *text/event-stream", Pattern.CASE_INSENSITIVE);

  private final String detail;

  /** {@code detail} must be one line of ASCII. */
  public UnavailableResponder(String detail) {
    this.detail = detail;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf requestStart) {
    if (context.channel().config().isAutoRead()) {
      context.channel().config().setAutoRead(false);
      sendResponse(context.channel(), requestStart, detail);
    }
  }

  static void sendResponse(Channel channel, ByteBuf requestStart, String detail) {
    String request = requestStart.toString(US_ASCII);
    boolean mayBeEventSource =
        ACCEPTS_EVENTS.matcher(request).find()
            || (request.startsWith("GET /v1/events") && !request.contains("\r\n\r\n"));
    if (!mayBeEventSource) {
      PortListener.refuseHttpConnection(channel, requestStart, "503 Service Unavailable", detail);
      return;
    }
    // An EventSource stops permanently at any status but 200, and at a failed origin check. The
    // body has no blank line, which would end an event and so reset the reader's last event id.
    String response =
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: text/event-stream\r\n"
            + "Cache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\n\r\n"
            + "retry: 1000\n: "
            + detail
            + "\n";
    channel
        .writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII))
        .addListener(ChannelFutureListener.CLOSE);
  }
}
