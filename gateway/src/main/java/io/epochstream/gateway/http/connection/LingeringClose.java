package io.epochstream.gateway.http.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection whose client may still be sending, in the stages of RFC 9112, section 9.6. A
 * close with unread input would reset the connection, and the client could lose the response.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private static final long IDLE_TIMEOUT_SECONDS = 2;

  private boolean inputReceived;

  private LingeringClose() {}

  /** Ends the output, and discards input until the client closes or becomes idle. */
  static void closeChannel(Channel channel) {
    if (!(channel instanceof DuplexChannel socket) || !channel.isActive()) {
      channel.close();
      return;
    }
    LingeringClose handler = new LingeringClose();
    channel.pipeline().addFirst(handler);
    channel.config().setAutoRead(true);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      socket.shutdownOutput();
    } else {
      tls.closeOutbound().addListener(written -> socket.shutdownOutput());
    }
    var timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> handler.closeIfIdle(channel),
                IDLE_TIMEOUT_SECONDS,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    inputReceived = true;
    ReferenceCountUtil.release(message);
  }

  private void closeIfIdle(Channel channel) {
    if (!inputReceived) {
      channel.close();
    }
    inputReceived = false;
  }
}
