package io.epochstream.bench.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A running cluster whose server events the operator injects, at the workload's times. This class
 * only reports the outages, so that the affected readers give failover samples.
 */
final class ExternalEvents implements Deployment {
  private static final String ALL_HOSTS = "all";

  private final Deployment delegate;
  private final List<TimedEvent> events;
  private final List<String> hosts;
  private final Set<Integer> startedIndexes = new HashSet<>();

  /** Takes one of {@code hosts} for each server event, in the order of their start times. */
  ExternalEvents(Deployment delegate, Workload workload, List<String> hosts) {
    this.delegate = delegate;
    this.hosts = hosts;
    events =
        workload.getMeasuredEvents().stream()
            .filter(event -> event.kind().isServerEvent())
            .toList();
    checkArgument(
        hosts.size() == events.size(),
        "--event-hosts has %s values for %s server events",
        hosts.size(),
        events.size());
    for (String host : hosts) {
      checkArgument(
          !findServers(host).isEmpty(),
          "--event-hosts names \"%s\", which is neither \"%s\" nor a host in --url",
          host,
          ALL_HOSTS);
    }
  }

  @Override
  public boolean supportsEvent(TimedEvent.Kind kind) {
    return true;
  }

  @Override
  public List<String> runEvent(TimedEvent event, OutageListener listener)
      throws InterruptedException {
    String host = takeHost(event);
    if (event.kind().isOutage()) {
      listener.onOutageChanged(findServers(host), true);
      TimeUnit.NANOSECONDS.sleep(Timeline.secondsToNanos(event.forSeconds()));
      listener.onOutageChanged(findServers(host), false);
    }
    return List.of(host + " (injected externally)");
  }

  /** Equal events, such as two simultaneous pauses of random machines, have a host each. */
  private synchronized String takeHost(TimedEvent event) {
    int index = 0;
    while (!events.get(index).equals(event) || !startedIndexes.add(index)) {
      index++;
    }
    return hosts.get(index);
  }

  private Set<URI> findServers(String host) {
    return getUrls().stream()
        .filter(url -> host.equals(ALL_HOSTS) || host.equals(url.getHost()))
        .collect(ImmutableSet.toImmutableSet());
  }

  @Override
  public List<URI> getUrls() {
    return delegate.getUrls();
  }

  @Override
  public @Nullable ServerUsage readUsage() {
    return delegate.readUsage();
  }

  @Override
  public List<ShardLeader> readShardLeaders() {
    return delegate.readShardLeaders();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
