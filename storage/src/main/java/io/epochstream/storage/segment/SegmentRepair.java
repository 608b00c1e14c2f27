package io.epochstream.storage.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.StorageOwner;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Makes a copy of a store with damaged segment files usable, apart from the rows that they lost.
 */
public final class SegmentRepair {
  private static final byte[] START_KEY = {};
  private static final byte[] END_KEY = {(byte) 0xFF};

  /** Which files that have lost their last stamp count as the store's own. */
  public enum Acceptance {
    /** Only those with an earlier stamp that the store knows. */
    KNOWN_STAMP,
    /**
     * Also those without a stamp, which release 0.1.0 wrote or which end within their first write.
     */
    NO_STAMP,
    /** Also those with an unknown stamp, if release 0.2.0 may have relocated the store. */
    UNKNOWN_STAMP
  }

  private SegmentRepair() {}

  /**
   * Replaces each damaged or missing part of a segment with padding, and returns the keys of the
   * rows that were there. Reading such a row still reports corruption, and deleting it works.
   * Blocks.
   */
  public static List<byte[]> repairSegments(
      KeyValueStore index, Disk disk, StorageOwner owner, Acceptance acceptance) {
    Map<Integer, NavigableSet<Integer>> blockOffsets = new HashMap<>();
    scanRows(
        index,
        (key, location) ->
            blockOffsets
                .computeIfAbsent(location.block().segmentId(), unused -> new TreeSet<>())
                .add(location.block().offset()));
    try (BlockCodec codec = new BlockCodec(/* compression= */ false)) {
      Supplier<Set<Long>> ownStamps =
          Suppliers.memoize(() -> listOwnStamps(index, disk, owner, codec));
      Predicate<Long> mayBeOwnStamp =
          stamp ->
              stamp == StorageOwner.NO_STAMP
                  ? acceptance != Acceptance.KNOWN_STAMP
                      && (StoreRecovery.mayBeFormerOwner(index, stamp)
                          || ownStamps.get().contains(stamp))
                  : StoreRecovery.isFormerOwner(index, stamp)
                      || ownStamps.get().contains(stamp)
                      || (acceptance == Acceptance.UNKNOWN_STAMP
                          && StoreRecovery.mayBeFormerOwner(index, stamp));
      for (SegmentUsage segment : SegmentUsage.readAll(index).values()) {
        String name = SegmentFiles.getFileName(segment.segmentId());
        byte[] contents = readSegment(disk, segment);
        NavigableSet<Integer> offsets =
            blockOffsets.getOrDefault(segment.segmentId(), new TreeSet<>());
        List<Long> stamps = new ArrayList<>();
        int damageEndOffset = padDamagedBlocks(contents, offsets, owner, codec, stamps);
        boolean isForeign =
            damageEndOffset < contents.length
                ? !hasAcceptedEnd(contents, owner)
                : !offsets.isEmpty()
                    && !((stamps.isEmpty()
                            ? acceptance != Acceptance.KNOWN_STAMP
                            : mayBeOwnFile(stamps, mayBeOwnStamp))
                        && hasIndexedRows(index, segment, contents, offsets, codec));
        if (isForeign) {
          Arrays.fill(contents, (byte) 0);
          damageEndOffset = padDamagedBlocks(contents, offsets, owner, codec, stamps);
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
        (key, location) -> {
          BlockAddress block = location.block();
          if (!requireNonNull(blockOffsets.get(block.segmentId())).contains(block.offset())) {
            lostKeys.add(key);
          }
        });
    return lostKeys;
  }

  /** {@code stamps} are those of a file's intact padding blocks, in file order. */
  private static boolean mayBeOwnFile(List<Long> stamps, Predicate<Long> mayBeOwnStamp) {

    long lastStamp = stamps.get(stamps.size() - 1);
    // A repair by release 0.2.0 turned a zeroed range into padding without a stamp.
    return lastStamp == StorageOwner.NO_STAMP
        ? stamps.stream().anyMatch(mayBeOwnStamp)
        : mayBeOwnStamp.test(lastStamp);
  }

  private static byte[] readSegment(Disk disk, SegmentUsage segment) {
    byte[] contents = disk.readFile(SegmentFiles.getFileName(segment.segmentId()));
    return Arrays.copyOf(Objects.requireNonNullElse(contents, new byte[0]), segment.fileBytes());
  }

  private static boolean hasAcceptedEnd(byte[] contents, StorageOwner owner) {
    return owner.acceptsStamp(BlockCodec.getStamp(ByteBuffer.wrap(contents), contents.length));
  }

  /** Includes the stamps from before a relocation, which precede the owner's in its files. */
  private static Set<Long> listOwnStamps(
      KeyValueStore index, Disk disk, StorageOwner owner, BlockCodec codec) {
    Set<Long> stamps = Sets.newHashSet(owner.stamp(), owner.previousStamp());
    for (SegmentUsage segment : SegmentUsage.readAll(index).values()) {
      byte[] contents = readSegment(disk, segment);
      if (BlockCodec.getStamp(ByteBuffer.wrap(contents), contents.length) == owner.stamp()) {
        padDamagedBlocks(contents, new TreeSet<>(), owner, codec, stamps);
      }
    }
    return stamps;
  }

  /**
   * Returns whether the blocks at {@code offsets} have all the rows that the index locates there.
   */
  private static boolean hasIndexedRows(
      KeyValueStore index,
      SegmentUsage segment,
      byte[] contents,
      Set<Integer> offsets,
      BlockCodec codec) {
    AtomicBoolean hasRows = new AtomicBoolean(true);
    scanRows(
        index,
        (key, location) -> {
          BlockAddress block = location.block();
          if (block.segmentId() == segment.segmentId() && offsets.contains(block.offset())) {
            ByteBuffer rows =
                codec.decodeBlock(
                    ByteBuffer.wrap(contents).slice(block.offset(), block.sizeBytes()));
            if (rows == null || !BlockCodec.hasRow(rows, location, key)) {
              hasRows.set(false);
            }
          }
        });
    return hasRows.get();
  }

  /**
   * Pads from each damaged block up to the next of {@code blockOffsets}, and removes its offset
   * from them. Adds the stamps of the intact padding blocks to {@code stamps}. Returns the end of
   * the last new padding, or 0.
   */
  private static int padDamagedBlocks(
      byte[] contents,
      NavigableSet<Integer> blockOffsets,
      StorageOwner owner,
      BlockCodec codec,
      Collection<Long> stamps) {
    ByteBuffer blocks = ByteBuffer.wrap(contents);
    int damageEndOffset = 0;
    int offset = 0;
    while (offset < contents.length) {
      if (contents.length - offset < BlockCodec.HEADER_BYTES) {
        // Only the blocks of another file can end here.
        return 0;
      }
      int blockBytes = BlockCodec.getBlockBytes(blocks, offset);
      ByteBuffer rows =
          blockBytes >= BlockCodec.HEADER_BYTES && blockBytes <= contents.length - offset
              ? codec.decodeBlock(blocks.slice(offset, blockBytes))
              : null;
      if (rows != null) {
        offset += blockBytes;
        if (!rows.hasRemaining()) {
          // An earlier repair has padded any rows that the index locates here.
          blockOffsets.subSet(offset - blockBytes, offset).clear();
          stamps.add(BlockCodec.getStamp(blocks, offset));
        }
      } else {
        blockOffsets.remove(offset);
        damageEndOffset =
            Objects.requireNonNullElse(
                blockOffsets.ceiling(offset + BlockCodec.HEADER_BYTES), contents.length);
        if (damageEndOffset - offset >= BlockCodec.HEADER_BYTES + Long.BYTES) {
          // A later repair reads the end of each padding block as a stamp.
          blocks.putLong(damageEndOffset - Long.BYTES, owner.stamp());
        }
        BlockCodec.setHeader(
            Unpooled.wrappedBuffer(contents).writerIndex(damageEndOffset), offset, 0);
        offset = damageEndOffset;
      }
    }
    return damageEndOffset;
  }

  private static void scanRows(KeyValueStore index, BiConsumer<byte[], RowLocation> visitor) {
    IndexSpace.LOCATIONS.scan(
        index,
        START_KEY,
        END_KEY,
        (key, location) -> {
          visitor.accept(key, RowLocation.decode(location));
          return true;
        });
  }
}
