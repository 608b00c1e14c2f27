package io.epochstream.bench.backend;

import com.google.common.collect.Multimaps;
import io.epochstream.bench.workload.TimedEvent;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The running servers of a {@link Target}. Thread-safe. */
public interface Deployment extends AutoCloseable {
  List<URI> getUrls();

  /** Returns {@link #getUrls}, grouped by the machines that fail as a whole. */
  default List<List<URI>> getUrlsByMachine() {
    return List.copyOf(Multimaps.asMap(Multimaps.index(getUrls(), URI::getHost)).values());
  }

  /** Returns the totals of all servers, or null if they are unknown. */
  @Nullable ServerUsage readUsage();

  /** Returns the leaders that the reachable servers know. A shard may occur several times. */
  default List<ShardLeader> readShardLeaders() {
    return List.of();
  }

  /** Returns whether each shard has a majority of recovered voters, or null if that is unknown. */
  default @Nullable Boolean checkMajorities() {
    return null;
  }

  default boolean supportsEvent(TimedEvent.Kind kind) {
    return false;
  }

  /**
   * Injects a supported server event, and blocks until it is undone. Overlapping events run on
   * separate threads.
   *
   * @return the affected machines
   */
  default List<String> runEvent(TimedEvent event, OutageListener listener)
      throws IOException, InterruptedException {
    throw new UnsupportedOperationException("event " + event.kind().getTomlName());
  }

  /** Returns the unexpected failures of servers so far, such as a crash. */
  default List<String> getFailures() {
    return List.of();
  }

  /** Stops the servers that this deployment started. */
  @Override
  void close();

  /** Learns when a power loss, pause or partition starts and ends. */
  @FunctionalInterface
  interface OutageListener {
    void onOutageChanged(Set<URI> servers, boolean started);
  }

  /** The node that won {@code term} of a shard. */
  record ShardLeader(int shardId, long term, int nodeId) {}

  /**
   * The resources that servers use.
   *
   * @param cpuSeconds user and kernel time, cumulative across restarts
   * @param machineCpuSeconds the time of all processes and interrupts on the servers' hosts
   */
  record ServerUsage(
      double cpuSeconds, double machineCpuSeconds, long memoryBytes, long diskBytes) {}
}
