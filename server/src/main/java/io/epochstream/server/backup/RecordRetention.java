package io.epochstream.server.backup;

import com.google.common.collect.Range;
import io.epochstream.core.tier.ObjectId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which record objects neither a shard nor a retained state can name. Each state from the
 * horizon on is a retained base with later entries, and an entry adds a first reference to an
 * object only until that object's deadline. Its methods block, and throw a {@link BackupException}
 * if a manifest is unreadable.
 */
final class RecordRetention {
  private final BackupStore store;
  private final RetentionHorizon horizon;
  private final long origin;
  private final Map<BaseId, BaseReferences> references = new HashMap<>();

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
    references.keySet().removeIf(base -> base.endHash() <= object.firstHash());
    String name = RecordObjects.formatName(object);
    return precedesStartingBases(object)
        && horizon.listRetainedBases(getHashRange(object)).stream()
            .noneMatch(base -> readReferences(base).namesObject(name));
  }

  /**
   * Returns whether all first references to {@code object} precede the bases from which the
   * retained states start. A rebuild can turn the shard time back, but gives the shard a higher id.
   */
  boolean precedesStartingBases(ObjectId object) {
    List<BaseId> bases = horizon.listStartingBases(getHashRange(object));
    return !bases.isEmpty()
        && (object.origin() != origin
            || bases.stream()
                .allMatch(
                    base ->
                        base.shardId() >= object.shardId()
                            && readReferences(base).shardTimeMs() > object.deadlineMs()));
  }

  private BaseReferences readReferences(BaseId base) {
    return references.computeIfAbsent(base, unused -> store.readManifest(base).references());
  }
}
