package io.epochstream.tools;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.measure.Json;
import io.epochstream.bench.report.Report;
import io.epochstream.bench.report.ReportBuilder;
import io.epochstream.bench.report.RunSamples;
import io.epochstream.bench.run.Comparison;
import io.epochstream.bench.run.RateSeries;
import io.epochstream.bench.run.RunOptions;
import io.epochstream.bench.run.WorkloadRun;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.cli.ExternalCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description = ExternalCommand.Bench.DESCRIPTION,
    sortOptions = false,
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The run is valid and has passed",
      "1:A violation, a missed limit or an error",
      "2:Wrong usage",
      "3:No failure, but the run is invalid or has unsupported parts"
    })
final class BenchCommand implements Callable<Integer> {
  private static final int EXIT_INCONCLUSIVE = 3;

  @Spec private @Nullable CommandSpec spec;

  @Parameters(
      paramLabel = "WORKLOAD",
      arity = "1..*",
      description = "A workload in TOML, or the samples files to --merge.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Replaces scale. \"local\" selects the workload's local_scale.")
  private @Nullable String scale;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Replaces duration_s.")
  private @Nullable Double durationSeconds;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Replaces warmup_s.")
  private @Nullable Double warmupSeconds;

  @Option(names = "--find-max", description = "Searches for the highest appends_per_s that passes.")
  private boolean findsMax;

  @Option(
      names = "--start-rate",
      paramLabel = "RATES",
      split = ",",
      description = "Where --find-max starts, in appends/s: one value, or one per target.")
  private List<Double> startRates = new ArrayList<>();

  @Option(
      names = "--max-probes",
      paramLabel = "N",
      description = "Ends the search of --find-max after N probes per target.")
  private int maxProbeCount = 20;

  @Option(
      names = "--ramp",
      arity = "1",
      paramLabel = "BOOLEAN",
      description =
          "Whether a trial's new servers first carry half its rate. The default is true for --find-max, and false for --rate.")
  private @Nullable Boolean ramps;

  @Option(
      names = "--rate",
      paramLabel = "RATES",
      split = ",",
      description = "Runs once at each of these total rates, in appends/s.")
  private List<Double> rates = new ArrayList<>();

  @Option(
      names = "--target",
      paramLabel = "NAMES",
      split = ",",
      description =
          "The systems under test, in turn: epochstream, epochstream-websocket, valkey, kafka, kafka-transactional.")
  private List<String> targets = new ArrayList<>(List.of("epochstream"));

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the report as JSON.")
  private @Nullable Path reportFile;

  @Mixin BenchRunOptions runOptions = new BenchRunOptions();

  @Option(names = "--merge", description = "Reports on the samples files of all parts of a run.")
  private boolean merges;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchRunOptions.checkWritable("--report", reportFile);
    files.forEach(file -> checkReadableFile("WORKLOAD", file));
    if (merges) {
      List<RunSamples> parts = new ArrayList<>();
      for (Path file : files) {
        parts.add(RunSamples.readFile(file));
      }
      return publishReport(ReportBuilder.buildReport(RunSamples.mergeParts(parts)));
    }
    checkArgument(files.size() == 1, "expected one workload file, but got %s", files);
    WorkloadOverrides overrides =
        new WorkloadOverrides(parseScale(), warmupSeconds, durationSeconds, 1);
    Workload workload = WorkloadParser.parseFile(files.get(0), overrides);
    checkSeriesOptions();
    if (!isSeries()) {
      return publishReport(runWorkload(workload, runOptions.createRunOptions(targets.get(0))));
    }
    List<RateSeries> series = new ArrayList<>();
    for (String target : targets) {
      series.add(
          new RateSeries(
              files.get(0),
              overrides,
              runOptions.createRunOptions(target),
              ramps == null ? findsMax : ramps,
              this::printLine));
    }
    List<Double> givenRates = findsMax ? startRates : rates;
    if (givenRates.isEmpty()) {
      givenRates = List.of(workload.getAppendsPerSecond());
    }
    List<RateSeries.Result> results = new ArrayList<>();
    for (int i = 0; i < series.size(); i++) {
      results.add(
          findsMax
              ? series.get(i).findMaxRate(givenRates.get(i % givenRates.size()), maxProbeCount)
              : series.get(i).runRates(givenRates));
    }
    return publishResults(results);
  }

  private boolean isSeries() {
    return findsMax || !rates.isEmpty() || targets.size() > 1;
  }

  private void checkSeriesOptions() {
    checkArgument(!findsMax || rates.isEmpty(), "--find-max takes --start-rate instead of --rate");
    checkArgument(maxProbeCount > 0, "--max-probes must be positive, but is %s", maxProbeCount);
    checkArgument(findsMax || startRates.isEmpty(), "--start-rate needs --find-max");
    checkArgument(
        ramps == null || (isSeries() && runOptions.startsServers()),
        "--ramp needs --find-max or --rate, on local servers");
    checkArgument(
        startRates.size() <= 1 || startRates.size() == targets.size(),
        "--start-rate has %s values for %s targets",
        startRates.size(),
        targets.size());
    for (double rate : findsMax ? startRates : rates) {
      checkArgument(rate > 0 && Double.isFinite(rate), "a rate must be positive, but is %s", rate);
    }
    checkArgument(
        runOptions.startsServers() || targets.size() == 1, "--url allows only one --target");
    checkArgument(
        !isSeries() || (runOptions.startEpochSeconds == null && runOptions.samplesFile == null),
        "--start-at and --samples cannot be combined with --find-max, --rate or several targets");
    targets.forEach(target -> Target.getByName(target).checkInstalled());
  }

  private @Nullable Double parseScale() {
    if (scale == null) {
      return null;
    }
    if (scale.equals("local")) {
      return WorkloadParser.parseFile(files.get(0), WorkloadOverrides.NONE).localScale();
    }
    Double value = Doubles.tryParse(scale);
    checkArgument(value != null, "--scale must be a number or \"local\", but is \"%s\"", scale);
    return value;
  }

  private Report runWorkload(Workload workload, RunOptions options)
      throws IOException, InterruptedException {
    RunSamples samples = new WorkloadRun(workload, options, this::printLine).collectSamples();
    if (runOptions.samplesFile != null) {
      Json.writeFile(runOptions.samplesFile, samples);
    }
    return ReportBuilder.buildReport(samples);
  }

  private int publishReport(Report report) throws IOException {
    return publishResults(
        List.of(new RateSeries.Result(report.environment().target(), report, List.of())));
  }

  /** Prints the summaries, writes the report file and returns the exit code. */
  private int publishResults(List<RateSeries.Result> results) throws IOException {
    Comparison.formatResults(results).forEach(this::printLine);
    if (reportFile != null) {
      List<ObjectNode> json = results.stream().map(RateSeries.Result::toJson).toList();
      Json.writeFile(reportFile, json.size() == 1 ? json.get(0) : json);
    }
    int exitCode = 0;
    for (RateSeries.Result result : results) {
      Report report = result.report();
      if (report == null || report.hasFailed()) {
        return 1;
      }
      if (!report.passed() || !report.valid()) {
        exitCode = EXIT_INCONCLUSIVE;
      }
    }
    return exitCode;
  }

  private void printLine(String line) {
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(CharMatcher.javaIsoControl().replaceFrom(line, '?'));
  }
}
