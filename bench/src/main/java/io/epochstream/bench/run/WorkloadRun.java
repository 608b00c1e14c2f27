package io.epochstream.bench.run;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.SupportedWorkload;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.generator.GeneratorPlan;
import io.epochstream.bench.generator.GeneratorProcesses;
import io.epochstream.bench.generator.GeneratorResult;
import io.epochstream.bench.generator.GeneratorStatus;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.RunSamples;
import io.epochstream.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One run of a workload: start the servers, preload, warm up, measure, drain and read back. */
public final class WorkloadRun {
  private static final long POLL_INTERVAL_MS = 250;
  private static final long PRELOAD_LINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Duration PRELOAD_STALL_TIMEOUT = Duration.ofMinutes(2);
  private static final double READER_CONNECTS_PER_SECOND = 5000;
  private static final double MAX_CONNECT_SECONDS = 30;

  private final Workload workload;
  private final RunOptions options;
  private final Consumer<String> progress;
  private final StatusListener statusListener;
  private final Target target;
  private final List<String> unsupportedKeys;

  /** Follows the running load. It may end the run with an exception. */
  @FunctionalInterface
  interface StatusListener {
    StatusListener NONE = (timeline, status, nowNanos) -> {};

    void onStatus(Timeline timeline, GeneratorStatus status, long nowNanos);
  }

  /** Creates a run that passes lines of text to {@code progress}, from several threads. */
  public WorkloadRun(Workload workload, RunOptions options, Consumer<String> progress) {
    this(workload, options, progress, StatusListener.NONE);
  }

  WorkloadRun(
      Workload workload,
      RunOptions options,
      Consumer<String> progress,
      StatusListener statusListener) {
    target = Target.getByName(options.target()).withCredentials(options.credentials());
    SupportedWorkload supported = SupportedWorkload.of(workload, target);
    this.workload = supported.workload();
    this.unsupportedKeys = supported.unsupported();
    this.options = options;
    this.progress = progress;
    this.statusListener = statusListener;
  }

  /** Runs the workload. Temporary server files are kept after a violation or a failure. */
  public RunSamples collectSamples() throws IOException, InterruptedException {
    if (!options.urls().isEmpty()) {
      Instant startTime = options.startTime() == null ? Instant.now() : options.startTime();
      try (Deployment deployment = target.attachToServers(options.urls())) {
        return driveLoad(
            options.eventHosts().isEmpty()
                ? deployment
                : new ExternalEvents(deployment, workload, options.eventHosts()),
            CpuAllocation.UNLIMITED,
            "bench-" + Long.toString(startTime.toEpochMilli(), Character.MAX_RADIX));
      }
    }
    try (LocalServers servers = new LocalServers(workload, options, progress)) {
      return collectSamples(servers);
    }
  }

  /** Runs the workload on new streams of {@code servers}. */
  RunSamples collectSamples(LocalServers servers) throws IOException, InterruptedException {
    try {
      RunSamples samples = driveLoad(servers.deployment, servers.cpus, servers.createRunId());
      if (samples.result().violationCount() > 0 || !samples.failures().isEmpty()) {
        servers.retainFiles();
      }
      return samples;
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!(e instanceof OverloadDetector.OverloadException)) {
        servers.retainFiles();
      }
      throw e;
    }
  }

  private RunSamples driveLoad(Deployment deployment, CpuAllocation cpus, String runId)
      throws IOException, InterruptedException {
    List<GeneratorPlan> plans = GeneratorLayout.createPlans(workload, options, deployment, runId);
    int threadCount = plans.get(0).partitionCount() / options.part().count();
    try (GeneratorProcesses generators = new GeneratorProcesses();
        ServerTasks tasks = new ServerTasks(deployment, generators, progress)) {
      progress.accept(
          "preloading %d streams on %d servers, with %d generator threads in %d processes"
              .formatted(
                  workload.openStreams(), deployment.getUrls().size(), threadCount, plans.size()));
      int hostCpuCount = Runtime.getRuntime().availableProcessors();
      if (cpus.getServerCpuCount() + threadCount > hostCpuCount) {
        progress.accept(
            "warning: %d server CPUs and %d generator threads exceed this machine's %d CPUs, so the run may be invalid; try --scale local or less"
                .formatted(cpus.getServerCpuCount(), threadCount, hostCpuCount));
      }
      long launchNanos = System.nanoTime();
      generators.startProcesses(
          plans, cpus.getGeneratorPrefix(threadCount, workload.getMeasuredEvents()));
      awaitPreload(generators);
      long preloadNanos = System.nanoTime() - launchNanos;
      Timeline timeline = new Timeline(workload, awaitConnectTime() + getConnectNanos());
      generators.startLoad(timeline.getWarmupStartNanos());
      tasks.unsupported.addAll(unsupportedKeys);
      tasks.startTasks(workload, timeline, options.part().index() == 0);
      PhaseTimer phaseTimer = new PhaseTimer(workload, timeline, options.part().index());
      GeneratorResult result = awaitResult(generators, timeline, phaseTimer);
      List<RunSamples.PhaseTime> phases =
          phaseTimer.listPhases(preloadNanos, result.measurements(), System.nanoTime());
      tasks.awaitTasks();
      tasks.failures.addAll(deployment.getFailures());
      if (options.urls().isEmpty()
          && workload.limits().serverCores() > 0
          && cpus.getServerCpuCount() == 0) {
        tasks.unsupported.add("server_cores");
      }
      RunSamples.Environment environment =
          new RunSamples.Environment(
              options.target(),
              deployment.getUrls().size(),
              cpus.getServerCpuCount(),
              plans.size(),
              threadCount,
              Runtime.getRuntime().availableProcessors(),
              Runtime.version().toString(),
              options.steerReaders());
      return new RunSamples(
          RunSamples.FORMAT_VERSION,
          runId,
          options.part(),
          workload,
          environment,
          result,
          tasks.resources,
          tasks.events,
          tasks.electionLog.getElections(),
          tasks.majorities,
          phases,
          List.copyOf(tasks.unsupported),
          tasks.failures);
    }
  }

  private long getConnectNanos() {
    return Timeline.secondsToNanos(
        1 + Math.min(MAX_CONNECT_SECONDS, workload.getReaderCount() / READER_CONNECTS_PER_SECOND));
  }

  private void awaitPreload(GeneratorProcesses generators)
      throws IOException, InterruptedException {
    long remainingCount = generators.pollStatus().pendingPreloadRecordCount();
    long lastChangeNanos = System.nanoTime();
    long lastLineNanos = lastChangeNanos;
    while (remainingCount > 0) {
      Thread.sleep(POLL_INTERVAL_MS);
      long previousCount = remainingCount;
      remainingCount = generators.pollStatus().pendingPreloadRecordCount();
      long nowNanos = System.nanoTime();
      if (remainingCount != previousCount) {
        lastChangeNanos = nowNanos;
      }
      checkState(
          nowNanos - lastChangeNanos < PRELOAD_STALL_TIMEOUT.toNanos(),
          "the preload has committed nothing for %s s, with %s records left",
          PRELOAD_STALL_TIMEOUT.toSeconds(),
          remainingCount);
      if (nowNanos - lastLineNanos >= PRELOAD_LINE_INTERVAL_NANOS) {
        lastLineNanos = nowNanos;
        progress.accept("preload: " + remainingCount + " records left");
      }
    }
  }

  private long awaitConnectTime() throws InterruptedException {
    if (options.startTime() == null) {
      return System.nanoTime();
    }
    Duration remaining =
        Duration.between(Instant.now(), options.startTime()).minusNanos(getConnectNanos());
    long startNanos = System.nanoTime() + remaining.toNanos();
    checkState(
        !remaining.isNegative(),
        "the preload ended %s ms too late for --start-at %s; choose a later time",
        -remaining.toMillis(),
        options.startTime());
    progress.accept("waiting until " + options.startTime());
    ServerTasks.sleepUntil(startNanos);
    return startNanos;
  }

  private GeneratorResult awaitResult(
      GeneratorProcesses generators, Timeline timeline, PhaseTimer phaseTimer)
      throws IOException, InterruptedException {
    ProgressPrinter printer = new ProgressPrinter(timeline, progress);
    while (true) {
      Thread.sleep(POLL_INTERVAL_MS);
      GeneratorStatus status = generators.pollStatus();
      printer.addStatus(status, System.nanoTime());
      phaseTimer.addDeliveries(status.recentVisibility(), System.nanoTime());
      statusListener.onStatus(timeline, status, System.nanoTime());
      if (status.result() != null) {
        return status.result();
      }
    }
  }
}
