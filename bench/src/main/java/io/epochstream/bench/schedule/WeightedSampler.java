package io.epochstream.bench.schedule;

import static com.google.common.base.Preconditions.checkState;

import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Draws an index with a probability proportional to its weight. Updates and draws take logarithmic
 * time. Each inner node of the tree is recomputed from its children, so rounding errors do not
 * accumulate and an index of weight 0 is never drawn.
 */
public final class WeightedSampler {
  private final int size;
  private final double[] sums;

  public WeightedSampler(int size, IntToDoubleFunction weights) {
    this.size = size;
    sums = new double[Math.max(2, 2 * size)];
    for (int index = 0; index < size; index++) {
      sums[size + index] = weights.applyAsDouble(index);
    }
    for (int node = size - 1; node >= 1; node--) {
      sums[node] = sums[2 * node] + sums[2 * node + 1];
    }
  }

  /** Returns the Zipf weight of the zero-based {@code rank}. */
  public static double getZipfWeight(int rank, double exponent) {
    return StrictMath.pow(rank + 1.0, -exponent);
  }

  public void setWeight(int index, double weight) {
    sums[size + index] = weight;
    for (int node = (size + index) / 2; node >= 1; node /= 2) {
      sums[node] = sums[2 * node] + sums[2 * node + 1];
    }
  }

  public double getTotalWeight() {
    return sums[1];
  }

  public int drawIndex(RandomGenerator random) {
    checkState(sums[1] > 0, "all %s weights are 0", size);
    double remainder = random.nextDouble() * sums[1];
    int node = 1;
    while (node < size) {
      node *= 2;
      if (remainder >= sums[node] && sums[node + 1] > 0) {
        remainder -= sums[node];
        node++;
      }
    }
    return node - size;
  }
}
