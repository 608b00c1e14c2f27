package io.epochstream.resolver;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.OutcomeSource;

/**
 * Delivers the outcomes that workers lost, and closes the streams of ended workflows. It runs on
 * its client's event loop, and keeps no state outside the cluster.
 */
public final class Resolver implements AutoCloseable {
  private final AsyncClient client;
  private volatile boolean closed;

  private Resolver(AsyncClient client) {
    this.client = client;
  }

  /** Starts a resolver, which runs until it or {@code client} is closed. */
  public static Resolver start(EpochStreamClient client, ResolverOptions options) {
    return start(client.getAsyncClient(), options);
  }

  /** Starts a resolver that divides the work with the others of the group of {@code source}. */
  public static Resolver start(
      EpochStreamClient client, ResolverOptions options, ResolverSource source) {
    return start(client.getAsyncClient(), options, source);
  }

  /**
   * Starts a resolver that uses the {@link OutcomeSource} of {@code client}. It scans all streams
   * and has its own rate limits, because it cannot tell which other resolvers reach the same
   * engine. Thread-safe.
   */
  public static Resolver start(AsyncClient client, ResolverOptions options) {
    Resolver resolver = new Resolver(client);
    OutcomeSource source = client.getOutcomeDelivery().getSource();
    ResolverScans scans =
        new ResolverScans(
            client, source, options, ResolverMembership.Share.ALL, resolver::isStopped);
    client.getLoop().execute(scans::startStandaloneScans);
    return resolver;
  }

  /**
   * Starts a resolver that divides the work and the rate limits with all others that have the same
   * {@linkplain ResolverSource#getGroup group} and the same durations in {@code options}.
   * Thread-safe.
   */
  public static Resolver start(AsyncClient client, ResolverOptions options, ResolverSource source) {
    Resolver resolver = new Resolver(client);
    client
        .getLoop()
        .execute(new GroupResolver(client, source, options, resolver::isStopped)::start);
    return resolver;
  }

  /** Stops sending requests. The resolver's lease then expires. Thread-safe. */
  @Override
  public void close() {
    closed = true;
  }

  private boolean isStopped() {
    return closed || client.isClosed();
  }
}
