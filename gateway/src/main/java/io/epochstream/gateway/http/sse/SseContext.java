package io.epochstream.gateway.http.sse;

import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.format.StreamDataEncoder;
import io.epochstream.gateway.http.output.ByteQueue;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.runtime.CoarseTimers;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.DeferrableWork;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.ObjectPool;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.zip.Deflater;

/** What the event streams of one loop share. */
public final class SseContext {
  private static final long TIMER_SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

  private static final int CHUNK_FRAMING_BYTES = 16;

  final FlushScheduler flushScheduler;
  final ProvisionalDelay provisionalDelay;
  final KeepAliveTable keepAlives;
  public final CoarseTimers timers;
  final OutputBudget outputBudget;
  public final StreamDataEncoder dataEncoder;
  public final ReaderAdmission resumes;
  public final ReaderAdmission newReaders;
  public final ReaderMover mover;
  public final CompressionBudget compressionBudget;
  final ObjectPool<ByteQueue.Node> outputBuffers = ByteQueue.createPool();
  public final Deflater deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true);
  private final CpuPressure pressure;
  private final ByteBuffer gzipBuffer = ByteBuffer.allocateDirect(OutputBudget.MAX_WRITE_BYTES);
  private final ByteBuffer writeBuffer =
      ByteBuffer.allocateDirect(OutputBudget.MAX_WRITE_BYTES + CHUNK_FRAMING_BYTES);

  public SseContext(
      EventLoop loop,
      FlushScheduler flushScheduler,
      CpuPressure pressure,
      OutputBudget outputBudget) {
    this.pressure = pressure;
    this.outputBudget = outputBudget;
    this.dataEncoder = new StreamDataEncoder(loop);
    this.flushScheduler = flushScheduler;
    DoubleSupplier deferralShare =
        () -> pressure.getDeferralShare(DeferrableWork.NEW_READERS, loop.nanoTime());
    this.resumes = new ReaderAdmission(loop, deferralShare, ReaderAdmission.MIN_RESUMES_PER_SECOND);
    this.newReaders =
        new ReaderAdmission(loop, deferralShare, ReaderAdmission.MIN_NEW_READERS_PER_SECOND);
    this.mover = new ReaderMover(loop);
    this.compressionBudget = new CompressionBudget(loop);
    this.provisionalDelay = new ProvisionalDelay(pressure, loop.nanoTime());
    this.keepAlives = new KeepAliveTable(loop);
    this.timers = new CoarseTimers(loop, TIMER_SLOT_NANOS);
  }

  /** Returns whether the loop leaves the sends of deferrable output to its send thread. */
  boolean usesSendThread(long nowNanos) {
    return pressure.getDeferralShare(DeferrableWork.READER_SENDS, nowNanos) > 0;
  }

  /** Returns the loop's empty buffer for the encoding of one part of a {@link GzipBody}. */
  ByteBuffer getGzipBuffer() {
    return gzipBuffer.clear();
  }

  /** Returns the loop's empty buffer for one socket write. */
  ByteBuffer getWriteBuffer() {
    return writeBuffer.clear();
  }
}
