package io.epochstream.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A distribution given by five quantiles, interpolated linearly in {@code log(1 + x)}. */
public final class Distribution {
  private static final double[] QUANTILES = {0, 0.5, 0.9, 0.99, 1};
  private static final int INTEGRATION_STEPS = 2000;

  private final double[] points;
  private final double[] logPoints;

  /** Creates a distribution from its ascending min, p50, p90, p99 and max. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Distribution(double... points) {
    checkArgument(points.length == QUANTILES.length, "expected 5 quantiles, got %s", points.length);
    this.points = points.clone();
    logPoints = Arrays.stream(points).map(Math::log1p).toArray();
  }

  @JsonValue
  double[] getPoints() {
    return points.clone();
  }

  public double sample(RandomGenerator random) {
    return getValueAt(random.nextDouble());
  }

  /** Returns the value at {@code quantile}, from 0 to 1. */
  public double getValueAt(double quantile) {
    int index = 0;
    while (quantile > QUANTILES[index + 1]) {
      index++;
    }
    if (points[index] == points[index + 1]) {
      return points[index];
    }
    double fraction = (quantile - QUANTILES[index]) / (QUANTILES[index + 1] - QUANTILES[index]);
    double value =
        Math.exp(logPoints[index] + fraction * (logPoints[index + 1] - logPoints[index])) - 1;
    return Math.min(points[index + 1], Math.max(points[index], value));
  }

  public double getMean() {
    return integrate(DoubleUnaryOperator.identity());
  }

  /** Returns the mean of samples that are rounded to integers. */
  public double getRoundedMean() {
    return integrate(Math::round);
  }

  private double integrate(DoubleUnaryOperator function) {
    double sum = 0;
    for (int index = 0; index + 1 < QUANTILES.length; index++) {
      double width = (QUANTILES[index + 1] - QUANTILES[index]) / INTEGRATION_STEPS;
      for (int step = 0; step < INTEGRATION_STEPS; step++) {
        sum += width * function.applyAsDouble(getValueAt(QUANTILES[index] + (step + 0.5) * width));
      }
    }
    return sum;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Distribution distribution && Arrays.equals(points, distribution.points);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(points);
  }

  @Override
  public String toString() {
    return Arrays.toString(points);
  }
}
