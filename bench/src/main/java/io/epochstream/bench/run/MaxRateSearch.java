package io.epochstream.bench.run;

import java.io.IOException;

/**
 * Finds the highest rate that a target sustains. Short probes move away from the start rate in
 * growing steps until the result changes, and then bisect. A run of the full length confirms the
 * best probe, or else lower rates in growing steps.
 */
final class MaxRateSearch {
  static final double PRECISION = 1.05;
  private static final double FIRST_STEP = 1.2;
  private static final double MAX_STEP = 2;
  private static final double MIN_SHARE_OF_START_RATE = 1.0 / 100;

  /** Runs the workload at {@code rate}, and returns whether that was sustained. */
  @FunctionalInterface
  interface TrialRunner {
    boolean runTrial(double rate) throws IOException, InterruptedException;
  }

  private MaxRateSearch() {}

  /**
   * Returns the highest sustained rate, or 0 without any. It is within {@link #PRECISION} of a rate
   * that is not sustained, unless that needs more than {@code maxProbeCount} probes.
   */
  static double probeMaxRate(double startRate, int maxProbeCount, TrialRunner runner)
      throws IOException, InterruptedException {
    double passingRate = 0;
    double failingRate = Double.POSITIVE_INFINITY;
    double rate = startRate;
    double step = FIRST_STEP;
    int probeCount = 0;
    while (probeCount++ < maxProbeCount
        && failingRate > passingRate * PRECISION
        && rate >= startRate * MIN_SHARE_OF_START_RATE) {
      if (runner.runTrial(rate)) {
        passingRate = rate;
      } else {
        failingRate = rate;
      }
      if (passingRate == 0) {
        rate /= step;
      } else if (Double.isInfinite(failingRate)) {
        rate *= step;
      } else {
        rate = Math.sqrt(passingRate * failingRate);
      }
      step = growStep(step);
    }
    return passingRate;
  }

  /** Returns the first sustained rate from {@code probedRate} downwards, or 0 without any. */
  static double confirmRate(double probedRate, TrialRunner runner)
      throws IOException, InterruptedException {
    double rate = probedRate;
    for (double step = PRECISION;
        rate > probedRate * MIN_SHARE_OF_START_RATE;
        step = growStep(step)) {
      if (runner.runTrial(rate)) {
        return rate;
      }
      rate /= step;
    }
    return 0;
  }

  private static double growStep(double step) {
    return Math.min(MAX_STEP, step * step);
  }
}
