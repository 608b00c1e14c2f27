package io.epochstream.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
 * so a block can be verified from a ranged read, and a renamed object is invalid. A record object's
 * key is only its name, so that it can be copied to another prefix.
 */
final class BlockFormat {
  private static final byte VERSION = 1;
  private static final int COMPRESSION_LEVEL = 1;
  private static final int HEADER_BYTES = 9;
  private static final int BLOCK_HEADER_BYTES = 12;

  /** Creating a context costs more than compressing a small block. */
  private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedQueue<>();

  private BlockFormat() {}

  private static byte[] compressBlock(byte[] block) {
    ZstdCompressCtx compressor = IDLE_COMPRESSORS.poll();
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    }
    byte[] body = compressor.compress(block);
    IDLE_COMPRESSORS.add(compressor);
    return body;
  }

  /** Builds an object, whose blocks have their final offsets as soon as they are added. */
  static final class Writer {
    private final String key;
    private final ByteBuf output = Unpooled.buffer().writeZero(HEADER_BYTES);
    private int blockCount;

    Writer(String key) {
      this.key = key;
    }

    int getSizeBytes() {
      return output.writerIndex();
    }

    void addBlock(byte[] block) {
      byte[] body = compressBlock(block);
      int offset = output.writerIndex();
      output.writeInt(0).writeInt(body.length).writeInt(block.length).writeBytes(body);
      output.setInt(
          offset,
          computeChecksum(key, offset, output.nioBuffer(offset, output.writerIndex() - offset)));
      blockCount++;
    }

    byte[] finishObject() {
      output.setByte(Integer.BYTES, VERSION).setInt(Integer.BYTES + 1, blockCount);
      output.setInt(0, computeChecksum(key, 0, output.nioBuffer(0, HEADER_BYTES)));
      return ByteBufUtil.getBytes(output);
    }
  }

  static byte[] encodeObject(String key, List<byte[]> blocks) {
    Writer writer = new Writer(key);
    blocks.forEach(writer::addBlock);
    return writer.finishObject();
  }

  /**
   * Like {@link #decodeObject}, for the one block {@code stored} that was read at {@code offset}.
   */
  static byte[] decodeBlock(String key, int offset, byte[] stored) {
    return readBlock(key, offset, ByteBuffer.wrap(stored));
  }

  /** Throws a {@link BackupException} unless {@link #encodeObject} wrote {@code contents}. */
  static List<byte[]> decodeObject(String key, byte[] contents) {
    ByteBuffer input = ByteBuffer.wrap(contents);
    checkRange(key, 0, input, HEADER_BYTES);
    if (input.get(Integer.BYTES) != VERSION) {
      throw new BackupException(
          "%s has format version %d, expected %d; run the release that wrote it"
              .formatted(key, input.get(Integer.BYTES), VERSION));
    }
    List<byte[]> blocks = new ArrayList<>();
    input.position(HEADER_BYTES);
    for (int count = input.getInt(Integer.BYTES + 1); count > 0; count--) {
      blocks.add(readBlock(key, input.position(), input));
    }
    if (input.hasRemaining()) {
      throw new BackupException(key + " is damaged: it has bytes after its last block");
    }
    return blocks;
  }

  /** Consumes the next block of {@code input}, which is at {@code offset} in its object. */
  private static byte[] readBlock(String key, int offset, ByteBuffer input) {
    int start = input.position();
    int bodyBytes =
        input.remaining() < BLOCK_HEADER_BYTES ? 0 : input.getInt(start + Integer.BYTES);
    checkRange(key, offset, input, BLOCK_HEADER_BYTES + Integer.toUnsignedLong(bodyBytes));
    byte[] block = new byte[input.getInt(start + 2 * Integer.BYTES)];
    Zstd.decompressByteArray(
        block,
        0,
        block.length,
        input.array(),
        input.arrayOffset() + start + BLOCK_HEADER_BYTES,
        bodyBytes);
    input.position(start + BLOCK_HEADER_BYTES + bodyBytes);
    return block;
  }

  /** Checks the next {@code length} bytes of {@code input}, which are at {@code offset}. */
  private static void checkRange(String key, int offset, ByteBuffer input, long length) {
    int start = input.position();
    if (length > input.remaining()
        || input.getInt(start) != computeChecksum(key, offset, input.slice(start, (int) length))) {
      throw new BackupException(
          "%s is damaged: the checksum at offset %d does not match".formatted(key, offset));
    }
  }

  /** {@code range} starts with the checksum's own field, which is omitted. */
  private static int computeChecksum(String key, int offset, ByteBuffer range) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    checksum.update(Ints.toByteArray(offset));
    checksum.update(range.position(Integer.BYTES));
    return (int) checksum.getValue();
  }
}
