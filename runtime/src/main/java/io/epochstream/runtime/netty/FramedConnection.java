package io.epochstream.runtime.netty;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.IncompatibleFrameException;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.WorkingSet;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} over a Netty channel, with a four-byte length before each frame. */
public final class FramedConnection implements Connection {
  public static final int MAX_FRAME_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(FramedConnection.class);

  private final NettyEventLoop loop;
  private final FrameDecoder decoder;
  private final MemoryAccount memoryAccount;
  private final WorkingSet inputWorkingSet = new WorkingSet();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final ArrayDeque<ByteBuf> framesBeforeConnect = new ArrayDeque<>(1);
  private @Nullable ConnectionHandler handler;
  private @Nullable Channel channel;
  private @Nullable Socket socket;

  /** Whether the channel is known to hold no output, not even a preamble. */
  private boolean drained;

  private int incompleteWriteCount;
  private boolean closed;

  FramedConnection(NettyEventLoop loop, ConnectionHandler handler) {
    this(loop, handler, null, MemoryAccount.UNLIMITED);
  }

  private FramedConnection(
      NettyEventLoop loop,
      @Nullable ConnectionHandler handler,
      @Nullable ReceiveBudget budget,
      MemoryAccount memoryAccount) {
    this.memoryAccount = memoryAccount;
    this.decoder = new FrameDecoder(budget, this::deliverFrame, this::reportProgress);
    this.loop = loop;
    this.handler = handler;
  }

  /**
   * Serves an accepted {@code channel} whose preamble has been read. Must be called on {@code
   * loop}.
   *
   * @param budget bounds incomplete frames; null for a connection from another node
   */
  public static void accept(
      NettyEventLoop loop,
      Channel channel,
      @Nullable ReceiveBudget budget,
      Function<Connection, ConnectionHandler> handlerFactory) {
    FramedConnection connection =
        new FramedConnection(loop, null, budget, ConnectionBudget.getAccount(channel));
    connection.handler = handlerFactory.apply(connection);
    connection.attachChannel(channel);
  }

  void attachChannel(Channel connectedChannel) {
    if (closed) {
      connectedChannel.close();
      return;
    }
    channel = connectedChannel;
    socket = DirectSocket.findSocket(connectedChannel);
    connectedChannel.pipeline().addLast(decoder, new FailureHandler());
    if (socket != null) {
      loop.setDirectReader(connectedChannel, socket, decoder, inputWorkingSet);
    }
    connectedChannel.closeFuture().addListener(future -> close());
    while (!framesBeforeConnect.isEmpty()) {
      writeFrame(framesBeforeConnect.remove());
    }
    connectedChannel.flush();
    SecretMonitor secretMonitor = connectedChannel.attr(SecretMonitor.KEY).get();
    if (secretMonitor != null) {
      secretMonitor.start(connectedChannel, this::sendProof);
    }
  }

  private void sendProof(byte[] proof) {
    pendingBytes.addAndGet(proof.length);
    writeFrame(loop.allocateBuffer().writeInt(FrameDecoder.PROOF_MARKER).writeBytes(proof));
  }

  @Override
  public ByteBuf allocateFrame() {
    // Reserves the length prefix, so that a frame is one buffer.
    return loop.allocateBuffer().setIndex(Integer.BYTES, Integer.BYTES);
  }

  @Override
  public void send(ByteBuf frame) {
    checkArgument(
        frame.readerIndex() == Integer.BYTES,
        "the frame must be an unread buffer from allocateFrame");
    int size = frame.readableBytes();
    frame.setInt(0, size).readerIndex(0);
    boolean onLoop = loop.isCurrentThread();
    if (onLoop && trySendDirectly(frame)) {
      return;
    }
    pendingBytes.addAndGet(size);
    if (onLoop) {
      writeFrame(frame);
    } else {
      loop.execute(() -> writeFrame(frame));
    }
  }

  /** Consumes what the socket accepts of {@code frame}, and returns whether that is all of it. */
  private boolean trySendDirectly(ByteBuf frame) {
    if (socket == null || !drained || !frame.isDirect()) {
      return false;
    }
    frame.skipBytes(DirectSocket.trySend(socket, frame.internalNioBuffer(0, frame.writerIndex())));
    if (frame.isReadable()) {
      return false;
    }
    loop.recycleBuffer(frame);
    return true;
  }

  private void writeFrame(ByteBuf frame) {
    int size = frame.writerIndex() - Integer.BYTES;
    if (closed) {
      pendingBytes.addAndGet(-size);
      frame.release();
    } else if (channel == null) {
      framesBeforeConnect.add(frame);
    } else {
      drained = false;
      incompleteWriteCount++;
      channel
          .writeAndFlush(frame)
          .addListener(
              write -> {
                pendingBytes.addAndGet(-size);
                drained = --incompleteWriteCount == 0 && write.isSuccess();
              });
    }
  }

  @Override
  public void setMaxFrameBytes(int byteCount) {
    decoder.setMaxFrameBytes(byteCount);
  }

  @Override
  public void setHandlerWorkingSet(List<Object> handlerObjects) {
    List<Object> objects = new ArrayList<>(handlerObjects);
    objects.add(this);
    decoder.listWorkingSet(objects);
    inputWorkingSet.setObjects(objects.toArray());
  }

  @Override
  public void listSendWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, pendingBytes);
    if (socket != null) {
      objects.add(socket);
    }
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes.get();
  }

  @Override
  public void close() {
    if (!loop.isCurrentThread()) {
      loop.execute(this::close);
      return;
    }
    if (closed) {
      return;
    }
    closed = true;
    while (!framesBeforeConnect.isEmpty()) {
      writeFrame(framesBeforeConnect.remove());
    }
    if (channel != null && incompleteWriteCount > 0) {
      ChannelCloser.abortChannel(channel);
    } else if (channel != null) {
      channel.close();
    }
    loop.execute(() -> requireNonNull(handler).onClose());
  }

  private void deliverFrame(ByteBuf frame) {
    if (!closed) {
      requireNonNull(handler).onFrame(frame);
    }
  }

  private void reportProgress() {
    if (!closed) {
      requireNonNull(handler).onFrameProgress();
    }
  }

  private final class FailureHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof DecoderException || cause instanceof IncompatibleFrameException) {
        ConnectionLog.logFailure(context.channel().remoteAddress(), cause.getMessage());
      } else if (!closed && !(cause instanceof IOException)) {
        LOG.warn("Closing the connection with {}", context.channel().remoteAddress(), cause);
      }
      FramedConnection.this.close();
    }
  }
}
