package io.epochstream.gateway.http.connection;

import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;

/**
 * Bounds the memory of the requests whose client has disconnected while the cluster has not
 * answered. No connection's budget covers them any longer. Owned by one loop.
 */
public final class AbandonedRequests {
  /** Larger requests are counted apart, so that abandoned uploads get no commit refused. */
  private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;

  private final long limitBytes;
  private final long[] usedBytesBySizeClass = new long[2];

  /** {@code limitBytes} applies to each of the two size classes. */
  public AbandonedRequests(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Counts a request of {@code sizeBytes} until the result is cancelled, exactly once. */
  public Cancellable addRequest(long sizeBytes) {
    int sizeClass = getSizeClass(sizeBytes);
    usedBytesBySizeClass[sizeClass] += sizeBytes;
    return () -> usedBytesBySizeClass[sizeClass] -= sizeBytes;
  }

  /** Refuses a new request of {@code sizeBytes} while its size class is at the limit. */
  public void checkCapacity(long sizeBytes) {
    long usedBytes = usedBytesBySizeClass[getSizeClass(sizeBytes)];
    if (usedBytes >= limitBytes) {
      throw new RefusalException(
          new Response.Refused(
              ErrorCode.OVERLOADED,
              "the node holds %d bytes of unanswered requests whose clients have disconnected, the limit is %d"
                  .formatted(usedBytes, limitBytes)));
    }
  }

  private static int getSizeClass(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_REQUEST_BYTES ? 0 : 1;
  }
}
