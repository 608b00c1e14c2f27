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
import io.epochstream.bench.report.Summary;
import io.epochstream.bench.run.MaxRateSearch;
import io.epochstream.bench.run.RunOptions;
import io.epochstream.bench.run.WorkloadRun;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.ProducerGroup;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.server.node.CommandLines;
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

  @Option(names = "--target", paramLabel = "NAME", description = "The system under test.")
  private String target = "epochstream";

  @Option(
      names = "--url",
      paramLabel = "URLS",
      split = ",",
      description = "All nodes of a running cluster. Without it, a local cluster is started.")
  private List<String> addresses = new ArrayList<>();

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
      description = "The common start of all parts, after their preloads.")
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
      return publishReport(ReportBuilder.buildReport(RunSamples.mergeParts(parts)), List.of());
    }
    checkArgument(files.size() == 1, "expected one workload file, but got %s", files);
    WorkloadOverrides overrides =
        new WorkloadOverrides(parseScale(), warmupSeconds, durationSeconds, 1);
    Workload workload = WorkloadParser.parseFile(files.get(0), overrides);
    RunOptions options = createRunOptions();
    if (!findsMax) {
      return publishReport(runWorkload(workload, options), List.of());
    }
    checkArgument(
        !workload.producers().stream().allMatch(ProducerGroup::fixed),
        "--find-max needs a producer group with fixed = false");
    MaxRateSearch.Result result =
        MaxRateSearch.findMaxRate(
            (trialNumber, rateFactor) -> {
              Workload trial =
                  WorkloadParser.parseFile(files.get(0), overrides.withRateFactor(rateFactor));
              printLine(
                  "trial "
                      + trialNumber
                      + ": offering "
                      + Math.round(trial.getAppendsPerSecond())
                      + " appends/s");
              return runWorkload(trial, options.withSubdirectory("trial-" + trialNumber));
            });
    return publishReport(result.report(), result.trials());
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

  private RunOptions createRunOptions() throws IOException {
    PartitionId partId = PartitionId.parse(part);
    checkArgument(
        partId.count() == 1
            || (!addresses.isEmpty() && startEpochSeconds != null && samplesFile != null),
        "--part %s needs --url, --start-at and --samples",
        part);
    checkArgument(
        !findsMax || (startEpochSeconds == null && samplesFile == null),
        "--find-max cannot be combined with --start-at or --samples");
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
        addresses.stream().map(CommandLines::parseUrl).distinct().toList(),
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

  /** Prints the summary, writes the report file and returns the exit code. */
  private int publishReport(Report report, List<MaxRateSearch.Trial> trials) throws IOException {
    for (MaxRateSearch.Trial trial : trials) {
      printLine(
          "offered %d appends/s, acknowledged %d: %s"
              .formatted(
                  Math.round(trial.offeredAppendsPerSecond()),
                  Math.round(trial.appendsPerSecond()),
                  trial.limitedBy().isEmpty()
                      ? "sustained"
                      : "limited by " + String.join(", ", trial.limitedBy())));
    }
    Summary.formatReport(report).lines().forEach(this::printLine);
    if (reportFile != null) {
      ObjectNode json = Json.MAPPER.valueToTree(report);
      Json.writeFile(reportFile, json.putPOJO("trials", trials));
    }
    return report.hasFailed() ? 1 : report.passed() && report.valid() ? 0 : EXIT_INCONCLUSIVE;
  }

  private void printLine(String line) {
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(CharMatcher.javaIsoControl().replaceFrom(line, '?'));
  }
}
