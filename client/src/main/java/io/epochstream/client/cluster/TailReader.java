package io.epochstream.client.cluster;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.InternalApi;
import java.util.random.RandomGenerator;

/**
 * A subscriber for which the serving node holds a lease on the stream's TTL.
 *
 * @param id names the lease, which so passes from node to node with the subscription
 * @param startNanos when the tail started, on the channel's monotonic clock. It is one read, and in
 *     time for every TTL that had not passed by then
 */
@InternalApi
public record TailReader(long id, long startNanos) {
  public static TailReader create(RandomGenerator random, long startNanos) {
    return new TailReader(random.nextLong(1, Epoch.MAX_COMPONENT), startNanos);
  }
}
