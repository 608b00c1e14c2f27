package io.epochstream.storage.segment;

import io.epochstream.storage.Mutation;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * A block in a buffer, before it has a position in a segment.
 *
 * @param bufferIndex the index of its header in that buffer
 * @param rowSizes the decoded size of each of {@code rows}
 */
record EncodedBlock(
    int bufferIndex,
    int sizeBytes,
    int decodedBytes,
    List<Mutation.LazyPut> rows,
    IntList rowSizes) {
  /** Appends a block with a prefix of {@code rows} to {@code output}. */
  static EncodedBlock encodeRows(
      List<Mutation.LazyPut> rows, BlockCodec codec, int blockBytes, ByteBuf output) {
    // Only compression gains from large blocks, and they make each read larger.
    int targetBytes = codec.compressesNextBlock() ? blockBytes : 0;
    int start = BlockCodec.startBlock(output);
    IntList rowSizes = new IntArrayList();
    do {
      rowSizes.add(BlockCodec.writeRow(rows.get(rowSizes.size()), output));
    } while (rowSizes.size() < rows.size() && output.writerIndex() - start < targetBytes);
    int decodedBytes = output.writerIndex() - start - BlockCodec.HEADER_BYTES;
    codec.finishBlock(output, start);
    return new EncodedBlock(
        start,
        output.writerIndex() - start,
        decodedBytes,
        rows.subList(0, rowSizes.size()),
        rowSizes);
  }

  /** Adds the index rows for a buffer that is written at {@code fileOffset}. */
  void addLocations(int segmentId, int fileOffset, List<Mutation> indexChanges) {
    BlockAddress address = new BlockAddress(segmentId, fileOffset + bufferIndex, sizeBytes);
    double storedShare = (double) sizeBytes / decodedBytes;
    int rowOffset = 0;
    for (int i = 0; i < rowSizes.size(); i++) {
      byte[] key = rows.get(i).key();
      int rowBytes = rowSizes.getInt(i);
      indexChanges.add(
          IndexSpace.LOCATIONS.createPut(
              key, new RowLocation(address, rowOffset, rowBytes).encode()));
      SizeSample.addRow(key, rowBytes, storedShare, indexChanges);
      rowOffset += rowBytes;
    }
  }
}
