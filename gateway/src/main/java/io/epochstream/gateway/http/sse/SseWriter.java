package io.epochstream.gateway.http.sse;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.tail.TailCursor;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.flush.FlushTarget;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.output.ByteQueue;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.DirectSocket;
import io.epochstream.runtime.netty.SharedSocket;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The body of one {@code text/event-stream} response: its unsent bytes, backpressure and keep-alive
 * comments.
 *
 * <p>At most one write is in progress in the channel, and the cursors pause meanwhile. Otherwise
 * the channel holds no output, so a chunk can use {@link DirectSocket} or {@link SharedSocket}.
 */
public final class SseWriter extends FlushTarget
    implements OutputBudget.Holder, KeepAliveTable.Entry {
  /** The cursors also pause while this much waits for the {@link FlushScheduler}. */
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  private static final byte[] KEEP_ALIVE_BLOCK = ": keep-alive\n\n".getBytes(UTF_8);
  private static final byte[] KEEP_ALIVE_LINE = ": keep-alive\n".getBytes(UTF_8);
  private static final long MAX_KEEP_ALIVE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final short CRLF = ('\r' << Byte.SIZE) | '\n';

  private enum State {
    OPEN,
    FINISHING,
    FINISHED
  }

  private enum WriteState {
    /** The channel holds no output. */
    IDLE,
    /** The socket has yet to accept all of one write. */
    BLOCKED,
    /** Output is dropped, and the connection closes. This state is final. */
    FAILED
  }

  private final ByteQueue output;
  private final HttpExchange exchange;
  private final EventLoop loop;
  private final SseContext shared;

  /** Writes bypass the HTTP encoder, because they are already framed. */
  private final ChannelHandlerContext context;

  /** Null with TLS or HTTP/2, or without epoll. */
  private final @Nullable Socket socket;

  private final long keepAliveNanos;

  /** The longest silence after a provisional event. The next record usually ends it for free. */
  private final long activeKeepAliveNanos;

  private final boolean acceptsEmptyBlocks;

  private List<TailCursor> cursors = List.of();

  /** Null unless the client accepts gzip, and the response starts with stored records. */
  private @Nullable GzipBody gzipBody;

  /** Null until the loop first leaves a send to its send thread. */
  private @Nullable SharedSocket sharedSocket;

  private int keepAliveIndex = KeepAliveTable.NO_INDEX;
  private State state = State.OPEN;
  private WriteState writeState = WriteState.IDLE;

  private long lastProvisionalNanos;
  private long keepAliveDeadlineNanos;
  private boolean endsWithProvisional;
  private boolean chunked;
  private boolean hasBacklog = true;
  private boolean headersFlushed;
  private boolean cursorsPaused = true;

  // These concern only a response with a backlog.
  private boolean holdsBudget;
  private long accountedBytes;
  private int blockedWriteBytes;
  private long blockedSinceNanos;

  public SseWriter(HttpExchange exchange, SseContext shared) {
    this.exchange = exchange;
    this.loop = exchange.getLoop();
    this.shared = shared;
    this.output = new ByteQueue(shared.outputBudget, shared.outputBuffers);
    this.context = exchange.getBodyContext();
    this.socket = DirectSocket.findSocket(context.channel());
    long defaultIntervalMs = exchange.getSettings().keepAliveInterval().toMillis();
    IncomingRequest request = exchange.getRequest();
    long intervalMs = request.getIntegerParameter("keepAliveMs", defaultIntervalMs, 100, 300_000);
    this.keepAliveNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
    this.activeKeepAliveNanos =
        TimeUnit.MILLISECONDS.toNanos(
            request.getIntegerParameter("activeKeepAliveMs", intervalMs, 100, intervalMs));
    this.acceptsEmptyBlocks =
        request.getParameter("activeKeepAliveMs") != null
            || "true".equals(request.getParameter("earlyHeaders"));
  }

  /**
   * Returns whether the reader times its keep-alives, and so needs a blank line after each. Some
   * other clients deliver a block without data as an empty message.
   */
  public boolean acceptsEmptyBlocks() {
    return acceptsEmptyBlocks;
  }

  /** Sends the headers, and from now on runs {@code pausedCursors} while the socket keeps up. */
  public void start(List<TailCursor> pausedCursors, String contentType) {
    exchange
        .getResponseHeaders()
        .set("Content-Type", contentType)
        .set("Cache-Control", "no-cache, no-store, no-transform")
        .set("X-Accel-Buffering", "no");
    if (!pausedCursors.stream().allMatch(TailCursor::isAtTail)
        && GzipBody.isAccepted(exchange.getRequest())) {
      gzipBody = GzipBody.begin(exchange, shared.deflater);
    }
    chunked = exchange.beginStreamingResponse();
    cursors = new ArrayList<>(pausedCursors);
    keepAliveDeadlineNanos = loop.nanoTime() + keepAliveNanos;
    shared.keepAlives.addEntry(this, keepAliveDeadlineNanos);
    exchange.cancelOnFinish(() -> shared.keepAlives.removeEntry(keepAliveIndex));
    requestFlush(FlushPriority.URGENT);
  }

  /** Runs {@code pausedCursors} in a response that has started without cursors. */
  public void attachCursors(List<TailCursor> pausedCursors) {
    cursors = new ArrayList<>(pausedCursors);
    cursorsPaused = true;
    requestFlush(FlushPriority.URGENT);
  }

  /** Runs {@code pausedCursor} beside the others of a response that has started. */
  public void addCursor(TailCursor pausedCursor) {
    cursors.add(pausedCursor);
    if (!cursorsPaused) {
      pausedCursor.resume();
    }
  }

  /** Appends {@code bytes}, which must never change. The caller then requests a flush. */
  public void writeBytes(byte[] bytes) {
    output.addBytes(bytes);
    checkHardLimit();
    endsWithProvisional = false;
  }

  /** Appends a copy of the first {@code byteCount} bytes of {@code source}. */
  public void writeCopy(byte[] source, int byteCount) {
    output.copyBytes(source, byteCount);
    checkHardLimit();
  }

  /** Drops the output and disconnects if the node cannot hold it. The reader then resumes. */
  private void checkHardLimit() {
    long sizeBytes = output.getSizeBytes();
    if (writeState == WriteState.FAILED) {
      output.clear();
    } else if (!shared.outputBudget.tryAdmitEncoding(sizeBytes, sizeBytes)) {
      writeState = WriteState.FAILED;
      updateBudget();
      // In a task, because the caller is delivering an event. The close bypasses a TLS handler.
      ChannelHandlerContext firstContext = context.pipeline().firstContext();
      if (firstContext != null) {
        loop.execute(firstContext::close);
      }
    }
  }

  public void listWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, output);
    if (socket != null) {
      objects.add(socket);
    }
  }

  public void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  /** Ends an event that must not be held back. */
  public void requestFlush(FlushPriority priority) {
    updateBackpressure();
    shared.flushScheduler.scheduleFlush(this, priority);
  }

  /** Ends a provisional event. */
  public void requestCoalescedFlush(FlushPriority priority) {
    long nowNanos = loop.nanoTime();
    boolean held = isFlushDelayed();
    long delayNanos =
        shared.provisionalDelay.computeDelayNanos(nowNanos, nowNanos - lastProvisionalNanos, held);
    lastProvisionalNanos = nowNanos;
    endsWithProvisional = true;
    if (keepAliveDeadlineNanos - nowNanos > activeKeepAliveNanos) {
      setKeepAliveDeadline(nowNanos + activeKeepAliveNanos);
    }
    // A held event has used most of its latency limit, so it must not also wait behind a backlog.
    FlushPriority heldPriority =
        priority == FlushPriority.PROVISIONAL ? FlushPriority.ACKNOWLEDGEMENT : priority;
    if (delayNanos == 0 || output.getSizeBytes() >= OutputBudget.MAX_WRITE_BYTES) {
      requestFlush(held ? heldPriority : priority);
    } else {
      shared.flushScheduler.scheduleFlushAt(this, heldPriority, nowNanos + delayNanos);
    }
  }

  /** Stops the cursors at once, and ends the response after the unsent bytes. */
  public void finish() {
    if (state == State.OPEN) {
      state = State.FINISHING;
      exchange.markFinished();
      flushOutput(loop.nanoTime());
    }
  }

  @Override
  protected void flushOutput(long nowNanos) {
    flushChunk(nowNanos, /* usesSendThread= */ false);
  }

  @Override
  protected void flushDeferrableOutput(long nowNanos) {
    flushChunk(nowNanos, state == State.OPEN && shared.usesSendThread(nowNanos));
  }

  private void flushChunk(long nowNanos, boolean usesSendThread) {
    if (writeState == WriteState.IDLE && !tryReclaimSocket()) {
      return;
    }
    if (writeState == WriteState.IDLE
        && (output.getSizeBytes() > 0 || !headersFlushed || isTrailerDue())) {
      setKeepAliveDeadline(
          nowNanos + (endsWithProvisional ? activeKeepAliveNanos : keepAliveNanos));
      ByteBuffer chunk = removeChunk();
      if (!usesSendThread || !tryQueueSend(chunk)) {
        sendChunk(chunk);
      }
    }
    updateBackpressure();
    if (writeState != WriteState.IDLE) {
      return;
    }
    if (output.getSizeBytes() > 0) {
      requestFlush(FlushPriority.BULK);
    } else if (state == State.FINISHING) {
      state = State.FINISHED;
      exchange.endStreamingResponse();
    }
  }

  /** Sends what the send thread has not. Returns false during its send, which a flush follows. */
  private boolean tryReclaimSocket() {
    if (sharedSocket == null || !sharedSocket.hasUnsentBytes()) {
      return true;
    }
    ByteBuffer unsent = shared.getWriteBuffer();
    if (!sharedSocket.tryReclaim(unsent)) {
      return false;
    }
    if (unsent.flip().hasRemaining()) {
      sendChunk(unsent);
    }
    return true;
  }

  private boolean tryQueueSend(ByteBuffer chunk) {
    if (socket == null || !headersFlushed) {
      return false;
    }
    if (sharedSocket == null) {
      sharedSocket =
          SharedSocket.tryCreate(
              context.channel(),
              socket,
              () -> loop.execute(() -> requestFlush(FlushPriority.URGENT)));
    }
    return sharedSocket != null && sharedSocket.tryQueueSend(chunk);
  }

  private boolean isTrailerDue() {
    return gzipBody != null && state == State.FINISHING && !gzipBody.isFinished();
  }

  private ByteBuffer removeChunk() {
    int size = (int) Math.min(output.getSizeBytes(), OutputBudget.MAX_WRITE_BYTES);
    if (size > OutputBudget.EXEMPT_BYTES && shared.outputBudget.isHalfUsed()) {
      // The channel copies what the socket does not accept.
      size = OutputBudget.EXEMPT_BYTES;
    }
    ByteBuffer encoded = gzipBody == null ? null : removeGzipPart(gzipBody, size);
    size = encoded == null ? size : encoded.remaining();
    ByteBuffer chunk = shared.getWriteBuffer();
    boolean isFramed = chunked && size > 0;
    if (isFramed) {
      for (int shift = (31 - Integer.numberOfLeadingZeros(size)) & ~3; shift >= 0; shift -= 4) {
        chunk.put((byte) Character.forDigit((size >> shift) & 15, 16));
      }
      chunk.putShort(CRLF);
    }
    if (encoded == null) {
      output.moveBytes(chunk, size);
    } else {
      chunk.put(encoded);
    }
    return (isFramed ? chunk.putShort(CRLF) : chunk).flip();
  }

  /** Compresses only a backlog, so that a live event costs no compression time. */
  private ByteBuffer removeGzipPart(GzipBody body, int maxBytes) {
    ByteBuffer input = shared.getWriteBuffer();
    output.moveBytes(input, Math.min(maxBytes, GzipBody.MAX_PART_BYTES));
    ByteBuffer encoded = shared.getGzipBuffer();
    body.writePart(
        input.flip(),
        hasBacklog && shared.compressionBudget.tryCompress(input.remaining()),
        encoded);
    if (output.getSizeBytes() == 0) {
      hasBacklog = hasBacklog && !cursors.stream().allMatch(TailCursor::isAtTail);
      if (isTrailerDue()) {
        body.writeTrailer(encoded);
      }
    }
    return encoded.flip();
  }

  private void sendChunk(ByteBuffer chunk) {
    if (socket != null && headersFlushed) {
      chunk.position(DirectSocket.trySend(socket, chunk));
      if (!chunk.hasRemaining()) {
        return;
      }
    }
    headersFlushed = true;
    int writeBytes = chunk.remaining();
    ChannelFuture write =
        context.writeAndFlush(context.alloc().ioBuffer(writeBytes).writeBytes(chunk));
    if (!write.isSuccess()) {
      writeState = WriteState.BLOCKED;
      blockedWriteBytes = writeBytes;
      blockedSinceNanos = loop.nanoTime();
      write.addListener(
          result -> {
            blockedWriteBytes = 0;
            if (result.isSuccess() && writeState != WriteState.FAILED) {
              writeState = WriteState.IDLE;
              requestFlush(FlushPriority.BULK);
            } else {
              writeState = WriteState.FAILED;
              context.close();
              updateBudget();
            }
          });
    }
  }

  private void updateBackpressure() {
    boolean congested = writeState != WriteState.IDLE;
    if (congested || holdsBudget || output.getSizeBytes() > OutputBudget.EXEMPT_BYTES) {
      updateBudget();
      congested |=
          output.getSizeBytes()
              >= (shared.outputBudget.isHalfUsed() ? OutputBudget.EXEMPT_BYTES : MAX_QUEUED_BYTES);
    }
    if (congested != cursorsPaused) {
      cursorsPaused = congested;
      cursors.forEach(congested ? TailCursor::pause : TailCursor::resume);
    }
  }

  private void updateBudget() {
    OutputBudget budget = shared.outputBudget;
    if (writeState == WriteState.FAILED) {
      output.clear();
    }
    long previousBytes = accountedBytes;
    accountedBytes =
        Math.max(0, output.getUnsharedBytes() + blockedWriteBytes - OutputBudget.EXEMPT_BYTES);
    budget.addUsedBytes(accountedBytes - previousBytes);
    holdsBudget =
        getUnsentBytes() > OutputBudget.EXEMPT_BYTES || (holdsBudget && getUnsentBytes() > 0);
    if (holdsBudget) {
      budget.addHolder(this);
      boolean unused = budget.checkHardLimit(0);
    } else {
      budget.removeHolder(this);
    }
  }

  @Override
  public Channel getChannel() {
    return context.channel();
  }

  @Override
  public long getUnsentBytes() {
    return output.getSizeBytes() + blockedWriteBytes;
  }

  @Override
  public long getStallNanos(long nowNanos) {
    return writeState != WriteState.IDLE ? nowNanos - blockedSinceNanos : 0;
  }

  @Override
  public void setKeepAliveIndex(int index) {
    keepAliveIndex = index;
  }

  /** A reader takes silence for a failure, so an overdue write passes all but urgent ones. */
  @Override
  public void onKeepAliveDue(long nowNanos) {
    if (writeState != WriteState.IDLE) {
      setKeepAliveDeadline(nowNanos + activeKeepAliveNanos);
      return;
    }
    boolean hasOutput = output.getSizeBytes() > 0;
    if (!hasOutput) {
      output.addBytes(acceptsEmptyBlocks ? KEEP_ALIVE_BLOCK : KEEP_ALIVE_LINE);
      endsWithProvisional = false;
    }
    setKeepAliveDeadline(nowNanos + MAX_KEEP_ALIVE_DELAY_NANOS);
    shared.flushScheduler.scheduleFlush(
        this, hasOutput ? FlushPriority.OVERDUE : FlushPriority.PROVISIONAL);
  }

  private void setKeepAliveDeadline(long deadlineNanos) {
    keepAliveDeadlineNanos = deadlineNanos;
    shared.keepAlives.setDeadline(keepAliveIndex, deadlineNanos);
  }
}
