package io.epochstream.bench.report;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.CaseFormat;
import io.epochstream.bench.backend.Deployment.ServerUsage;
import io.epochstream.bench.generator.GeneratorResult;
import io.epochstream.bench.measure.Counter;
import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Measurements;
import io.epochstream.bench.measure.Samples;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.Report.LatencySummary;
import io.epochstream.bench.report.Report.LimitCheck;
import io.epochstream.bench.workload.PassLimits;
import io.epochstream.bench.workload.ReaderGroup;
import io.epochstream.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies a workload's limits to the samples of a run. */
public final class ReportBuilder {
  static final double MAX_GENERATOR_LAG_P99_MS = 5;

  private final RunSamples run;
  private final Workload workload;
  private final Measurements measurements;
  private final Samples total;
  private final ResourceSeries serverCpu;
  private final ResourceSeries memory;
  private final ResourceSeries disk;
  private final List<LimitCheck> checks = new ArrayList<>();
  private final List<String> unsupported;

  private ReportBuilder(RunSamples run) {
    this.run = run;
    workload = run.workload();
    measurements = run.result().measurements();
    total = measurements.total();
    serverCpu = ResourceSeries.ofServers(run.resources(), ServerUsage::cpuSeconds);
    memory = ResourceSeries.ofServers(run.resources(), usage -> (double) usage.memoryBytes());
    disk = ResourceSeries.ofServers(run.resources(), usage -> (double) usage.diskBytes());
    unsupported = new ArrayList<>(run.unsupported());
  }

  public static Report buildReport(RunSamples run) {
    ReportBuilder builder = new ReportBuilder(run);
    builder.checkLimits();
    return builder.createReport();
  }

  private void checkLimits() {
    PassLimits limits = workload.limits();
    checkMax("window_p99_ms", limits.windowP99Ms(), getWorstWindowP99Ms());
    checkMajorityWindows(limits.majorityWindowP99Ms());
    for (ReaderGroup group : workload.readers()) {
      checkMax(
          "steady_p99_ms of " + group.name(),
          group.steadyP99Ms(),
          measurements.getSteadyVisibility(group.name()).getPercentileMs(99));
    }
    checkMax("append_ack_p99_ms", limits.appendAckP99Ms(), getP99Ms(total, Latency.APPEND_ACK));
    checkMax("provisional_p99_ms", limits.provisionalP99Ms(), getP99Ms(total, Latency.PROVISIONAL));
    checkMax("withdraw_p99_ms", limits.withdrawP99Ms(), getP99Ms(total, Latency.WITHDRAW));
    checkMax(
        "unreported_outcome_max_ms",
        limits.unreportedOutcomeMaxMs(),
        total.getHistogram(Latency.UNREPORTED_OUTCOME).getPercentileMs(100));
    checkMax("catch_up_p99_ms", limits.catchUpP99Ms(), getP99Ms(total, Latency.CATCH_UP));
    checkMax(
        "reader_failover_p99_ms",
        limits.readerFailoverP99Ms(),
        getP99Ms(total, Latency.READER_FAILOVER));
    if (limits.minGoodputShare() > 0) {
      long scheduledCount = total.getCount(Counter.RECORDS_SCHEDULED_TO_COMMIT);
      Double share =
          scheduledCount == 0
              ? null
              : (double) total.getCount(Counter.RECORDS_COMMITTED) / scheduledCount;
      checks.add(
          new LimitCheck(
              "min_goodput_share",
              limits.minGoodputShare(),
              share,
              share == null || share >= limits.minGoodputShare()));
    }
    checkGrowth("max_memory_growth", limits.maxMemoryGrowth(), memory);
    checkGrowth("max_disk_growth", limits.maxDiskGrowth(), disk);
  }

  private void checkMax(String name, double limit, @Nullable Double value) {
    if (limit > 0) {
      checks.add(new LimitCheck(name, limit, value, value == null || value <= limit));
    }
  }

  private void checkMajorityWindows(double limit) {
    String name = "majority_window_p99_ms";
    Double worstMs = getWorstWindowP99Ms(index -> !lacksMajority(index));
    if (!run.majorities().isEmpty() && worstMs != null) {
      checkMax(name, limit, worstMs);
    } else if (limit > 0) {
      unsupported.add(name);
    }
  }

  /** Samples are a second apart, so each stands for the second before it and the one after it. */
  private boolean lacksMajority(int windowIndex) {
    int startSeconds = windowIndex * Timeline.WINDOW_SECONDS;
    return run.majorities().stream()
        .anyMatch(
            sample ->
                !sample.hasMajorities()
                    && sample.atSeconds() + 1 > startSeconds
                    && sample.atSeconds() - 1 < startSeconds + Timeline.WINDOW_SECONDS);
  }

  private void checkGrowth(String name, double limit, ResourceSeries series) {
    Double growth = series.getGrowth(workload.durationSeconds());
    if (growth != null) {
      checkMax(name, limit, growth);
    } else if (limit > 0) {
      unsupported.add(name);
    }
  }

  private Report createReport() {
    GeneratorResult result = run.result();
    List<String> failures = new ArrayList<>(run.failures());
    if (result.unverifiedStreamCount() > 0) {
      failures.add(result.unverifiedStreamCount() + " streams could not be read back");
    }
    Map<String, LatencySummary> latencies = new LinkedHashMap<>();
    for (Latency latency : Latency.values()) {
      latencies.put(toFieldName(latency.name()), LatencySummary.of(total.getHistogram(latency)));
    }
    LatencyHistogram steadyVisibility = new LatencyHistogram();
    Map<String, LatencySummary> readerGroups = new LinkedHashMap<>();
    for (ReaderGroup group : workload.readers()) {
      steadyVisibility.addAll(measurements.getSteadyVisibility(group.name()));
      readerGroups.put(
          group.name(), LatencySummary.of(measurements.getSteadyVisibility(group.name())));
    }
    Map<String, Long> measuredCounts = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      measuredCounts.put(toFieldName(counter.name()), total.getCount(counter));
    }
    Map<String, Long> totalCounts = new LinkedHashMap<>();
    result.counts().forEach((name, count) -> totalCounts.put(toFieldName(name), count));
    Double lagMs = getP99Ms(total, Latency.GENERATOR_LAG);
    double seconds = workload.durationSeconds();
    boolean passed =
        result.violationCount() == 0
            && failures.isEmpty()
            && unsupported.isEmpty()
            && checks.stream().allMatch(LimitCheck::held);
    boolean valid = lagMs == null || lagMs <= MAX_GENERATOR_LAG_P99_MS;
    return new Report(
        Report.FORMAT_VERSION,
        workload.name(),
        workload.scale(),
        seconds,
        run.part().toString(),
        passed,
        valid,
        result.violationCount(),
        total.getCount(Counter.ACKNOWLEDGED_APPENDS) / seconds,
        serverCpu.getRate(0, seconds),
        steadyVisibility.getPercentileMs(99),
        getWorstWindowP99Ms(),
        getP99Ms(total, Latency.PROVISIONAL),
        unsupported,
        result.violations(),
        failures,
        workload.getAppendsPerSecond(),
        ResourceSeries.ofGenerator(run.resources(), RunSamples.ResourceSample::generatorCpuSeconds)
            .getRate(0, seconds),
        ResourceSeries.ofServers(run.resources(), ServerUsage::machineCpuSeconds)
            .getRate(0, seconds),
        ResourceSeries.ofGenerator(
                run.resources(), RunSamples.ResourceSample::generatorMachineCpuSeconds)
            .getRate(0, seconds),
        getDiskBytesPerPayloadByte(),
        run.elections().stream().filter(election -> !election.explained()).count(),
        run.environment(),
        checks,
        latencies,
        readerGroups,
        measuredCounts,
        totalCounts,
        summarizePhases(),
        run.events(),
        run.elections(),
        createWindows());
  }

  private Map<String, Report.PhaseSummary> summarizePhases() {
    return run.phases().stream()
        .collect(
            groupingBy(
                RunSamples.PhaseTime::name,
                LinkedHashMap::new,
                collectingAndThen(toList(), Report.PhaseSummary::of)));
  }

  private List<Report.Window> createWindows() {
    List<Report.Window> windows = new ArrayList<>();
    for (int start = 0; start < workload.durationSeconds(); start += Timeline.WINDOW_SECONDS) {
      double end = Math.min(workload.durationSeconds(), start + Timeline.WINDOW_SECONDS);
      Samples samples = measurements.getWindow(windows.size());
      LatencyHistogram visibility = samples.getHistogram(Latency.COMMIT_VISIBILITY);
      windows.add(
          new Report.Window(
              start,
              lacksMajority(windows.size()),
              samples.getCount(Counter.ACKNOWLEDGED_APPENDS) / (end - start),
              visibility.getSampleCount(),
              visibility.getPercentileMs(50),
              visibility.getPercentileMs(99),
              getP99Ms(samples, Latency.PREPARE_ACK),
              getP99Ms(samples, Latency.COMMIT_DELIVERY),
              getP99Ms(samples, Latency.APPEND_ACK),
              getP99Ms(samples, Latency.PROVISIONAL),
              getP99Ms(samples, Latency.CATCH_UP),
              getP99Ms(samples, Latency.READER_FAILOVER),
              getP99Ms(samples, Latency.GENERATOR_LAG),
              serverCpu.getRate(start, end),
              memory.getMean(start, end),
              disk.getMean(start, end)));
    }
    return windows;
  }

  private @Nullable Double getDiskBytesPerPayloadByte() {
    Double diskBytesPerSecond = disk.getRate(0, workload.durationSeconds());
    long payloadBytes = total.getCount(Counter.PAYLOAD_BYTES_APPENDED);
    return diskBytesPerSecond == null || payloadBytes == 0
        ? null
        : diskBytesPerSecond * workload.durationSeconds() / payloadBytes;
  }

  private @Nullable Double getWorstWindowP99Ms() {
    return getWorstWindowP99Ms(index -> true);
  }

  private @Nullable Double getWorstWindowP99Ms(IntPredicate windowFilter) {
    return IntStream.range(0, measurements.limitedWindows().size())
        .filter(windowFilter)
        .mapToObj(index -> measurements.getLimitedWindow(index).getPercentileMs(99))
        .filter(Objects::nonNull)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private static @Nullable Double getP99Ms(Samples samples, Latency latency) {
    return samples.getHistogram(latency).getPercentileMs(99);
  }

  private static String toFieldName(String constantName) {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, constantName);
  }
}
