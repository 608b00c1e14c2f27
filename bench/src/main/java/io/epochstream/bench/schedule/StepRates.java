package io.epochstream.bench.schedule;

import io.epochstream.bench.workload.ProducerGroup;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Divides a producer group's step rate among partitions that do not communicate. */
final class StepRates {
  private static final int BISECTION_STEPS = 30;

  private StepRates() {}

  /** Returns the mean number of occupied slots if slots never run out, by Little's law. */
  static double estimateBusySlotCount(ProducerGroup group) {
    double holdMs =
        group.recordsPerAttempt().getRoundedMean() * group.recordGapMs().getMean()
            + group.completeDelayMs().getMean()
            + group.thinkMs().getMean();
    return group.getStepsPerSecond() * (1 - group.idleWakeRate()) * holdMs / 1000;
  }

  /**
   * Returns the fraction of the group's steps that one global scheduler would give to the streams
   * of {@code partition}.
   *
   * <p>A hot slot is usually busy, so it gets fewer steps than its weight suggests. A slot of
   * weight {@code w} is busy for the fraction {@code xw / (1 + xw)} of the time, and gets steps in
   * proportion to that. Little's law gives the mean number of busy slots, which determines {@code
   * x}.
   */
  static double getPartitionShare(ProducerGroup group, PartitionId partition) {
    double busyStreams = estimateBusySlotCount(group) / group.parallelSteps();
    double[] weights = new double[group.activeStreams()];
    Arrays.setAll(weights, rank -> WeightedSampler.getZipfWeight(rank, group.zipfExponent()));
    double lowExponent = -50;
    double highExponent = 500;
    for (int i = 0; i < BISECTION_STEPS; i++) {
      double exponent = (lowExponent + highExponent) / 2;
      if (IntStream.range(0, weights.length).mapToDouble(getBusyShares(weights, exponent)).sum()
          < busyStreams) {
        lowExponent = exponent;
      } else {
        highExponent = exponent;
      }
    }
    return partition.getWeightShare(weights.length, getBusyShares(weights, highExponent));
  }

  private static IntToDoubleFunction getBusyShares(double[] weights, double exponent) {
    double pressure = StrictMath.exp(exponent);
    return rank -> pressure * weights[rank] / (1 + pressure * weights[rank]);
  }
}
