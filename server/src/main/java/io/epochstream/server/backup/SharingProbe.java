package io.epochstream.server.backup;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.epochstream.controller.metadata.NodeRecord;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that all members use one object store. Each node that may offload writes an empty object,
 * and looks for those of the others. A directory that only one node has would otherwise hold the
 * only copy of the offloaded records. Owned by the shard loop.
 */
final class SharingProbe {
  private static final Logger LOG = LoggerFactory.getLogger(SharingProbe.class);
  private static final int ATTEMPTS_PER_WARNING = 120;
  private static final int LISTINGS_PER_TICK = 16;

  private final UploadContext context;
  private final int nodeId;
  private volatile ImmutableSet<Integer> memberIds = ImmutableSet.of();
  private Set<Integer> foundIds = Set.of();
  private int attemptCount;
  private long lastProbeNanos;
  private boolean probing;

  SharingProbe(UploadContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
  }

  boolean isShared() {
    return foundIds.contains(nodeId) && foundIds.containsAll(memberIds);
  }

  void runTick() {
    memberIds =
        context.map().streamMembers().map(NodeRecord::id).collect(ImmutableSet.toImmutableSet());
    // While one probe is missing, every member repeats the listing.
    long intervalNanos =
        isShared()
            ? context.settings().getCheckInterval().toNanos()
            : context.getRetryNanos() * (memberIds.size() / LISTINGS_PER_TICK);
    if (probing
        || (!foundIds.isEmpty() && context.loop().nanoTime() - lastProbeNanos < intervalNanos)) {
      return;
    }
    probing = true;
    lastProbeNanos = context.loop().nanoTime();
    context.submit(
        this::exchangeProbes,
        ids -> {
          probing = false;
          foundIds = ids;
          attemptCount = isShared() ? 0 : attemptCount + 1;
          if (attemptCount % ATTEMPTS_PER_WARNING == ATTEMPTS_PER_WARNING - 1) {
            LOG.warn("Nothing is offloaded, because {}", describeMissing(ids));
          }
        },
        () -> probing = false);
  }

  private Set<Integer> exchangeProbes() {
    BackupStore store = context.store();
    Set<Integer> ids = store.listProbeIds();
    if (ids.contains(nodeId)) {
      return ids;
    }
    store.claimStore();
    store.writeProbe(nodeId);
    return store.listProbeIds();
  }

  /** Throws unless the store still has the probes of all members. Blocks, on any thread. */
  void checkShared() {
    Set<Integer> ids = context.store().listProbeIds();
    if (!ids.contains(nodeId) || !ids.containsAll(memberIds)) {
      throw new BackupException(describeMissing(ids));
    }
  }

  private String describeMissing(Set<Integer> ids) {
    return "the nodes %s have not written to the object store; start all nodes with --offload-after-ms and one shared --object-store"
        .formatted(Sets.difference(memberIds, ids));
  }
}
