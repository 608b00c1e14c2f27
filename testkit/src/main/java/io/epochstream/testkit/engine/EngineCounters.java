package io.epochstream.testkit.engine;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The values of all {@link EngineCounter}s of one engine. Read them on its loop. */
@SuppressWarnings("EnumOrdinal") // An array keeps the per-record increment free of boxing.
public final class EngineCounters {
  private final long[] values = new long[EngineCounter.values().length];

  public long get(EngineCounter counter) {
    return values[counter.ordinal()];
  }

  void add(EngineCounter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  void increment(EngineCounter counter) {
    add(counter, 1);
  }

  @Override
  public String toString() {
    return Arrays.stream(EngineCounter.values())
        .map(counter -> counter.name().toLowerCase(Locale.ROOT) + "=" + get(counter))
        .collect(Collectors.joining(" "));
  }
}
