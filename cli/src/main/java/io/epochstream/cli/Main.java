package io.epochstream.cli;

import io.epochstream.cli.demo.DemoCommand;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.ServerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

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
  public static void main(String[] arguments) {
    System.exit(CommandLines.createCommandLine(new Main()).execute(arguments));
  }

  @Override
  public String[] getVersion() {
    return new String[] {"epochstream " + Main.class.getPackage().getImplementationVersion()};
  }
}
