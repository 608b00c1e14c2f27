package io.epochstream.storage.wal;

/** Tells the recovery of a log which entries are redundant, so that damage to them is harmless. */
@FunctionalInterface
public interface StoredStates {
  /** Makes any damage corruption. */
  StoredStates NONE = (groupId, marker) -> false;

  /** Returns whether {@code groupId} needs none of its entries through {@code marker}. */
  boolean hasState(int groupId, SnapshotMarker marker);
}
