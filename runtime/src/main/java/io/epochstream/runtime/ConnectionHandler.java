package io.epochstream.runtime;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection}, on the event loop that owns it. */
public interface ConnectionHandler {
  /** Handles one frame, which is valid only during the call. An exception closes the connection. */
  void onFrame(ByteBuf frame);

  /** Reports that more bytes of a frame have arrived, and that it is still incomplete. */
  default void onFrameProgress() {}

  /** Called exactly once, after a failure to connect or a close from either side. */
  void onClose();
}
