package io.epochstream.storage.segment;

import static java.util.Objects.requireNonNull;

import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.StorageOwner;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Makes a copy of a store with damaged segment files usable, apart from the rows that they lost.
 */
public final class SegmentRepair {
  private static final byte[] START_KEY = {};
  private static final byte[] END_KEY = {(byte) 0xFF};

  private SegmentRepair() {}

  /**
   * Replaces each damaged or missing part of a segment with padding, and returns the keys of the
   * rows that were there. Reading such a row still reports corruption, and deleting it works.
   * Blocks.
   */
  public static List<byte[]> repairSegments(KeyValueStore index, Disk disk, StorageOwner owner) {
    Map<Integer, NavigableSet<Integer>> blockOffsets = new HashMap<>();
    scanRows(
        index,
        (key, block) ->
            blockOffsets
                .computeIfAbsent(block.segmentId(), unused -> new TreeSet<>())
                .add(block.offset()));
    try (BlockCodec codec = new BlockCodec(/* compression= */ false)) {
      for (SegmentUsage segment : SegmentUsage.readAll(index).values()) {
        String name = SegmentFiles.getFileName(segment.segmentId());
        byte[] contents =
            Arrays.copyOf(
                Objects.requireNonNullElse(disk.readFile(name), new byte[0]), segment.fileBytes());
        NavigableSet<Integer> offsets =
            blockOffsets.getOrDefault(segment.segmentId(), new TreeSet<>());
        int damageEndOffset = padDamagedBlocks(contents, offsets, codec);
        if (damageEndOffset < contents.length
            && !owner.acceptsStamp(
                ByteBuffer.wrap(contents).getLong(contents.length - Long.BYTES))) {
          // The last block is intact, so the file belongs to another store.
          Arrays.fill(contents, (byte) 0);
          damageEndOffset = padDamagedBlocks(contents, offsets, codec);
        }
        if (damageEndOffset > 0) {
          disk.replaceFile(name, contents);
          index.write(
              List.of(StoreRecovery.appendStamp(disk, segment, owner.stamp()).toMutation()));
        }
      }
    }
    List<byte[]> lostKeys = new ArrayList<>();
    scanRows(
        index,
        (key, block) -> {
          if (!requireNonNull(blockOffsets.get(block.segmentId())).contains(block.offset())) {
            lostKeys.add(key);
          }
        });
    return lostKeys;
  }

  /**
   * Pads from each damaged block up to the next of {@code blockOffsets}, and removes its offset
   * from them. Returns the end of the last padding, or 0.
   */
  private static int padDamagedBlocks(
      byte[] contents, NavigableSet<Integer> blockOffsets, BlockCodec codec) {
    ByteBuffer blocks = ByteBuffer.wrap(contents);
    int damageEndOffset = 0;
    int offset = 0;
    while (offset < contents.length) {
      int blockBytes = BlockCodec.getBlockBytes(blocks, offset);
      if (blockBytes >= BlockCodec.HEADER_BYTES
          && blockBytes <= contents.length - offset
          && codec.decodeBlock(blocks.slice(offset, blockBytes)) != null) {
        offset += blockBytes;
      } else {
        blockOffsets.remove(offset);
        damageEndOffset = Objects.requireNonNullElse(blockOffsets.higher(offset), contents.length);
        BlockCodec.setHeader(
            Unpooled.wrappedBuffer(contents).writerIndex(damageEndOffset), offset, 0);
        offset = damageEndOffset;
      }
    }
    return damageEndOffset;
  }

  private static void scanRows(KeyValueStore index, BiConsumer<byte[], BlockAddress> visitor) {
    IndexSpace.LOCATIONS.scan(
        index,
        START_KEY,
        END_KEY,
        (key, location) -> {
          visitor.accept(key, RowLocation.decode(location).block());
          return true;
        });
  }
}
