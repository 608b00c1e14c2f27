package io.epochstream.tools;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkWritableDirectory;
import static io.epochstream.server.option.OptionPaths.checkWritableFile;
import static java.util.Objects.requireNonNull;

import io.epochstream.bench.backend.Target;
import io.epochstream.bench.run.RunOptions;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.cli.CredentialOptions;
import io.epochstream.client.cluster.NodeUrl;
import io.epochstream.server.node.CommandLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code bench} that select the servers, generators and files of a run. */
final class BenchRunOptions {
  private static final int MIN_MACHINE_COUNT = 3;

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
      names = "--steer-readers",
      description = "Epochstream's readers follow a redirect to a node that stores their stream.")
  private boolean steerReaders;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Runs part I, from 0, of a load that N machines generate.")
  private String part = PartitionId.WHOLE.toString();

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the warm-up starts, after the preload and the first connects.")
  @Nullable Long startEpochSeconds;

  @Option(
      names = "--samples",
      paramLabel = "FILE",
      description = "Writes this part's samples for --merge.")
  @Nullable Path samplesFile;

  boolean startsServers() {
    return addresses.isEmpty();
  }

  RunOptions createRunOptions(String target) throws IOException {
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
        addresses.stream().map(CommandLines::parseUrl).map(NodeUrl::toUri).distinct().toList(),
        eventHosts,
        credentialOptions.getCredentials(),
        new Target.Topology(machineCount, nodeCount),
        dataDirectory,
        historyDirectory,
        threadCount,
        partId,
        startEpochSeconds == null ? null : Instant.ofEpochSecond(startEpochSeconds),
        steerReaders && target.startsWith("epochstream"));
  }

  static void checkWritable(String option, @Nullable Path file) throws IOException {
    if (file != null) {
      checkWritableFile(option, file);
      Path directory = requireNonNull(file.toAbsolutePath().getParent());
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
    }
  }

  private static void checkEmpty(String option, @Nullable Path directory) throws IOException {
    checkWritableDirectory(option, directory);
    if (directory != null && Files.exists(directory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        checkArgument(
            entries.findAny().isEmpty(),
            "%s %s is not empty; specify a new or empty directory",
            option,
            directory);
      }
    }
  }
}
