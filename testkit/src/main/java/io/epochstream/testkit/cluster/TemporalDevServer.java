package io.epochstream.testkit.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.server.node.LoopbackPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A child process that runs Temporal's development server in memory, on loopback ports. */
public final class TemporalDevServer implements AutoCloseable {
  /** The condition for JUnit's {@code EnabledIf}. */
  public static final String TEST_CONDITION =
      "io.epochstream.testkit.cluster.TemporalDevServer#shouldRunTests";

  public static final String MISSING_PROGRAM =
      "the temporal program is not on PATH (conda-forge package temporalio-cli)";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  private final Process process;
  private final String target;

  private TemporalDevServer(Process process, String target) {
    this.process = process;
    this.target = target;
  }

  /** Returns true in CI even without the program, so that its absence fails the tests. */
  public static boolean shouldRunTests() {
    return isInstalled() || Boolean.parseBoolean(System.getenv("CI"));
  }

  private static boolean isInstalled() {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, "temporal")));
  }

  /**
   * Starts the server with its output in {@code logFile}, and waits until it serves. Each element
   * of {@code dynamicConfig} has the form {@code key=JSON}.
   */
  public static TemporalDevServer start(Path logFile, String... dynamicConfig) throws IOException {
    checkState(isInstalled(), MISSING_PROGRAM);
    int port = LoopbackPorts.reserveFreePort();
    ProcessBuilder builder =
        new ProcessBuilder(
                "temporal",
                "server",
                "start-dev",
                "--headless",
                "--ip=127.0.0.1",
                "--port=" + port,
                "--dynamic-config-value=frontend.enableServerVersionCheck=false",
                // The production default. The development server reads its database for each listed
                // workflow.
                "--dynamic-config-value=system.forceSearchAttributesCacheRefreshOnRead=false")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    for (String setting : dynamicConfig) {
      builder.command().add("--dynamic-config-value=" + setting);
    }
    builder.environment().put("TEMPORAL_VERSION_CHECK_DISABLED", "1");
    TemporalDevServer server = new TemporalDevServer(builder.start(), "127.0.0.1:" + port);
    Runtime.getRuntime().addShutdownHook(new Thread(server::close));
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!Files.readString(logFile).contains("Server:")) {
      checkState(
          server.process.isAlive() && System.nanoTime() - deadline < 0,
          "the Temporal server did not start: %s",
          Files.readString(logFile));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    return server;
  }

  /** Returns the gRPC address. */
  public String getTarget() {
    return target;
  }

  @Override
  public void close() {
    // The shutdown hook closes again. onExit would then wait for any process that reuses the pid.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }
}
