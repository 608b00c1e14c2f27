package io.epochstream.runtime.netty;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.runtime.WorkingSet;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends to a channel's socket past its pipeline and outbound buffer. That skips a dozen objects,
 * which are rarely in the CPU cache on a loop with thousands of connections.
 */
public final class DirectSocket {
  private DirectSocket() {}

  /** Returns the socket of {@code channel}, or null with TLS or without epoll. */
  public static @Nullable Socket findSocket(Channel channel) {
    return channel instanceof UnixChannel unixChannel
            && channel.pipeline().get(SslHandler.class) == null
        ? (Socket) unixChannel.fd()
        : null;
  }

  /**
   * Lets {@code reader} receive the input of {@code channel} past its pipeline, where possible. The
   * reader must consume the buffer during the call, must not throw, and must also accept input from
   * the pipeline.
   */
  public static void setReader(NettyEventLoop loop, Channel channel, Consumer<ByteBuf> reader) {
    Socket socket = findSocket(channel);
    if (socket != null) {
      loop.setDirectReader(channel, socket, reader::accept, new WorkingSet());
    }
  }

  /**
   * Sends a prefix of the direct buffer {@code bytes}, and returns its length. The caller writes
   * the remainder through the channel, which also handles any failure. Must be called on the
   * channel's loop, while the channel holds no output.
   */
  public static int trySend(Socket socket, ByteBuffer bytes) {
    checkArgument(bytes.isDirect(), "bytes must be a direct buffer");
    try {
      // Only this loop closes the descriptor, after which its number may name another connection.
      // By address, because Netty's send looks that up through JNI on each call.
      return socket.isOpen()
          ? socket.sendAddress(Buffer.memoryAddress(bytes), bytes.position(), bytes.limit())
          : 0;
    } catch (IOException e) {
      return 0;
    } finally {
      Reference.reachabilityFence(bytes);
    }
  }
}
