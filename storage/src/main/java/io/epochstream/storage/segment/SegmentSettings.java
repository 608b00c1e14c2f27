package io.epochstream.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The tunable properties of a {@link SegmentedStore}. They may change between starts.
 *
 * @param segmentBytes the file size after which the next write starts a new segment
 * @param blockBytes the uncompressed size at which a block ends. A read decodes whole blocks
 */
public record SegmentSettings(int segmentBytes, int blockBytes, boolean compression) {
  public static final SegmentSettings DEFAULT = new SegmentSettings(64 << 20, 12 << 10, true);

  public SegmentSettings {
    checkArgument(
        blockBytes > 0 && blockBytes <= segmentBytes,
        "blockBytes %s must be between 1 and segmentBytes %s",
        blockBytes,
        segmentBytes);
  }

  public SegmentSettings withCompression(boolean enabled) {
    return new SegmentSettings(segmentBytes, blockBytes, enabled);
  }
}
