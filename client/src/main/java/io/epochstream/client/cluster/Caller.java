package io.epochstream.client.cluster;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.runtime.InputClock;

/**
 * What a channel knows about the origin of a request. Times are on the channel's monotonic clock.
 *
 * @param issuedNanos the earliest time at which the request may have been issued, or {@link #UNSET}
 *     for the call of {@code send}. A {@code Describe} without it shows the stream as of its
 *     execution
 */
@InternalApi
public record Caller(long issuedNanos, BindingGuard guard) {
  public static final long UNSET = Long.MIN_VALUE;

  public static final Caller DEFAULT = new Caller(UNSET, BindingGuard.NONE);

  public static Caller issuedAt(long issuedNanos) {
    return new Caller(issuedNanos, BindingGuard.NONE);
  }

  public Caller withGuard(BindingGuard value) {
    return new Caller(issuedNanos, value);
  }

  public Caller withIssuedNanos(long value) {
    return new Caller(value, guard);
  }

  /** Sets a missing issue time to the earliest arrival of the input that caused {@code request}. */
  public Caller resolveIssueTime(Request request, InputClock inputClock) {
    return issuedNanos != UNSET || request instanceof Query.Describe
        ? this
        : withIssuedNanos(inputClock.getEarliestArrivalNanos());
  }
}
