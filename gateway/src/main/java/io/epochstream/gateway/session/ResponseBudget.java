package io.epochstream.gateway.session;

import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory of the responses that travel from the shard loop to one I/O loop, and on to its
 * binary connections. A large response that does not fit is replaced by a retryable refusal. Owned
 * by the I/O loop, except where noted. See journal/response-memory.md.
 */
final class ResponseBudget {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseBudget.class);
  private static final long MAX_HANDED_OFF_BYTES = 12 << 20;

  /** A connection with this much unsent output gets no further large response. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  private final AtomicLong handedOffBytes = new AtomicLong();

  /** The last known unsent bytes of each connection, in the order in which the backlogs began. */
  private final Map<Connection, Long> backlogs = new LinkedHashMap<>();

  private long totalBacklogBytes;
  private long limitBytes = Long.MAX_VALUE;

  void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the response to pass to the I/O loop. Called on the shard loop. */
  Response startHandOff(Response response) {
    long sizeBytes = ResponseSize.estimateBytes(response);
    if (sizeBytes > ResponseSize.MAX_SMALL_BYTES) {
      if (handedOffBytes.get() >= MAX_HANDED_OFF_BYTES) {
        return ResponseSize.getReplacement(response);
      }
      handedOffBytes.addAndGet(sizeBytes);
    }
    return response;
  }

  /** Must follow for each result of {@link #startHandOff}. */
  void finishHandOff(Response response) {
    long sizeBytes = ResponseSize.estimateBytes(response);
    if (sizeBytes > ResponseSize.MAX_SMALL_BYTES) {
      handedOffBytes.addAndGet(-sizeBytes);
    }
  }

  boolean acceptsLargeResponse(Connection connection) {
    return connection.getPendingBytes() < Math.min(MAX_BACKLOG_BYTES, limitBytes / 8);
  }

  /**
   * Accounts for a frame that {@code connection} has been given. Beyond the limit, closes the
   * connections whose backlog is oldest. Their clients resend and resubscribe.
   *
   * @param previousBytes the connection's unsent bytes before that frame
   */
  void recordBacklog(Connection connection, long previousBytes) {
    totalBacklogBytes -= backlogs.getOrDefault(connection, 0L);
    if (previousBytes == 0) {
      backlogs.remove(connection);
    }
    long pendingBytes = connection.getPendingBytes();
    backlogs.put(connection, pendingBytes);
    totalBacklogBytes += pendingBytes;
    if (totalBacklogBytes > limitBytes) {
      refreshBacklogs();
    }
    while (totalBacklogBytes > limitBytes && backlogs.size() > 1) {
      Connection oldest = backlogs.keySet().iterator().next();
      LOG.warn(
          "Closing a client connection: it has left {} bytes unread, and all together over {}",
          oldest.getPendingBytes(),
          limitBytes);
      removeConnection(oldest);
      oldest.close();
    }
  }

  void removeConnection(Connection connection) {
    Long backlogBytes = backlogs.remove(connection);
    totalBacklogBytes -= backlogBytes == null ? 0 : backlogBytes;
  }

  private void refreshBacklogs() {
    backlogs.replaceAll((connection, previousBytes) -> connection.getPendingBytes());
    backlogs.values().removeIf(pendingBytes -> pendingBytes == 0);
    totalBacklogBytes = backlogs.values().stream().mapToLong(Long::longValue).sum();
  }
}
