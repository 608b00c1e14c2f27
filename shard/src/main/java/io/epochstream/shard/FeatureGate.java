package io.epochstream.shard;

import io.epochstream.core.ShardState;

/** Logs the cluster's feature level, for one term of leadership. */
final class FeatureGate {
  private final ShardContext context;
  private final Proposer proposer;
  private final ShardState speculativeShard;

  FeatureGate(ShardContext context, Proposer proposer, ShardState speculativeShard) {
    this.context = context;
    this.proposer = proposer;
    this.speculativeShard = speculativeShard;
  }

  /** Lets an idle shard reach the cluster's level too. */
  void runTick() {
    followClusterLevel();
    proposer.logFeatureLevel();
  }

  /** Must run between two commands. A node with a stale cluster map keeps the shard's level. */
  void followClusterLevel() {
    int level = context.getClusterFeatureLevel();
    if (level > speculativeShard.getFeatureLevel()) {
      speculativeShard.raiseFeatureLevel(level);
      proposer.raiseFeatureLevel(level);
    }
  }
}
