package io.epochstream.shard.store;

import io.epochstream.core.tier.Extent;
import io.epochstream.storage.KeyValueReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and encodes the rows that say which object has a stream's offloaded records. */
public final class ExtentRows {
  private ExtentRows() {}

  /** Returns the stored extent of {@code stream} that has {@code offset}, or null. Blocks. */
  public static @Nullable Extent findExtent(KeyValueReader reader, StreamId stream, long offset) {
    List<KeyRange.Row> rows = stream.getExtentRange(offset, Long.MAX_VALUE - 1).readRows(reader, 1);
    Extent extent = rows.isEmpty() ? null : decodeExtent(rows.get(0).value());
    return extent != null && extent.containsOffset(offset) ? extent : null;
  }

  static byte[] encodeExtent(Extent extent) {
    return ValueFormat.encodeValue(48, extent::writeTo);
  }

  static Extent decodeExtent(byte[] value) {
    return Extent.readFrom(ValueFormat.openValue(value));
  }
}
