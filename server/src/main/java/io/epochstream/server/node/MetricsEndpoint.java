package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.controller.placement.DiskState;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.LatencyBuckets;
import io.epochstream.server.security.NodeSecurity;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.state.ShardService;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics} in the Prometheus text format. No label holds user text. */
final class MetricsEndpoint {
  private static final long MIN_REPORTED_IDLE_MS = 10_000;
  private static final int ATTEMPT_PAGE_SIZE = 1000;
  private static final int MAX_PAGES_PER_SHARD = 16;

  private final Node node;
  private final EventLoop shardLoop;
  private final Path dataDirectory;
  private final NodeSecurity security;

  MetricsEndpoint(Node node, EventLoop shardLoop, Path dataDirectory, NodeSecurity security) {
    this.node = node;
    this.shardLoop = shardLoop;
    this.dataDirectory = dataDirectory;
    this.security = security;
  }

  void sendMetrics(HttpExchange exchange) {
    StringBuilder text = new StringBuilder();
    CompletableFuture.runAsync(() -> appendProcessMetrics(text))
        .thenRun(() -> shardLoop.execute(() -> finishResponse(exchange, text)));
  }

  private void finishResponse(HttpExchange exchange, StringBuilder text) {
    appendShardMetrics(text);
    appendReplicationMetrics(text);
    appendOutageMetrics(text);
    Duration backupLag = node.findBackupLag();
    if (backupLag != null) {
      appendGauge(
          text,
          "backup_lag_seconds",
          "Age of the oldest commit that a restore from the object store would lack, in the shards that this node uploads.",
          backupLag.toMillis() / 1e3);
    }
    appendGauge(
        text,
        "log_delay_share",
        "Share, from 0 to 1, of the log's batching delays that the node currently applies.",
        node.getShardContext().getDelayShare());
    RoutingTable table = node.getDirectory().getRoutingTable();
    CompletableFuture<Long> maxIdleMs = CompletableFuture.completedFuture(0L);
    for (ShardRoute shard : table == null ? List.<ShardRoute>of() : table.listRoutes()) {
      CompletableFuture<Long> shardIdleMs = new CompletableFuture<>();
      scanAttempts(
          shard,
          new ScanCursor(shard.startHash(), ""),
          MAX_PAGES_PER_SHARD,
          0,
          shardIdleMs::complete);
      maxIdleMs = maxIdleMs.thenCombine(shardIdleMs, Math::max);
    }
    maxIdleMs.thenAcceptBothAsync(
        node.getControlPlane().countUnavailableGroups(),
        (idleMs, unavailableCount) -> {
          appendGauge(
              text,
              "unavailable_shards",
              "Shards, including the controller's, of which this node reaches no leader.",
              unavailableCount);
          appendGauge(
              text,
              "oldest_undecided_attempt_idle_seconds",
              "Longest time since the last write of an undecided attempt, in the shards that this node leads; 0 below 10 s.",
              idleMs / 1e3);
          exchange.sendBytes(
              200, "text/plain; version=0.0.4; charset=utf-8", text.toString().getBytes(UTF_8));
        },
        exchange.getLoop());
  }

  /** Finds the longest idle time in {@code shard}, which is 0 unless this node leads it. */
  private void scanAttempts(
      ShardRoute shard,
      @Nullable ScanCursor cursor,
      int remainingPages,
      long maxIdleMs,
      LongConsumer callback) {
    ShardService replica = node.getDirectory().findReplica(shard.startHash());
    if (replica == null
        || cursor == null
        || cursor.hash() >= shard.endHash()
        || remainingPages == 0) {
      callback.accept(maxIdleMs);
      return;
    }
    replica.submit(
        new Query.ListAttempts(
            cursor, true, true, Math.max(MIN_REPORTED_IDLE_MS, maxIdleMs), ATTEMPT_PAGE_SIZE),
        response -> {
          if (response instanceof Response.AttemptPage page) {
            long idleMs =
                page.attempts().stream()
                    .mapToLong(AttemptInfo::idleMs)
                    .reduce(maxIdleMs, Math::max);
            shardLoop.execute(
                () -> scanAttempts(shard, page.next(), remainingPages - 1, idleMs, callback));
          } else {
            callback.accept(maxIdleMs);
          }
        });
  }

  /** Queries the file system, which blocks. */
  private void appendProcessMetrics(StringBuilder text) {
    appendGauge(
        text,
        "disk_free_bytes",
        "Usable space in the file system of the data directory.",
        dataDirectory.toFile().getUsableSpace());
    appendGauge(
        text,
        "disk_capacity_bytes",
        "Size of the file system of the data directory.",
        dataDirectory.toFile().getTotalSpace());
    appendGauge(
        text,
        "heap_used_bytes",
        "Java heap in use, including uncollected garbage.",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    appendGauge(
        text,
        "connections",
        "Open HTTP and client connections.",
        security.getLimits().getConnectionCount());
    appendCounter(
        text,
        "cpu_seconds",
        "CPU time of the node's process.",
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3);
  }

  private void appendShardMetrics(StringBuilder text) {
    ShardContext context = node.getShardContext();
    for (ShardCounters.Counter counter : ShardCounters.Counter.values()) {
      appendCounter(
          text,
          counter.name().toLowerCase(Locale.ROOT),
          counter.getDescription(),
          context.getCounters().getCount(counter));
    }
    appendGauge(
        text,
        "stream_cache_bytes",
        "Estimated heap size of the cached streams.",
        context.getCacheBytes());
    for (ShardCounters.Latency latency : ShardCounters.Latency.values()) {
      appendHistogram(
          text,
          latency.name().toLowerCase(Locale.ROOT),
          latency.getDescription(),
          context.getCounters().getHistogram(latency));
    }
    appendHistogram(
        text,
        "log_sync",
        "Time for a group commit's writes and fsyncs, including the waits for both threads.",
        node.getLogSyncLatency());
  }

  private void appendReplicationMetrics(StringBuilder text) {
    List<GroupStatus> groups = node.getReplication().getGroupStatuses();
    appendGauge(text, "ready", "1 if the node is ready, otherwise 0.", node.isReady() ? 1 : 0);
    appendGauge(
        text,
        "clock_offset_seconds",
        "The node's wall clock minus the median of its own and its peers'.",
        -node.getClockMonitor().getLagMs().orElse(0) / 1000.0);
    appendGauge(
        text,
        "loop_utilization",
        "Share of the last 3 s for which the busiest event loop had work.",
        node.getReplication().getUtilizationPercent() / 100.0);
    appendGauge(
        text,
        "congestion_share",
        "From 0 to 1, how persistently the round trips to all busy peers wait in queues.",
        node.getReplication().getCongestionShare());
    appendGauge(
        text,
        "slow",
        "1 while the node's peers wait much longer for it than for others, otherwise 0.",
        node.getReplication().isSlow() ? 1 : 0);
    appendShardGauge(
        text, "shard_term", "Raft term of the local replica.", groups, GroupStatus::term);
    appendShardGauge(
        text,
        "shard_leader",
        "1 if this node leads the shard, otherwise 0.",
        groups,
        group -> group.role() == GroupStatus.Role.LEADER ? 1 : 0);
    appendShardGauge(
        text,
        "replica_lag_entries",
        "On a leader, the entries that its slowest follower has not acknowledged.",
        groups,
        group -> group.followerLag().values().stream().reduce(0L, Math::max));
  }

  private void appendOutageMetrics(StringBuilder text) {
    ControlPlane control = node.getControlPlane();
    appendGauge(
        text,
        "damaged_rows",
        "Rows of records that are damaged on this node's disk, and not repaired yet.",
        control.getDamagedRowCount());
    appendCounter(
        text,
        "repaired_rows",
        "Damaged rows that this node has replaced with another replica's records.",
        control.getRepairedRowCount());
    appendCounter(
        text,
        "scrubbed_bytes",
        "Bytes of record files whose checksums this node has verified in the background.",
        control.getScrubbedBytes());
    appendGauge(
        text,
        "disk_full",
        "1 while the node's disk is full, otherwise 0.",
        control.getDiskState() == DiskState.FULL ? 1 : 0);
    appendGauge(
        text,
        "storage_full_shards",
        "Shards that this node leads and that refuse records with STORAGE_FULL.",
        control.countStorageFullShards());
    appendHeader(
        text,
        "http_refusals_total",
        "counter",
        "Refusals that this node sent over HTTP, by error code, including those in batches and failure events.");
    for (ErrorCode code : ErrorCode.values()) {
      text.append(
          "epochstream_http_refusals_total{code=\"%s\"} %s\n"
              .formatted(code, node.getHttpRefusalCounts().getCount(code)));
    }
  }

  private static void appendShardGauge(
      StringBuilder text,
      String name,
      String help,
      List<GroupStatus> groups,
      Function<GroupStatus, Number> value) {
    appendHeader(text, name, "gauge", help);
    groups.forEach(
        group ->
            text.append(
                "epochstream_%s{shard=\"%s\"} %s\n"
                    .formatted(name, group.shardId(), value.apply(group))));
  }

  private static void appendGauge(StringBuilder text, String name, String help, Number value) {
    appendHeader(text, name, "gauge", help);
    text.append("epochstream_%s %s\n".formatted(name, value));
  }

  private static void appendCounter(StringBuilder text, String name, String help, Number value) {
    appendHeader(text, name + "_total", "counter", help);
    text.append("epochstream_%s_total %s\n".formatted(name, value));
  }

  private static void appendHistogram(
      StringBuilder text, String name, String help, LatencyBuckets histogram) {
    appendHeader(text, name + "_seconds", "histogram", help);
    histogram.appendPrometheusSamples(text, "epochstream_" + name + "_seconds");
  }

  /** {@code help} must contain no backslash or line break. */
  private static void appendHeader(StringBuilder text, String name, String type, String help) {
    text.append("# HELP epochstream_%s %s\n".formatted(name, help));
    text.append("# TYPE epochstream_%s %s\n".formatted(name, type));
  }
}
