package io.epochstream.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection within one event loop. Frames pass as tasks, without a copy or a system
 * call.
 */
public final class InProcessConnection implements Connection {
  private final EventLoop loop;
  private final InProcessConnection peer;
  private final AtomicLong pendingBytes = new AtomicLong();

  /** Null once this end has reported its close. */
  private @Nullable ConnectionHandler handler;

  private volatile boolean closed;

  private InProcessConnection(EventLoop loop, @Nullable InProcessConnection peer) {
    this.loop = loop;
    this.peer = peer != null ? peer : new InProcessConnection(loop, this);
  }

  /**
   * Connects {@code handler} to the handler that {@code acceptor} returns for the other end. Must
   * be called on {@code loop}.
   */
  public static Connection connect(
      EventLoop loop, ConnectionHandler handler, Function<Connection, ConnectionHandler> acceptor) {
    InProcessConnection initiator = new InProcessConnection(loop, null);
    initiator.handler = handler;
    initiator.peer.handler = acceptor.apply(initiator.peer);
    return initiator;
  }

  @Override
  public ByteBuf allocateFrame() {
    // The same buffer class as a socket's keeps the codecs' call sites monomorphic.
    return ByteBufAllocator.DEFAULT.ioBuffer();
  }

  @Override
  public void send(ByteBuf frame) {
    pendingBytes.addAndGet(frame.readableBytes());
    loop.execute(() -> peer.receiveFrame(frame));
  }

  private void receiveFrame(ByteBuf frame) {
    peer.pendingBytes.addAndGet(-frame.readableBytes());
    try {
      if (handler != null && !closed) {
        handler.onFrame(frame);
      }
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(InProcessConnection.class)
          .warn("Closing an in-process connection", e);
      close();
    } finally {
      frame.release();
    }
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes.get();
  }

  @Override
  public void close() {
    closed = true;
    loop.execute(this::reportClose);
    loop.execute(peer::reportClose);
  }

  private void reportClose() {
    ConnectionHandler closing = handler;
    handler = null;
    if (closing != null) {
      closing.onClose();
    }
  }
}
