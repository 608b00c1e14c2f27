package io.epochstream.testkit.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.NodeInfo;
import io.epochstream.server.node.ChildNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, across its restarts. Thread-safe. */
public final class NodeProcess {
  private static final long STOP_TIMEOUT_SECONDS = 30;

  private final NodeInfo info;
  private final Path dataDirectory;
  private final List<String> command;
  private volatile @Nullable Process process;

  NodeProcess(NodeInfo info, Path dataDirectory, List<String> command) {
    this.info = info;
    this.dataDirectory = dataDirectory;
    this.command = List.copyOf(command);
  }

  public NodeInfo getInfo() {
    return info;
  }

  public URI getUrl() {
    return URI.create("http://" + info.address());
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".log");
  }

  public List<String> getCommand() {
    return command;
  }

  /** Returns the latest process, whose standard input is a pipe. */
  public Process getProcess() {
    return requireNonNull(process, "the node has not been started");
  }

  public boolean isAlive() {
    return process != null && getProcess().isAlive();
  }

  /** Starts the process, without waiting until it serves. */
  public void start() {
    startWith(command);
  }

  /** Like {@link #start}, with {@code arguments} instead of {@link #getCommand}. */
  public synchronized void startWith(List<String> arguments) {
    checkState(!isAlive(), "node %s is already running", info.id());
    try {
      ProcessBuilder builder = new ProcessBuilder(arguments);
      builder.environment().put(ChildNode.PARENT_PIPE_VARIABLE, "true");
      process =
          builder
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    if (isAlive()) {
      getProcess().destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGTERM and waits for the exit. Kills the process after a timeout. */
  public void stop() {
    if (isAlive()) {
      requestStop();
      getProcess()
          .onExit()
          .completeOnTimeout(getProcess(), STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
      kill();
    }
  }

  void requestStop() {
    if (isAlive()) {
      getProcess().toHandle().destroy();
    }
  }
}
