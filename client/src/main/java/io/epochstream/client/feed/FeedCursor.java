package io.epochstream.client.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.readZigZag;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.Fields.writeZigZag;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.StreamHash;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * A consumer's positions in consecutive hash ranges. It names no shard, so it stays valid through
 * splits, moves and failovers. docs/formats.md has its encoding.
 */
final class FeedCursor {
  private static final String VERSION = "1";
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();
  private static final int MAX_RANGE_COUNT = 65_536;

  private final NavigableMap<Long, FeedPosition> positionsByStartHash = new TreeMap<>();

  /** The next page starts with this hash, so that a busy range cannot starve the others. */
  private long resumeHash;

  /** {@code position} must replace a part of one range, or overlap none. */
  void setPosition(FeedPosition position) {
    Map.Entry<Long, FeedPosition> floor = positionsByStartHash.floorEntry(position.startHash());
    if (floor != null && floor.getValue().endHash() > position.startHash()) {
      FeedPosition previous = floor.getValue();
      putRange(previous, previous.startHash(), position.startHash());
      putRange(previous, position.endHash(), previous.endHash());
    }
    positionsByStartHash.put(position.startHash(), position);
  }

  private void putRange(FeedPosition position, long startHash, long endHash) {
    if (startHash < endHash) {
      positionsByStartHash.put(startHash, position.withRange(startHash, endHash));
    }
  }

  void setResumeHash(long hash) {
    resumeHash = hash;
  }

  /** Returns all positions in the order in which a page visits them. */
  List<FeedPosition> listPositions() {
    List<FeedPosition> positions =
        new ArrayList<>(positionsByStartHash.tailMap(resumeHash).values());
    positions.addAll(positionsByStartHash.headMap(resumeHash).values());
    return positions;
  }

  /** Returns the part of this cursor for the partition of {@code request}. */
  FeedCursor selectPartition(FeedRequest request) {
    if (request.partitionCount() == FeedRequest.UNPARTITIONED) {
      return this;
    }
    checkArgument(
        positionsByStartHash.firstKey() <= request.getStartHash()
            && positionsByStartHash.lastEntry().getValue().endHash() >= request.getEndHash(),
        "the cursor does not contain partition %s/%s",
        request.partitionIndex(),
        request.partitionCount());
    FeedCursor part = new FeedCursor();
    part.resumeHash = resumeHash;
    for (FeedPosition position : positionsByStartHash.values()) {
      part.putRange(
          position,
          Math.max(position.startHash(), request.getStartHash()),
          Math.min(position.endHash(), request.getEndHash()));
    }
    return part;
  }

  String encode(String prefix) {
    ByteBuf output = Unpooled.buffer();
    writeVarLong(output, resumeHash);
    writeVarLong(output, positionsByStartHash.firstKey());
    FeedPosition previous = new FeedPosition(0, 0, 0, 0);
    for (FeedPosition position : positionsByStartHash.values()) {
      boolean hasOtherHistory = position.historyId() != previous.historyId();
      writeZigZag(
          output, (getWidth(position) - getWidth(previous)) * 2 + (hasOtherHistory ? 1 : 0));
      if (hasOtherHistory) {
        output.writeInt(position.historyId());
      }
      writeZigZag(output, position.sequence() - previous.sequence());
      previous = position;
    }
    output.writeInt(computeChecksum(prefix, output));
    return VERSION + ENCODING.encode(ByteBufUtil.getBytes(output));
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code text} was encoded with {@code prefix}.
   */
  static FeedCursor decode(String text, String prefix) {
    try {
      checkArgument(text.startsWith(VERSION));
      byte[] bytes = ENCODING.decode(text.substring(VERSION.length()));
      ByteBuf all = Unpooled.wrappedBuffer(bytes);
      ByteBuf input = all.readSlice(bytes.length - Integer.BYTES);
      checkArgument(all.readInt() == computeChecksum(prefix, input));
      return readFrom(input);
    } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedDataException e) {
      throw new IllegalArgumentException(
          "the cursor is neither \"now\" nor the nextCursor of a page with the prefix \"%s\""
              .formatted(prefix),
          e);
    }
  }

  private static FeedCursor readFrom(ByteBuf input) {
    FeedCursor cursor = new FeedCursor();
    cursor.resumeHash = readVarLong(input);
    long startHash = readVarLong(input);
    FeedPosition position = new FeedPosition(startHash, startHash, 0, 0);
    do {
      long header = readZigZag(input);
      long width = getWidth(position) + (header >> 1);
      checkArgument(
          position.endHash() >= 0 && width > 0 && width <= StreamHash.END - position.endHash());
      position =
          new FeedPosition(
              position.endHash(),
              position.endHash() + width,
              (header & 1) == 0 ? position.historyId() : input.readInt(),
              position.sequence() + readZigZag(input));
      checkArgument(
          position.sequence() >= 0 && cursor.positionsByStartHash.size() < MAX_RANGE_COUNT);
      cursor.positionsByStartHash.put(position.startHash(), position);
    } while (input.isReadable());
    return cursor;
  }

  private static long getWidth(FeedPosition position) {
    return position.endHash() - position.startHash();
  }

  private static int computeChecksum(String prefix, ByteBuf content) {
    CRC32C checksum = new CRC32C();
    checksum.update(prefix.getBytes(UTF_8));
    checksum.update(content.nioBuffer());
    return (int) checksum.getValue();
  }
}
