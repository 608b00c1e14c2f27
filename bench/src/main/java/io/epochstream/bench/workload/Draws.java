package io.epochstream.bench.workload;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.SplittableRandom;

/** The random values of a drawn workload. A seed gives the same ones on every platform. */
final class Draws {
  private static final MathContext PRECISION = new MathContext(2);

  private final SplittableRandom random;

  Draws(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a value with two significant digits, whose logarithm is uniform. */
  double drawLogUniform(double min, double max) {
    double value = min * StrictMath.pow(max / min, random.nextDouble());
    return new BigDecimal(value).round(PRECISION).doubleValue();
  }

  int drawCount(int min, int max) {
    return (int) Math.round(drawLogUniform(min, max));
  }

  /** Both bounds are inclusive. */
  int drawUniform(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
