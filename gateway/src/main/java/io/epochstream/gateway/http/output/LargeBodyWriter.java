package io.epochstream.gateway.http.output;

import io.epochstream.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;

/** Writes one response body in parts, so that the {@link OutputBudget} sees its progress. */
public final class LargeBodyWriter implements OutputBudget.Holder {
  private final EventLoop loop;
  private final ChannelHandlerContext context;
  private final OutputBudget budget;
  private long unsentBytes;
  private long lastProgressNanos;

  public LargeBodyWriter(EventLoop loop, ChannelHandlerContext context, OutputBudget budget) {
    this.loop = loop;
    this.context = context;
    this.budget = budget;
  }

  /** Writes and releases {@code body}, without a flush. */
  public void writeBody(ByteBuf body) {
    unsentBytes = body.readableBytes();
    lastProgressNanos = loop.nanoTime();
    budget.addHolder(this);
    budget.addUsedBytes(unsentBytes);
    while (body.isReadable()) {
      int partBytes = Math.min(body.readableBytes(), OutputBudget.MAX_WRITE_BYTES);
      // A slice would keep the whole body in memory until the last part is sent.
      ByteBuf part = context.alloc().ioBuffer(partBytes).writeBytes(body, partBytes);
      context.write(new DefaultHttpContent(part)).addListener(result -> releasePart(partBytes));
    }
    body.release();
  }

  private void releasePart(int partBytes) {
    unsentBytes -= partBytes;
    lastProgressNanos = loop.nanoTime();
    budget.addUsedBytes(-partBytes);
    if (unsentBytes == 0) {
      budget.removeHolder(this);
    }
  }

  @Override
  public Channel getChannel() {
    return context.channel();
  }

  @Override
  public long getUnsentBytes() {
    return unsentBytes;
  }

  @Override
  public long getStallNanos(long nowNanos) {
    return nowNanos - lastProgressNanos;
  }
}
