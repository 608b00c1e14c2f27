package io.epochstream.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Limits the size of each read from a socket. The limit is variable, because a channel keeps its
 * first handle even if its allocator is replaced.
 */
final class LimitedReadHandle extends DelegatingHandle implements ExtendedHandle {
  private final ExtendedHandle delegate;
  private final IntSupplier maxReadBytes;

  private LimitedReadHandle(ExtendedHandle delegate, IntSupplier maxReadBytes) {
    super(delegate);
    this.delegate = delegate;
    this.maxReadBytes = maxReadBytes;
  }

  /** Must precede the first read of {@code channel}. */
  @SuppressWarnings("deprecation") // Netty declares newHandle with the deprecated supertype.
  static void install(Channel channel, IntSupplier maxReadBytes) {
    RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    channel
        .config()
        .setRecvByteBufAllocator(
            () -> new LimitedReadHandle((ExtendedHandle) allocator.newHandle(), maxReadBytes));
  }

  @Override
  public ByteBuf allocate(ByteBufAllocator allocator) {
    return allocator.ioBuffer(guess());
  }

  @Override
  public int guess() {
    return Math.min(delegate.guess(), maxReadBytes.getAsInt());
  }

  @Override
  public boolean continueReading(UncheckedBooleanSupplier maybeMoreDataSupplier) {
    return delegate.continueReading(maybeMoreDataSupplier);
  }
}
