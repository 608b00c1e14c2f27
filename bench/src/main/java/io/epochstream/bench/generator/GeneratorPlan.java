package io.epochstream.bench.generator;

import io.epochstream.bench.workload.Workload;
import io.epochstream.server.security.Credentials;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of one generator process.
 *
 * @param streamPrefix separates the streams of this run from those of earlier runs on the cluster
 * @param partitionIndexes the partitions that the process runs, each on its own thread
 * @param partitionCount the number of partitions in all processes
 */
public record GeneratorPlan(
    Workload workload,
    String target,
    List<URI> urls,
    List<List<URI>> urlsByMachine,
    Credentials credentials,
    String streamPrefix,
    List<Integer> partitionIndexes,
    int partitionCount,
    @Nullable Path historyDirectory,
    boolean steerReaders) {}
