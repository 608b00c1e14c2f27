package io.epochstream.gateway.session;

import com.google.common.primitives.Longs;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.DeferrableWork;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.LoadMeter;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Adapts the {@link BatchingAdvice} of one I/O loop to its load. A frame and its reply cost as much
 * CPU as 30 appends within a frame.
 *
 * <p>The linger follows the node's load, and delays no outcome. The frame interval also delays
 * outcomes. It grows only while they alone cause too many frames, and never beyond the time that a
 * request spends on the node anyway. Only an open {@link MergeWindow} raises that bound.
 *
 * <p>The {@link CpuPressure} may lengthen the advised linger and merge window further, but no delay
 * that an outcome waits for.
 */
final class BatchingAdvisor {

  private static final long WINDOW_NANOS = LoadMeter.WINDOW_NANOS;

  /** A delay shrinks below this share of the target rate. */
  private static final double HYSTERESIS = 0.7;

  /** The frame interval has a higher target than the linger: about a sixth of a core by default. */
  private static final double URGENT_TARGET_FACTOR = 2.5;

  /** On a saturated node the frame interval may exceed the linger. */
  private static final int FRAMES_PER_MERGE_WINDOW = 4;

  private static final int SATURATED_STEP_MS = 10;

  /** The frame interval may grow above this rate. */
  private int targetFramesPerSecond = 2000;

  final MergeWindow mergeWindow = new MergeWindow();

  private final CpuPressure pressure;
  private DoubleSupplier delayShareSource = () -> 0;

  /** The advice that the rates alone call for. */
  private BatchingAdvice baseAdvice = BatchingAdvice.NONE;

  private BatchingAdvice advice = BatchingAdvice.NONE;
  private long windowStartNanos;

  private long urgentFrameCount;
  private long responseCount;
  private long totalResponseNanos;
  private long responseMs;

  BatchingAdvisor(CpuPressure pressure, long nowNanos) {
    this.pressure = pressure;

    windowStartNanos = nowNanos;
  }

  void setTargetFrameRate(int framesPerSecond) {
    targetFramesPerSecond = framesPerSecond;
  }

  void setDelayShareSource(DoubleSupplier source) {
    delayShareSource = source;
  }

  BatchingAdvice getAdvice() {
    return advice;
  }

  /**
   * Returns the advice without the effect of the CPU pressure, from which the loop's own delays
   * follow.
   */
  BatchingAdvice getBaseAdvice() {
    return baseAdvice;
  }

  int getAckDelayMs(int acceptedDelayMs) {
    return DelayBudget.computeAckDelayMs(baseAdvice.lingerMs(), responseMs, acceptedDelayMs);
  }

  void countAppend(int recordCount) {

    mergeWindow.countAppend(recordCount);
  }

  /** Counts a received frame with a command that does not linger. */
  void countUrgentFrame() {
    urgentFrameCount++;
  }

  void recordResponseTime(long nanos) {
    responseCount++;
    totalResponseNanos += nanos;
  }

  /** Returns whether a window has ended, so that the advice may have changed. */
  boolean updateAdvice(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return false;
    }
    long lingerMs = (long) (delayShareSource.getAsDouble() * DelayBudget.LINGER_MS);
    responseMs = TimeUnit.NANOSECONDS.toMillis(totalResponseNanos / Math.max(1, responseCount));
    int mergeWindowMs =
        mergeWindow.updateWindowMs(elapsedNanos, elapsedNanos / WINDOW_NANOS, responseMs);
    long intervalMs = computeFrameIntervalMs(lingerMs, mergeWindowMs, elapsedNanos);

    baseAdvice = new BatchingAdvice((int) lingerMs, (int) intervalMs, mergeWindowMs);
    advice = lengthenAdvice(pressure.getDeferralShare(DeferrableWork.APPENDS, nowNanos));
    windowStartNanos = nowNanos;
    urgentFrameCount = 0;
    responseCount = 0;
    totalResponseNanos = 0;
    return true;
  }

  private BatchingAdvice lengthenAdvice(double share) {
    return new BatchingAdvice(
        Math.max(baseAdvice.lingerMs(), (int) (share * DelayBudget.SATURATED_LINGER_MS)),
        baseAdvice.frameIntervalMs(),
        Math.max(baseAdvice.mergeWindowMs(), (int) (share * DelayBudget.MERGE_WINDOW_MS)));
  }

  private long computeFrameIntervalMs(long lingerMs, long mergeWindowMs, long elapsedNanos) {
    long saturatedMaxMs =
        Longs.constrainToRange(
            responseMs,
            mergeWindowMs / (2 * FRAMES_PER_MERGE_WINDOW),
            mergeWindowMs / FRAMES_PER_MERGE_WINDOW);
    long stepMs =
        mergeWindowMs > DelayBudget.LINGER_MS
            ? SATURATED_STEP_MS * computeSteps((double) urgentFrameCount, elapsedNanos)
            : computeSteps(urgentFrameCount / URGENT_TARGET_FACTOR, elapsedNanos);
    return Longs.constrainToRange(
        baseAdvice.frameIntervalMs() + stepMs,
        0,
        Math.max(Math.min(lingerMs, responseMs), saturatedMaxMs));
  }

  /** Returns one step up at a high rate, and one step down for each window at a low rate. */
  private long computeSteps(double count, long elapsedNanos) {
    double framesPerSecond = count * 1e9 / elapsedNanos;
    if (framesPerSecond < HYSTERESIS * targetFramesPerSecond) {
      return -elapsedNanos / WINDOW_NANOS;
    }
    return framesPerSecond > targetFramesPerSecond ? 1 : 0;
  }
}
