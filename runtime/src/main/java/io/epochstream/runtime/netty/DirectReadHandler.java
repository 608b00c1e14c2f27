package io.epochstream.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decorates a loop's {@link IoHandler}, so that chosen epoll channels receive into one buffer of
 * the loop, past their allocator and pipeline. This is the counterpart of {@link DirectSocket}. The
 * channel still handles every other event, including the end of the input and errors.
 */
final class DirectReadHandler implements IoHandler {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_READS_PER_POLL = 16;

  private final IoHandler delegate;
  private final IdentityHashMap<Object, Handle> handlesByChannelHandle = new IdentityHashMap<>();

  /** Collected before any is read, so that the cache misses for their objects overlap. */
  private final List<Handle> readableHandles = new ArrayList<>();

  private final ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(BUFFER_BYTES, BUFFER_BYTES);
  private final ByteBuffer nioBuffer = buffer.nioBuffer(0, BUFFER_BYTES);

  /** Receives a channel's input. */
  interface Reader {
    /** Consumes {@code input}, which is valid only during the call. Must not throw. */
    void readInput(ByteBuf input);
  }

  DirectReadHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  /**
   * Passes the input of later polls to {@code reader}, which must also accept input from the
   * pipeline. No handler before it may transform or retain input.
   */
  void setReader(Channel channel, Socket socket, Reader reader) {
    Handle handle = handlesByChannelHandle.get(channel.unsafe());
    if (handle != null) {
      handle.channel = channel;
      handle.socket = socket;
      handle.reader = reader;
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(
        handle instanceof EpollIoHandle channelHandle ? new Handle(channelHandle) : handle);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    int eventCount = delegate.run(context);
    if (!readableHandles.isEmpty()) {
      long startNanos = System.nanoTime();
      for (int i = 0; i < readableHandles.size(); i++) {
        readableHandles.get(i).readInput();
      }
      readableHandles.clear();
      context.reportActiveIoTime(System.nanoTime() - startNanos);
    }
    return eventCount;
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
    buffer.release();
  }

  private final class Handle implements EpollIoHandle {
    private final EpollIoHandle channelHandle;
    private @Nullable Channel channel;
    private @Nullable Socket socket;
    private @Nullable Reader reader;

    Handle(EpollIoHandle channelHandle) {
      this.channelHandle = channelHandle;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (socket != null
          && socket.isOpen()
          && ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)) {
        readableHandles.add(this);
      } else {
        channelHandle.handle(registration, event);
      }
    }

    private void readInput() {
      if (reader != null && !tryRead(reader)) {
        socket = null; // The channel gets the next event.
      }
    }

    /**
     * Returns false at the end of the input or after an error, which the channel's own read then
     * finds.
     */
    private boolean tryRead(Reader target) {
      int readCount = 0;
      int byteCount;
      do {
        try {
          // A closed descriptor's number may already name another connection.
          byteCount = requireNonNull(socket).isOpen() ? socket.recv(nioBuffer, 0, BUFFER_BYTES) : 0;
        } catch (IOException e) {
          return false;
        }
        if (byteCount > 0) {
          target.readInput(buffer.setIndex(0, byteCount));
        }
        // The poll is level-triggered, so it reports any remaining input again.
      } while (byteCount == BUFFER_BYTES
          && ++readCount < MAX_READS_PER_POLL
          && requireNonNull(channel).isOpen()
          && channel.config().isAutoRead());
      return byteCount >= 0;
    }

    @Override
    public FileDescriptor fd() {
      return channelHandle.fd();
    }

    @Override
    public void registered() {
      handlesByChannelHandle.put(channelHandle, this);
      channelHandle.registered();
    }

    @Override
    public void unregistered() {
      handlesByChannelHandle.remove(channelHandle, this);
      reader = null;
      channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
      channelHandle.close();
    }
  }
}
