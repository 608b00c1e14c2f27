package io.epochstream.tools;

import static io.epochstream.server.option.OptionPaths.checkExistingDirectory;
import static java.util.Objects.requireNonNull;

import io.epochstream.cli.ExternalCommand;
import io.epochstream.testkit.history.CheckResult;
import io.epochstream.testkit.history.HistoryDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a recorded history. */
@Command(
    name = "check",
    description = ExternalCommand.Check.DESCRIPTION,
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every promise held.",
      "1:A promise was broken, or the history is incomplete or unreadable."
    })
final class CheckCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Parameters(
      paramLabel = "HISTORY_DIR",
      description = "The directory that was given to --history.")
  @Nullable Path directory;

  @Override
  public Integer call() throws IOException {
    checkExistingDirectory("HISTORY_DIR", requireNonNull(directory));
    CheckResult result = HistoryDirectory.check(requireNonNull(directory));
    requireNonNull(spec).commandLine().getOut().println(result.formatReport());
    return result.isPassed() ? 0 : 1;
  }
}
