package io.epochstream.gateway.http;

import com.google.common.primitives.Ints;
import io.epochstream.protocol.Limits;
import java.time.Duration;

/**
 * The settings of an {@link HttpGateway}.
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

  /** Returns a size that fits ordinary headers and the longest event id. */
  int getMaxHeaderBytes() {
    return Ints.saturatedCast(16_384 + limits.maxStreamsPerEventsConnection() * 32L);
  }
}
