package io.epochstream.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.WorkingSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Buffer;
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
  private static final int MAX_READ_BYTES = 64 << 10;

  /** The input of several sockets, which precedes the next read in the buffer. */
  private static final int MAX_BATCHED_BYTES = 32 << 10;

  private static final int BUFFER_BYTES = MAX_BATCHED_BYTES + MAX_READ_BYTES;
  private static final int MAX_READS_PER_POLL = 16;

  private final IoHandler delegate;
  private final IdentityHashMap<Object, Handle> handlesByChannelHandle = new IdentityHashMap<>();

  /** Collected before any is read, so that the cache misses for their objects overlap. */
  private final List<Handle> readableHandles = new ArrayList<>();

  private final SendThread sendThread = new SendThread();
  private final WorkingSet.Loader loader = new WorkingSet.Loader();
  private final ByteBuffer socketBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final long socketBufferAddress =
      Epoll.isAvailable() ? Buffer.memoryAddress(socketBuffer) : 0;

  /** A copy of {@link #socketBuffer}, because decoding from an array is faster. */
  private final ByteBuf input = Unpooled.wrappedBuffer(new byte[BUFFER_BYTES]);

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
   *
   * @param workingSet what {@code reader} reads
   */
  void setReader(Channel channel, Socket socket, Reader reader, WorkingSet workingSet) {
    Handle handle = handlesByChannelHandle.get(channel.unsafe());
    if (handle != null) {
      handle.channel = channel;
      handle.socket = socket;
      handle.reader = reader;
      handle.workingSet = workingSet;
    }
  }

  /** See {@link SharedSocket#tryCreate}. */
  @Nullable SharedSocket tryShareSocket(Channel channel, Socket socket, Runnable reclaimRequest) {
    Handle handle = handlesByChannelHandle.get(channel.unsafe());
    if (handle == null) {
      return null;
    }
    handle.sharedSocket = new SharedSocket(socket, sendThread, reclaimRequest);
    return handle.sharedSocket;
  }

  long getSendThreadBusyNanos() {
    return sendThread.getBusyNanos();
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
      for (int index = 0; index < readableHandles.size(); ) {
        index = readBatch(index);
      }
      readableHandles.clear();
      context.reportActiveIoTime(System.nanoTime() - startNanos);
    }
    return eventCount;
  }

  /**
   * Receives from several sockets before it decodes, because each system call evicts the decoder
   * from the CPU's caches. Returns the index of the first unread handle.
   */
  private int readBatch(int startIndex) {
    int endIndex = startIndex;
    int byteCount = 0;
    while (endIndex < readableHandles.size() && byteCount <= MAX_BATCHED_BYTES) {
      byteCount += readableHandles.get(endIndex++).receiveBytes(byteCount);
    }
    socketBuffer.get(0, input.array(), 0, byteCount);
    int offset = 0;
    for (int index = startIndex; index < endIndex; index++) {
      if ((index - startIndex) % WorkingSet.Loader.MAX_SET_COUNT == 0) {
        loadWorkingSets(index, Math.min(endIndex, index + WorkingSet.Loader.MAX_SET_COUNT));
      }
      offset += readableHandles.get(index).deliverBytes(offset);
    }
    // A full read ends the batch. The poll is level-triggered, so it reports any remaining input.
    Handle last = readableHandles.get(endIndex - 1);
    for (int readCount = 1; readCount < MAX_READS_PER_POLL && last.mayReadAgain(); readCount++) {
      socketBuffer.get(0, input.array(), 0, last.receiveBytes(0));
      last.deliverBytes(0);
    }
    return endIndex;
  }

  private void loadWorkingSets(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      WorkingSet workingSet = readableHandles.get(index).workingSet;
      if (workingSet != null) {
        loader.addSet(workingSet);
      }
    }
    loader.loadObjects();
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
    sendThread.close();
    delegate.destroy();
  }

  private final class Handle implements EpollIoHandle {
    private final EpollIoHandle channelHandle;
    private @Nullable Channel channel;
    private @Nullable Socket socket;
    private @Nullable Reader reader;
    private @Nullable WorkingSet workingSet;
    private @Nullable SharedSocket sharedSocket;
    private int receivedBytes;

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

    /** Reads into {@link #socketBuffer} at {@code offset}, and returns the number of bytes. */
    private int receiveBytes(int offset) {
      try {
        // A closed descriptor's number may already name another connection.
        receivedBytes =
            reader != null && socket != null && socket.isOpen()
                ? socket.recvAddress(socketBufferAddress, offset, offset + MAX_READ_BYTES)
                : 0;
      } catch (IOException e) {
        receivedBytes = -1;
      }
      if (receivedBytes < 0) {
        // The channel gets the next event, and its own read finds the end of the input or the
        // error.
        socket = null;
        receivedBytes = 0;
      }
      return receivedBytes;
    }

    /** Passes the latest read, which is at {@code offset}, to the reader, and returns its size. */
    private int deliverBytes(int offset) {
      if (receivedBytes > 0 && reader != null && requireNonNull(socket).isOpen()) {
        reader.readInput(input.setIndex(offset, offset + receivedBytes));
      }
      return receivedBytes;
    }

    private boolean mayReadAgain() {
      return receivedBytes == MAX_READ_BYTES && requireNonNull(channel).config().isAutoRead();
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
      // Netty deregisters a channel before it closes the descriptor.
      if (sharedSocket != null) {
        sharedSocket.stopSends();
      }
      reader = null;
      workingSet = null;
      channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
      channelHandle.close();
    }
  }
}
