package io.epochstream.shard.retention;

import static java.util.Objects.requireNonNull;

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
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset to which a limit trims one stream. It is always the end of an attempt or a plain
 * append.
 */
final class TrimPoints {
  private static final int READ_BYTES = 1 << 20;

  private final KeyValueReader snapshot;
  private final NamePage.Member member;
  private final LocalPartReader local;

  /**
   * The local commits of the attempt with the first local record, once {@link #findBySize} has read
   * them.
   */
  private @Nullable CommitInfo firstLocalAttempt;

  /**
   * A trim to {@code offset}, or to what {@code search} finds among the parts of {@code extent} if
   * that is not null.
   */
  record Result(long offset, @Nullable Extent extent, Function<List<CommitPart>, Result> search) {
    static Result of(long offset) {
      return new Result(offset, null, parts -> of(offset));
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
    if (member.state().isSeeded()) {
      return scanByAge(cutoffMs, 0, 0, scanLocalCommits(cutoffMs));
    }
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
            Result.of(
                Streams.findLast(
                        parts.stream()
                            .map(CommitPart::commit)
                            .takeWhile(commit -> commit.committedAtMs() <= cutoffMs))
                    .map(TrimPoints::getEndIfTimed)
                    .orElse(0L)));
  }

  /**
   * A fork's copies keep their times, which need not rise. So this visits each old commit from the
   * extent with {@code extentIndex} on. {@code trimOffset} is the result for those before it, and
   * {@code localTrimOffset} applies if all offloaded commits are old.
   */
  private Result scanByAge(long cutoffMs, int extentIndex, long trimOffset, long localTrimOffset) {
    if (extentIndex == member.extents().size()) {
      return Result.of(Math.max(trimOffset, localTrimOffset));
    }
    Extent extent = member.extents().get(extentIndex);
    if (extent.firstCommitMs() > cutoffMs) {
      return Result.of(trimOffset);
    }
    return new Result(
        0,
        extent,
        parts -> {
          long offset = trimOffset;
          for (CommitPart part : parts) {
            if (part.commit().committedAtMs() > cutoffMs) {
              return Result.of(offset);
            }
            offset = Math.max(offset, getEndIfTimed(part.commit()));
          }
          return scanByAge(cutoffMs, extentIndex + 1, offset, localTrimOffset);
        });
  }

  /** Returns the end of the local commits before the first one after {@code cutoffMs}, or 0. */
  private long scanLocalCommits(long cutoffMs) {
    long trimOffset = 0;
    for (long offset = member.getLocalOffset(); offset < member.state().getNextOffset(); ) {
      CommitInfo commit = local.findCommit(offset);
      if (commit == null || commit.committedAtMs() > cutoffMs) {
        break;
      }
      trimOffset = Math.max(trimOffset, getEndIfTimed(commit));
      offset = commit.getEndOffset();
    }
    return trimOffset;
  }

  /** A commit of an earlier release has no time, so only a later commit can show its age. */
  private static long getEndIfTimed(CommitInfo commit) {
    return commit.committedAtMs() > 0 ? commit.getEndOffset() : 0;
  }

  /**
   * Returns the first offset after which the attempts have at most {@code maxBytes}, or only one.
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
        return Result.of(Math.max(0, window.findTrimOffset()));
      }
      parts.forEach(window::addPart);
      offset = parts.get(parts.size() - 1).getEndOffset();
    }
    firstLocalAttempt = window.firstAttempt;
    if (window.hasOverflowed()) {
      return findTrimPoint(window);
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
              return findTrimPoint(blockWindow);
            });
      }
      remainingBytes -= extent.sizeBytes();
    }
    return Result.of(0);
  }

  private Result findTrimPoint(SizeWindow window) {
    long offset = window.findTrimOffset();
    return offset == SizeWindow.UNKNOWN_OFFSET
        ? findEndOfAttempt(requireNonNull(window.lastAttempt))
        : Result.of(offset);
  }

  /** Returns the start of {@code attempt} instead if it is the stream's last one. */
  private Result findEndOfAttempt(CommitInfo attempt) {
    long endOffset = attempt.getEndOffset();
    return endOffset == member.state().getNextOffset()
        ? findStartOfAttempt(attempt)
        : extendAttempt(attempt, endOffset, this::findEndOfAttempt, endOffset);
  }

  private Result findStartOfAttempt(CommitInfo attempt) {
    return extendAttempt(attempt, attempt.offset() - 1, this::findStartOfAttempt, attempt.offset());
  }

  /**
   * Passes {@code attempt} with its commits around the adjacent {@code offset} to {@code search}.
   * If that offset belongs to another attempt, the result is {@code boundaryOffset}.
   */
  private Result extendAttempt(
      CommitInfo attempt, long offset, Function<CommitInfo, Result> search, long boundaryOffset) {
    if (!member.state().isSeeded() || offset < member.state().getFirstOffset()) {
      return Result.of(boundaryOffset);
    }
    Function<List<CommitInfo>, Result> extend =
        candidates ->
            candidates.stream()
                .filter(
                    other ->
                        other.offset() <= offset
                            && offset < other.getEndOffset()
                            && other.isSameAttempt(attempt))
                .findFirst()
                .map(other -> search.apply(joinCommits(attempt, other)))
                .orElse(Result.of(boundaryOffset));
    Extent extent =
        member.extents().stream()
            .filter(stored -> stored.containsOffset(offset))
            .findFirst()
            .orElse(null);
    return extent == null
        ? extend.apply(Stream.ofNullable(firstLocalAttempt).toList())
        : new Result(0, extent, parts -> extend.apply(joinAttempts(parts)));
  }

  private static List<CommitInfo> joinAttempts(List<CommitPart> parts) {
    List<CommitInfo> attempts = new ArrayList<>();
    for (CommitPart part : parts) {
      boolean continues =
          !attempts.isEmpty() && attempts.get(attempts.size() - 1).isSameAttempt(part.commit());
      attempts.add(
          continues
              ? joinCommits(attempts.remove(attempts.size() - 1), part.commit())
              : part.commit());
    }
    return attempts;
  }

  private static CommitInfo joinCommits(CommitInfo left, CommitInfo right) {
    long offset = Math.min(left.offset(), right.offset());
    return new CommitInfo(
        offset,
        Math.max(left.getEndOffset(), right.getEndOffset()) - offset,
        left.producer(),
        left.epoch(),
        left.committedAtMs(),
        CommitInfo.NO_OFFSET);
  }

  /** Holds the sizes of the latest attempts that fit a limit. */
  private static final class SizeWindow {
    static final long UNKNOWN_OFFSET = -1;

    // One element for each part that fits.
    private final LongArrayFIFOQueue sizes = new LongArrayFIFOQueue();
    private final LongArrayFIFOQueue attemptOffsets = new LongArrayFIFOQueue();

    /** The offset of the last attempt with a part that does not fit. */
    private long overflowOffset = UNKNOWN_OFFSET;

    long remainingBytes;

    // Each spans the added commits of one attempt.
    @Nullable CommitInfo firstAttempt;
    @Nullable CommitInfo lastAttempt;

    SizeWindow(long maxBytes) {
      remainingBytes = maxBytes;
    }

    void addPart(CommitPart part) {
      CommitInfo commit = part.commit();
      lastAttempt =
          lastAttempt != null && lastAttempt.isSameAttempt(commit)
              ? joinCommits(lastAttempt, commit)
              : commit;
      if (firstAttempt == null || firstAttempt.offset() == lastAttempt.offset()) {
        firstAttempt = lastAttempt;
      }
      sizes.enqueue(part.records().getSizeBytes());
      attemptOffsets.enqueue(lastAttempt.offset());
      for (remainingBytes -= part.records().getSizeBytes(); remainingBytes < 0; ) {
        remainingBytes += sizes.dequeueLong();
        overflowOffset = attemptOffsets.dequeueLong();
      }
    }

    boolean hasOverflowed() {
      return overflowOffset != UNKNOWN_OFFSET;
    }

    /**
     * Ends the window. Returns the offset of the first attempt that fits, 0 if all do, or {@link
     * #UNKNOWN_OFFSET} if the last does not.
     */
    long findTrimOffset() {
      if (!hasOverflowed()) {
        return 0;
      }
      while (!attemptOffsets.isEmpty() && attemptOffsets.firstLong() == overflowOffset) {
        attemptOffsets.dequeueLong();
      }
      return attemptOffsets.isEmpty() ? UNKNOWN_OFFSET : attemptOffsets.firstLong();
    }
  }
}
