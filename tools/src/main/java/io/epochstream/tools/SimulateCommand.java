package io.epochstream.tools;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.epochstream.cli.ExternalCommand;
import io.epochstream.testkit.simulation.Simulation;
import io.epochstream.testkit.simulation.SimulationResult;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs or replays seeds of the deterministic simulation. */
@Command(name = "simulate", description = ExternalCommand.Simulate.DESCRIPTION)
final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 1000;

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of consecutive seeds.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
  private int maxFailureCount = 10;

  @Option(
      names = "--trace",
      description = "Print every fault, log line and client event of one seed.")
  private boolean trace;

  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final Stopwatch stopwatch = Stopwatch.createUnstarted();
  private Duration virtualTime = Duration.ZERO;
  private long finishedCount;
  private long failureCount;
  private long combinedHash;

  @Override
  public Integer call() {
    checkArgument(seedCount >= 1, "--count is %s, but must be at least 1", seedCount);
    checkArgument(threadCount >= 1, "--threads is %s, but must be at least 1", threadCount);
    checkArgument(
        maxFailureCount >= 1, "--max-failures is %s, but must be at least 1", maxFailureCount);
    checkArgument(!trace || seedCount == 1, "--trace needs --count 1, not %s", seedCount);
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    stopwatch.start();
    if (trace) {
      recordResult(out, Simulation.runSeed(firstSeed, out::println));
    } else {
      Simulation.runSeeds(
          firstSeed,
          seedCount,
          threadCount,
          result -> {
            recordResult(out, result);
            return failureCount < maxFailureCount;
          });
    }
    eventCounts.forEach((name, count) -> out.printf("%12d  %s%n", count, name));
    printProgress(out);
    out.printf("Trace hash: %016x%n", combinedHash);
    return failureCount == 0 ? 0 : 1;
  }

  private void recordResult(PrintWriter out, SimulationResult result) {
    finishedCount++;
    combinedHash += result.traceHash();
    virtualTime = virtualTime.plus(result.virtualTime());
    result
        .eventCounts()
        .forEachEntry((name, count) -> eventCounts.merge(name, (long) count, Long::sum));
    if (result.failure() != null) {
      failureCount++;
      out.printf(
          "Seed %d FAILED at %d ms: %s",
          result.seed(), result.virtualTime().toMillis(), result.failure());
      out.printf("Replay it with: epochstream simulate --seed %d --trace%n%n", result.seed());
    }
    if (finishedCount % PROGRESS_INTERVAL == 0 && finishedCount < seedCount) {
      printProgress(out);
    }
  }

  private void printProgress(PrintWriter out) {
    out.printf(
        "%d of %d seeds run, %d failed; %d s simulated in %d s%n",
        finishedCount,
        seedCount,
        failureCount,
        virtualTime.toSeconds(),
        stopwatch.elapsed().toSeconds());
  }
}
