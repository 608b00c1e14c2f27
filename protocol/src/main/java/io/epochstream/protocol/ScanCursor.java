package io.epochstream.protocol;

/**
 * Where a listing resumes. It names no shard, so it stays valid when ranges change.
 *
 * @param position opaque text that orders items with the same {@code hash}; empty before the first
 */
public record ScanCursor(long hash, String position) {
  public static final ScanCursor START = new ScanCursor(0, "");
}
