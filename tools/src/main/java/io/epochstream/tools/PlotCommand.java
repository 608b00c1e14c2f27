package io.epochstream.tools;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.bench.measure.Json;
import io.epochstream.bench.plot.ReportPlots;
import io.epochstream.bench.report.Report;
import io.epochstream.cli.ExternalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code plot} command. */
@Command(name = "plot", description = ExternalCommand.Plot.DESCRIPTION)
final class PlotCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "REPORT", arity = "1..*", description = "Files of bench --report.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--timeline",
      description = "Draws one run over time, instead of latency against load.")
  private boolean drawsTimeline;

  @Override
  public Integer call() throws IOException {
    List<JsonNode> reports = new ArrayList<>();
    for (Path file : files) {
      JsonNode content = readReportFile(file);
      for (JsonNode report : content.isArray() ? content : List.of(content)) {
        checkArgument(
            report.path("formatVersion").asInt() == Report.FORMAT_VERSION,
            "%s is not a report of format version %s",
            file,
            Report.FORMAT_VERSION);
        reports.add(report);
      }
    }
    checkArgument(
        !drawsTimeline || reports.size() == 1,
        "--timeline needs one report, but got %s",
        reports.size());
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    output.print(
        drawsTimeline ? ReportPlots.plotTimeline(reports.get(0)) : ReportPlots.plotLoad(reports));
    output.flush();
    return 0;
  }

  private static JsonNode readReportFile(Path file) throws IOException {
    checkReadableFile("REPORT", file);
    try {
      return Json.MAPPER.readTree(file.toFile());
    } catch (JsonProcessingException e) {
      throw new IOException("REPORT " + file + " is not JSON; specify a file of bench --report", e);
    }
  }
}
