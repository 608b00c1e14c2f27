package io.epochstream.bench.backend.epochstream;

import io.epochstream.bench.measure.Timeline;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.util.concurrent.TimeUnit;

/** Limits a channel's read rate, by pausing for the transfer time of each buffer that it reads. */
final class ReadThrottle extends ChannelDuplexHandler {
  private static final int READS_PER_SECOND = 10;
  private static final int MAX_READ_BYTES = 64 << 10;

  private final double bytesPerSecond;

  ReadThrottle(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    int readBytes = (int) Math.min(MAX_READ_BYTES, Math.ceil(bytesPerSecond / READS_PER_SECOND));
    context.channel().config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(readBytes));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ChannelConfig config = context.channel().config().setAutoRead(false);
    long pauseNanos = Timeline.secondsToNanos(((ByteBuf) message).readableBytes() / bytesPerSecond);
    context.executor().schedule(() -> config.setAutoRead(true), pauseNanos, TimeUnit.NANOSECONDS);
    context.fireChannelRead(message);
  }

  /** Drops the reads that decoders request during a pause to complete a message. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }
}
