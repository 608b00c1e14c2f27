package io.epochstream.bench.report;

import io.epochstream.bench.measure.LatencyHistogram;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verdict and the figures of a run. docs/workloads.md describes each field. A figure without
 * samples is null.
 */
public record Report(
    int formatVersion,
    String workload,
    double scale,
    double durationSeconds,
    String part,
    boolean passed,
    boolean valid,
    long violationCount,
    double appendsPerSecond,
    @Nullable Double serverCoresUsed,
    @Nullable Double commitVisibilityP99Ms,
    @Nullable Double worstWindowP99Ms,
    @Nullable Double provisionalP99Ms,
    List<String> unsupported,
    List<String> violations,
    List<String> failures,
    double offeredAppendsPerSecond,
    @Nullable Double generatorCoresUsed,
    @Nullable Double serverMachineCoresUsed,
    @Nullable Double generatorMachineCoresUsed,
    @Nullable Double diskBytesPerPayloadByte,
    long unexplainedElectionCount,
    RunSamples.Environment environment,
    List<LimitCheck> limits,
    Map<String, LatencySummary> latencies,
    Map<String, LatencySummary> readerGroups,
    Map<String, Long> measuredCounts,
    Map<String, Long> totalCounts,
    Map<String, PhaseSummary> phases,
    List<RunSamples.EventRecord> events,
    List<RunSamples.Election> elections,
    List<Window> windows) {
  public static final int FORMAT_VERSION = 1;

  /**
   * One limit of the workload. It holds if nothing that it applies to happened, and {@code value}
   * is then null.
   */
  public record LimitCheck(String name, double limit, @Nullable Double value, boolean held) {}

  /** The percentiles of one latency. {@code missingCount} of its samples are infinite. */
  public record LatencySummary(
      long sampleCount,
      long missingCount,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms,
      @Nullable Double maxMs) {
    static LatencySummary of(LatencyHistogram samples) {
      return new LatencySummary(
          samples.getSampleCount(),
          samples.getInfiniteCount(),
          samples.getPercentileMs(50),
          samples.getPercentileMs(99),
          samples.getPercentileMs(99.9),
          samples.getPercentileMs(100));
    }
  }

  /** When half, 90% and all of the generator machines had finished a phase. */
  public record PhaseSummary(
      double p50Seconds, double p90Seconds, double maxSeconds, int lastPart) {
    static PhaseSummary of(List<RunSamples.PhaseTime> times) {
      List<RunSamples.PhaseTime> sorted =
          times.stream().sorted(Comparator.comparingDouble(RunSamples.PhaseTime::seconds)).toList();
      int count = sorted.size();
      return new PhaseSummary(
          sorted.get((count - 1) / 2).seconds(),
          sorted.get((9 * count - 1) / 10).seconds(),
          sorted.get(count - 1).seconds(),
          sorted.get(count - 1).part());
    }
  }

  /** One point of the time series. It includes the samples from grace periods. */
  public record Window(
      int startSeconds,
      boolean lacksMajority,
      double appendsPerSecond,
      long commitVisibilitySamples,
      @Nullable Double commitVisibilityP50Ms,
      @Nullable Double commitVisibilityP99Ms,
      @Nullable Double prepareAckP99Ms,
      @Nullable Double commitDeliveryP99Ms,
      @Nullable Double appendAckP99Ms,
      @Nullable Double provisionalP99Ms,
      @Nullable Double catchUpP99Ms,
      @Nullable Double readerFailoverP99Ms,
      @Nullable Double generatorLagP99Ms,
      @Nullable Double serverCoresUsed,
      @Nullable Double serverMemoryBytes,
      @Nullable Double serverDiskBytes) {}

  /** Returns whether a promise or a limit was broken, or a server failed. */
  public boolean hasFailed() {
    return violationCount > 0 || !failures.isEmpty() || !getMissedLimits().isEmpty();
  }

  public List<String> getMissedLimits() {
    return limits.stream().filter(limit -> !limit.held).map(LimitCheck::name).toList();
  }
}
