package io.epochstream.bench.backend.epochstream;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.UsageAccumulator;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that was started elsewhere. It takes no faults, and its nodes report their own usage.
 */
final class RemoteDeployment implements Deployment {
  private static final int CONNECT_ATTEMPTS = 5;

  private final List<URI> urls;
  private final NodeApi api;
  private final UsageAccumulator usage = new UsageAccumulator();

  RemoteDeployment(List<URI> urls, NodeApi api) {
    this.api = api;
    this.urls = urls;
    checkState(
        IntStream.range(0, CONNECT_ATTEMPTS)
            .anyMatch(attempt -> !api.fetchJson(urls, NodeApi.STATUS_PATH).isEmpty()),
        "no epochstream node answers at %s; a secured cluster needs an admin --token for all streams, and with TLS https:// URLs and --tls-ca",
        urls);
  }

  @Override
  public List<URI> getUrls() {
    return urls;
  }

  @Override
  public synchronized @Nullable ServerUsage readUsage() {
    api.fetchUsage(urls, NodeApi.USAGE_PATH, usage);
    return usage.getTotal(urls.size());
  }

  @Override
  public List<ShardLeader> readShardLeaders() {
    return api.fetchShardLeaders(urls);
  }

  @Override
  public void close() {}
}
