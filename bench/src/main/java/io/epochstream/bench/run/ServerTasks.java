package io.epochstream.bench.run;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.generator.GeneratorProcesses;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.RunSamples.EventRecord;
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

/** Injects the timed events of a run and reads its resource usage, each on a thread of its own. */
final class ServerTasks implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final List<ResourceSample> resources = new CopyOnWriteArrayList<>();
  final List<EventRecord> events = new CopyOnWriteArrayList<>();
  final List<String> failures = new CopyOnWriteArrayList<>();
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
    startTask("reading the servers' usage", () -> sampleResources(timeline, readsServers));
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
        event.kind().isServerEvent() ? deployment.runEvent(event, generators) : List.of();
    events.add(
        new EventRecord(
            event.kind().getTomlName(), event.atSeconds(), event.forSeconds(), machines));
  }

  private void sampleResources(Timeline timeline, boolean readsServers)
      throws InterruptedException {
    long nanos = timeline.getStartNanos();
    while (true) {
      sleepUntil(nanos);
      long nowNanos = System.nanoTime();
      resources.add(
          new ResourceSample(
              (nowNanos - timeline.getStartNanos()) / 1e9,
              readsServers ? deployment.readUsage() : null,
              generators.getCpuSeconds(),
              ProcessUsage.readMachineCpuSeconds()));
      if (nowNanos >= timeline.getEndNanos()) {
        return;
      }
      nanos = Math.min(timeline.getEndNanos(), nanos + SAMPLE_INTERVAL_NANOS);
    }
  }
}
