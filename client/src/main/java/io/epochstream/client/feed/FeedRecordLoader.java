package io.epochstream.client.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.wire.ResponseSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a page's commits from their streams, so that the feed holds no copy of them.
 * The page has at most {@link FeedItem#MAX_RECORD_BYTES}, or a single commit. An unreadable commit
 * holds back only the entries of its own range.
 */
final class FeedRecordLoader {
  private static final int MAX_RUNNING_READS = 8;

  /** Each may take a request timeout. */
  private static final int MAX_FAILED_READS = 8;

  private static final int USUAL_RECORD_BYTES = 128;
  private static final int MAX_READ_BYTES = 1 << 20;

  private static final Set<ErrorCode> REMOVAL_CODES =
      Set.of(
          ErrorCode.STREAM_NOT_FOUND,
          ErrorCode.STREAM_REPLACED,
          ErrorCode.OFFSET_TRIMMED,
          ErrorCode.STREAM_CONFLICT);

  private record RangeEntry(FeedEntry entry, Range<Long> hashes, FeedPosition position) {}

  private final FeedReader.Sender sender;
  private final PageBudget budget;
  private final String prefix;
  private final List<FeedSweep.Step> steps;
  private final List<RangeEntry> entries = new ArrayList<>();
  private final Consumer<List<List<FeedItem>>> callback;
  private final Consumer<Response.Refused> failureHandler;
  private final Map<Integer, FeedItem> itemsByIndex = new HashMap<>();
  private final RangeSet<Long> failedHashes = TreeRangeSet.create();
  private Response.@Nullable Refused failure;
  private int nextIndex;

  /** The page ends before this entry. */
  private int endIndex;

  private int runningCount;
  private int failureCount;
  private long loadedBytes;

  /** The size to expect of a commit, or 0 before the first one has been read. */
  private long maxCommitBytes;

  /**
   * {@code callback} gets the items of each step's first entries. Unless there are no entries, the
   * first step of some range has an item.
   */
  FeedRecordLoader(
      FeedReader.Sender sender,
      PageBudget budget,
      String prefix,
      List<FeedSweep.Step> steps,
      Consumer<List<List<FeedItem>>> callback,
      Consumer<Response.Refused> failureHandler) {
    this.sender = sender;
    this.budget = budget;
    this.prefix = prefix;
    this.steps = steps;
    this.callback = callback;
    this.failureHandler = failureHandler;
    for (FeedSweep.Step step : steps) {
      Range<Long> hashes = step.getHashes();
      step.entries()
          .forEach(entry -> entries.add(new RangeEntry(entry.entry(), hashes, step.next())));
    }
    endIndex = entries.size();
  }

  /** Starts to load, and continues after each commit. */
  void startReads() {
    while (nextIndex < endIndex && mayStartRead()) {
      int index = nextIndex++;
      RangeEntry next = entries.get(index);
      if (failedHashes.intersects(next.hashes())) {
        continue;
      }
      if (next.entry().type() == FeedEntry.Type.COMMIT) {
        runningCount++;
        new CommitRead(index, next.entry()).sendRead();
      } else {
        itemsByIndex.put(index, FeedItem.withoutRecords(next.entry(), null));
      }
    }
    if (runningCount > 0) {
      return;
    }
    if (itemsByIndex.isEmpty() && failure != null) {
      failureHandler.accept(failure);
    } else {
      callback.accept(listItemsByStep());
    }
  }

  /**
   * The first commit is read alone, so that no later one takes its place in the page. After that,
   * the running reads count against the page's size.
   */
  private boolean mayStartRead() {
    if (itemsByIndex.isEmpty() || maxCommitBytes == 0) {
      return runningCount == 0;
    }
    return runningCount < MAX_RUNNING_READS
        && loadedBytes + runningCount * maxCommitBytes < FeedItem.MAX_RECORD_BYTES;
  }

  private List<List<FeedItem>> listItemsByStep() {
    List<List<FeedItem>> itemsByStep = new ArrayList<>();
    int firstIndex = 0;
    for (FeedSweep.Step step : steps) {
      List<FeedItem> items = new ArrayList<>();
      while (items.size() < step.entries().size()
          && itemsByIndex.containsKey(firstIndex + items.size())) {
        items.add(itemsByIndex.get(firstIndex + items.size()));
      }
      itemsByStep.add(items);
      firstIndex += step.entries().size();
    }
    return itemsByStep;
  }

  private final class CommitRead {
    private final int index;
    private final FeedEntry entry;
    private final List<RecordBatch> parts = new ArrayList<>();
    private long recordCount;
    private long sizeBytes;

    /** This commit's share of {@link #loadedBytes}. */
    private long measuredBytes;

    CommitRead(int index, FeedEntry entry) {
      this.index = index;
      this.entry = entry;
    }

    void sendRead() {
      long recordBytes = recordCount == 0 ? USUAL_RECORD_BYTES : 2 * (sizeBytes / recordCount + 1);
      int maxBytes =
          (int) Math.min(MAX_READ_BYTES, recordBytes * (entry.recordCount() - recordCount));
      // A live read restarts no TTL.
      sender.send(
          new Query.Read(
              entry.stream(),
              entry.incarnation(),
              entry.offset() + recordCount,
              maxBytes,
              /* live= */ true),
          this::onResponse);
    }

    private void onResponse(Response response) {
      if (index >= endIndex) {
        finishRead(null);
      } else if (response instanceof Response.Records page && !page.ranges().isEmpty()) {
        addRecords(page);
      } else if (response instanceof Response.Refused refusal
          && !REMOVAL_CODES.contains(refusal.code())) {
        failRead(refusal);
      } else if (response instanceof Response.Refused refusal
          && refusal.code() == ErrorCode.STREAM_REPLACED) {
        confirmRemoval();
      } else {
        finishRead(FeedItem.withoutRecords(entry, FeedItem.Omission.REMOVED));
      }
    }

    /** A data loss since the sweep also replaces incarnations, and then refuses the position. */
    private void confirmRemoval() {
      FeedPosition position = entries.get(index).position();
      sender.send(
          new Query.ReadFeed(
              StreamHash.hashName(entry.stream()), prefix, position, position.sequence(), 1),
          response -> {
            if (index >= endIndex) {
              finishRead(null);
            } else if (response instanceof Response.Refused refusal) {
              failRead(refusal);
            } else {
              finishRead(FeedItem.withoutRecords(entry, FeedItem.Omission.REMOVED));
            }
          });
    }

    private void failRead(Response.Refused refusal) {
      failure = refusal;
      failedHashes.add(entries.get(index).hashes());
      if (!refusal.code().isRetryable() || ++failureCount >= MAX_FAILED_READS) {
        endIndex = Math.min(endIndex, nextIndex);
      }
      finishRead(null);
    }

    private void addRecords(Response.Records page) {
      String contentType = page.stream().contentType();
      long previousBytes = sizeBytes;
      for (CommittedRecords range : page.ranges()) {
        int count =
            (int) Math.min(range.records().getRecordCount(), entry.recordCount() - recordCount);
        if (count > 0) {
          RecordBatch part = range.records().slice(0, count).compact();
          long partBytes = budget.measureRecords(part, contentType);
          parts.add(part);
          recordCount += count;
          sizeBytes += part.getSizeBytes();
          measuredBytes += partBytes;
          loadedBytes += partBytes;
        }
      }
      maxCommitBytes = Math.max(maxCommitBytes, measuredBytes);
      // Every item repeats its content type, whose length a writer chooses.
      long typeBytes = recordCount == entry.recordCount() ? 2L * contentType.length() : 0;
      loadedBytes += typeBytes;
      if (sizeBytes > FeedItem.MAX_RECORD_BYTES) {
        finishRead(FeedItem.withoutRecords(entry, FeedItem.Omission.TOO_LARGE));
      } else if (loadedBytes > FeedItem.MAX_RECORD_BYTES && !itemsByIndex.isEmpty()) {
        endPage();
      } else if (!budget.tryReserveBytes(sizeBytes - previousBytes + typeBytes)) {
        failure = ResponseSize.BUFFERS_FULL;
        endPage();
      } else if (recordCount == entry.recordCount()) {
        finishRead(new FeedItem(entry, RecordBatch.concat(parts), contentType, null));
      } else {
        sendRead();
      }
    }

    private void endPage() {
      endIndex = index;
      finishRead(null);
    }

    /** A null {@code item} leaves this commit to a later page. */
    private void finishRead(@Nullable FeedItem item) {
      if (item != null) {
        itemsByIndex.put(index, item);
      }
      runningCount--;
      startReads();
    }
  }
}
