package io.epochstream.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Packs messages into frames. It holds a buffer only between a write and the next flush. */
public final class FrameWriter {
  private final Supplier<ByteBuf> allocator;
  private final Consumer<ByteBuf> sink;
  private @Nullable ByteBuf frame;

  /** Creates a writer that passes each finished frame, and its ownership, to {@code sink}. */
  public FrameWriter(Supplier<ByteBuf> allocator, Consumer<ByteBuf> sink) {
    this.allocator = allocator;
    this.sink = sink;
  }

  /** Writes the message type, and returns the buffer for the message's fields. */
  ByteBuf startMessage(int type) {
    if (frame != null && frame.readableBytes() >= WireProtocol.TARGET_FRAME_BYTES) {
      flushFrame();
    }
    if (frame == null) {
      frame = allocator.get();
    }
    return frame.writeByte(type);
  }

  void flushFrame() {
    ByteBuf finished = frame;
    if (finished != null) {
      frame = null;
      sink.accept(finished);
    }
  }
}
