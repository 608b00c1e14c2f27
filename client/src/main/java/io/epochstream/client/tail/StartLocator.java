package io.epochstream.client.tail;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset of a start position, which takes queries for {@link TailPosition#lastAttempts}.
 *
 * <p>A shard lists commits only forward. Each step therefore lists a window of offsets below the
 * commits that were already counted. The window follows the size of the last commits, and shrinks
 * if one page does not cover it. See journal/reading-by-attempt.md.
 */
@InternalApi
public final class StartLocator {
  /** About the most commits that a page holds. */
  private static final long MAX_WINDOW_COMMITS = 1024;

  private final BiConsumer<? super Query, Consumer<Response>> sender;
  private final StreamInfo stream;
  private final LongConsumer onOffset;
  private final Consumer<Response.Refused> onRefusal;
  private long remainingCount;

  /** The offset from which all commits are counted. */
  private long endOffset;

  private long firstOffset;
  private long windowRecordCount = 1;

  /** The commit at {@link #endOffset}, or null before the first window. */
  private @Nullable CommitInfo laterCommit;

  /** Set once a page has not covered its window, which then grows no faster than it has shrunk. */
  private boolean limitsGrowth;

  private StartLocator(
      BiConsumer<? super Query, Consumer<Response>> sender,
      StreamInfo stream,
      long attemptCount,
      long endOffset,
      LongConsumer onOffset,
      Consumer<Response.Refused> onRefusal) {
    this.sender = sender;
    this.stream = stream;
    this.remainingCount = attemptCount;
    this.endOffset = endOffset;
    this.firstOffset = stream.firstOffset();
    this.onOffset = onOffset;
    this.onRefusal = onRefusal;
  }

  /**
   * Passes the offset of {@code start} in {@code stream} to {@code onOffset}, possibly inline.
   *
   * @param endOffset the offset from which a {@code start} that is relative to the tail counts back
   */
  public static void locateStart(
      BiConsumer<? super Query, Consumer<Response>> sender,
      StreamInfo stream,
      TailPosition start,
      long endOffset,
      LongConsumer onOffset,
      Consumer<Response.Refused> onRefusal) {
    if (start.attemptCount() == 0) {
      onOffset.accept(start.resolveOffset(stream, endOffset));
    } else {
      new StartLocator(sender, stream, start.attemptCount(), endOffset, onOffset, onRefusal)
          .listWindow();
    }
  }

  private void listWindow() {
    // Each attempt has at least one record.
    if (remainingCount >= endOffset - firstOffset) {
      onOffset.accept(firstOffset);
      return;
    }
    long offset = Math.max(firstOffset, endOffset - windowRecordCount);
    sender.accept(
        new Query.ListCommits(stream.name(), stream.incarnation(), offset), this::handleResponse);
  }

  private void handleResponse(Response response) {
    if (response instanceof Response.CommitPage page) {
      firstOffset = Math.max(firstOffset, page.stream().firstOffset());
      countCommits(
          page.commits().stream().takeWhile(commit -> commit.offset() < endOffset).toList());
    } else if (response instanceof Response.Refused refusal
        && refusal.code() == ErrorCode.OFFSET_TRIMMED
        && refusal.stream() != null) {
      firstOffset = Math.max(firstOffset, refusal.stream().firstOffset());
      listWindow();
    } else {
      onRefusal.accept((Response.Refused) response);
    }
  }

  private void countCommits(List<CommitInfo> commits) {
    long listedOffset =
        commits.isEmpty() ? firstOffset : commits.get(commits.size() - 1).getEndOffset();
    if (commits.isEmpty() || listedOffset < endOffset) {
      windowRecordCount = Math.max(1, Math.min(windowRecordCount / 2, endOffset - listedOffset));
      limitsGrowth = true;
      listWindow();
      return;
    }
    long previousEndOffset = endOffset;
    for (CommitInfo commit : Lists.reverse(commits)) {
      boolean hasRecords =
          !StreamNames.isConversation(stream.name())
              || commit.conversationOffset() != CommitInfo.NO_OFFSET;
      if (laterCommit == null || !laterCommit.isSameAttempt(commit)) {
        if (remainingCount == 0) {
          onOffset.accept(endOffset);
          return;
        }
        remainingCount -= hasRecords ? 1 : 0;
      }
      laterCommit = commit;
      endOffset = commit.offset();
    }
    long meanRecordCount = 1 + (previousEndOffset - endOffset - 1) / commits.size();
    long commitCount =
        Math.min(remainingCount + 1, limitsGrowth ? 2L * commits.size() : MAX_WINDOW_COMMITS);
    windowRecordCount = LongMath.saturatedMultiply(meanRecordCount, commitCount);
    listWindow();
  }
}
