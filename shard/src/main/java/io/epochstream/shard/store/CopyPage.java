package io.epochstream.shard.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.epochstream.protocol.Fields;
import io.epochstream.storage.BulkScan.PassedRows;
import io.epochstream.storage.BulkScan.RowSize;
import io.epochstream.storage.KeyBounds;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A snapshot page for another replica, whose copy can resume after a restart of either node.
 *
 * @param passedRows the records that the receiver must have from an earlier copy. It deletes its
 *     others within those bounds, which the source has since deleted or moved
 * @param position where a later copy from this source resumes once the page is stored, or empty
 * @param rows a plain page
 */
record CopyPage(List<PassedRows> passedRows, byte[] position, ByteBuf rows) {
  static byte[] encodePosition(byte[] scanPosition, long endHash) {
    return scanPosition.length == 0
        ? scanPosition
        : Bytes.concat(Longs.toByteArray(endHash), scanPosition);
  }

  /**
   * Returns an empty array unless {@code position} is from a shard that ends at {@code endHash}.
   */
  static byte[] decodeScanPosition(byte[] position, long endHash) {
    return position.length > Long.BYTES && Longs.fromByteArray(position) == endHash
        ? Arrays.copyOfRange(position, Long.BYTES, position.length)
        : new byte[0];
  }

  byte[] encode() {
    ByteBuf header = ValueFormat.startValue(Unpooled.buffer());
    Fields.writeVarLong(header, passedRows.size());
    for (PassedRows passed : passedRows) {
      Fields.writeBytes(header, passed.bounds().fromKey());
      Fields.writeBytes(header, passed.bounds().toKey());
      Fields.writeVarLong(header, passed.rows().size());
      for (RowSize row : passed.rows()) {
        Fields.writeBytes(header, row.key());
        Fields.writeVarLong(header, row.valueBytes());
      }
    }
    Fields.writeBytes(header, position);
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(header, rows));
  }

  static CopyPage decode(byte[] page) {
    ByteBuf input = ValueFormat.openValue(page);
    List<PassedRows> passedRows = new ArrayList<>();
    for (int rangeCount = Fields.readVarInt(input); rangeCount > 0; rangeCount--) {
      KeyBounds bounds = new KeyBounds(Fields.readBytes(input), Fields.readBytes(input));
      List<RowSize> rows = new ArrayList<>();
      for (int rowCount = Fields.readVarInt(input); rowCount > 0; rowCount--) {
        rows.add(new RowSize(Fields.readBytes(input), Fields.readVarInt(input)));
      }
      passedRows.add(new PassedRows(bounds, rows));
    }
    return new CopyPage(passedRows, Fields.readBytes(input), input);
  }
}
