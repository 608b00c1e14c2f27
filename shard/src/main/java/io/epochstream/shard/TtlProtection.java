package io.epochstream.shard;

import io.epochstream.runtime.EventLoop;

/** The node-wide state that a leader checks before it applies the end of a TTL. */
public record TtlProtection(TtlGracePeriod gracePeriod, StandbyIndex standbyIndex) {
  public TtlProtection(EventLoop shardLoop) {
    this(new TtlGracePeriod(shardLoop), new StandbyIndex());
  }
}
