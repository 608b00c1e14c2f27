package io.epochstream.bench.generator;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts between a process's monotonic clock and the wall clock that processes share. */
public final class WallClock {
  private WallClock() {}

  public static long toEpochMicros(long nanoTime) {
    return getEpochMicros() + (nanoTime - System.nanoTime()) / 1000;
  }

  public static long toNanoTime(long epochMicros) {
    return (epochMicros - getEpochMicros()) * 1000 + System.nanoTime();
  }

  private static long getEpochMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
