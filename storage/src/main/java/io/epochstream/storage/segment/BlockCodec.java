package io.epochstream.storage.segment;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.epochstream.storage.Disk;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of a segment file, which is a sequence of blocks. Any threads may decode, and one at a
 * time may encode.
 *
 * <pre>
 * block: crc32c:4 bodyBytes:4 decodedBytes:4 body
 * row:   keyBytes:4 valueBytes:4 key value
 * </pre>
 *
 * <p>The body is a sequence of rows, as a Zstandard frame if it is shorter than {@code
 * decodedBytes}. A block with no decoded bytes is padding. Each write ends with one, whose last 8
 * bytes are the stamp of the file's owner.
 */
final class BlockCodec implements AutoCloseable {
  static final int HEADER_BYTES = 12;
  private static final int ROW_HEADER_BYTES = 8;

  /** Negative levels do not entropy-code literals. See journal/compression.md. */
  private static final int COMPRESSION_LEVEL = -3;

  /**
   * Rows that do not shrink by a third cost the most CPU for the least gain, so the rows after them
   * are not compressed. The pause doubles with each such block, up to this many times its size. See
   * journal/compression.md.
   */
  private static final int MAX_SKIP_FACTOR = 256;

  private final boolean compression;
  private final ByteBuf compressedBody = Unpooled.buffer(0);
  private @Nullable ZstdCompressCtx compressor;
  private int skipFactor;
  private long remainingSkippedBytes;

  /** Creating a context executes CPUID, which takes tens of microseconds in a virtual machine. */
  private final Queue<ZstdDecompressCtx> idleDecompressors = new ConcurrentLinkedQueue<>();

  BlockCodec(boolean compression) {
    this.compression = compression;
  }

  /** Appends {@code row} to a block's body, and returns its size. */
  static int writeRow(Mutation.LazyPut row, ByteBuf output) {
    int start = output.writerIndex();
    output.writeInt(row.key().length).writeInt(0).writeBytes(row.key());
    int valueStart = output.writerIndex();
    row.encoder().accept(output);
    output.setInt(start + Integer.BYTES, output.writerIndex() - valueStart);
    return output.writerIndex() - start;
  }

  /** Returns the size of an uncompressed block with only {@code row}. */
  static int getMaxStoredBytes(Mutation.Put row) {
    return HEADER_BYTES + ROW_HEADER_BYTES + row.key().length + row.value().length;
  }

  static boolean hasRow(ByteBuffer rows, RowLocation location, byte[] key) {
    int offset = location.offset();
    return offset + location.sizeBytes() <= rows.limit()
        && rows.getInt(offset) == key.length
        && rows.getInt(offset + Integer.BYTES) == getValueBytes(key, location)
        && rows.slice(offset + ROW_HEADER_BYTES, key.length).equals(ByteBuffer.wrap(key));
  }

  static int getValueBytes(byte[] key, RowLocation location) {
    return location.sizeBytes() - ROW_HEADER_BYTES - key.length;
  }

  static byte[] readValue(ByteBuffer rows, RowLocation location) {
    byte[] value = new byte[rows.getInt(location.offset() + Integer.BYTES)];
    rows.get(location.offset() + location.sizeBytes() - value.length, value);
    return value;
  }

  static void forEachRow(
      ByteBuffer rows, BlockAddress address, BiConsumer<RowLocation, Mutation.Put> visitor) {
    int offset = 0;
    while (offset < rows.limit()) {
      byte[] key = new byte[rows.getInt(offset)];
      rows.get(offset + ROW_HEADER_BYTES, key);
      int rowBytes = ROW_HEADER_BYTES + key.length + rows.getInt(offset + Integer.BYTES);
      RowLocation location = new RowLocation(address, offset, rowBytes);
      visitor.accept(location, new Mutation.Put(Table.CHUNKS, key, readValue(rows, location)));
      offset += rowBytes;
    }
  }

  boolean compressesNextBlock() {
    return compression && remainingSkippedBytes <= 0;
  }

  /** Reserves a header in {@code output}, an unpooled heap buffer, and returns its index. */
  static int startBlock(ByteBuf output) {
    return output.writeZero(HEADER_BYTES).writerIndex() - HEADER_BYTES;
  }

  /** Compresses the rows of the block at {@code start} in place, and sets its header. */
  void finishBlock(ByteBuf output, int start) {
    int decodedBytes = output.writerIndex() - start - HEADER_BYTES;
    if (compressesNextBlock()) {
      compressBody(output, start + HEADER_BYTES, decodedBytes);
    } else {
      remainingSkippedBytes -= decodedBytes;
    }
    setHeader(output, start, decodedBytes);
  }

  /** Appends a block that extends {@code output} to a multiple of {@code alignmentBytes}. */
  static void encodePadding(ByteBuf output, int alignmentBytes, long ownerStamp) {
    int start = output.writerIndex();
    int end = (int) Disk.alignUp(start + HEADER_BYTES + Long.BYTES, alignmentBytes);
    output.writeZero(end - start - Long.BYTES).writeLong(ownerStamp);
    setHeader(output, start, 0);
  }

  /** Returns the stamp of the padding block that ends at {@code endIndex}. */
  static long getStamp(ByteBuffer blocks, int endIndex) {
    long stamp = blocks.getLong(endIndex - Long.BYTES);
    // Release 0.1.0 wrote no stamp. If its padding has 1 to 3 bytes, these bytes include that size.
    for (int bodyBytes = 1; bodyBytes < Integer.BYTES; bodyBytes++) {
      if (stamp == (long) bodyBytes << (Byte.SIZE * (Integer.BYTES + bodyBytes))) {
        return StorageOwner.NO_STAMP;
      }
    }
    return stamp;
  }

  /** Returns whether the unverified {@code header} states no decoded bytes. */
  static boolean isPadding(ByteBuffer header) {
    return header.getInt(2 * Integer.BYTES) == 0;
  }

  /** Returns the size that the unverified header at {@code index} states. */
  static int getBlockBytes(ByteBuffer blocks, int index) {
    return HEADER_BYTES + blocks.getInt(index + Integer.BYTES);
  }

  static boolean isIntact(ByteBuffer block) {
    return block.getInt(0) == computeChecksum(block.array(), block.arrayOffset(), block.limit());
  }

  /**
   * Returns the rows of {@code block}, as a view or in a {@link ReadBuffer}, or null if it is
   * damaged.
   */
  @Nullable ByteBuffer decodeBlock(ByteBuffer block) {
    if (!isIntact(block)) {
      return null;
    }
    block.position(Integer.BYTES);
    int bodyBytes = block.getInt();
    int decodedBytes = block.getInt();
    if (bodyBytes >= decodedBytes) {
      return block.slice(HEADER_BYTES, decodedBytes);
    }
    ByteBuffer rows = ReadBuffer.acquireDecoded(decodedBytes);
    ZstdDecompressCtx decompressor =
        requireNonNullElseGet(idleDecompressors.poll(), ZstdDecompressCtx::new);
    int length =
        decompressor.decompressByteArray(
            rows.array(),
            rows.arrayOffset(),
            decodedBytes,
            block.array(),
            block.arrayOffset() + HEADER_BYTES,
            bodyBytes);
    idleDecompressors.add(decompressor);
    return length == decodedBytes ? rows : null;
  }

  @Override
  public void close() {
    while (!idleDecompressors.isEmpty()) {
      idleDecompressors.remove().close();
    }
    if (compressor != null) {
      compressor.close();
    }
  }

  private void compressBody(ByteBuf output, int bodyStart, int decodedBytes) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    }
    byte[] body =
        compressedBody.ensureWritable(Math.toIntExact(Zstd.compressBound(decodedBytes))).array();
    int bodyBytes =
        compressor.compressByteArray(body, 0, body.length, output.array(), bodyStart, decodedBytes);
    skipFactor =
        bodyBytes > decodedBytes / 3 * 2 ? Math.min(2 * skipFactor + 1, MAX_SKIP_FACTOR) : 0;
    remainingSkippedBytes = (long) skipFactor * decodedBytes;
    if (bodyBytes < decodedBytes) {
      output.writerIndex(bodyStart).writeBytes(body, 0, bodyBytes);
    }
  }

  /** Makes the bytes from {@code start} on a valid block. */
  static void setHeader(ByteBuf output, int start, int decodedBytes) {
    int blockBytes = output.writerIndex() - start;
    output.setInt(start + Integer.BYTES, blockBytes - HEADER_BYTES);
    output.setInt(start + 2 * Integer.BYTES, decodedBytes);
    output.setInt(start, computeChecksum(output.array(), start, blockBytes));
  }

  private static int computeChecksum(byte[] array, int start, int blockBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, start + Integer.BYTES, blockBytes - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
