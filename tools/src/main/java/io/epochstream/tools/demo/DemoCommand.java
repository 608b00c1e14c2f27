package io.epochstream.tools.demo;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkWritableDirectory;
import static java.util.Objects.requireNonNull;

import io.epochstream.cli.ExternalCommand;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.engine.EngineCounters;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testkit.scenario.ScenarioThread;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Shows the service's promises on a temporary cluster, and checks them. */
@Command(name = "demo", description = ExternalCommand.Demo.DESCRIPTION)
public final class DemoCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Approximate length, without start-up. Every scene plays at least once.")
  int durationSeconds = 16;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Record the history there, for the check command.")
  @Nullable Path historyDirectory;

  @Option(
      names = "--visibility-limit-ms",
      paramLabel = "MS",
      description = "Limit on the p99 time from completion to delivery. 0 skips that check.")
  int visibilityLimitMs = 500;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(durationSeconds > 0, "--duration must be positive: %s", durationSeconds);
    checkArgument(
        visibilityLimitMs >= 0,
        "--visibility-limit-ms must not be negative: %s",
        visibilityLimitMs);
    checkWritableDirectory("--history", historyDirectory);
    CommandLine commandLine = requireNonNull(spec).commandLine();
    DemoTerminal terminal =
        new DemoTerminal(commandLine.getOut(), commandLine.getColorScheme().ansi().enabled());
    History history =
        historyDirectory == null
            ? History.create(System::nanoTime)
            : History.record(System::nanoTime, historyDirectory, 0, 1);

    terminal.printLine("Starting three nodes...");
    ScenarioResult result;
    try (TemporaryCluster temporary = new TemporaryCluster()) {
      LocalCluster cluster = temporary.start();
      try (ScenarioThread thread = new ScenarioThread(cluster.getAddresses())) {
        result =
            new DemoRun(cluster, thread, history, terminal, Duration.ofSeconds(durationSeconds))
                .playScenes(Duration.ofMillis(visibilityLimitMs));
      }
    }
    terminal.printLine(result.check().formatReport());
    terminal.printLine(formatFaults(result.counters()));
    terminal.printHeading(formatVerdict(result));
    return result.isPassed() ? 0 : 1;
  }

  private static String formatFaults(EngineCounters counters) {
    return "Background faults: %d retries, %d zombies, %d lost outcomes, %d replayed steps"
        .formatted(
            counters.get(EngineCounter.ATTEMPTS_FAILED)
                + counters.get(EngineCounter.ATTEMPTS_TIMED_OUT),
            counters.get(EngineCounter.ZOMBIES_RESUMED),
            counters.get(EngineCounter.OUTCOMES_LOST),
            counters.get(EngineCounter.STEPS_REPLAYED));
  }

  private static String formatVerdict(ScenarioResult result) {
    if (!result.drained()) {
      return "FAILED: the background steps did not finish.";
    }
    return result.isPassed() ? "PASSED: no promise was broken." : "FAILED: see the report above.";
  }
}
