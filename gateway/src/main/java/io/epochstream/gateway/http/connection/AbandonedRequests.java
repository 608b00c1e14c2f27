package io.epochstream.gateway.http.connection;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Bounds the memory of the requests whose client has disconnected while the cluster has not
 * answered. No connection's budget covers them any longer. Owned by one loop.
 */
public final class AbandonedRequests {
  /** Larger requests are counted apart, so that abandoned uploads get no commit refused. */
  private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;

  private static final long UNKNOWN_SHARD = -1;

  private final long limitBytes;
  private final ClusterChannel channel;
  private final long[] usedBytesBySizeClass = new long[2];

  /** The end of each shard's hash range, once for each request that waits for that shard. */
  private final Multiset<Long> awaitedShards = HashMultiset.create();

  /** {@code limitBytes} applies to each of the two size classes. */
  public AbandonedRequests(long limitBytes, ClusterChannel channel) {
    this.limitBytes = limitBytes;
    this.channel = channel;
  }

  /**
   * Counts a request of {@code sizeBytes}, which waits for the shards of {@code routingHashes},
   * until the result is cancelled, exactly once.
   */
  public Cancellable addRequest(long sizeBytes, LongStream routingHashes) {
    int sizeClass = getSizeClass(sizeBytes);
    List<Long> shards = routingHashes.map(this::findShard).distinct().boxed().toList();
    usedBytesBySizeClass[sizeClass] += sizeBytes;
    awaitedShards.addAll(shards);
    return () -> {
      usedBytesBySizeClass[sizeClass] -= sizeBytes;
      shards.forEach(awaitedShards::remove);
    };
  }

  /**
   * Refuses a new request of {@code sizeBytes} while its size class is at the limit. The shards for
   * which no request waits may use half as much again, so an unavailable one blocks only its own.
   */
  public void checkCapacity(long sizeBytes, Supplier<LongStream> routingHashes) {
    long usedBytes = usedBytesBySizeClass[getSizeClass(sizeBytes)];
    if (usedBytes >= limitBytes
        && (usedBytes - limitBytes >= limitBytes / 2
            || routingHashes.get().map(this::findShard).anyMatch(awaitedShards::contains))) {
      throw new RefusalException(
          new Response.Refused(
              ErrorCode.OVERLOADED,
              "the node holds %d bytes of unanswered requests whose clients have disconnected, the limit is %d"
                  .formatted(usedBytes, limitBytes)));
    }
  }

  private long findShard(long routingHash) {
    return channel.findShardEnd(routingHash).orElse(UNKNOWN_SHARD);
  }

  private static int getSizeClass(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_REQUEST_BYTES ? 0 : 1;
  }
}
