package io.epochstream.bench.backend.valkey;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.Feature;
import io.epochstream.bench.backend.PeerDeployment;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.Workload;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Valkey with fenced attempts: client-side shards of one primary and two replicas. A write is
 * acknowledged once the primary and one replica have synced it. {@code attempts.lua} describes the
 * data model, and journal/peer-targets.md the choice of each setting.
 */
public final class ValkeyTarget implements Target {
  private static final String PROGRAM = "valkey-server";
  private static final int REPLICATION_FACTOR = 3;
  private static final int SHARDS_PER_MACHINE = 2;
  private static final String SYNC_TIMEOUT_MS = "200";
  private static final int MAX_SYNC_RETRIES = 600;
  private static final String CONFIGURATION =
      """
      bind 127.0.0.1
      appendonly yes
      appendfsync always
      auto-aof-rewrite-percentage 0
      save ""
      repl-diskless-sync-delay 0
      client-output-buffer-limit replica 0 0 0
      latency-tracking no
      maxclients 18000
      """;

  /** The workers of one generator thread share one pipeline per shard. */
  private final Map<NettyEventLoop, ValkeyChannel> channels = new ConcurrentHashMap<>();

  @Override
  public String getName() {
    return "valkey";
  }

  @Override
  public Set<Feature> getFeatures() {
    return EnumSet.of(
        Feature.ATTEMPT_FAILURES,
        Feature.ZOMBIES,
        Feature.DUPLICATE_APPENDS,
        Feature.REPLAYS,
        Feature.READS_FROM_START,
        Feature.RECONNECTS,
        Feature.HALF_OPEN_READERS);
  }

  @Override
  public Optional<String> findInstallationError() {
    return findProgram().isPresent()
        ? Optional.empty()
        : Optional.of(
            PROGRAM
                + " is not installed; add it to PATH, or run bench/peers/install valkey in a checkout");
  }

  private static Optional<Path> findProgram() {
    return Stream.concat(
            Stream.of(PeerDeployment.getInstallDirectory("valkey").resolve("bin")),
            Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getenv().getOrDefault("PATH", ""))
                .map(Path::of))
        .map(directory -> directory.resolve(PROGRAM).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  @Override
  public Deployment startServers(
      Workload workload, Topology topology, CpuAllocation cpus, Path dataDirectory)
      throws IOException {
    String program = findProgram().orElseThrow().toString();
    int shardCount = SHARDS_PER_MACHINE * topology.machineCount();
    List<URI> urls = PeerDeployment.allocateUrls("valkey", shardCount * REPLICATION_FACTOR);
    List<URI> primaries = urls.subList(0, shardCount);
    return PeerDeployment.start(
        cpus,
        primaries,
        deployment -> {
          for (int replica = 0; replica < REPLICATION_FACTOR; replica++) {
            for (int shard = 0; shard < shardCount; shard++) {
              URI url = urls.get(replica * shardCount + shard);
              Path directory =
                  Files.createDirectories(dataDirectory.resolve("shard-" + shard + "-" + replica));
              String role =
                  replica == 0 ? "" : "replicaof 127.0.0.1 " + primaries.get(shard).getPort();
              Files.write(
                  directory.resolve("valkey.conf"),
                  List.of(CONFIGURATION, "port " + url.getPort(), role));
              deployment.startServer(
                  (shard + replica) % topology.machineCount(),
                  url,
                  directory,
                  List.of(program, "valkey.conf"));
            }
            deployment.awaitListeners();
          }
          loadFunctions(primaries);
        });
  }

  /**
   * Loads the script until all replicas confirm it. A replica that receives the script in its
   * initial copy reports no synced offset before the next write.
   */
  private static void loadFunctions(List<URI> primaries) throws IOException {
    String script =
        Resources.toString(Resources.getResource(ValkeyTarget.class, "attempts.lua"), UTF_8);
    try (NettyEventLoop loop = new NettyEventLoop("valkey-setup")) {
      for (URI primary : primaries) {
        for (int retry = 0; loadScript(loop, primary, script) < REPLICATION_FACTOR - 1; retry++) {
          checkState(retry < MAX_SYNC_RETRIES, "the replicas of %s do not sync", primary);
        }
      }
    }
  }

  /** Returns the number of replicas that have synced {@code script}. */
  private static long loadScript(NettyEventLoop loop, URI primary, String script) {
    CompletableFuture<Long> replicaCount = new CompletableFuture<>();
    Consumer<String> failureHandler =
        detail -> replicaCount.completeExceptionally(new IOException(detail));
    Consumer<RedisMessage> replyHandler =
        reply -> {
          if (reply instanceof ErrorRedisMessage error) {
            failureHandler.accept(error.content());
          } else if (reply instanceof ArrayRedisMessage) {
            replicaCount.complete(Replies.getInteger(reply, 1));
          }
        };
    loop.execute(
        () -> {
          ValkeyConnection connection =
              new ValkeyConnection(loop, primary, replyHandler, failureHandler);
          connection.addCommand("FUNCTION", "LOAD", "REPLACE", script);
          String replicas = Integer.toString(REPLICATION_FACTOR - 1);
          connection.addCommand("WAIT", replicas, SYNC_TIMEOUT_MS);
          connection.addCommand("WAITAOF", "1", replicas, SYNC_TIMEOUT_MS);
          connection.flushCommands();
          replicaCount.thenRun(connection::close);
        });
    return replicaCount.join();
  }

  @Override
  public ClusterChannel openChannel(NettyEventLoop loop, List<URI> urls, Workload workload) {
    return channels.computeIfAbsent(
        loop, unused -> new ValkeyChannel(loop, urls, computeMergeWindowNanos(workload)));
  }

  /** Returns the longest wait of epochstream's client, up to half the acknowledgement limit. */
  private static long computeMergeWindowNanos(Workload workload) {
    long maxNanos = ChannelOptions.DEFAULT.linger().toNanos();
    long limitNanos = Timeline.millisToNanos(workload.limits().appendAckP99Ms());
    return limitNanos == 0 ? maxNanos : Math.min(maxNanos, limitNanos / 2);
  }

  @Override
  public ReaderTransport createReaderTransport(
      NettyEventLoop loop, List<URI> urls, Workload workload) {
    return (server, subscription, listener) ->
        new ValkeyReader(loop, selectShard(urls, subscription.stream()), subscription, listener);
  }

  static <T> T selectShard(List<T> shards, String stream) {
    return shards.get(Math.floorMod(HashCommon.mix(stream.hashCode()), shards.size()));
  }
}
