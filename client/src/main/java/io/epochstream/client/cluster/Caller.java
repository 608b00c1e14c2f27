package io.epochstream.client.cluster;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.runtime.InputClock;
import org.jspecify.annotations.Nullable;

/**
 * What a channel knows about the origin of a request. Times are on the channel's monotonic clock.
 *
 * @param orderKey the commands of one stream keep their call order if they have equal keys
 * @param issuedNanos the earliest time at which the request may have been issued, or {@link #UNSET}
 *     for the call of {@code send}. A {@code Describe} without it shows the stream as of its
 *     execution
 * @param deadlineNanos when the caller reports the request as failed, or {@link #UNSET}
 * @param term the latest term in which a relayed command may take effect, or null for any
 */
@InternalApi
public record Caller(
    @Nullable Object orderKey,
    long issuedNanos,
    long deadlineNanos,
    @Nullable ShardTerm term,
    BindingGuard guard) {
  public static final long UNSET = Long.MIN_VALUE;

  public static final Caller DEFAULT = issuedAt(UNSET);

  public static Caller issuedAt(long issuedNanos) {
    return new Caller(null, issuedNanos, UNSET, null, BindingGuard.NONE);
  }

  public Caller withOrderKey(Object value) {
    return new Caller(value, issuedNanos, deadlineNanos, term, guard);
  }

  public Caller withDeadlineNanos(long value) {
    return new Caller(orderKey, issuedNanos, value, term, guard);
  }

  public Caller withGuard(BindingGuard value) {
    return new Caller(orderKey, issuedNanos, deadlineNanos, term, value);
  }

  /** Sets a missing issue time to the earliest arrival of the input that caused {@code request}. */
  public Caller resolveIssueTime(Request request, InputClock inputClock) {
    return issuedNanos != UNSET || request instanceof Query.Describe
        ? this
        : new Caller(orderKey, inputClock.getEarliestArrivalNanos(), deadlineNanos, term, guard);
  }
}
