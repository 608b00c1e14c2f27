package io.epochstream.server.backup;

import io.epochstream.controller.metadata.ShardDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds out whether a shard is restorable although its head has a gap: from its parent's base, or
 * because a former leader has uploaded the missing entries. That lists whole logs, so the delay
 * between probes doubles. Owned by the shard loop.
 */
final class GapProbe {
  private static final long MAX_DELAY_NANOS = 60_000_000_000L;

  /** An ancestor starts below the shard, and only its descendants start between the two. */
  private static final int PREDECESSOR_COUNT = 16;

  private final UploadContext context;
  private long gapIndex;
  private boolean bridged;
  private boolean probing;
  private long delayNanos;
  private long dueNanos;

  GapProbe(UploadContext context) {
    this.context = context;
  }

  /** Returns whether the log after the gap of {@code head} is not known to be restorable. */
  boolean hasGap(ShardHead head) {
    return head.gapIndex() != 0 && !(bridged && head.gapIndex() == gapIndex);
  }

  void probeIfDue(ShardHead head) {
    long nowNanos = context.loop().nanoTime();
    if (head.gapIndex() != gapIndex) {
      gapIndex = head.gapIndex();
      bridged = false;
      delayNanos = context.getRetryNanos();
      dueNanos = nowNanos;
    }
    // A founding or rebuilt shard has its gap at index 1, and no parent.
    if (probing || !hasGap(head) || gapIndex == 1 || nowNanos - dueNanos < 0) {
      return;
    }
    probing = true;
    dueNanos = nowNanos + delayNanos;
    delayNanos = Math.min(MAX_DELAY_NANOS, 2 * delayNanos);
    List<Integer> shardIds =
        context.map().getShards().stream()
            .filter(shard -> !shard.isController() && shard.startHash() < head.startHash())
            .sorted(Comparator.comparingLong(ShardDescriptor::startHash).reversed())
            .limit(PREDECESSOR_COUNT)
            .map(ShardDescriptor::id)
            .toList();
    context.submit(
        () -> reachesGap(head, shardIds),
        reaches -> {
          probing = false;
          bridged = reaches && head.gapIndex() == gapIndex;
        },
        () -> probing = false);
  }

  private boolean reachesGap(ShardHead head, List<Integer> predecessorIds) {
    BackupStore store = context.store();
    List<BaseId> bases = new ArrayList<>(store.listBases(head.shardId()));
    for (int shardId : predecessorIds) {
      if (bases.stream().noneMatch(base -> base.containsHash(head.startHash()))) {
        bases.addAll(store.listBases(shardId));
      }
    }
    LogChain chain =
        LogChain.findChain(
            store,
            new BaseIndex(bases),
            head.startHash(),
            Long.MAX_VALUE,
            LogChain.ObjectFilter.ALL);
    return chain != null
        && chain.shardId() == head.shardId()
        && chain.getLastPosition().index() >= head.gapIndex();
  }
}
