package io.epochstream.storage.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The counters of one segment file. They are stored with the index rows that change them.
 *
 * @param fileBytes the length of the file's valid prefix
 * @param rowBytes the uncompressed size of all rows in the file
 * @param deletedBytes the part of {@code rowBytes} that has been deleted
 * @param movedBytes the length of the prefix whose rows compaction has moved to other segments
 */
record SegmentUsage(
    int segmentId, int fileBytes, long rowBytes, long deletedBytes, int movedBytes) {
  private static final byte FORMAT_VERSION = 1;

  SegmentUsage addBytes(int addedFileBytes, long addedRowBytes, long addedDeletedBytes) {
    return new SegmentUsage(
        segmentId,
        Math.addExact(fileBytes, addedFileBytes),
        rowBytes + addedRowBytes,
        deletedBytes + addedDeletedBytes,
        movedBytes);
  }

  SegmentUsage withMovedBytes(int bytes) {
    return new SegmentUsage(segmentId, fileBytes, rowBytes, deletedBytes, bytes);
  }

  double getDeletedShare() {
    return (double) deletedBytes / rowBytes;
  }

  /** Returns the file size of the live rows that compaction has yet to copy. */
  long estimateUnmovedBytes() {
    return (long) Math.ceil((fileBytes - movedBytes) * (1 - getDeletedShare()));
  }

  Mutation toMutation() {
    ByteBuffer value = ByteBuffer.allocate(1 + 2 * Integer.BYTES + 2 * Long.BYTES);
    value
        .put(FORMAT_VERSION)
        .putInt(fileBytes)
        .putLong(rowBytes)
        .putLong(deletedBytes)
        .putInt(movedBytes);
    return IndexSpace.SEGMENTS.createPut(Ints.toByteArray(segmentId), value.array());
  }

  static Mutation createDeletion(int segmentId) {
    return IndexSpace.SEGMENTS.createDelete(Ints.toByteArray(segmentId));
  }

  /** Reads the counters of all segments, by id. */
  static NavigableMap<Integer, SegmentUsage> readAll(KeyValueReader index) {
    NavigableMap<Integer, SegmentUsage> segments = new TreeMap<>();
    IndexSpace.SEGMENTS.scan(
        index,
        Ints.toByteArray(0),
        Ints.toByteArray(-1),
        (key, value) -> {
          ByteBuffer input = ByteBuffer.wrap(value);
          byte version = input.get();
          // Not corruption: the node must not discard data that a newer release wrote.
          checkState(
              version == FORMAT_VERSION,
              "a segment has format version %s, but this release reads only version %s",
              version,
              FORMAT_VERSION);
          int id = Ints.fromByteArray(key);
          segments.put(
              id,
              new SegmentUsage(
                  id, input.getInt(), input.getLong(), input.getLong(), input.getInt()));
          return true;
        });
    return segments;
  }
}
