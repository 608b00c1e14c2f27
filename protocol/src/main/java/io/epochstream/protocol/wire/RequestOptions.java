package io.epochstream.protocol.wire;

import io.epochstream.protocol.ShardTerm;
import org.jspecify.annotations.Nullable;

/**
 * How a node is to handle one transmission of a request.
 *
 * @param relayed whether the node is to forward the request to its shard's leader
 * @param issuedMs the time on the connection's {@code CLOCK} at which the caller issued the
 *     request, or {@link #NO_TIME}. The request is in time for a TTL that had not passed by then
 * @param deadlineMs the time on the connection's {@code CLOCK} from which the request must not take
 *     effect, or {@link #NO_TIME}
 * @param term the latest term in which the request may take effect, or null for any
 */
public record RequestOptions(
    boolean relayed, long issuedMs, long deadlineMs, @Nullable ShardTerm term) {
  public static final long NO_TIME = Long.MIN_VALUE;

  public static final RequestOptions DIRECT = new RequestOptions(false, NO_TIME, NO_TIME, null);
  public static final RequestOptions RELAYED = new RequestOptions(true, NO_TIME, NO_TIME, null);

  /** Allocates nothing for the options of most appends. */
  public static RequestOptions of(
      boolean relayed, long issuedMs, long deadlineMs, @Nullable ShardTerm term) {
    if (issuedMs == NO_TIME && deadlineMs == NO_TIME && term == null) {
      return relayed ? RELAYED : DIRECT;
    }
    return new RequestOptions(relayed, issuedMs, deadlineMs, term);
  }
}
