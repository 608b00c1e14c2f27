package io.epochstream.cli;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.epochstream.server.node.LoopbackPorts;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A child process that serves one bucket with SeaweedFS, on loopback ports. */
final class S3Server implements AutoCloseable {
  /** The condition for JUnit's {@code EnabledIf}. */
  static final String TEST_CONDITION = "io.epochstream.cli.S3Server#shouldRunTests";

  static final String MISSING_PROGRAM =
      "the weed program is not on PATH (conda-forge package seaweedfs)";

  /** With these system properties, an S3 client asks no metadata service. */
  static final Map<String, String> CLIENT_PROPERTIES =
      Map.of(
          "aws.accessKeyId", "test-key",
          "aws.secretAccessKey", "test-secret",
          "aws.disableEc2Metadata", "true");

  private static final String BUCKET = "backups";
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
      """;

  private final Process process;
  private final URI endpoint;

  /** Starts the server, waits until it stores objects, and sets {@link #CLIENT_PROPERTIES}. */
  S3Server(Path directory) throws IOException {
    CLIENT_PROPERTIES.forEach(System::setProperty);
    int port = LoopbackPorts.reserveFreePort();
    endpoint = URI.create("http://127.0.0.1:" + port);
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=" + Files.createDirectories(directory),
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.raftHashicorp",
                "-master.electionTimeout=200ms",
                "-master.heartbeatInterval=100ms",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES),
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port=" + port,
                "-s3.port.iceberg=0"));
    for (String option :
        List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")) {
      command.add("-" + option + "=" + LoopbackPorts.reserveFreePort());
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    createBucket();
  }

  /** Returns true in CI even without the program, so that its absence fails the tests. */
  static boolean shouldRunTests() {
    return Boolean.parseBoolean(System.getenv("CI"))
        || Splitter.on(File.pathSeparatorChar)
            .splitToStream(System.getenv().getOrDefault("PATH", ""))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
  }

  private void createBucket() {
    try (S3Client client =
            S3Client.builder()
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .build();
        ObjectStore store = ObjectStoreUrl.parse(getUrl("probe")).openStore()) {
      var retries = await().atMost(Duration.ofMinutes(2)).ignoreExceptions();
      retries.untilAsserted(() -> client.createBucket(request -> request.bucket(BUCKET)));
      retries.untilAsserted(() -> store.putObject("probe", new byte[1 << 20]));
    }
  }

  String getUrl(String prefix) {
    return "s3://%s/%s?endpoint=%s".formatted(BUCKET, prefix, endpoint);
  }

  @Override
  public void close() {
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }
}
