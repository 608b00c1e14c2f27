package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.node.OptionRanges.checkAtLeast;
import static io.epochstream.server.node.OptionRanges.checkBetween;

import com.google.common.math.LongMath;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.epochstream.client.cluster.NodeUrl;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.security.SecurityOptions;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.wal.WriteAheadLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The settings of one node, as they are named on the command line. */
public final class ServerOptions {
  private static final int STREAM_MEMORY_BYTES_PER_LOG_CACHE_BYTE = 32;

  /** The option also bounds a log segment, which must be larger than its header. */
  private static final int MIN_CHECKPOINT_BYTES = 29;

  @Option(names = "--data-dir", description = "Directory for the node's data.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(names = "--host", description = "Address to listen on.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "Port for HTTP, clients and peers.")
  int port = NodeUrl.DEFAULT_PORT;

  @Option(
      names = "--advertise",
      description = "HOST[:PORT] at which others reach this node. Default: --host and --port.")
  @Nullable String advertisedAddress;

  @Option(
      names = "--join",
      split = ",",
      paramLabel = "ADDRESS",
      description = "Nodes of the cluster to join if the data directory is empty.")
  List<HostAndPort> seeds = new ArrayList<>();

  @Option(
      names = "--machine",
      description =
          "Name of the machine. Replicas of a shard never share one. Default: the advertised host.")
  @Nullable String machine;

  @Option(names = "--zone", description = "Name of the failure zone.")
  String zone = "";

  @Option(
      names = "--io-threads",
      description =
          "Event loops for client and HTTP connections. With 0, the loop of the shards serves them.")
  int ioThreadCount = Math.min(4, Runtime.getRuntime().availableProcessors() * 2 / 3);

  @Option(
      names = "--reserve-cpus",
      arity = "1",
      description = "Whether a busy node sets its threads' CPU affinity and priority, on Linux.")
  boolean reservesCpus = true;

  @Option(names = "--stream-memory-bytes", description = "Heap budget for active streams.")
  long streamMemoryBytes = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);

  @Option(
      names = "--store-memory-bytes",
      description = "Native memory for the store's write buffers and block cache.")
  long storeMemoryBytes = RocksDbStore.Settings.DEFAULT.memoryBytes();

  @Option(
      names = "--compression",
      arity = "1",
      description = "Whether stored records are compressed.")
  boolean compression = true;

  @Option(
      names = "--checkpoint-bytes",
      description = "Log growth between checkpoints. Four times this much log is retained.")
  long checkpointBytes = ReplicationSettings.DEFAULTS.checkpointBytes();

  @Option(
      names = "--outage-log-bytes",
      description = "Log retained for a peer that is down, so that it needs no snapshot.")
  long outageLogBytes = ReplicationSettings.DEFAULTS.outageLogBytes();

  @Option(
      names = "--max-feature-level",
      description =
          "Highest feature level that the node supports. A lower one prevents 'cluster upgrade finalize', and founds a cluster at that level.")
  int maxFeatureLevel = Feature.SUPPORTED_LEVELS.highest();

  @Mixin BackupOptions backup = new BackupOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Mixin SecurityOptions security = new SecurityOptions();

  @Mixin StreamOptions streams = new StreamOptions();

  /**
   * Parses the arguments of the {@code server} command, without its file and environment defaults.
   */
  public static ServerOptions parse(List<String> arguments) {
    ServerOptions options = new ServerOptions();
    CommandLines.createCommandLine(options).parseArgs(arguments.toArray(String[]::new));
    return options;
  }

  /** Throws an {@link IllegalArgumentException} that names an option with an invalid value. */
  void checkValues() {
    checkBetween("--port", port, 0, 65_535);
    checkHost();
    checkAdvertisedAddress();
    checkAtLeast("--io-threads", ioThreadCount, 0);
    checkAtLeast(
        "--stream-memory-bytes", streamMemoryBytes, STREAM_MEMORY_BYTES_PER_LOG_CACHE_BYTE);
    checkAtLeast("--store-memory-bytes", storeMemoryBytes, RocksDbStore.Settings.MIN_MEMORY_BYTES);
    checkAtLeast("--checkpoint-bytes", checkpointBytes, MIN_CHECKPOINT_BYTES);
    checkBetween(
        "--max-feature-level",
        maxFeatureLevel,
        Feature.SUPPORTED_LEVELS.lowest(),
        Feature.SUPPORTED_LEVELS.highest());
    backup.checkValues();
    cluster.checkValues();
    streams.checkValues();
  }

  private void checkHost() {
    checkArgument(
        !host.matches("[^:]*:[^:]*|\\[.*]:.*|.*/.*"),
        "--host is %s, but must be a host name or IP address without a port; set the port with --port",
        host);
  }

  private void checkAdvertisedAddress() {
    if (advertisedAddress == null) {
      return;
    }
    try {
      NodeUrl.parse(advertisedAddress, port);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--advertise is " + advertisedAddress + ", but must be HOST[:PORT]", e);
    }
  }

  public HostAndPort getAdvertisedAddress() {
    return advertisedAddress != null
        ? NodeUrl.parse(advertisedAddress, port).address()
        : HostAndPort.fromParts(host, port);
  }

  public VersionRange getFeatureLevels() {
    return new VersionRange(Feature.SUPPORTED_LEVELS.lowest(), maxFeatureLevel);
  }

  int getSocketLoopCount() {
    return Math.max(1, ioThreadCount);
  }

  public int getInitialShardCount(int nodeCount) {
    return Math.max(1, nodeCount * cluster.shardsPerNode);
  }

  NodeSettings createNodeSettings() {
    ReplicationSettings defaults = ReplicationSettings.DEFAULTS;
    long retainedLogBytes = LongMath.saturatedMultiply(4, checkpointBytes);
    return new NodeSettings(
        ReplicaSettings.DEFAULT
            .withMemoryBudgetBytes(streamMemoryBytes)
            .withRecordPacking(compression)
            .withFeedRetentionMs(streams.feedRetentionMs)
            .withRetentionPolicies(RetentionPolicy.parsePolicies(streams.retentionPolicies))
            .withShardSettings(streams.createShardSettings()),
        defaults.withLogLimits(
            checkpointBytes,
            retainedLogBytes,
            Math.max(retainedLogBytes, outageLogBytes),
            Longs.min(
                checkpointBytes,
                defaults.logCacheBytes(),
                streamMemoryBytes / STREAM_MEMORY_BYTES_PER_LOG_CACHE_BYTE)),
        cluster.createSettings(seeds),
        Math.min(checkpointBytes, WriteAheadLog.DEFAULT_SEGMENT_BYTES),
        WriteAheadLog.DEFAULT_SLOW_SYNC_NANOS,
        getFeatureLevels());
  }
}
