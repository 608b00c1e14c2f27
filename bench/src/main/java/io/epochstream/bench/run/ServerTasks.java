package io.epochstream.bench.run;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.generator.GeneratorProcesses;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.RunSamples.EventRecord;
import io.epochstream.bench.report.RunSamples.MajoritySample;
import io.epochstream.bench.report.RunSamples.ResourceSample;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import io.epochstream.server.usage.ProcessUsage;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Injects the timed events of a run and reads its resource usage, each on a thread of its own. */
final class ServerTasks implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final List<ResourceSample> resources = new CopyOnWriteArrayList<>();
  final List<EventRecord> events = new CopyOnWriteArrayList<>();
  final List<String> failures = new CopyOnWriteArrayList<>();
  final List<MajoritySample> majorities = new CopyOnWriteArrayList<>();
  final ElectionLog electionLog = new ElectionLog();
  final Set<String> unsupported = new LinkedHashSet<>();

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Deployment deployment;
  private final GeneratorProcesses generators;
  private final Consumer<String> progress;

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  ServerTasks(Deployment deployment, GeneratorProcesses generators, Consumer<String> progress) {
    this.deployment = deployment;
    this.generators = generators;
    this.progress = progress;
  }

  /** Starts the tasks. Among several generator machines, only one needs {@code readsServers}. */
  void startTasks(Workload workload, Timeline timeline, boolean readsServers) {
    startTask(
        "reading the servers' usage",
        () -> samplePeriodically(timeline, atSeconds -> sampleResources(atSeconds, readsServers)));
    if (readsServers) {
      startTask(
          "reading the shards' leaders",
          () ->
              samplePeriodically(
                  timeline,
                  atSeconds -> electionLog.addReading(atSeconds, deployment.readShardLeaders())));
    }
    if (readsServers && workload.limits().majorityWindowP99Ms() > 0) {
      startTask(
          "reading the shards' voters", () -> samplePeriodically(timeline, this::sampleMajorities));
    }
    for (TimedEvent event : workload.getMeasuredEvents()) {
      if (event.kind().isServerEvent() && !deployment.supportsEvent(event.kind())) {
        unsupported.add(event.kind().getTomlName());
      } else {
        startTask("event " + event.kind().getTomlName(), () -> runEvent(event, timeline));
      }
    }
  }

  /** Waits until every event has been undone. The lists are complete afterwards. */
  void awaitTasks() {
    executor.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
    events.sort(Comparator.comparingDouble(EventRecord::atSeconds));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    awaitTasks();
  }

  static void sleepUntil(long nanos) throws InterruptedException {
    while (System.nanoTime() < nanos) {
      TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
    }
  }

  private void startTask(String description, Task task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            failures.add(description + " failed: " + e);
          }
        });
  }

  /** Runs a server event. The partitions apply the other kinds themselves. */
  private void runEvent(TimedEvent event, Timeline timeline)
      throws IOException, InterruptedException {
    sleepUntil(timeline.getEventNanos(event));
    progress.accept(
        String.format(
            Locale.ROOT, "event   %4.0f s: %s", event.atSeconds(), event.kind().getTomlName()));
    List<String> machines =
        event.kind().isServerEvent() ? runServerEvent(event, timeline) : List.of();
    events.add(
        new EventRecord(
            event.kind().getTomlName(), event.atSeconds(), event.forSeconds(), machines));
  }

  private List<String> runServerEvent(TimedEvent event, Timeline timeline)
      throws IOException, InterruptedException {
    electionLog.onServerEventStarted();
    try {
      return deployment.runEvent(event, generators);
    } finally {
      // An externally injected event returns before its scheduled end.
      double scheduledEndSeconds =
          event.atSeconds() + Math.max(event.forSeconds(), event.graceSeconds());
      electionLog.onServerEventEnded(
          Math.max(scheduledEndSeconds, (System.nanoTime() - timeline.getStartNanos()) / 1e9));
    }
  }

  private void sampleResources(double atSeconds, boolean readsServers) {
    resources.add(
        new ResourceSample(
            atSeconds,
            readsServers ? deployment.readUsage() : null,
            generators.getCpuSeconds(),
            ProcessUsage.readMachineCpuSeconds()));
  }

  private void sampleMajorities(double atSeconds) {
    Boolean hasMajorities = deployment.checkMajorities();
    if (hasMajorities != null) {
      majorities.add(new MajoritySample(atSeconds, hasMajorities));
    }
  }

  /** Calls {@code sampler} with the seconds since the start of the measured period, to its end. */
  private static void samplePeriodically(Timeline timeline, DoubleConsumer sampler)
      throws InterruptedException {
    long nanos = timeline.getStartNanos();
    while (true) {
      sleepUntil(nanos);
      long nowNanos = System.nanoTime();
      sampler.accept((nowNanos - timeline.getStartNanos()) / 1e9);
      if (nowNanos >= timeline.getEndNanos()) {
        return;
      }
      nanos = Math.min(timeline.getEndNanos(), nanos + SAMPLE_INTERVAL_NANOS);
    }
  }
}
