package io.epochstream.server.salvage;

import io.epochstream.controller.ControlContext;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.state.ReplicaSettings;

/**
 * What a {@link Salvage} uses of its node.
 *
 * @param writeExecutor serial; writes to the temporary stores
 * @param readExecutor reads and copies files
 */
public record SalvageEnvironment(
    ControlContext context,
    SalvageFiles files,
    SealedSnapshots snapshots,
    BlockingExecutor writeExecutor,
    BlockingExecutor readExecutor,
    ReplicaSettings replicaSettings) {}
