package io.epochstream.bench.backend.kafka;

import static java.util.Objects.requireNonNull;

import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.Feature;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.workload.Workload;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Kafka with all streams in one topic of three synced replicas. Kafka has no offsets or index per
 * stream, so the generator assigns the offsets, consumes the whole topic and fans it out.
 *
 * <p>Kafka's client library is only on the generator processes' class path. No method that the
 * {@code bench} command itself calls may load it.
 */
public abstract class KafkaTarget implements Target {
  private final boolean transactional;
  private final Map<NettyEventLoop, KafkaChannel> channels = new HashMap<>();
  private @Nullable KafkaClients clients;

  /** Shared producers without transactions. It neither fences nor withdraws. */
  public static final class Plain extends KafkaTarget {
    public Plain() {
      super(/* transactional= */ false);
    }
  }

  /** One transaction per attempt, and {@code read_committed} consumers. */
  public static final class Transactional extends KafkaTarget {
    public Transactional() {
      super(/* transactional= */ true);
    }
  }

  private KafkaTarget(boolean transactional) {
    this.transactional = transactional;
  }

  @Override
  public String getName() {
    return transactional ? "kafka-transactional" : "kafka";
  }

  @Override
  public Set<Feature> getFeatures() {
    return Set.of();
  }

  @Override
  public Optional<String> findInstallationError() {
    return KafkaBrokers.findClientJar().isPresent()
        ? Optional.empty()
        : Optional.of(
            "Kafka is not installed in %s; set KAFKA_HOME, or run bench/peers/install kafka in a checkout"
                .formatted(KafkaBrokers.getLibraryDirectory()));
  }

  /** A broker syncs each partition's batch separately. */
  @Override
  public int getPreloadStepsPerServer() {
    return 16_384;
  }

  @Override
  public List<Path> getClientJars() {
    return KafkaBrokers.findClientJar().stream().toList();
  }

  @Override
  public Deployment startServers(
      Workload workload, Topology topology, CpuAllocation cpus, Path dataDirectory)
      throws IOException {
    return KafkaBrokers.startBrokers(transactional, topology.machineCount(), cpus, dataDirectory);
  }

  @Override
  public ClusterChannel openChannel(NettyEventLoop loop, List<URI> urls, Workload workload) {
    return getChannel(loop, urls);
  }

  @Override
  public ReaderTransport createReaderTransport(
      NettyEventLoop loop, List<URI> urls, Workload workload) {
    KafkaChannel channel = getChannel(loop, urls);
    return (server, subscription, listener) ->
        channel.getStream(subscription.stream()).addReader(listener);
  }

  @Override
  public synchronized void readBack(
      NettyEventLoop loop,
      WorkflowEngine engine,
      History history,
      long timeoutNanos,
      Runnable onDone) {
    KafkaChannel channel = requireNonNull(channels.get(loop));
    loop.execute(() -> channel.readBack(history, loop.nanoTime() + timeoutNanos, onDone));
  }

  private synchronized KafkaChannel getChannel(NettyEventLoop loop, List<URI> urls) {
    if (clients == null) {
      clients = new KafkaClients(urls, transactional);
    }
    KafkaClients sharedClients = clients;
    return channels.computeIfAbsent(loop, unused -> new KafkaChannel(loop, sharedClients));
  }
}
