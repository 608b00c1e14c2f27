package io.epochstream.gateway.session;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.wire.WireProtocol;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one connection's requests that were refused for a resend. A command that names one of
 * them as its predecessor is deferred too. Ids rise, so a window of bits needs no cleanup. Owned by
 * one loop.
 */
final class DeferredCommands {
  private static final int WINDOW_SIZE = WireProtocol.WINDOW_REQUESTS;

  /** By id modulo {@link #WINDOW_SIZE}. Null until the first refusal. */
  private @Nullable BitSet window;

  private long highestId = WireProtocol.NO_PREDECESSOR;

  /** An id below the window counts as deferred, which costs its successor only a resend. */
  boolean containsId(long requestId) {
    return requestId <= highestId
        && requestId >= 0
        && (highestId - requestId >= WINDOW_SIZE || requireNonNull(window).get(toIndex(requestId)));
  }

  void addId(long requestId) {
    if (requestId < 0 || requestId <= highestId - WINDOW_SIZE) {
      return;
    }
    if (window == null) {
      window = new BitSet(WINDOW_SIZE);
    }
    if (requestId > highestId) {
      int fromIndex = toIndex(highestId + 1);
      int toIndex = fromIndex + (int) Math.min(WINDOW_SIZE, requestId - (highestId + 1));
      window.clear(fromIndex, toIndex);
      window.clear(0, Math.max(0, toIndex - WINDOW_SIZE));
      highestId = requestId;
    }
    window.set(toIndex(requestId));
  }

  private static int toIndex(long requestId) {
    return (int) (requestId % WINDOW_SIZE);
  }
}
