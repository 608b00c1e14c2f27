package io.epochstream.bench.run;

import io.epochstream.bench.backend.Target;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.server.security.Credentials;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a workload runs.
 *
 * @param urls the servers to use, or none to start them on this host
 * @param eventHosts the host of each server event that the operator injects into the cluster at
 *     {@code urls}
 * @param dataDirectory where local servers keep their files, or null for a temporary directory
 * @param threadCount the generator threads on this machine, or 0 to derive them from the workload
 * @param part this machine's part of the load
 * @param startTime when the warm-up starts, or null for as early as possible
 * @param steerReaders whether readers ask for a redirect to a replica, which saves forwarding on
 *     more than three nodes. It is off by default, because browsers behind a load balancer cannot
 *     follow it. Turn it on to model readers that reach every node. See journal/replica-tails.md
 */
public record RunOptions(
    String target,
    List<URI> urls,
    List<String> eventHosts,
    Credentials credentials,
    Target.Topology topology,
    @Nullable Path dataDirectory,
    @Nullable Path historyDirectory,
    int threadCount,
    PartitionId part,
    @Nullable Instant startTime,
    boolean steerReaders) {
  /** Returns options whose data and history are in the subdirectory {@code name}. */
  public RunOptions withSubdirectory(String name) {
    return new RunOptions(
        target,
        urls,
        eventHosts,
        credentials,
        topology,
        dataDirectory == null ? null : dataDirectory.resolve(name),
        historyDirectory == null ? null : historyDirectory.resolve(name),
        threadCount,
        part,
        startTime,
        steerReaders);
  }
}
