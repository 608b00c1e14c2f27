package io.epochstream.controller.rebuild;

import java.util.List;

/**
 * An operator's parameters of a rebuild.
 *
 * @param lostNodeIds the members that will not answer
 * @param acceptsDataLoss false to change nothing, and only report
 * @param allowsMinority whether half of the members or more may be lost
 * @param keepsDamagedShards whether a later state wins although it has lost stored records
 * @param acceptsUnstampedSegments whether to read record files whose owner cannot be verified
 * @param ignoresBackup whether no backup is a source, not even of a group that is being restored
 * @param discardingNodeIds the nodes that delete their stopped replicas of served ranges
 */
public record RebuildRequest(
    List<Integer> lostNodeIds,
    boolean acceptsDataLoss,
    boolean allowsMinority,
    boolean keepsDamagedShards,
    boolean acceptsUnstampedSegments,
    boolean ignoresBackup,
    List<Integer> discardingNodeIds) {}
