package io.epochstream.tools;

import io.epochstream.cli.ExternalCommand;
import io.epochstream.testkit.simulation.ScaleSimulation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the phases of a {@link ScaleSimulation} as a table. */
@Command(name = "simulate-scale", description = ExternalCommand.SimulateScale.DESCRIPTION)
final class SimulateScaleCommand implements Runnable {
  private static final String ROW_FORMAT = "%-7s %8s %7s %12s %9s %15s %12s %8s%n";

  @Option(
      names = "--machines",
      description =
          "Machines at the start. The heap needed grows with the square of the node count.")
  int machineCount = 100;

  @Option(names = "--nodes-per-machine", description = "Nodes on each machine.")
  int nodesPerMachine = 3;

  @Option(names = "--seed", description = "Determines the load, the lost machines and all timing.")
  long seed = 1;

  @Override
  public void run() {
    System.out.printf(
        ROW_FORMAT,
        "PHASE",
        "SECONDS",
        "SHARDS",
        "UNAVAILABLE",
        "REQUESTS",
        "PLANNING_STEPS",
        "LOG_ENTRIES",
        "RECORDS");
    ScaleSimulation.IdleTraffic traffic =
        ScaleSimulation.runPhases(
            seed,
            machineCount,
            nodesPerMachine,
            phase ->
                System.out.printf(
                    ROW_FORMAT,
                    phase.name(),
                    "%.1f".formatted(phase.virtualSeconds()),
                    phase.shardCount(),
                    phase.unavailableShardCount(),
                    phase.requestCount(),
                    phase.planningStepCount(),
                    phase.logEntryCount(),
                    phase.recordCount()));
    System.out.printf(
        "An idle node has at most %d connections, and sends at most %d frames/s and %d B/s.%n",
        traffic.connectionCount(), traffic.framesPerSecond(), traffic.bytesPerSecond());
    System.out.println("Every promise held.");
  }
}
