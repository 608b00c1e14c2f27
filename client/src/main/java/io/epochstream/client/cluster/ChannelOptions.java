package io.epochstream.client.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The settings of a {@link RoutingChannel}.
 *
 * @param linger the longest time that a command waits to share a packet, in whole milliseconds.
 *     Each node advises the actual delay from its load, and an idle one advises none
 * @param requestTimeout how long a request is resent before it fails with {@code UNAVAILABLE}
 * @param overloadTimeout how long a request is resent after {@code OVERLOADED}
 * @param subscriptionTimeout how long a subscription may be without a responsive leader
 * @param token supplies the credential for each handshake, or ""
 * @param softConnectionLimit the number of connections from which a new one replaces an unused one.
 *     If none is unused, attempts go through a relay
 */
public record ChannelOptions(
    Duration linger,
    Duration requestTimeout,
    Duration overloadTimeout,
    Duration subscriptionTimeout,
    Supplier<String> token,
    int softConnectionLimit) {
  public static final ChannelOptions DEFAULT =
      new ChannelOptions(
          Duration.ofMillis(200),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30),
          Duration.ofSeconds(5),
          () -> "",
          16);

  public ChannelOptions {
    checkArgument(
        !linger.isNegative() && TimeUnit.MILLISECONDS.convert(linger) <= 1000,
        "linger must be between 0 and 1 s: %s",
        linger);
    checkArgument(
        requestTimeout.compareTo(Duration.ZERO) > 0,
        "requestTimeout must be positive: %s",
        requestTimeout);
    checkArgument(
        !overloadTimeout.isNegative(), "overloadTimeout must not be negative: %s", overloadTimeout);
    checkArgument(
        subscriptionTimeout.compareTo(Duration.ZERO) > 0,
        "subscriptionTimeout must be positive: %s",
        subscriptionTimeout);
    requireNonNull(token, "token");
    requestTimeout = DurationLimit.clampDuration(requestTimeout);
    overloadTimeout = DurationLimit.clampDuration(overloadTimeout);
    subscriptionTimeout = DurationLimit.clampDuration(subscriptionTimeout);
  }

  public ChannelOptions withLinger(Duration value) {
    return new ChannelOptions(
        value, requestTimeout, overloadTimeout, subscriptionTimeout, token, softConnectionLimit);
  }

  public ChannelOptions withRequestTimeout(Duration value) {
    return new ChannelOptions(
        linger, value, overloadTimeout, subscriptionTimeout, token, softConnectionLimit);
  }

  public ChannelOptions withOverloadTimeout(Duration value) {
    return new ChannelOptions(
        linger, requestTimeout, value, subscriptionTimeout, token, softConnectionLimit);
  }

  public ChannelOptions withSubscriptionTimeout(Duration value) {
    return new ChannelOptions(
        linger, requestTimeout, overloadTimeout, value, token, softConnectionLimit);
  }

  public ChannelOptions withToken(String value) {
    requireNonNull(value, "token");
    return withTokenSupplier(() -> value);
  }

  public ChannelOptions withTokenSupplier(Supplier<String> value) {
    return new ChannelOptions(
        linger, requestTimeout, overloadTimeout, subscriptionTimeout, value, softConnectionLimit);
  }

  public ChannelOptions withSoftConnectionLimit(int value) {
    return new ChannelOptions(
        linger, requestTimeout, overloadTimeout, subscriptionTimeout, token, value);
  }

  /** Omits the token, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "ChannelOptions[linger=%s, requestTimeout=%s, overloadTimeout=%s, subscriptionTimeout=%s]"
        .formatted(linger, requestTimeout, overloadTimeout, subscriptionTimeout);
  }
}
