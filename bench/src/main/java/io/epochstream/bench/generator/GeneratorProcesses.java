package io.epochstream.bench.generator;

import static io.epochstream.bench.measure.Json.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.epochstream.bench.backend.Deployment;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The generator processes of one machine. Separate processes have their own descriptor limit, CPU
 * affinity and garbage collector. Commands may be sent from any thread; one thread polls the
 * status.
 */
public final class GeneratorProcesses implements Deployment.OutageListener, AutoCloseable {
  private static final double MAX_MEMORY_SHARE = 0.35;
  private static final double BASE_HEAP_BYTES = 256 << 20;
  private static final double HEAP_BYTES_PER_STREAM = 3000;
  private static final double HEAP_BYTES_PER_APPEND_PER_SECOND = 20_000;

  /** A collector pause would count as scheduling lag, so the generator uses ZGC. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+UseZGC",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=error:stderr",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  private final List<Process> processes = new ArrayList<>();

  /** Starts one process per plan, which begins its preload. */
  public void startProcesses(List<GeneratorPlan> plans, List<String> commandPrefix)
      throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(createHeapOptions(plans));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), GeneratorMain.class.getName()));
    for (GeneratorPlan plan : plans) {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      processes.add(process);
      sendMessage(process, plan);
    }
  }

  /**
   * Touches the expected heap at the start and asks the collector to stay within it, because a
   * growing heap takes its page faults on the partitions' threads.
   */
  private static List<String> createHeapOptions(List<GeneratorPlan> plans) {
    GeneratorPlan plan = plans.get(0);
    double loadShare = (double) plan.partitionIndexes().size() / plan.partitionCount();
    double loadBytes =
        HEAP_BYTES_PER_STREAM * plan.workload().openStreams()
            + HEAP_BYTES_PER_APPEND_PER_SECOND * plan.workload().getAppendsPerSecond();
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long maxMebibytes = (long) (MAX_MEMORY_SHARE * memoryBytes / plans.size()) >> 20;
    long expectedMebibytes =
        Math.min(maxMebibytes, (long) (BASE_HEAP_BYTES + loadShare * loadBytes) >> 20);
    return List.of(
        "-Xmx" + maxMebibytes + "m",
        "-Xms" + expectedMebibytes + "m",
        "-XX:SoftMaxHeapSize=" + expectedMebibytes + "m",
        "-XX:+AlwaysPreTouch");
  }

  public void startLoad(long warmupStartNanos) {
    broadcastCommand(new GeneratorCommand.StartLoad(WallClock.toEpochMicros(warmupStartNanos)));
  }

  @Override
  public void onOutageChanged(Set<URI> servers, boolean started) {
    broadcastCommand(
        new GeneratorCommand.MarkOutage(
            servers, started, WallClock.toEpochMicros(System.nanoTime())));
  }

  public GeneratorStatus pollStatus() throws IOException, InterruptedException {
    broadcastCommand(new GeneratorCommand.GetStatus());
    List<GeneratorStatus> statuses = new ArrayList<>();
    for (Process process : processes) {
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw new IOException(
            "generator process %d exited with code %d".formatted(process.pid(), process.waitFor()));
      }
      statuses.add(MAPPER.readValue(line, GeneratorStatus.class));
    }
    return GeneratorStatus.mergeAll(statuses);
  }

  /** Returns the user and kernel time of all processes. */
  public double getCpuSeconds() {
    return processes.stream()
        .mapToDouble(
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9)
        .sum();
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private void broadcastCommand(GeneratorCommand command) {
    processes.forEach(process -> sendMessage(process, command));
  }

  private synchronized void sendMessage(Process process, Object message) {
    try {
      BufferedWriter writer = process.outputWriter(UTF_8);
      writer.write(MAPPER.writeValueAsString(message));
      writer.newLine();
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot reach generator process " + process.pid() + ": " + e.getMessage(), e);
    }
  }
}
