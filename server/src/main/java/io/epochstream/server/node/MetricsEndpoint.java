package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.controller.placement.DiskState;
import io.epochstream.gateway.http.HttpExchange;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.security.NodeSecurity;
import io.epochstream.shard.ShardContext;
import io.epochstream.shard.ShardCounters;
import io.epochstream.shard.ShardService;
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
    appendGauge(text, "log_delay_share", node.getShardContext().getDelayShare());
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
          appendGauge(text, "unavailable_shards", unavailableCount);
          appendGauge(text, "oldest_undecided_attempt_idle_seconds", idleMs / 1e3);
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
    appendGauge(text, "disk_free_bytes", dataDirectory.toFile().getUsableSpace());
    appendGauge(text, "disk_capacity_bytes", dataDirectory.toFile().getTotalSpace());
    appendGauge(
        text,
        "heap_used_bytes",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    appendGauge(text, "connections", security.getLimits().getConnectionCount());
    appendCounter(
        text,
        "cpu_seconds",
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3);
  }

  private void appendShardMetrics(StringBuilder text) {
    ShardContext context = node.getShardContext();
    for (ShardCounters.Counter counter : ShardCounters.Counter.values()) {
      appendCounter(
          text, counter.name().toLowerCase(Locale.ROOT), context.getCounters().getCount(counter));
    }
    appendGauge(text, "stream_cache_bytes", context.getCacheBytes());
    context
        .getCounters()
        .getCommitLatency()
        .appendPrometheusText(text, "epochstream_commit_visibility_seconds");
  }

  private void appendReplicationMetrics(StringBuilder text) {
    List<GroupStatus> groups = node.getReplication().getGroupStatuses();
    appendGauge(text, "ready", node.isReady() ? 1 : 0);
    appendGauge(
        text, "clock_offset_seconds", -node.getClockMonitor().getLagMs().orElse(0) / 1000.0);
    appendGauge(text, "loop_utilization", node.getReplication().getUtilizationPercent() / 100.0);
    appendShardGauge(text, "shard_term", groups, GroupStatus::term);
    appendShardGauge(
        text, "shard_leader", groups, group -> group.role() == GroupStatus.Role.LEADER ? 1 : 0);
    appendShardGauge(
        text,
        "replica_lag_entries",
        groups,
        group -> group.followerLag().values().stream().reduce(0L, Math::max));
  }

  private void appendOutageMetrics(StringBuilder text) {
    ControlPlane control = node.getControlPlane();
    appendGauge(text, "disk_full", control.getDiskState() == DiskState.FULL ? 1 : 0);
    appendGauge(text, "storage_full_shards", control.countStorageFullShards());
    text.append("# TYPE epochstream_http_refusals_total counter\n");
    for (ErrorCode code : ErrorCode.values()) {
      text.append(
          "epochstream_http_refusals_total{code=\"%s\"} %s\n"
              .formatted(code, node.getHttpRefusalCounts().getCount(code)));
    }
  }

  private static void appendShardGauge(
      StringBuilder text,
      String name,
      List<GroupStatus> groups,
      Function<GroupStatus, Number> value) {
    text.append("# TYPE epochstream_%s gauge\n".formatted(name));
    groups.forEach(
        group ->
            text.append(
                "epochstream_%s{shard=\"%s\"} %s\n"
                    .formatted(name, group.shardId(), value.apply(group))));
  }

  private static void appendGauge(StringBuilder text, String name, Number value) {
    text.append("# TYPE epochstream_%1$s gauge\nepochstream_%1$s %2$s\n".formatted(name, value));
  }

  private static void appendCounter(StringBuilder text, String name, Number value) {
    text.append(
        "# TYPE epochstream_%1$s_total counter\nepochstream_%1$s_total %2$s\n"
            .formatted(name, value));
  }
}
