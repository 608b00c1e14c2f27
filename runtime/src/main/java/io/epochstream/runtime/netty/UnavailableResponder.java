package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Tells an HTTP client that the node has no capacity for its connection. It decides from the first
 * socket read, because waiting for the rest of the request would hold the connection.
 */
public final class UnavailableResponder extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Pattern ACCEPTS_EVENTS =
      Pattern.compile("\r\naccept: *text/event-stream", Pattern.CASE_INSENSITIVE);

  private static final long LINGER_MS = 250;

  private final String detail;
  private boolean responded;

  /** {@code detail} must be one line of ASCII. */
  public UnavailableResponder(String detail) {
    this.detail = detail;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf requestStart) {
    if (responded) {
      return;
    }
    responded = true;
    Channel channel = context.channel();
    // A close with unread input resets the connection, and the client could lose the response.
    channel.writeAndFlush(createResponse(requestStart, detail));
    var timer =
        context.executor().schedule(() -> channel.close(), LINGER_MS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  static void sendResponse(Channel channel, ByteBuf requestStart, String detail) {
    channel
        .writeAndFlush(createResponse(requestStart, detail))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private static ByteBuf createResponse(ByteBuf requestStart, String detail) {
    String request = requestStart.toString(US_ASCII);
    boolean mayBeEventSource =
        ACCEPTS_EVENTS.matcher(request).find()
            || (request.startsWith("GET /v1/events") && !request.contains("\r\n\r\n"));
    return mayBeEventSource
        ? createReconnectResponse(detail)
        : PortListener.createRefusal(requestStart, "503 Service Unavailable", detail);
  }

  /** Encodes the last response of a connection, after which an {@code EventSource} reconnects. */
  public static ByteBuf createReconnectResponse(String detail) {
    // An EventSource stops permanently at any status but 200, and at a failed origin check.
    String response =
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: text/event-stream\r\n"
            + "Cache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\n\r\n"
            + formatReconnectBody(detail);
    return Unpooled.copiedBuffer(response, US_ASCII);
  }

  /**
   * The body has no blank line, which would end an event and so reset the reader's last event id.
   */
  public static String formatReconnectBody(String detail) {
    return "retry: 1000\n: " + detail + "\n";
  }

  /** Returns the body of a response with status 503. */
  public static String formatProblem(String detail) {
    return "{\"status\":503,\"title\":\"Service Unavailable\",\"code\":\"UNAVAILABLE\",\"detail\":\""
        + detail.replace("\\", "\\\\").replace("\"", "\\\"")
        + "\"}\n";
  }
}
