package io.epochstream.tools;

import static java.util.Objects.requireNonNull;

import io.epochstream.bench.workload.RandomWorkload;
import io.epochstream.cli.ExternalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code draw-workload} command. */
@Command(name = "draw-workload", description = ExternalCommand.DrawWorkload.DESCRIPTION)
final class DrawWorkloadCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "BASE", description = "The workload that supplies the ordinary load.")
  private @Nullable Path baseFile;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the workload.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    output.print(RandomWorkload.drawToml(requireNonNull(baseFile), seed));
    output.flush();
    return 0;
  }
}
