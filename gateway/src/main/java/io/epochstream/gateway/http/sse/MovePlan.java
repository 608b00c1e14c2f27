package io.epochstream.gateway.http.sse;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Which readers a node moves to other nodes during one {@link #DURATION}. Thread-safe. */
public interface MovePlan {
  Duration DURATION = Duration.ofSeconds(2);

  /**
   * Returns the URL of the node that takes a reader of the stream with {@code streamHash}, and
   * counts that move. Returns null if the reader stays.
   */
  @Nullable String claimTarget(long streamHash);

  /** Returns false if {@link #claimTarget} can only return null. */
  boolean hasTargets();

  /** Returns whether old connections must reconnect, which frees the sockets of half-open ones. */
  boolean renewsOldConnections();

  /** Returns whether the readers are late here, so that they move faster. */
  default boolean isUrgent() {
    return false;
  }
}
