package io.epochstream.shard.tier;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.epochstream.core.tier.Extent;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.shard.store.RecordReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Committed records of the streams of one name. Its format does not depend on how a replica has
 * divided them into rows. It is immutable.
 *
 * <pre>
 * block: version (incarnation part)...
 * part:  commit skippedRecordCount hasRollbacks records
 * </pre>
 */
public final class RecordBlock implements Block {
  static final int VERSION = 1;

  /** By storage incarnation, in offset order. */
  private final ImmutableListMultimap<Long, CommitPart> parts;

  private RecordBlock(ImmutableListMultimap<Long, CommitPart> parts) {
    this.parts = parts;
  }

  static byte[] encodeParts(ListMultimap<Long, CommitPart> parts) {
    long sizeBytes = parts.values().stream().mapToLong(CommitPart::estimateBytes).sum();
    ByteBuf output = Unpooled.buffer(Math.toIntExact(sizeBytes)).writeByte(VERSION);
    parts.forEach(
        (incarnation, part) -> {
          writeVarLong(output, incarnation);
          part.writeTo(output);
        });
    return ByteBufUtil.getBytes(output);
  }

  static RecordBlock readFrom(ByteBuf input) {
    ImmutableListMultimap.Builder<Long, CommitPart> parts = ImmutableListMultimap.builder();
    while (input.isReadable()) {
      parts.put(readVarLong(input), CommitPart.readFrom(input));
    }
    return new RecordBlock(parts.build());
  }

  /** Returns the parts of {@code extent}, which is in this block, that end after {@code offset}. */
  public List<CommitPart> listParts(long incarnation, Extent extent, long offset) {
    List<CommitPart> all = parts.get(incarnation);
    List<Long> endOffsets = Lists.transform(all, CommitPart::getEndOffset);
    int firstIndex = Collections.binarySearch(endOffsets, Math.max(offset, extent.offset()) + 1);
    int lastIndex = Collections.binarySearch(endOffsets, extent.endOffset());
    checkState(lastIndex >= 0, "the block of %s has no part that ends the extent", extent);
    return all.subList(firstIndex < 0 ? ~firstIndex : firstIndex, lastIndex + 1);
  }

  /**
   * Returns about {@code maxBytes} of the records of {@code extent} from {@code offset} on, with at
   * most one range for each commit, like {@link RecordReader#readCommitted}.
   */
  public List<CommittedRecords> readCommitted(
      long incarnation, Extent extent, long offset, int maxBytes) {
    List<CommittedRecords> ranges = new ArrayList<>();
    long remainingBytes = Math.max(1, maxBytes);
    List<CommitPart> remaining = listParts(incarnation, extent, offset);
    for (int index = 0; index < remaining.size() && remainingBytes > 0; ) {
      CommitPart first = remaining.get(index).trimTo(offset);
      List<RecordBatch> batches = new ArrayList<>();
      for (;
          index < remaining.size()
              && remainingBytes > 0
              && remaining.get(index).commit().equals(first.commit());
          index++) {
        RecordBatch records = batches.isEmpty() ? first.records() : remaining.get(index).records();
        batches.add(RecordReader.truncateRecords(records, remainingBytes));
        remainingBytes -= records.getSizeBytes();
      }
      if (first.records().getRecordCount() == 0) {
        break;
      }
      CommitInfo commit = first.commit();
      ranges.add(
          new CommittedRecords(
              first.offset(),
              commit.producer(),
              commit.epoch(),
              RecordBatch.concat(batches),
              first.hasRollbacks(),
              commit.committedAtMs()));
      remainingBytes -= RecordReader.RANGE_OVERHEAD_BYTES + commit.producer().length();
    }
    return ranges;
  }

  /** Like {@link #readCommitted}, but returns the whole commits without their records. */
  public List<CommitInfo> listCommits(long incarnation, Extent extent, long offset, int maxBytes) {
    List<CommitInfo> commits = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (CommitPart part : listParts(incarnation, extent, offset)) {
      if (commits.isEmpty() || part.offset() == part.commit().offset()) {
        if (remainingBytes <= 0) {
          break;
        }
        commits.add(part.commit());
        remainingBytes -= RecordReader.RANGE_OVERHEAD_BYTES + part.commit().producer().length();
      }
    }
    return commits;
  }
}
