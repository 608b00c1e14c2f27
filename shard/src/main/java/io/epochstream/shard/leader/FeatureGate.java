package io.epochstream.shard.leader;

import io.epochstream.core.ShardState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Response;
import io.epochstream.shard.state.ShardContext;
import org.jspecify.annotations.Nullable;

/**
 * Logs the cluster's feature level, and refuses the commands above it, for one term of leadership.
 */
final class FeatureGate {
  private final ShardContext context;
  private final Proposer proposer;
  private final ShardState speculativeShard;

  FeatureGate(ShardContext context, Proposer proposer, ShardState speculativeShard) {
    this.context = context;
    this.proposer = proposer;
    this.speculativeShard = speculativeShard;
  }

  /** Returns the refusal of a command that some replica may be unable to apply, or null. */
  @Nullable Response checkCommand(Command command) {
    Feature feature = Feature.findRequiredBy(command);
    if (feature == null) {
      return null;
    }
    followClusterLevel();
    int level = speculativeShard.getFeatureLevel();
    return feature.isEnabledAt(level) ? null : refuseFeature(feature, level);
  }

  static Response refuseFeature(Feature feature, int level) {
    return new Response.Refused(
        ErrorCode.INVALID_REQUEST,
        "the feature %s requires feature level %d, but the cluster is at level %d; run 'epochstream cluster upgrade finalize'"
            .formatted(feature, feature.getLevel(), level));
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
