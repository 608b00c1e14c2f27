package io.epochstream.storage.wal;

/**
 * States that a group's state machine is durable through the entry with {@code index} and {@code
 * term}. The log stores {@code metadata} uninterpreted.
 */
public record SnapshotMarker(long index, long term, byte[] metadata) {
  public static final SnapshotMarker INITIAL = new SnapshotMarker(0, 0, new byte[0]);
}
