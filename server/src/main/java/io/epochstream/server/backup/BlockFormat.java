package io.epochstream.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The format of a backup's objects.
 *
 * <pre>
 * object: crc32c:4 version:1 blockCount:4 block...
 * block:  crc32c:4 bodyBytes:4 decodedBytes:4 body
 * </pre>
 *
 * <p>A body is one Zstandard frame. Each checksum also covers the object's key and its own offset,
 * so a block can be verified from a ranged read, and a renamed object is invalid.
 */
final class BlockFormat {
  private static final byte VERSION = 1;
  private static final int COMPRESSION_LEVEL = 1;
  private static final int HEADER_BYTES = 9;
  private static final int BLOCK_HEADER_BYTES = 12;

  private BlockFormat() {}

  static byte[] encodeObject(String key, List<byte[]> blocks) {
    List<byte[]> bodies = new ArrayList<>();
    int sizeBytes = HEADER_BYTES;
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
      for (byte[] block : blocks) {
        byte[] body = compressor.compress(block);
        bodies.add(body);
        sizeBytes += BLOCK_HEADER_BYTES + body.length;
      }
    }
    ByteBuffer output = ByteBuffer.allocate(sizeBytes);
    output.putInt(0).put(VERSION).putInt(blocks.size());
    output.putInt(0, computeChecksum(key, output, 0, HEADER_BYTES));
    for (int i = 0; i < blocks.size(); i++) {
      int offset = output.position();
      output.putInt(0).putInt(bodies.get(i).length).putInt(blocks.get(i).length).put(bodies.get(i));
      output.putInt(offset, computeChecksum(key, output, offset, output.position() - offset));
    }
    return output.array();
  }

  /** Throws a {@link BackupException} unless {@link #encodeObject} wrote {@code contents}. */
  static List<byte[]> decodeObject(String key, byte[] contents) {
    ByteBuffer input = ByteBuffer.wrap(contents);
    checkRange(key, input, 0, HEADER_BYTES);
    if (input.get(Integer.BYTES) != VERSION) {
      throw new BackupException(
          "%s has format version %d, expected %d; run the release that wrote it"
              .formatted(key, input.get(Integer.BYTES), VERSION));
    }
    List<byte[]> blocks = new ArrayList<>();
    int offset = HEADER_BYTES;
    for (int count = input.getInt(Integer.BYTES + 1); count > 0; count--) {
      int bodyBytes =
          contents.length - offset < BLOCK_HEADER_BYTES ? 0 : input.getInt(offset + Integer.BYTES);
      checkRange(key, input, offset, BLOCK_HEADER_BYTES + Integer.toUnsignedLong(bodyBytes));
      byte[] block = new byte[input.getInt(offset + 2 * Integer.BYTES)];
      offset += BLOCK_HEADER_BYTES;
      Zstd.decompressByteArray(block, 0, block.length, contents, offset, bodyBytes);
      blocks.add(block);
      offset += bodyBytes;
    }
    if (offset != contents.length) {
      throw new BackupException(key + " is damaged: it has bytes after its last block");
    }
    return blocks;
  }

  private static void checkRange(String key, ByteBuffer input, int offset, long length) {
    if (length > input.capacity() - offset
        || input.getInt(offset) != computeChecksum(key, input, offset, (int) length)) {
      throw new BackupException(
          "%s is damaged: the checksum at offset %d does not match".formatted(key, offset));
    }
  }

  /** The range starts with the checksum's own field, which is omitted. */
  private static int computeChecksum(String key, ByteBuffer object, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    checksum.update(Ints.toByteArray(offset));
    checksum.update(object.slice(offset + Integer.BYTES, length - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
