package io.epochstream.bench.backend.kafka;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.PeerDeployment;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts one combined broker and KRaft controller per machine. journal/peer-targets.md explains the
 * settings.
 */
final class KafkaBrokers {
  private static final int PLAIN_PARTITIONS_PER_BROKER = 2;

  /** An open transaction holds back its whole partition, so transactions need many. */
  private static final int TRANSACTIONAL_PARTITIONS_PER_BROKER = 64;

  private static final String CONFIGURATION =
      """
      process.roles=broker,controller
      controller.listener.names=CONTROLLER
      log.dirs=data
      default.replication.factor=3
      min.insync.replicas=2
      log.flush.interval.messages=1
      log.cleaner.dedupe.buffer.size=4194304
      num.io.threads=16
      num.replica.fetchers=8
      message.max.bytes=16777216
      replica.fetch.max.bytes=16777216
      socket.send.buffer.bytes=-1
      socket.receive.buffer.bytes=-1
      replica.socket.receive.buffer.bytes=-1
      transaction.state.log.num.partitions=12
      """;

  /** The collector settings of Kafka's own start script. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms1g",
          "-Xmx4g",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:G1HeapRegionSize=16m",
          "-Dlog4j2.level=WARN");

  private KafkaBrokers() {}

  static Path getLibraryDirectory() {
    String home = System.getenv("KAFKA_HOME");
    return (home == null ? PeerDeployment.getInstallDirectory("kafka") : Path.of(home))
        .resolve("libs")
        .toAbsolutePath();
  }

  static Optional<Path> findClientJar() {
    return Stream.ofNullable(getLibraryDirectory().toFile().listFiles())
        .flatMap(Arrays::stream)
        .filter(file -> file.getName().startsWith("kafka-clients-"))
        .map(File::toPath)
        .findFirst();
  }

  static int getPartitionCount(boolean transactional, int brokerCount) {
    return brokerCount
        * (transactional ? TRANSACTIONAL_PARTITIONS_PER_BROKER : PLAIN_PARTITIONS_PER_BROKER);
  }

  /** A broker listens only once it is unfenced, so the first client's topic spreads over all. */
  static Deployment startBrokers(
      boolean transactional, int brokerCount, CpuAllocation cpus, Path dataDirectory)
      throws IOException {
    List<URI> urls = PeerDeployment.allocateUrls("kafka", 2 * brokerCount);
    List<URI> brokers = urls.subList(0, brokerCount);
    List<URI> controllers = urls.subList(brokerCount, urls.size());
    String voters =
        IntStream.range(0, brokerCount)
            .mapToObj(index -> index + "@" + controllers.get(index).getAuthority())
            .collect(Collectors.joining(","));
    List<Path> directories = new ArrayList<>();
    for (int index = 0; index < brokerCount; index++) {
      directories.add(Files.createDirectories(dataDirectory.resolve("broker-" + index)));
      Files.write(
          directories.get(index).resolve("server.properties"),
          List.of(
              CONFIGURATION,
              "node.id=" + index,
              "num.partitions=" + getPartitionCount(transactional, brokerCount),
              "controller.quorum.voters=" + voters,
              "listeners=PLAINTEXT://%s,CONTROLLER://%s"
                  .formatted(
                      brokers.get(index).getAuthority(), controllers.get(index).getAuthority())));
    }
    formatStorage(directories);
    return PeerDeployment.start(
        cpus,
        brokers,
        deployment -> {
          for (int index = 0; index < brokerCount; index++) {
            deployment.startServer(
                index,
                brokers.get(index),
                directories.get(index),
                createCommand(JVM_OPTIONS, "kafka.Kafka", "server.properties"));
          }
          deployment.awaitListeners();
        });
  }

  private static void formatStorage(List<Path> directories) throws IOException {
    List<String> command =
        createCommand(
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
            "kafka.tools.StorageTool",
            "format",
            "--config=server.properties",
            "--cluster-id=" + UUID.randomUUID());
    List<Process> processes = new ArrayList<>();
    for (Path directory : directories) {
      processes.add(
          new ProcessBuilder(command)
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .start());
    }
    for (Process process : processes) {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      checkState(
          process.onExit().join().exitValue() == 0,
          "formatting Kafka's storage failed: %s",
          output);
    }
  }

  private static List<String> createCommand(List<String> jvmOptions, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("KAFKA_OPTS", ""))
        .forEach(command::add);
    command.addAll(List.of("-cp", getLibraryDirectory() + File.separator + "*"));
    command.addAll(List.of(arguments));
    return command;
  }
}
