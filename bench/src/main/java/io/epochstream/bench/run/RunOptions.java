package io.epochstream.bench.run;

import io.epochstream.bench.backend.Credentials;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.schedule.PartitionId;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a workload runs.
 *
 * @param urls the servers to use, or none to start them on this host
 * @param dataDirectory where local servers keep their files, or null for a temporary directory
 * @param threadCount the generator threads on this machine, or 0 to derive them from the workload
 * @param part this machine's part of the load
 * @param startTime when the readers start to connect, or null for the end of the preload
 */
public record RunOptions(
    String target,
    List<URI> urls,
    Credentials credentials,
    Target.Topology topology,
    @Nullable Path dataDirectory,
    @Nullable Path historyDirectory,
    int threadCount,
    PartitionId part,
    @Nullable Instant startTime) {
  /** Returns options whose data and history are in the subdirectory {@code name}. */
  public RunOptions withSubdirectory(String name) {
    return new RunOptions(
        target,
        urls,
        credentials,
        topology,
        dataDirectory == null ? null : dataDirectory.resolve(name),
        historyDirectory == null ? null : historyDirectory.resolve(name),
        threadCount,
        part,
        startTime);
  }
}
