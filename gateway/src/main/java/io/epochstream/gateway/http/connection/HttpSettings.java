package io.epochstream.gateway.http.connection;

import com.google.common.primitives.Ints;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.Limits;
import java.time.Duration;

/**
 * The settings of an HTTP gateway.
 *
 * @param requestTimeout how long a connection may take to read a response and send its next request
 * @param longPollTimeout how long {@code live=long-poll} waits for a record
 * @param keepAliveInterval the longest silence on an event stream
 * @param maxOutputBytes the memory for the unsent output of all responses
 */
public record HttpSettings(
    Limits limits,
    Duration requestTimeout,
    Duration longPollTimeout,
    Duration keepAliveInterval,
    long maxOutputBytes) {
  public static final String CONNECTION_LIMIT_DETAIL = "the node has reached --max-connections";

  /**
   * An HTTP caller does its own batching and backoff, and a reader whose node cannot reach the
   * leader must move soon.
   */
  public static final ChannelOptions CHANNEL_OPTIONS =
      ChannelOptions.DEFAULT
          .withLinger(Duration.ZERO)
          // A gateway is already its clients' relay.
          .withSoftConnectionLimit(Integer.MAX_VALUE)
          .withRequestTimeout(Duration.ofSeconds(5))
          .withOverloadTimeout(Duration.ofMillis(200))
          .withSubscriptionTimeout(Duration.ofSeconds(2));

  public static HttpSettings withLimits(Limits limits) {
    return new HttpSettings(
        limits,
        Duration.ofSeconds(75),
        Duration.ofSeconds(4),
        Duration.ofSeconds(15),
        Long.MAX_VALUE);
  }

  public HttpSettings withMaxOutputBytes(long value) {
    return new HttpSettings(limits, requestTimeout, longPollTimeout, keepAliveInterval, value);
  }

  /** Returns a size that fits the most streams with the longest names, fully percent-encoded. */
  int getMaxRequestLineBytes() {
    long parameterBytes = Ints.saturatedCast(3L * limits.maxNameBytes() + 8);
    return Ints.saturatedCast(8192 + limits.maxStreamsPerEventsConnection() * parameterBytes);
  }

  /** Returns a count that fits the most streams and all other parameters. */
  int getMaxParameterCount() {
    return Ints.saturatedCast(1024L + limits.maxStreamsPerEventsConnection());
  }

  /**
   * Returns a size that fits ordinary headers and the longest event id, which may be the feed
   * cursor of 8,000 restored shards.
   */
  int getMaxHeaderBytes() {
    return Ints.saturatedCast(
        16_384 + Math.max(112 << 10, limits.maxStreamsPerEventsConnection() * 32L));
  }
}
