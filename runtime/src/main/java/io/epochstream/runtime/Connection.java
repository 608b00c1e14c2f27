package io.epochstream.runtime;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * An ordered, bidirectional sequence of frames. Methods may be called from any thread, except where
 * noted.
 */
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

  /**
   * Names what the handler reads for a typical frame, for a {@link WorkingSet}. Call on the loop.
   */
  default void setHandlerWorkingSet(List<Object> objects) {}

  /**
   * Adds what {@link #send} reads to {@code objects}, for a {@link WorkingSet}. Call on the loop.
   */
  default void listSendWorkingSet(List<Object> objects) {}
}
