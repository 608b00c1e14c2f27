package io.epochstream.runtime;

import io.netty.buffer.ByteBuf;

/** An ordered, bidirectional sequence of frames. All methods may be called from any thread. */
public interface Connection {
  /** Returns an empty buffer, whose indexes need not be 0. {@link #send} accepts no other. */
  ByteBuf allocateFrame();

  /**
   * Sends and releases {@code frame}. Frames sent while connecting are queued, and frames sent
   * after the close are dropped. Each call may cost a system call, so a caller packs many messages
   * into one frame.
   */
  void send(ByteBuf frame);

  /** Returns the number of bytes passed to {@link #send} that the socket has not yet accepted. */
  long getPendingBytes();

  /** Closes the connection on a later frame above {@code byteCount}, where frames are buffered. */
  default void setMaxFrameBytes(int byteCount) {}

  /** Returns the account for the memory that the connection's handler retains. */
  default MemoryAccount getMemoryAccount() {
    return MemoryAccount.UNLIMITED;
  }

  /** Closes the connection. {@link ConnectionHandler#onClose} follows in a later task. */
  void close();
}
