package io.epochstream.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.tail.TailCursor;
import io.epochstream.runtime.Cancellable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The body of one {@code text/event-stream} response: buffering, flushes and keep-alive comments.
 */
final class SseWriter {
  /** A buffer of this size goes to the channel, where it counts towards backpressure. */
  private static final int MAX_BUFFERED_BYTES = 16 << 10;

  /** The space for eight hex digits and CRLF. */
  private static final int CHUNK_HEADER_BYTES = 10;

  private final HttpExchange exchange;
  private final FlushScheduler scheduler;

  /** Writes bypass the HTTP encoder, which makes three buffers and promises of each chunk. */
  private final ChannelHandlerContext context;

  private final long keepAliveMs;
  private @Nullable ByteBuf buffer;
  private Cancellable keepAliveTimer = () -> {};
  private long lastFlushNanos;
  private long lastProvisionalNanos;
  private boolean chunked;
  private boolean immediateFlushScheduled;
  private boolean delayedFlushScheduled;

  SseWriter(HttpExchange exchange, FlushScheduler scheduler) {
    this.exchange = exchange;
    this.scheduler = scheduler;
    this.context = exchange.getContext().pipeline().context(HttpResponseEncoder.class);
    long defaultIntervalMs = exchange.getSettings().keepAliveInterval().toMillis();
    this.keepAliveMs =
        exchange.getRequest().getIntegerParameter("keepAliveMs", defaultIntervalMs, 100, 300_000);
  }

  /** Sends the headers, and from now on runs {@code cursors} only while the socket is writable. */
  void start(List<TailCursor> cursors) {

    exchange
        .getResponseHeaders()
        .set("Content-Type", "text/event-stream")
        .set("Cache-Control", "no-cache, no-store, no-transform")
        .set("X-Accel-Buffering", "no");
    exchange.beginStreamingResponse();
    chunked = exchange.getResponseHeaders().contains("Transfer-Encoding");
    exchange.cancelOnFinish(() -> keepAliveTimer.cancel());
    exchange.setWritabilityListener(
        () ->
            cursors.forEach(
                context.channel().isWritable() ? TailCursor::resume : TailCursor::pause));
    exchange.onWritabilityChanged();
    lastFlushNanos = exchange.getLoop().nanoTime();
    scheduleKeepAlive(TimeUnit.MILLISECONDS.toNanos(keepAliveMs));
    requestFlush();
  }

  /** Returns the buffer to append to. The caller then requests a flush, which releases it. */
  ByteBuf getBuffer() {
    if (buffer == null) {
      buffer = context.alloc().ioBuffer(1024).setIndex(CHUNK_HEADER_BYTES, CHUNK_HEADER_BYTES);
    }
    return buffer;
  }

  void writeText(CharSequence text) {
    getBuffer().writeCharSequence(text, UTF_8);
  }

  /** Appends bytes that other writers also send. Large ones are not copied. */
  void writeShared(ByteBuf shared) {
    if (shared.readableBytes() < MAX_BUFFERED_BYTES) {
      getBuffer().writeBytes(shared, shared.readerIndex(), shared.readableBytes());
    } else {
      writeBuffer();
      exchange.getContext().write(new DefaultHttpContent(shared.retainedDuplicate()));
    }
  }

  /** Ends an event that must not wait. */
  void requestFlush() {
    limitBuffer();
    if (!immediateFlushScheduled) {
      immediateFlushScheduled = true;
      scheduler.scheduleImmediateFlush(this);
    }
  }

  /** Ends a provisional event. */
  void requestCoalescedFlush() {
    long nowNanos = exchange.getLoop().nanoTime();
    long gapNanos = nowNanos - lastProvisionalNanos;
    lastProvisionalNanos = nowNanos;
    if (!scheduler.shouldDelayProvisionalEvent(nowNanos, gapNanos)
        || !context.channel().isWritable()) {
      requestFlush();
      return;
    }
    limitBuffer();
    if (!delayedFlushScheduled) {
      delayedFlushScheduled = true;
      scheduler.scheduleDelayedFlush(this);
    }
  }

  void onImmediateFlush() {
    immediateFlushScheduled = false;
    flush();
  }

  void onDelayedFlush() {
    delayedFlushScheduled = false;
    flush();
  }

  void finish() {
    writeBuffer();
    exchange.finishResponse(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private void flush() {
    lastFlushNanos = exchange.getLoop().nanoTime();
    writeBuffer();
    context.flush();
  }

  private void limitBuffer() {
    if (buffer != null && buffer.readableBytes() >= MAX_BUFFERED_BYTES) {
      writeBuffer();
    }
  }

  private void writeBuffer() {
    ByteBuf content = buffer;
    buffer = null;
    if (content != null) {
      context.write(chunked ? frameChunk(content) : content, context.voidPromise());
    }
  }

  /** Puts the chunk's size into the space before {@code content}, and its terminator after it. */
  private static ByteBuf frameChunk(ByteBuf content) {
    String header = Integer.toHexString(content.readableBytes()) + "\r\n";
    content.readerIndex(CHUNK_HEADER_BYTES - header.length());
    content.setCharSequence(content.readerIndex(), header, UTF_8);
    return content.writeByte('\r').writeByte('\n');
  }

  private void scheduleKeepAlive(long intervalNanos) {
    long remainingNanos = lastFlushNanos + intervalNanos - exchange.getLoop().nanoTime();
    if (remainingNanos <= 0 && context.channel().isWritable()) {
      writeText(": keep-alive\n\n");
      requestFlush();
    }
    keepAliveTimer =
        exchange
            .getLoop()
            .schedule(
                remainingNanos > 0 ? remainingNanos : intervalNanos,
                () -> scheduleKeepAlive(intervalNanos));
  }
}
