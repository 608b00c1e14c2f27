package io.epochstream.gateway.http.connection;

import com.google.common.util.concurrent.AtomicLongMap;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;

/**
 * Counts the refusals that a node's gateways send: responses, results of a batch and events.
 * Thread-safe.
 */
public final class RefusalCounts {
  private final AtomicLongMap<ErrorCode> counts = AtomicLongMap.create();

  public long getCount(ErrorCode code) {
    return counts.get(code);
  }

  public void recordRefusal(ErrorCode code) {
    counts.incrementAndGet(code);
  }

  public void recordResponse(Response response) {
    if (response instanceof Response.Refused refusal) {
      recordRefusal(refusal.code());
    }
  }
}
