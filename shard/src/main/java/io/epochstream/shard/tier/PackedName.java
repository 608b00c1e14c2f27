package io.epochstream.shard.tier;

import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.Extent;
import io.epochstream.shard.store.StreamId;
import java.util.List;
import java.util.Map;

/**
 * The two ways to commit what a durable object has of one name.
 *
 * @param offloads point to its records. They are valid whatever has happened to the name since
 * @param archives replace all rows of the name, and so are valid only if it has not changed. Empty
 *     if its rows stay
 * @param extents all extents of the name's streams after {@code offloads}
 */
public record PackedName(
    long hash,
    String plainName,
    List<StreamUpdate.Offload> offloads,
    List<StreamUpdate.Archive> archives,
    Map<StreamId, List<Extent>> extents) {}
