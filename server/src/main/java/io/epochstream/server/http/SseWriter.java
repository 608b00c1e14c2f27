package io.epochstream.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.tail.TailCursor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.http.FlushScheduler.Priority;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The body of one {@code text/event-stream} response: its unsent bytes, backpressure and keep-alive
 * comments.
 *
 * <p>At most one write is in progress in the channel, and the cursors pause meanwhile. Otherwise
 * the channel holds no output, so a plaintext chunk goes straight to the socket. That skips a
 * buffer and a dozen objects of the channel, which are rarely in the CPU cache.
 */
final class SseWriter {
  /** The cursors also pause while this much waits for the {@link FlushScheduler}. */
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  private static final byte[] KEEP_ALIVE = ": keep-alive\n\n".getBytes(UTF_8);
  private static final short CRLF = ('\r' << Byte.SIZE) | '\n';

  private enum State {
    OPEN,
    FINISHING,
    FINISHED
  }

  private final ByteQueue output = new ByteQueue();
  private final HttpExchange exchange;
  private final EventLoop loop;
  private final FlushScheduler scheduler;

  /** Writes bypass the HTTP encoder, because they are already framed. */
  private final ChannelHandlerContext context;

  /** Null with TLS, or without epoll. */
  private final @Nullable Socket socket;

  private final long keepAliveNanos;
  private List<TailCursor> cursors = List.of();
  private Cancellable keepAliveTimer = () -> {};
  private State state = State.OPEN;
  private @Nullable Priority queuedPriority;
  private long lastFlushNanos;
  private long lastProvisionalNanos;
  private boolean chunked;
  private boolean headersFlushed;
  private boolean writeInProgress;
  private boolean cursorsPaused = true;
  private boolean delayed;

  SseWriter(HttpExchange exchange, FlushScheduler scheduler) {
    this.exchange = exchange;
    this.loop = exchange.getLoop();
    this.scheduler = scheduler;
    this.context = exchange.getContext().pipeline().context(HttpResponseEncoder.class);
    this.socket =
        context.channel() instanceof UnixChannel channel
                && context.pipeline().get(SslHandler.class) == null
            ? (Socket) channel.fd()
            : null;
    long defaultIntervalMs = exchange.getSettings().keepAliveInterval().toMillis();
    this.keepAliveNanos =
        TimeUnit.MILLISECONDS.toNanos(
            exchange
                .getRequest()
                .getIntegerParameter("keepAliveMs", defaultIntervalMs, 100, 300_000));
  }

  /** Sends the headers, and from now on runs {@code pausedCursors} while the socket keeps up. */
  void start(List<TailCursor> pausedCursors) {
    exchange
        .getResponseHeaders()
        .set("Content-Type", "text/event-stream")
        .set("Cache-Control", "no-cache, no-store, no-transform")
        .set("X-Accel-Buffering", "no");
    chunked = exchange.beginStreamingResponse();
    cursors = pausedCursors;
    lastFlushNanos = loop.nanoTime();
    checkKeepAlive();
    exchange.cancelOnFinish(() -> keepAliveTimer.cancel());
    requestFlush(Priority.URGENT);
  }

  /** Appends {@code bytes}, which must never change. The caller then requests a flush. */
  void writeBytes(byte[] bytes) {
    output.addBytes(bytes);
  }

  void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  /** Ends an event that must not be held back. */
  void requestFlush(Priority priority) {
    updateBackpressure();
    if (queuedPriority == null || priority.compareTo(queuedPriority) < 0) {
      queuedPriority = priority;
      scheduler.scheduleFlush(this, priority);
    }
  }

  /** Ends a provisional event. */
  void requestCoalescedFlush(Priority priority) {
    long nowNanos = loop.nanoTime();
    long delayNanos =
        scheduler
            .getProvisionalDelay()
            .computeDelayNanos(nowNanos, nowNanos - lastProvisionalNanos);
    lastProvisionalNanos = nowNanos;
    if (delayNanos == 0 || output.getSizeBytes() >= FlushScheduler.MAX_WRITE_BYTES) {
      requestFlush(priority);
    } else if (!delayed && queuedPriority == null) {
      delayed = true;
      scheduler.scheduleDelayedFlush(this, priority, nowNanos + delayNanos);
    }
  }

  void onDelayEnded(Priority priority) {
    delayed = false;
    requestFlush(priority);
  }

  void onFlushDue(Priority priority, long nowNanos) {
    // An entry of another queue was superseded by a higher priority.
    if (priority == queuedPriority) {
      queuedPriority = null;
      flushChunk(nowNanos);
    }
  }

  /** Stops the cursors at once, and ends the response after the unsent bytes. */
  void finish() {
    if (state == State.OPEN) {
      state = State.FINISHING;
      exchange.markFinished();
      flushChunk(loop.nanoTime());
    }
  }

  private void flushChunk(long nowNanos) {
    if (!writeInProgress && (output.getSizeBytes() > 0 || !headersFlushed)) {
      lastFlushNanos = nowNanos;
      sendChunk(removeChunk());
    }
    updateBackpressure();
    if (writeInProgress) {
      return;
    }
    if (output.getSizeBytes() > 0) {
      requestFlush(Priority.BULK);
    } else if (state == State.FINISHING) {
      state = State.FINISHED;
      exchange.endStreamingResponse();
    }
  }

  private ByteBuffer removeChunk() {
    ByteBuffer chunk = scheduler.getWriteBuffer();
    int size = (int) Math.min(output.getSizeBytes(), FlushScheduler.MAX_WRITE_BYTES);
    if (chunked && size > 0) {
      for (int shift = (31 - Integer.numberOfLeadingZeros(size)) & ~3; shift >= 0; shift -= 4) {
        chunk.put((byte) Character.forDigit((size >> shift) & 15, 16));
      }
      output.moveBytes(chunk.putShort(CRLF), size);
      chunk.putShort(CRLF);
    } else {
      output.moveBytes(chunk, size);
    }
    return chunk.flip();
  }

  private void sendChunk(ByteBuffer chunk) {
    if (socket != null && headersFlushed) {
      chunk.position(trySend(socket, chunk));
      if (!chunk.hasRemaining()) {
        return;
      }
    }
    headersFlushed = true;
    ChannelFuture write =
        context.writeAndFlush(context.alloc().ioBuffer(chunk.remaining()).writeBytes(chunk));
    // After a failure this stays set, which stops all further writes.
    writeInProgress = !write.isSuccess();
    if (writeInProgress) {
      write.addListener(
          result -> {
            if (result.isSuccess()) {
              writeInProgress = false;
              requestFlush(Priority.BULK);
            } else {
              context.close();
            }
          });
    }
  }

  /** Returns the number of bytes sent. A failure is left to the channel's own write to handle. */
  private static int trySend(Socket socket, ByteBuffer chunk) {
    try {
      // Only this loop closes the descriptor, after which its number may name another connection.
      return socket.isOpen() ? socket.send(chunk, 0, chunk.limit()) : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  private void updateBackpressure() {
    boolean congested = writeInProgress || output.getSizeBytes() >= MAX_QUEUED_BYTES;
    if (congested != cursorsPaused) {
      cursorsPaused = congested;
      cursors.forEach(congested ? TailCursor::pause : TailCursor::resume);
    }
  }

  private void checkKeepAlive() {
    long nowNanos = loop.nanoTime();
    if (lastFlushNanos + keepAliveNanos - nowNanos <= 2 * CoarseTimers.SLOT_NANOS) {
      lastFlushNanos = nowNanos;
      if (output.getSizeBytes() == 0) {
        writeBytes(KEEP_ALIVE);
        requestFlush(Priority.BULK);
      }
    }
    keepAliveTimer =
        scheduler
            .getKeepAliveTimers()
            .scheduleAt(lastFlushNanos + keepAliveNanos, this::checkKeepAlive);
  }
}
