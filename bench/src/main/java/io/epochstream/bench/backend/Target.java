package io.epochstream.bench.backend;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.bench.workload.Workload;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.runtime.netty.NettyEventLoop;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;

/**
 * A system under test. The schedule, the checker and the measurements reach it only through this
 * interface. Implementations are found with {@link java.util.ServiceLoader}.
 */
public interface Target {
  /** Returns the value of {@code --target}. */
  String getName();

  /** Returns a target that presents {@code credentials} to running servers, if it supports them. */
  default Target withCredentials(Credentials credentials) {
    return this;
  }

  /** Starts servers on this machine, with their files in {@code dataDirectory}. */
  Deployment startServers(
      Workload workload, Topology topology, CpuAllocation cpus, Path dataDirectory)
      throws IOException;

  /** Uses servers that are already running. */
  Deployment attachToServers(List<URI> urls);

  /** Opens one worker's client, which shares no connection with another. */
  ClusterChannel openChannel(NettyEventLoop loop, List<URI> urls);

  ReaderTransport createReaderTransport(NettyEventLoop loop, Workload workload);

  /**
   * The shape of a local cluster.
   *
   * @param nodeCount the number of processes, or 0 for as many as the workload's connections need
   */
  record Topology(int machineCount, int nodeCount) {}

  static Target getByName(String name) {
    Map<String, Target> targets = new TreeMap<>();
    ServiceLoader.load(Target.class).forEach(target -> targets.put(target.getName(), target));
    Target target = targets.get(name);
    checkArgument(
        target != null, "unknown target \"%s\"; expected one of %s", name, targets.keySet());
    return target;
  }
}
