package io.epochstream.storage.segment;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Iterables;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.Mutation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Appends rows to the active segment, and keeps the counters of all segments. Its methods add the
 * matching index changes to a list, which the caller writes within the same {@link #runChange}.
 */
final class SegmentWriter implements AutoCloseable {
  /** Bounds one disk request, and so the time for which it can delay the log's fsync. */
  private static final int WRITE_BYTES = 512 << 10;

  private final Disk disk;
  private final SegmentFiles files;
  private final SegmentSettings settings;
  private final BlockCodec codec;
  private final long ownerStamp;
  private final NavigableMap<Integer, SegmentUsage> segments;
  private final Queue<BlockCodec> idleCodecs = new ConcurrentLinkedQueue<>();
  private final ByteBuf output = Unpooled.buffer(0);
  private int activeSegmentId;
  private @Nullable DiskFile activeFile;
  private @Nullable RuntimeException failure;

  /** Blocks and their padding, which can be appended at any aligned offset. */
  record EncodedRows(ByteBuf bytes, List<EncodedBlock> blocks) {}

  SegmentWriter(
      Disk disk,
      SegmentFiles files,
      BlockCodec codec,
      SegmentSettings settings,
      NavigableMap<Integer, SegmentUsage> segments,
      long ownerStamp) {
    this.ownerStamp = ownerStamp;
    this.disk = disk;
    this.files = files;
    this.settings = settings;
    this.segments = new ConcurrentSkipListMap<>(segments);
    this.codec = codec;
    activeSegmentId = segments.isEmpty() ? 0 : segments.lastKey();
    files.setActiveSegmentId(activeSegmentId);
    if (!segments.isEmpty() && getUsage(activeSegmentId).movedBytes() > 0) {
      startNextSegment();
    }
  }

  /**
   * Runs {@code change}, which ends with the write to the index, under this object's lock. After a
   * failure the counters may cover rows that the index lacks, so all later changes fail too.
   */
  synchronized void runChange(Runnable change) {
    if (failure != null) {
      throw new IllegalStateException("an earlier write to the store has failed", failure);
    }
    try {
      change.run();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  /** Makes {@code rows} durable, so that the index may persist their locations at any time. */
  void appendRows(List<Mutation.LazyPut> rows, List<Mutation> indexChanges) {
    if (rows.isEmpty()) {
      return;
    }
    DiskFile file = openActiveFile();
    int fileOffset = getUsage(activeSegmentId).fileBytes();
    long rowBytes = 0;
    for (int index = 0; index < rows.size(); ) {
      EncodedBlock block =
          EncodedBlock.encodeRows(
              rows.subList(index, rows.size()), codec, settings.blockBytes(), output);
      block.addLocations(activeSegmentId, fileOffset, indexChanges);
      rowBytes += block.decodedBytes();
      index += block.rows().size();
      if (output.writerIndex() >= WRITE_BYTES) {
        fileOffset +=
            writeOutput(file, fileOffset, output.writerIndex() / WRITE_BYTES * WRITE_BYTES);
      }
    }
    BlockCodec.encodePadding(output, disk.getBlockBytes(), ownerStamp);
    fileOffset += writeOutput(file, fileOffset, output.writerIndex());
    file.sync();
    recordAppend(fileOffset, rowBytes, indexChanges);
  }

  /** Encodes {@code rows} for {@link #appendBlocks}. Needs no lock. */
  EncodedRows encodeRows(List<Mutation.LazyPut> rows, int estimatedBytes) {
    BlockCodec ownCodec =
        requireNonNullElseGet(idleCodecs.poll(), () -> new BlockCodec(settings.compression()));
    ByteBuf bytes = Unpooled.buffer(estimatedBytes + 2 * disk.getBlockBytes());
    List<EncodedBlock> blocks = new ArrayList<>();
    for (int index = 0; index < rows.size(); ) {
      EncodedBlock block =
          EncodedBlock.encodeRows(
              rows.subList(index, rows.size()), ownCodec, settings.blockBytes(), bytes);
      blocks.add(block);
      index += block.rows().size();
    }
    idleCodecs.add(ownCodec);
    BlockCodec.encodePadding(bytes, disk.getBlockBytes(), ownerStamp);
    return new EncodedRows(bytes, blocks);
  }

  /** Like {@link #appendRows}, for the result of {@link #encodeRows}. */
  void appendBlocks(EncodedRows rows, List<Mutation> indexChanges) {
    if (rows.blocks().isEmpty()) {
      return;
    }
    DiskFile file = openActiveFile();
    int fileOffset = getUsage(activeSegmentId).fileBytes();
    long rowBytes = 0;
    for (EncodedBlock block : rows.blocks()) {
      block.addLocations(activeSegmentId, fileOffset, indexChanges);
      rowBytes += block.decodedBytes();
    }
    int sizeBytes = rows.bytes().readableBytes();
    for (int index = 0; index < sizeBytes; ) {
      // A short remainder would cost another request.
      int length = sizeBytes - index < WRITE_BYTES * 3 / 2 ? sizeBytes - index : WRITE_BYTES;
      file.write(fileOffset + index, rows.bytes().nioBuffer(index, length));
      index += length;
    }
    file.sync();
    recordAppend(fileOffset + sizeBytes, rowBytes, indexChanges);
  }

  private void recordAppend(int endOffset, long rowBytes, List<Mutation> indexChanges) {
    SegmentUsage usage = getUsage(activeSegmentId);
    setUsage(usage.addBytes(endOffset - usage.fileBytes(), rowBytes, 0), indexChanges);
    if (endOffset >= settings.segmentBytes()) {
      startNextSegment();
    }
  }

  void addDeletedBytes(int segmentId, long bytes, List<Mutation> indexChanges) {
    setUsage(getUsage(segmentId).addBytes(0, 0, bytes), indexChanges);
  }

  void setMovedBytes(int segmentId, int bytes, List<Mutation> indexChanges) {
    setUsage(getUsage(segmentId).withMovedBytes(bytes), indexChanges);
  }

  void removeSegment(int segmentId, List<Mutation> indexChanges) {
    segments.remove(segmentId);
    indexChanges.add(SegmentUsage.createDeletion(segmentId));
  }

  /** Without the lock, the result is weakly consistent. */
  Collection<SegmentUsage> getSegments() {
    return segments.values();
  }

  /** Returns the segment with the lowest id from {@code segmentId} on. Needs no lock. */
  @Nullable SegmentUsage findSegmentFrom(int segmentId) {
    return Iterables.getFirst(segments.tailMap(segmentId).values(), null);
  }

  boolean isActive(int segmentId) {
    return segmentId == activeSegmentId;
  }

  void startNextSegment() {
    closeActiveFile();
    files.setActiveSegmentId(++activeSegmentId);
  }

  @Override
  public void close() {
    idleCodecs.forEach(BlockCodec::close);
    closeActiveFile();
  }

  private int writeOutput(DiskFile file, int fileOffset, int length) {
    file.write(fileOffset, output.nioBuffer(0, length));
    output.skipBytes(length).discardReadBytes();
    return length;
  }

  private DiskFile openActiveFile() {
    if (activeFile == null) {
      String name = SegmentFiles.getFileName(activeSegmentId);
      if (!segments.containsKey(activeSegmentId)) {
        disk.createFile(name).close();
        disk.syncDirectory();
        segments.put(activeSegmentId, new SegmentUsage(activeSegmentId, 0, 0, 0, 0));
      }
      activeFile = disk.openDirectFile(name);
    }
    return activeFile;
  }

  private void closeActiveFile() {
    if (activeFile != null) {
      activeFile.close();
      activeFile = null;
    }
  }

  private SegmentUsage getUsage(int segmentId) {
    return requireNonNull(segments.get(segmentId));
  }

  private void setUsage(SegmentUsage usage, List<Mutation> indexChanges) {
    segments.put(usage.segmentId(), usage);
    indexChanges.add(usage.toMutation());
  }
}
