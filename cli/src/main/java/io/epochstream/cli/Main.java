package io.epochstream.cli;

import io.epochstream.cli.demo.DemoCommand;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.ServerCommand;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Unmatched;

/** The {@code epochstream} command. */
@Command(
    name = "epochstream",
    description = "A replicated stream service for workflow output.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    versionProvider = Main.class,
    scope = ScopeType.INHERIT,
    subcommands = {
      BenchCommand.class,
      PlotCommand.class,
      DemoCommand.class,
      DevCommand.class,
      ServerCommand.class,
      Main.ResolverEntry.class,
      SimulateCommand.class,
      TailCommand.class,
      CheckCommand.class,
      StreamCommand.class,
      AttemptCommand.class,
      SimulateScaleCommand.class,
      ClusterCommand.class,
      TokenCommand.class,
    })
public final class Main implements IVersionProvider {
  /** Lists the resolver in the help. {@code bin/epochstream} runs it from its own jar. */
  @Command(
      name = "resolver",
      description = "Deliver the lost outcomes and end markers of a Temporal namespace.")
  static final class ResolverEntry implements Runnable {
    @Unmatched List<String> arguments = new ArrayList<>();

    @Override
    public void run() {
      throw new IllegalArgumentException(
          "start the resolver with bin/epochstream or from epochstream-resolver.jar");
    }
  }

  public static void main(String[] arguments) {
    System.exit(CommandLines.createCommandLine(new Main()).execute(arguments));
  }

  @Override
  public String[] getVersion() {
    return new String[] {"epochstream " + Main.class.getPackage().getImplementationVersion()};
  }
}
