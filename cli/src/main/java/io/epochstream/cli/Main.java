package io.epochstream.cli;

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
      ExternalCommand.Bench.class,
      ExternalCommand.DrawWorkload.class,
      ExternalCommand.Plot.class,
      ExternalCommand.Demo.class,
      ExternalCommand.Dev.class,
      ServerCommand.class,
      ExternalCommand.Resolver.class,
      ExternalCommand.Simulate.class,
      TailCommand.class,
      ExternalCommand.Check.class,
      StreamCommand.class,
      AttemptCommand.class,
      ExternalCommand.SimulateScale.class,
      ClusterCommand.class,
      BackupCommand.class,
      RetentionCommand.class,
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
