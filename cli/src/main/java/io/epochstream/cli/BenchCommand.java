package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;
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
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.client.cluster.NodeUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
    description = "Runs a workload, checks every answer and applies the workload's limits.",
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
  private static final int MIN_MACHINE_COUNT = 3;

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
          "The systems under test, in turn: epochstream, valkey, kafka, kafka-transactional.")
  private List<String> targets = new ArrayList<>(List.of("epochstream"));

  @Option(
      names = "--url",
      paramLabel = "URLS",
      split = ",",
      description = "All nodes of a running cluster. Without it, a local cluster is started.")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--event-hosts",
      paramLabel = "HOSTS",
      split = ",",
      description = "With --url: the host on which you inject each server event, or \"all\".")
  private List<String> eventHosts = new ArrayList<>();

  @Mixin CredentialOptions credentialOptions = new CredentialOptions();

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Records the history for the check command.")
  private @Nullable Path historyDirectory;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keeps the local cluster's data and logs there.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--machines",
      paramLabel = "N",
      description = "The machines of the local cluster.")
  private int machineCount = MIN_MACHINE_COUNT;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The nodes of the local cluster; 0 derives them from the connections.")
  private int nodeCount;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The generator's threads; 0 derives them from the workload.")
  private int threadCount;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Runs part I, from 0, of a load that N machines generate.")
  private String part = PartitionId.WHOLE.toString();

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the warm-up starts, after the preload and the first connects.")
  private @Nullable Long startEpochSeconds;

  @Option(
      names = "--samples",
      paramLabel = "FILE",
      description = "Writes this part's samples for --merge.")
  private @Nullable Path samplesFile;

  @Option(names = "--merge", description = "Reports on the samples files of all parts of a run.")
  private boolean merges;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkWritable("--report", reportFile);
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
      return publishReport(runWorkload(workload, createRunOptions(targets.get(0))));
    }
    List<RateSeries> series = new ArrayList<>();
    for (String target : targets) {
      series.add(
          new RateSeries(
              files.get(0),
              overrides,
              createRunOptions(target),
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
        ramps == null || (isSeries() && addresses.isEmpty()),
        "--ramp needs --find-max or --rate, on local servers");
    checkArgument(
        startRates.size() <= 1 || startRates.size() == targets.size(),
        "--start-rate has %s values for %s targets",
        startRates.size(),
        targets.size());
    for (double rate : findsMax ? startRates : rates) {
      checkArgument(rate > 0 && Double.isFinite(rate), "a rate must be positive, but is %s", rate);
    }
    checkArgument(addresses.isEmpty() || targets.size() == 1, "--url allows only one --target");
    checkArgument(
        !isSeries() || (startEpochSeconds == null && samplesFile == null),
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

  private RunOptions createRunOptions(String target) throws IOException {
    PartitionId partId = PartitionId.parse(part);
    checkArgument(
        partId.count() == 1
            || (!addresses.isEmpty() && startEpochSeconds != null && samplesFile != null),
        "--part %s needs --url, --start-at and --samples",
        part);

    checkArgument(
        eventHosts.isEmpty() || (!addresses.isEmpty() && startEpochSeconds != null),
        "--event-hosts needs --url and --start-at");
    checkArgument(
        machineCount >= MIN_MACHINE_COUNT,
        "--machines must be at least %s, but is %s",
        MIN_MACHINE_COUNT,
        machineCount);
    checkArgument(
        nodeCount == 0 || nodeCount >= machineCount,
        "--nodes must be 0 or at least --machines %s, but is %s",
        machineCount,
        nodeCount);
    checkArgument(threadCount >= 0, "--threads must not be negative, but is %s", threadCount);
    checkWritable("--samples", samplesFile);
    checkEmpty("--history", historyDirectory);
    checkEmpty("--data-dir", dataDirectory);
    return new RunOptions(
        target,
        addresses.stream().map(NodeUrl::parse).map(NodeUrl::toUri).distinct().toList(),
        eventHosts,
        credentialOptions.getCredentials(),
        new Target.Topology(machineCount, nodeCount),
        dataDirectory,
        historyDirectory,
        threadCount,
        partId,
        startEpochSeconds == null ? null : Instant.ofEpochSecond(startEpochSeconds));
  }

  private static void checkWritable(String option, @Nullable Path file) throws IOException {
    if (file != null) {
      checkArgument(!Files.isDirectory(file), "%s %s is a directory", option, file);
      Path directory = requireNonNull(file.toAbsolutePath().getParent());
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      checkArgument(
          Files.isWritable(Files.exists(file) ? file : directory),
          "%s %s is not writable",
          option,
          file);
    }
  }

  private static void checkEmpty(String option, @Nullable Path directory) throws IOException {
    if (directory != null && Files.exists(directory)) {
      checkArgument(Files.isDirectory(directory), "%s %s is not a directory", option, directory);
      try (Stream<Path> entries = Files.list(directory)) {
        checkArgument(entries.findAny().isEmpty(), "%s %s is not empty", option, directory);
      }
    }
  }

  private Report runWorkload(Workload workload, RunOptions options)
      throws IOException, InterruptedException {
    RunSamples samples = new WorkloadRun(workload, options, this::printLine).collectSamples();
    if (samplesFile != null) {
      Json.writeFile(samplesFile, samples);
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
