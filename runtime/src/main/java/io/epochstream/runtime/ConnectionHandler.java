package io.epochstream.runtime;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection}, on the event loop that owns it. */
public interface ConnectionHandler {
  /** Handles one frame, which is valid only during the call. An exception closes the connection. */
  void onFrame(ByteBuf frame);

  /** Called exactly once, after a failure to connect or a close from either side. */
  void onClose();
}
