package io.epochstream.server.backup;

import com.google.common.collect.Range;
import io.epochstream.core.tier.ObjectId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which record objects neither a shard nor a retained state can name. Each state from the
 * horizon on is a retained base with later entries, and an entry adds a first reference to an
 * object only until that object's deadline. An object stays if a manifest that decides about it is
 * unreadable, for example because it has just expired. Every method blocks.
 */
final class RecordRetention {
  private final BackupStore store;
  private final RetentionHorizon horizon;
  private final long origin;
  private final Map<BaseId, Optional<BaseReferences>> references = new HashMap<>();

  RecordRetention(BackupStore store, RetentionHorizon horizon) {
    this.store = store;
    this.horizon = horizon;
    origin = RecordObjects.computeOrigin(store.getClusterId());
  }

  static Range<Long> getHashRange(ObjectId object) {
    return Range.closedOpen(object.firstHash(), object.lastHash() + 1);
  }

  /** Calls in the order of the objects' names keep only the manifests of one range in memory. */
  boolean isExpired(ObjectId object) {
    evictOtherRanges(object);
    String name = RecordObjects.formatName(object);
    return precedesStartingBases(object)
        && horizon.listRetainedBases(getHashRange(object)).stream()
            .noneMatch(
                base -> readReferences(base).map(found -> found.namesObject(name)).orElse(true));
  }

  /** Returns whether {@code object}, which a retained log entry names, certainly must exist. */
  boolean isProtectedByLog(ObjectId object) {
    evictOtherRanges(object);
    return !precedesStartingBases(object)
        && horizon.listStartingBases(getHashRange(object)).stream()
            .allMatch(base -> readReferences(base).isPresent());
  }

  /**
   * Returns whether all first references to {@code object} precede the bases from which the
   * retained states start. A rebuild can turn the shard time back, but gives the shard a higher id.
   */
  private boolean precedesStartingBases(ObjectId object) {
    List<BaseId> bases = horizon.listStartingBases(getHashRange(object));
    return !bases.isEmpty()
        && (object.origin() != origin
            || bases.stream()
                .allMatch(
                    base ->
                        base.shardId() >= object.shardId()
                            && readReferences(base)
                                .filter(found -> found.shardTimeMs() > object.deadlineMs())
                                .isPresent()));
  }

  private void evictOtherRanges(ObjectId object) {
    references
        .keySet()
        .removeIf(
            base -> base.endHash() <= object.firstHash() || base.startHash() > object.lastHash());
  }

  private Optional<BaseReferences> readReferences(BaseId base) {
    return references.computeIfAbsent(base, store::findReferences);
  }
}
