package io.epochstream.replication;

import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/** Delivers the frames of a connection at a limited rate, and reports progress as a socket does. */
final class ThrottledReceiver implements ConnectionHandler {
  private static final long READ_INTERVAL_NANOS = 10_000_000;

  private final EventLoop loop;
  private final ConnectionHandler handler;
  private final int bytesPerRead;
  private final ArrayDeque<ByteBuf> frames = new ArrayDeque<>();
  private int receivedBytes;

  ThrottledReceiver(EventLoop loop, ConnectionHandler handler, int bytesPerSecond) {
    this.loop = loop;
    this.handler = handler;
    bytesPerRead = (int) (bytesPerSecond * READ_INTERVAL_NANOS / 1_000_000_000);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    frames.add(Unpooled.copiedBuffer(frame));
    if (frames.size() == 1) {
      readBytes();
    }
  }

  @Override
  public void onClose() {
    frames.clear();
    handler.onClose();
  }

  private void readBytes() {
    receivedBytes += bytesPerRead;
    while (!frames.isEmpty() && frames.element().readableBytes() <= receivedBytes) {
      receivedBytes -= frames.element().readableBytes();
      handler.onFrame(frames.remove());
    }
    if (frames.isEmpty()) {
      receivedBytes = 0;
    } else {
      handler.onFrameProgress();
      loop.schedule(READ_INTERVAL_NANOS, this::readBytes);
    }
  }
}
