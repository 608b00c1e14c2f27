package io.epochstream.client.cluster;

import io.epochstream.protocol.ShardTerm;
import org.jspecify.annotations.Nullable;

/**
 * When a leader still accepts a transmission of a command. A channel reports an unknown result only
 * once that has ended, so the command cannot take effect after its caller's next one.
 *
 * @param endNanos the deadline, on the channel's monotonic clock
 * @param term the latest term, or null for any
 */
record Validity(long endNanos, @Nullable ShardTerm term) {
  /** {@code servingTerm} is the latest term whose leader is known to serve the command's stream. */
  boolean hasEnded(long nowNanos, @Nullable ShardTerm servingTerm) {
    return nowNanos - endNanos >= 0
        || (term != null
            && servingTerm != null
            && servingTerm.shardId() == term.shardId()
            && servingTerm.term() > term.term());
  }

  /** Returns a validity that ends no earlier than this one and {@code other}. */
  Validity mergeWith(Validity other) {
    long laterEndNanos = endNanos - other.endNanos > 0 ? endNanos : other.endNanos;
    if (term == null || other.term == null || term.shardId() != other.term.shardId()) {
      return new Validity(laterEndNanos, null);
    }
    return new Validity(laterEndNanos, term.term() > other.term.term() ? term : other.term);
  }
}
