package io.epochstream.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends to a channel's socket past its pipeline and outbound buffer. That skips a dozen objects,
 * which are rarely in the CPU cache on a loop with thousands of connections.
 */
public final class DirectSocket {
  private final Socket socket;
  private final @Nullable SendBatch batch;
  private final Consumer<ByteBuffer> remainderWriter;
  private long batchedSendNumber;

  private DirectSocket(
      Socket socket, @Nullable SendBatch batch, Consumer<ByteBuffer> remainderWriter) {
    this.socket = socket;
    this.batch = batch;
    this.remainderWriter = remainderWriter;
  }

  /**
   * Returns null with TLS or without epoll. {@code channel} must be on its final loop, which makes
   * all later calls.
   *
   * @param remainderWriter writes a copy of what the socket has not accepted of a batched send to
   *     the channel
   */
  public static @Nullable DirectSocket create(
      Channel channel, Consumer<ByteBuffer> remainderWriter) {
    Socket socket = findSocket(channel);
    return socket == null
        ? null
        : new DirectSocket(
            socket,
            channel.eventLoop() instanceof SendBatch.Owner loop ? loop.getSendBatch() : null,
            remainderWriter);
  }

  private static @Nullable Socket findSocket(Channel channel) {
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
      loop.setDirectReader(channel, socket, reader);
    }
  }

  /**
   * Takes a copy of {@code bytes} if they are few and the loop is in {@link
   * NettyEventLoop#batchSends}. The channel must hold no output, and the caller must call {@link
   * #finishBatchedSend} before any other write or a close.
   */
  public boolean tryAddToBatch(ByteBuffer bytes) {
    if (batch == null || !batch.acceptsSend(bytes.remaining())) {
      return false;
    }
    batchedSendNumber = batch.addSend(this, socket, bytes);
    return true;
  }

  /** Makes this socket's batched send, if it is still waiting. That may write a remainder. */
  public void finishBatchedSend() {
    if (batch != null) {
      batch.finishSend(batchedSendNumber);
    }
  }

  void writeRemainder(ByteBuffer remainder) {
    remainderWriter.accept(remainder);
  }

  /**
   * Sends a prefix of the direct buffer {@code bytes}, and returns its length. The caller writes
   * the remainder through the channel, which also handles any failure. Must be called on the
   * channel's loop, while the channel holds no output.
   */
  public int trySend(ByteBuffer bytes) {
    try {
      // Only this loop closes the descriptor, after which its number may name another connection.
      return socket.isOpen() ? socket.send(bytes, bytes.position(), bytes.limit()) : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
