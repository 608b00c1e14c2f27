package io.epochstream.bench.workload;

/** One {@code [[producers]]} table. */
public record ProducerGroup(
    String name,
    boolean fixed,
    int activeStreams,
    double appendsPerSecond,
    double zipfExponent,
    double idleWakeRate,
    int parallelSteps,
    Distribution recordsPerAttempt,
    Distribution recordGapMs,
    Distribution recordBytes,
    Distribution completeDelayMs,
    Distribution thinkMs,
    double continueAsNewRate,
    double closeRate,
    Distribution preloadRecords) {
  ProducerGroup applyScale(double streamFactor, double rateFactor) {
    return fixed
        ? this
        : new ProducerGroup(
            name,
            false,
            Workload.scaleCount(activeStreams, streamFactor),
            Math.max(Math.min(1, appendsPerSecond), appendsPerSecond * rateFactor),
            zipfExponent,
            idleWakeRate,
            parallelSteps,
            recordsPerAttempt,
            recordGapMs,
            recordBytes,
            completeDelayMs,
            thinkMs,
            continueAsNewRate,
            closeRate,
            preloadRecords);
  }

  public double getStepsPerSecond() {
    return appendsPerSecond / recordsPerAttempt.getRoundedMean();
  }
}
