package io.epochstream.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FramedConnectionCloseTest {
  private final NettyEventLoop loop = new NettyEventLoop("connection");

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void closeBypassesTheFirstHandlerOnlyWithUnsentFrames() {
    CompletableFuture.runAsync(
            () -> {
              assertThat(closeConnection(1).isOpen()).isFalse();
              assertThat(closeConnection(0).isOpen()).isTrue();
            },
            loop)
        .join();
  }

  private EmbeddedChannel closeConnection(int unsentFrameCount) {
    // Models a TLS handler on a socket that accepts no output.
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}

              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });
    FramedConnection connection =
        new FramedConnection(
            loop,
            new ConnectionHandler() {
              @Override
              public void onFrame(ByteBuf frame) {}

              @Override
              public void onClose() {}
            });
    connection.attachChannel(channel);
    for (int i = 0; i < unsentFrameCount; i++) {
      connection.send(connection.allocateFrame().writeInt(i));
    }
    connection.close();
    return channel;
  }
}
