package io.epochstream.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Packs messages into frames. It holds a buffer only between a write and the next flush. */
public final class FrameWriter {
  private final Supplier<ByteBuf> allocator;
  private final Consumer<ByteBuf> sink;
  private @Nullable ByteBuf frame;
  private int messageStartIndex;

  /** Creates a writer that passes each finished frame, and its ownership, to {@code sink}. */
  public FrameWriter(Supplier<ByteBuf> allocator, Consumer<ByteBuf> sink) {
    this.allocator = allocator;
    this.sink = sink;
  }

  /** Adds the objects that each frame passes through to {@code objects}, for prefetching. */
  public void listWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, allocator, sink);
  }

  /** Writes the message type, and returns the buffer for the message's fields. */
  ByteBuf startMessage(int type) {
    if (frame != null && frame.readableBytes() >= WireProtocol.TARGET_FRAME_BYTES) {
      flushFrame();
    }
    if (frame == null) {
      frame = allocator.get();
    }
    messageStartIndex = frame.writerIndex();
    return frame.writeByte(type);
  }

  /**
   * Removes the message just written if it exceeds {@code maxBytes}, and returns whether it did.
   */
  boolean discardOversizedMessage(long maxBytes) {
    if (frame == null || frame.writerIndex() - messageStartIndex <= maxBytes) {
      return false;
    }
    if (!frame.writerIndex(messageStartIndex).isReadable()) {
      frame.release();
      frame = null;
    }
    return true;
  }

  void flushFrame() {
    ByteBuf finished = frame;
    if (finished != null) {
      frame = null;
      sink.accept(finished);
    }
  }
}
