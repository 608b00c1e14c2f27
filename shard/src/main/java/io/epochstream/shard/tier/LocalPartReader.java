package io.epochstream.shard.tier;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.epochstream.core.NameDirectory;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.RecordReader;
import io.epochstream.storage.KeyValueReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the records of one stream that are not offloaded yet, from a snapshot of the store. */
public final class LocalPartReader {
  private static final int MAX_PART_BYTES = 256 << 10;
  private static final int COMMIT_PAGE_BYTES = 16 << 10;

  private final KeyValueReader snapshot;
  private final NamePage.Member member;

  public LocalPartReader(KeyValueReader snapshot, NamePage.Member member) {
    this.snapshot = snapshot;
    this.member = member;
  }

  /** Returns whether the first local record was committed by the wall clock time {@code timeMs}. */
  boolean startsBy(long timeMs) {
    CommitInfo first = findCommit(member.getLocalOffset());
    return first != null && first.committedAtMs() <= timeMs;
  }

  /** Returns the commit with the local record at {@code offset}, or null if its row is lost. */
  public @Nullable CommitInfo findCommit(long offset) {
    return Iterables.getFirst(listCommits(offset, 1), null);
  }

  /**
   * Returns about {@code maxBytes} of consecutive parts from {@code fromOffset} on. They end before
   * the first commit after the wall clock time {@code cutoffMs}, and at a lost row. Blocks.
   */
  public List<CommitPart> readParts(long fromOffset, long cutoffMs, long maxBytes, int blockBytes) {
    List<CommitPart> parts = new ArrayList<>();
    ArrayDeque<CommitInfo> commits = new ArrayDeque<>();
    ArrayDeque<CommittedRecords> ranges = new ArrayDeque<>();
    long endOffset = member.state().getNextOffset();
    for (long offset = fromOffset, sizeBytes = 0; offset < endOffset && sizeBytes < maxBytes; ) {
      if (commits.isEmpty()) {
        commits.addAll(listCommits(offset, COMMIT_PAGE_BYTES));
      }
      CommitInfo commit = commits.peek();
      if (commit == null || commit.committedAtMs() > cutoffMs) {
        break;
      }
      CommitPart part = new CommitPart(commit, offset, false, RecordBatch.EMPTY);
      if (!isSegment(commit)) {
        if (ranges.isEmpty()) {
          ranges.addAll(
              new RecordReader(snapshot, member.id(), Math.min(MAX_PART_BYTES, blockBytes))
                  .readCommitted(offset, endOffset, List.of()));
        }
        CommittedRecords range = ranges.poll();
        if (range == null) {
          break;
        }
        checkState(range.offset() == offset, "read offset %s, expected %s", range.offset(), offset);
        part = new CommitPart(commit, offset, range.hasRollbacks(), range.records().compact());
      }
      parts.add(part);
      sizeBytes += part.estimateBytes();
      offset = part.getEndOffset();
      if (offset == commit.getEndOffset()) {
        commits.remove();
      }
    }
    return parts;
  }

  private boolean isSegment(CommitInfo commit) {
    return StreamNames.isConversation(member.state().getName())
        && NameDirectory.Position.ofSegmentRow(commit) != null;
  }

  private List<CommitInfo> listCommits(long offset, int maxBytes) {
    return new RecordReader(snapshot, member.id(), maxBytes)
        .listCommits(offset, member.state().getNextOffset(), List.of());
  }
}
