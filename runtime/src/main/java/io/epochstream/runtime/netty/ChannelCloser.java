package io.epochstream.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;

/** Closes channels whose memory must be freed at once. */
final class ChannelCloser {
  private ChannelCloser() {}

  /**
   * Closes {@code channel} and discards its unsent output. Bypasses a TLS handler, which would keep
   * the output for up to 3 s to send its close_notify behind it.
   */
  static void abortChannel(Channel channel) {
    ChannelHandlerContext firstContext = channel.pipeline().firstContext();
    if (firstContext == null) {
      channel.close();
    } else {
      firstContext.close();
    }
  }
}
