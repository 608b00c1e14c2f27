package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of one block, in one of two files that alternate. A block that is damaged after its
 * acknowledgement looks like a torn tail until the {@link LogEndFile} covers it, and is then taken
 * from its copy. While one file is overwritten, the other holds the last acknowledged block.
 *
 * <pre>
 * crc32c:4 length:4 salt:8 position:8 paddingBytes:4 unpaddedBlock
 * </pre>
 *
 * <p>The checksum covers the bytes after it, up to {@code length}. The block's own checksums would
 * accept records of the copy that this one overwrote.
 */
final class BlockCopy {
  static final List<String> FILE_NAMES = List.of("wal.copy0", "wal.copy1");
  static final int HEADER_BYTES = 28;

  /** The block's start. The log was durable up to it, whether or not the block was. */
  final long position;

  /** Includes the padding. */
  final byte[] blockBytes;

  private final long salt;

  private BlockCopy(long salt, long position, byte[] blockBytes) {
    this.salt = salt;
    this.position = position;
    this.blockBytes = blockBytes;
  }

  /** Returns the intact copies on {@code disk}, oldest first. Blocks. */
  static List<BlockCopy> readAll(Disk disk) {
    return FILE_NAMES.stream()
        .map(disk::readFile)
        .filter(Objects::nonNull)
        .map(contents -> decode(ByteBuffer.wrap(contents)))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(copy -> copy.position))
        .toList();
  }

  /** Writes the copy of {@code block} to {@code output}, whose position must be 0. */
  static void encode(Block block, ByteBuffer output) {
    output.position(2 * Integer.BYTES);
    output.putLong(block.segment.salt).putLong(block.startPosition).putInt(block.getPaddingBytes());
    block.encodeContents(output::put);
    int length = output.position();
    output.putInt(Integer.BYTES, length).putInt(0, computeChecksum(output, length));
  }

  /** Returns false for a copy that another log has left in the directory. */
  boolean belongsTo(Segment segment) {
    return salt == segment.salt && position > segment.basePosition;
  }

  private static @Nullable BlockCopy decode(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES) {
      return null;
    }
    int checksum = input.getInt();
    int length = input.getInt();
    if (length < HEADER_BYTES
        || length > input.limit()
        || checksum != computeChecksum(input, length)) {
      return null;
    }
    long salt = input.getLong();
    long position = input.getLong();
    byte[] blockBytes = new byte[length - HEADER_BYTES + input.getInt()];
    input.get(blockBytes, 0, length - HEADER_BYTES);
    return new BlockCopy(salt, position, blockBytes);
  }

  private static int computeChecksum(ByteBuffer contents, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(contents.slice(Integer.BYTES, length - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
