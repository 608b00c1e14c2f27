package io.epochstream.testkit.engine;

import java.util.random.RandomGenerator;

/** A distribution. A sample must depend only on the numbers drawn from {@code random}. */
@FunctionalInterface
public interface Sampler {
  double sample(RandomGenerator random);

  static Sampler ofConstant(double value) {
    return random -> value;
  }

  static Sampler ofUniform(double min, double max) {
    return random -> min + (max - min) * random.nextDouble();
  }

  /** Draws a duration in milliseconds and returns it in nanoseconds. */
  default long sampleMillisAsNanos(RandomGenerator random) {
    return Math.round(sample(random) * 1e6);
  }
}
