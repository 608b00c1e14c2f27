package io.epochstream.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/**
 * The help entry of a command that {@code bin/epochstream} runs from another jar, so that a node
 * has neither the tools nor the Temporal SDK on its class path.
 */
public abstract class ExternalCommand implements Runnable {
  @Unmatched List<String> arguments = new ArrayList<>();

  @Override
  public void run() {
    throw new IllegalArgumentException(
        "this command is not in epochstream.jar; start it with bin/epochstream");
  }

  @Command(
      name = "resolver",
      description = "Deliver the lost outcomes and end markers of a Temporal namespace.")
  static final class Resolver extends ExternalCommand {}

  @Command(name = "bench", description = Bench.DESCRIPTION)
  public static final class Bench extends ExternalCommand {
    public static final String DESCRIPTION =
        "Runs a workload, checks every answer and applies the workload's limits.";
  }

  @Command(name = "draw-workload", description = DrawWorkload.DESCRIPTION)
  public static final class DrawWorkload extends ExternalCommand {
    public static final String DESCRIPTION =
        "Prints a workload for bench, with random loads and overlapping faults.";
  }

  @Command(name = "plot", description = Plot.DESCRIPTION)
  public static final class Plot extends ExternalCommand {
    public static final String DESCRIPTION = "Draws reports of bench, and prints the SVG.";
  }

  @Command(name = "demo", description = Demo.DESCRIPTION)
  public static final class Demo extends ExternalCommand {
    public static final String DESCRIPTION =
        "Watch an agent's stream survive retries, a zombie and a node kill, on a temporary three-node cluster.";
  }

  @Command(name = "dev", description = Dev.DESCRIPTION)
  public static final class Dev extends ExternalCommand {
    public static final String DESCRIPTION =
        "Run a cluster on this machine, one process per node, until interrupted.";
  }

  @Command(name = "simulate", description = Simulate.DESCRIPTION)
  public static final class Simulate extends ExternalCommand {
    public static final String DESCRIPTION =
        "Run a simulated cluster under faults, and check every promise.";
  }

  @Command(name = "check", description = Check.DESCRIPTION)
  public static final class Check extends ExternalCommand {
    public static final String DESCRIPTION =
        "Check a history that bench or demo recorded against each promise.";
  }

  @Command(name = "simulate-scale", description = SimulateScale.DESCRIPTION)
  public static final class SimulateScale extends ExternalCommand {
    public static final String DESCRIPTION =
        "Simulate a large cluster that grows and loses machines, and report the controller's work.";
  }
}
