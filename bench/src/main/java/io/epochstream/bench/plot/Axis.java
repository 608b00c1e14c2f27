package io.epochstream.bench.plot;

import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The range of a chart's axis, which starts and ends at a tick. */
record Axis(String title, List<Double> ticks, boolean logarithmic) {
  private static final int MAX_LINEAR_INTERVALS = 12;

  /** 0.1, 0.2, 0.5, 1, 2, 5, 10 and so on. */
  private static final List<Double> ROUND_NUMBERS =
      IntStream.range(-1, 12)
          .boxed()
          .flatMap(exponent -> Stream.of(1, 2, 5).map(digit -> digit * Math.pow(10, exponent)))
          .toList();

  static Axis createLinear(String title, double max) {
    double step = ROUND_NUMBERS.get(countNumbersBelow(max / MAX_LINEAR_INTERVALS));
    return new Axis(
        title,
        IntStream.rangeClosed(0, Math.max(1, (int) Math.ceil(max / step)))
            .mapToObj(i -> i * step)
            .toList(),
        false);
  }

  static Axis createLogarithmic(String title, double min, double max) {
    int fromIndex = Math.max(0, countNumbersBelow(min) - 1);
    int lastIndex = Math.max(fromIndex + 1, countNumbersBelow(Math.nextUp(max)));
    return new Axis(title, ROUND_NUMBERS.subList(fromIndex, lastIndex + 1), true);
  }

  private static int countNumbersBelow(double value) {
    return (int) ROUND_NUMBERS.stream().filter(number -> number < value).count();
  }

  /** Returns the position of {@code value} between 0 and 1. A value out of range is clamped. */
  double getPosition(double value) {
    double min = ticks.get(0);
    double max = ticks.get(ticks.size() - 1);
    double clamped = Doubles.constrainToRange(value, min, max);
    return logarithmic ? Math.log(clamped / min) / Math.log(max / min) : clamped / max;
  }
}
