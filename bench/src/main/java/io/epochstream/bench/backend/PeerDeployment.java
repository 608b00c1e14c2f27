package io.epochstream.bench.backend;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.server.node.LoopbackNodes;
import io.epochstream.server.usage.ProcessUsage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The local server processes of a peer system, each on the CPUs of its machine. */
public final class PeerDeployment implements Deployment {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final CpuAllocation cpus;
  private final List<URI> clientUrls;
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final UsageAccumulator usage = new UsageAccumulator();
  private final Thread shutdownHook = new Thread(this::killServers);

  private record Server(URI url, Process process, Path directory) {}

  /** Starts and configures the servers of a deployment. */
  @FunctionalInterface
  public interface Launcher {
    void launchServers(PeerDeployment deployment) throws IOException;
  }

  private PeerDeployment(CpuAllocation cpus, List<URI> clientUrls) {
    this.cpus = cpus;
    this.clientUrls = clientUrls;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Runs {@code launcher}, and stops the servers that it started if it fails. */
  public static PeerDeployment start(CpuAllocation cpus, List<URI> clientUrls, Launcher launcher)
      throws IOException {
    PeerDeployment deployment = new PeerDeployment(cpus, clientUrls);
    try {
      launcher.launchServers(deployment);
      return deployment;
    } catch (IOException | RuntimeException e) {
      deployment.close();
      throw e;
    }
  }

  /** Returns where {@code bench/peers/install} puts {@code peer}. */
  public static Path getInstallDirectory(String peer) {
    Map<String, String> environment = System.getenv();
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    return Path.of(
        environment.getOrDefault("XDG_CACHE_HOME", home + "/.cache"), "epochstream", peer);
  }

  /** Returns {@code count} URLs with free loopback ports. */
  public static List<URI> allocateUrls(String scheme, int count) {
    return LoopbackNodes.createNodes(count, 1, 0).stream()
        .map(node -> URI.create(scheme + "://" + node.address()))
        .toList();
  }

  /** Runs {@code command} in {@code directory}, without waiting until it listens at {@code url}. */
  public void startServer(int machineIndex, URI url, Path directory, List<String> command)
      throws IOException {
    List<String> pinnedCommand = new ArrayList<>(cpus.getMachinePrefix(machineIndex));
    pinnedCommand.addAll(command);
    Process process =
        new ProcessBuilder(pinnedCommand)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(directory).toFile())
            .start();
    servers.add(new Server(url, process, directory));
  }

  private static Path getLogFile(Path directory) {
    return directory.resolve("server.log");
  }

  /** Waits until every started server accepts connections. */
  public void awaitListeners() {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (Server server : servers) {
      while (!isListening(server.url())) {
        checkState(getFailures().isEmpty(), "%s", String.join("; ", getFailures()));
        checkState(
            System.nanoTime() - deadlineNanos < 0,
            "%s did not listen within %s s; see %s",
            server.url(),
            START_TIMEOUT.toSeconds(),
            getLogFile(server.directory()));
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  private static boolean isListening(URI url) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public List<URI> getUrls() {
    return clientUrls;
  }

  @Override
  public synchronized @Nullable ServerUsage readUsage() {
    for (Server server : servers) {
      ProcessUsage serverUsage =
          ProcessUsage.readProcess(server.process().toHandle(), server.directory());
      if (serverUsage != null) {
        usage.updateUsage(server.url(), serverUsage);
      }
    }
    return usage.getTotal(servers.size());
  }

  @Override
  public List<String> getFailures() {
    return servers.stream()
        .filter(server -> !server.process().isAlive())
        .map(
            server ->
                "%s exited with code %d; see %s"
                    .formatted(
                        server.url(), server.process().exitValue(), getLogFile(server.directory())))
        .toList();
  }

  @Override
  public void close() {
    killServers();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is shutting down, and the caller is another hook.
    }
  }

  private void killServers() {
    servers.forEach(server -> server.process().destroyForcibly());
    servers.forEach(server -> server.process().onExit().join());
  }
}
