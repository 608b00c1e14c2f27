package io.epochstream.server.backup;

import io.epochstream.replication.group.CommitHistory;
import org.jspecify.annotations.Nullable;

/**
 * Completes a base, once all its page objects are stored.
 *
 * @param storedBytes the size of those objects
 * @param previous the shard's latest base when the upload began, if it had one
 * @param history that of the shard's log, through the base
 */
public record BaseManifest(
    int objectCount,
    long storedBytes,
    @Nullable BaseId previous,
    CommitHistory history,
    BaseReferences references) {}
