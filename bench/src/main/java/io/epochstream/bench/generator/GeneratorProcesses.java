package io.epochstream.bench.generator;

import static io.epochstream.bench.measure.Json.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.bench.backend.Deployment;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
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
  private final List<Process> processes = new ArrayList<>();

  /** Starts one process per plan, which begins its preload. */
  public void startProcesses(List<GeneratorPlan> plans, List<String> commandPrefix)
      throws IOException {
    for (GeneratorPlan plan : plans) {
      List<String> command = new ArrayList<>(commandPrefix);
      command.addAll(GeneratorJvm.createCommand(plan, plans.size()));
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      processes.add(process);
      sendMessage(process, plan);
    }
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
      // A JVM agent, such as a profiler, may also write to standard output.
      for (; line != null && !line.startsWith("{"); line = process.inputReader(UTF_8).readLine()) {
        System.err.println(line);
      }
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
