package io.epochstream.bench.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstream.bench.measure.Json;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.Report;
import io.epochstream.bench.report.ReportBuilder;
import io.epochstream.bench.workload.ProducerGroup;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one workload on one target at several rates, each time on new local servers.
 *
 * <p>With a <em>ramp</em>, the new servers first carry a probe at half the rate, on other streams.
 * The trial then measures running servers instead of their start. See journal/find-max.md.
 */
public final class RateSeries {
  private static final double PROBE_SECONDS = 2 * Timeline.WINDOW_SECONDS;
  private static final double RAMP_RATE_SHARE = 0.5;

  private final Path workloadFile;
  private final WorkloadOverrides overrides;
  private final Workload baseWorkload;
  private final RunOptions options;
  private final boolean ramps;
  private final Consumer<String> progress;
  private final List<Trial> trials = new ArrayList<>();
  private @Nullable Report reportedRun;

  /**
   * The outcome of a series.
   *
   * @param report the run with a violation or a failure, or else the fastest sustained run of the
   *     full length, or else the latest run; null if every run was aborted early
   */
  public record Result(String target, @Nullable Report report, List<Trial> trials) {
    /** Returns the content of a report file. */
    public ObjectNode toJson() {
      ObjectNode json =
          report == null ? Json.MAPPER.createObjectNode() : Json.MAPPER.valueToTree(report);
      return json.put("formatVersion", Report.FORMAT_VERSION)
          .put("target", target)
          .putPOJO("trials", trials);
    }
  }

  /** Ends a series after a violation or a failure, which no later trial may hide. */
  private static final class FailedTrialException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public RateSeries(
      Path workloadFile,
      WorkloadOverrides overrides,
      RunOptions options,
      boolean ramps,
      Consumer<String> progress) {
    this.workloadFile = workloadFile;
    this.overrides = overrides;
    this.options = options;
    this.ramps = ramps && options.urls().isEmpty();
    this.progress = progress;
    baseWorkload = WorkloadParser.parseFile(workloadFile, overrides);
    checkArgument(
        baseWorkload.getAppendsPerSecond() > getFixedRate(),
        "%s has no producer group with fixed = false, so its rate cannot be set",
        workloadFile);
  }

  /** Runs each of {@code rates}, in appends per second. One of several may be aborted early. */
  public Result runRates(List<Double> rates) throws IOException, InterruptedException {
    try {
      for (double rate : rates) {
        Workload workload = parseWorkload(rate, baseWorkload.durationSeconds());
        runTrial(
            workload,
            rates.size() > 1 ? new OverloadDetector(workload) : WorkloadRun.StatusListener.NONE);
      }
    } catch (FailedTrialException e) {
      progress.accept("the remaining rates are skipped");
    }
    return new Result(options.target(), reportedRun, trials);
  }

  /** Runs a {@link MaxRateSearch} from {@code startRate}, in appends per second. */
  public Result findMaxRate(double startRate, int maxProbeCount)
      throws IOException, InterruptedException {
    double fullSeconds = baseWorkload.durationSeconds();
    try {
      double probedRate =
          MaxRateSearch.probeMaxRate(
              startRate, maxProbeCount, createSearchRunner(Math.min(PROBE_SECONDS, fullSeconds)));
      if (fullSeconds > PROBE_SECONDS) {
        MaxRateSearch.confirmRate(probedRate, createSearchRunner(fullSeconds));
      }
    } catch (FailedTrialException e) {
      progress.accept("the search ends");
    }
    return new Result(options.target(), reportedRun, trials);
  }

  private MaxRateSearch.TrialRunner createSearchRunner(double durationSeconds) {
    return rate -> {
      if (rate <= getFixedRate()) {
        return false;
      }
      Workload workload = parseWorkload(rate, durationSeconds);
      return runTrial(workload, new OverloadDetector(workload)).isSustained();
    };
  }

  private double getFixedRate() {
    return baseWorkload.producers().stream()
        .filter(ProducerGroup::fixed)
        .mapToDouble(ProducerGroup::appendsPerSecond)
        .sum();
  }

  private Workload parseWorkload(double rate, double durationSeconds) {
    double fixedRate = getFixedRate();
    checkArgument(
        rate > fixedRate && Double.isFinite(rate),
        "the rate must exceed the %s appends/s of the fixed groups, but is %s",
        fixedRate,
        rate);
    double factor = (rate - fixedRate) / (baseWorkload.getAppendsPerSecond() - fixedRate);
    return WorkloadParser.parseFile(
        workloadFile,
        new WorkloadOverrides(
            overrides.scale(),
            overrides.warmupSeconds(),
            durationSeconds,
            overrides.rateFactor() * factor));
  }

  private Trial runTrial(Workload workload, WorkloadRun.StatusListener listener)
      throws IOException, InterruptedException {
    String name = options.target() + "-" + (trials.size() + 1);
    progress.accept(
        "trial %s: offering %d appends/s"
            .formatted(name, Math.round(workload.getAppendsPerSecond())));
    Trial trial;
    try {
      Report report = runWorkload(workload, options.withSubdirectory(name), listener);
      trial = Trial.of(report);
      if (isPreferred(trial)) {
        reportedRun = report;
      }
    } catch (OverloadDetector.OverloadException e) {
      trial = e.trial;
    }
    trials.add(trial);
    progress.accept("trial %s: %s".formatted(name, trial.formatLine()));
    if (hasFailed(trial)) {
      throw new FailedTrialException();
    }
    return trial;
  }

  /** Returns the report of {@code workload}, or that of its ramp if the ramp has failed. */
  private Report runWorkload(
      Workload workload, RunOptions trialOptions, WorkloadRun.StatusListener listener)
      throws IOException, InterruptedException {
    WorkloadRun run = new WorkloadRun(workload, trialOptions, progress, listener);
    if (!ramps) {
      return ReportBuilder.buildReport(run.collectSamples());
    }
    double rampRate =
        getFixedRate() + RAMP_RATE_SHARE * (workload.getAppendsPerSecond() - getFixedRate());
    Workload ramp = parseWorkload(rampRate, Math.min(PROBE_SECONDS, workload.durationSeconds()));
    WorkloadRun rampRun =
        new WorkloadRun(
            ramp, trialOptions.withSubdirectory("ramp"), progress, new OverloadDetector(ramp));
    try (LocalServers servers = new LocalServers(workload, trialOptions, progress)) {
      Report rampReport = ReportBuilder.buildReport(rampRun.collectSamples(servers));
      Trial rampTrial = Trial.of(rampReport);
      progress.accept("ramp: " + rampTrial.formatLine());
      return hasFailed(rampTrial)
          ? rampReport
          : ReportBuilder.buildReport(run.collectSamples(servers));
    }
  }

  /**
   * Returns whether {@code trial} replaces {@link #reportedRun}. A probe never counts as passed.
   */
  private boolean isPreferred(Trial trial) {
    if (hasFailed(trial)) {
      return true;
    }
    if (trial.isSustained() && trial.durationSeconds() < baseWorkload.durationSeconds()) {
      return false;
    }
    return reportedRun == null
        || !Trial.of(reportedRun).isSustained()
        || (trial.isSustained() && trial.appendsPerSecond() > reportedRun.appendsPerSecond());
  }

  private static boolean hasFailed(Trial trial) {
    return trial.limitedBy().contains(Trial.VIOLATIONS)
        || trial.limitedBy().contains(Trial.FAILURES);
  }
}
