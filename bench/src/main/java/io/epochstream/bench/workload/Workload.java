package io.epochstream.bench.workload;

import java.util.List;

/**
 * A validated workload whose populations and rates are already multiplied by {@code scale}.
 *
 * @param events in order of their start times
 */
public record Workload(
    String name,
    long seed,
    double scale,
    double localScale,
    double warmupSeconds,
    double durationSeconds,
    int workflows,
    int openStreams,
    double retentionSeconds,
    double payloadRandomShare,
    EngineParameters engine,
    List<ProducerGroup> producers,
    List<ReaderGroup> readers,
    List<TimedEvent> events,
    PassLimits limits) {
  /** Multiplies {@code count} by {@code scale}. A positive count stays at least 1. */
  static int scaleCount(int count, double scale) {
    long scaled = Math.round(count * scale);
    if (scaled > Integer.MAX_VALUE) {
      throw new WorkloadException(
          "count %d at scale %s exceeds %d".formatted(count, scale, Integer.MAX_VALUE));
    }
    return (int) Math.max(Math.min(1, count), scaled);
  }

  /** Returns the events that start before the end of the measured period. */
  public List<TimedEvent> getMeasuredEvents() {
    return events.stream().filter(event -> event.atSeconds() < durationSeconds).toList();
  }

  public int getActiveStreamCount() {
    return producers.stream().mapToInt(ProducerGroup::activeStreams).sum();
  }

  public int getIdleStreamCount() {
    return openStreams - getActiveStreamCount();
  }

  public int getReaderCount() {
    return readers.stream().mapToInt(ReaderGroup::count).sum();
  }

  public double getAppendsPerSecond() {
    return producers.stream().mapToDouble(ProducerGroup::appendsPerSecond).sum();
  }

  public double getStepsPerSecond() {
    return producers.stream().mapToDouble(ProducerGroup::getStepsPerSecond).sum();
  }
}
