package io.epochstream.bench.backend;

import io.epochstream.bench.workload.Workload;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.server.security.Credentials;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A system under test. The schedule, the checker and the measurements reach it only through this
 * interface. Implementations are found with {@link java.util.ServiceLoader}.
 */
public interface Target {
  /** Returns the value of {@code --target}. */
  String getName();

  /** Returns what the target can run. {@link SupportedWorkload} removes the rest. */
  default Set<Feature> getFeatures() {
    return EnumSet.allOf(Feature.class);
  }

  /** Returns what the user must install before {@link #startServers}, if anything. */
  default Optional<String> findInstallationError() {
    return Optional.empty();
  }

  default void checkInstalled() {
    findInstallationError()
        .ifPresent(
            error -> {
              throw new IllegalStateException(error);
            });
  }

  /** Returns enough running preload steps to fill batches, and too few to overload a server. */
  default int getPreloadStepsPerServer() {
    return 1024;
  }

  /** Returns the additions to the class path of the generator processes. */
  default List<Path> getClientJars() {
    return List.of();
  }

  /** Returns a target that presents {@code credentials} to running servers, if it supports them. */
  default Target withCredentials(Credentials credentials) {
    return this;
  }

  /** Starts servers on this machine, with their files in {@code dataDirectory}. */
  Deployment startServers(
      Workload workload, Topology topology, CpuAllocation cpus, Path dataDirectory)
      throws IOException;

  /** Uses servers that are already running. */
  default Deployment attachToServers(List<URI> urls) {
    throw new IllegalArgumentException(
        "target " + getName() + " starts its own servers, and does not support --url");
  }

  /** Opens one worker's client. Only a peer target may share connections between workers. */
  ClusterChannel openChannel(NettyEventLoop loop, List<URI> urls, Workload workload);

  ReaderTransport createReaderTransport(NettyEventLoop loop, List<URI> urls, Workload workload);

  /**
   * Reads every stream of the idle {@code engine} into {@code history}, then runs {@code onDone}.
   */
  default void readBack(
      NettyEventLoop loop,
      WorkflowEngine engine,
      History history,
      long timeoutNanos,
      Runnable onDone) {
    engine.readBack(timeoutNanos, onDone);
  }

  /**
   * The shape of a local cluster.
   *
   * @param nodeCount the number of processes, or 0 for as many as the workload's connections need
   */
  record Topology(int machineCount, int nodeCount) {}

  /** Returns this process's only instance of the target. */
  static Target getByName(String name) {
    return TargetRegistry.getByName(name);
  }
}
