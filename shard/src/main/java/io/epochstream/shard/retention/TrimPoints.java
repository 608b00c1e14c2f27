package io.epochstream.shard.retention;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.epochstream.core.tier.Extent;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.shard.tier.CommitPart;
import io.epochstream.shard.tier.LocalPartReader;
import io.epochstream.storage.KeyValueReader;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds the offset to which a limit trims one stream. It is always the end of a commit. */
final class TrimPoints {
  private static final int READ_BYTES = 1 << 20;

  private final KeyValueReader snapshot;
  private final NamePage.Member member;
  private final LocalPartReader local;

  /**
   * A trim to {@code offset}, or to what {@code search} finds among the parts of {@code extent} if
   * that is not null.
   */
  record Result(long offset, @Nullable Extent extent, ToLongFunction<List<CommitPart>> search) {
    static Result of(long offset) {
      return new Result(offset, null, parts -> offset);
    }
  }

  /** Only a member with local records causes blocking reads of {@code snapshot}. */
  TrimPoints(KeyValueReader snapshot, NamePage.Member member) {
    this.snapshot = snapshot;
    this.member = member;
    local = new LocalPartReader(snapshot, member);
  }

  /** Returns the end of the commits up to the wall clock time {@code cutoffMs}. */
  Result findByAge(long cutoffMs) {
    CommitInfo lastOld = null;
    long endOffset = member.state().getNextOffset();
    for (long offset = member.getLocalOffset(); offset < endOffset; ) {
      // The first commit comes first, because it is usually too recent.
      long probedOffset = lastOld == null ? offset : (offset + endOffset) >>> 1;
      CommitInfo commit = local.findCommit(probedOffset);
      if (commit != null && commit.committedAtMs() <= cutoffMs) {
        lastOld = commit;
        offset = commit.getEndOffset();
      } else {
        endOffset = probedOffset;
      }
    }
    if (lastOld != null) {
      return Result.of(getEndIfTimed(lastOld));
    }
    Extent extent =
        Streams.findLast(
                member.extents().stream().takeWhile(old -> old.firstCommitMs() <= cutoffMs))
            .orElse(null);
    return new Result(
        0,
        extent,
        parts ->
            Streams.findLast(
                    parts.stream()
                        .map(CommitPart::commit)
                        .takeWhile(commit -> commit.committedAtMs() <= cutoffMs))
                .map(TrimPoints::getEndIfTimed)
                .orElse(0L));
  }

  /** A commit of an earlier release has no time, so only a later commit can show its age. */
  private static long getEndIfTimed(CommitInfo commit) {
    return commit.committedAtMs() > 0 ? commit.getEndOffset() : 0;
  }

  /**
   * Returns the first offset after which the commits have at most {@code maxBytes}, or only one.
   */
  Result findBySize(long maxBytes) {
    long offloadedBytes = member.extents().stream().mapToLong(Extent::sizeBytes).sum();
    // Prefix packing omits at most half of a record.
    if (offloadedBytes
            + (member.hasLocalRecords() ? 2 * RecordRows.sumRowBytes(snapshot, member.id()) : 0)
        <= maxBytes) {
      return Result.of(0);
    }
    SizeWindow window = new SizeWindow(maxBytes);
    for (long offset = member.getLocalOffset(); offset < member.state().getNextOffset(); ) {
      List<CommitPart> parts = local.readParts(offset, Long.MAX_VALUE, READ_BYTES, READ_BYTES);
      if (parts.isEmpty()) {
        // The stream has a lost row.
        return Result.of(window.trimOffset);
      }
      parts.forEach(window::addPart);
      offset = parts.get(parts.size() - 1).getEndOffset();
    }
    if (window.hasOverflowed) {
      return Result.of(window.trimOffset);
    }
    long remainingBytes = window.remainingBytes;
    for (Extent extent : Lists.reverse(member.extents())) {
      if (extent.sizeBytes() > remainingBytes) {
        SizeWindow blockWindow = new SizeWindow(remainingBytes);
        return new Result(
            0,
            extent,
            parts -> {
              parts.forEach(blockWindow::addPart);
              return blockWindow.trimOffset;
            });
      }
      remainingBytes -= extent.sizeBytes();
    }
    return Result.of(0);
  }

  /** Holds the sizes of the latest parts that fit a limit. */
  private final class SizeWindow {
    private final LongArrayFIFOQueue sizes = new LongArrayFIFOQueue();
    private final LongArrayFIFOQueue trimOffsets = new LongArrayFIFOQueue();
    long remainingBytes;
    long trimOffset;
    boolean hasOverflowed;

    SizeWindow(long maxBytes) {
      remainingBytes = maxBytes;
    }

    void addPart(CommitPart part) {
      CommitInfo commit = part.commit();
      sizes.enqueue(part.records().getSizeBytes());
      trimOffsets.enqueue(
          commit.getEndOffset() == member.state().getNextOffset()
              ? commit.offset()
              : commit.getEndOffset());
      for (remainingBytes -= part.records().getSizeBytes();
          remainingBytes < 0;
          hasOverflowed = true) {
        remainingBytes += sizes.dequeueLong();
        trimOffset = trimOffsets.dequeueLong();
      }
    }
  }
}
