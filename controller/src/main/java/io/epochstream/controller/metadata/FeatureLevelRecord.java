package io.epochstream.controller.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.VersionRange;

/**
 * The cluster's feature level. It only rises, so its value is its version, under any controller.
 *
 * @param level decides which formats the nodes write
 * @param targetLevel {@code level}, or the next one once a finalization has started. No node starts
 *     unless it supports both
 */
public record FeatureLevelRecord(int level, int targetLevel) implements MetadataRecord {
  /**
   * The level of a cluster that release 0.3.0 or earlier founded. Its nodes cannot return to that
   * release, so it has nothing to finalize.
   */
  static final FeatureLevelRecord UNRECORDED = of(2);

  public FeatureLevelRecord {
    checkArgument(
        level >= 1 && (targetLevel == level || targetLevel == level + 1),
        "level %s and targetLevel %s must be positive, and equal or consecutive",
        level,
        targetLevel);
  }

  public static FeatureLevelRecord of(int level) {
    return new FeatureLevelRecord(level, level);
  }

  @Override
  public int id() {
    return 0;
  }

  @Override
  public Version version() {
    return new Version(0, (long) level + targetLevel);
  }

  /** Returns whether a node that supports {@code supportedLevels} may run in the cluster. */
  public boolean admits(VersionRange supportedLevels) {
    return supportedLevels.contains(level) && supportedLevels.contains(targetLevel);
  }

  /** Tells the operator of a node that this record does not {@link #admits admit} what to do. */
  public String describeRefusal(VersionRange supportedLevels) {
    return level < supportedLevels.lowest()
        ? "the cluster is at feature level %d, but this node supports only %s; run a release that supports level %d, and 'epochstream cluster upgrade finalize'"
            .formatted(level, supportedLevels, level)
        : "the cluster requires feature level %d, but this node supports only %s; run a release that supports it, without a lower --max-feature-level"
            .formatted(targetLevel, supportedLevels);
  }
}
