package io.epochstream.tools;

import io.epochstream.cli.Main;
import io.epochstream.server.node.CommandLines;
import io.epochstream.tools.demo.DemoCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/**
 * The subcommands of {@code epochstream} that need the modules {@code testkit} or {@code bench}.
 */
@Command(
    name = "epochstream",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    versionProvider = Main.class,
    scope = ScopeType.INHERIT,
    subcommands = {
      BenchCommand.class,
      DrawWorkloadCommand.class,
      PlotCommand.class,
      DemoCommand.class,
      DevCommand.class,
      SimulateCommand.class,
      CheckCommand.class,
      SimulateScaleCommand.class,
    })
public final class ToolsMain {
  public static void main(String[] arguments) {
    System.exit(CommandLines.createCommandLine(new ToolsMain()).execute(arguments));
  }
}
