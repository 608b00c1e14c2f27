package io.epochstream.client.feed;

import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a page's commits from their streams, so that the feed holds no copy of them.
 * It stops once it has about {@link FeedItem#MAX_RECORD_BYTES}.
 */
final class FeedRecordLoader {
  private static final int MAX_RUNNING_READS = 8;
  private static final int USUAL_RECORD_BYTES = 128;
  private static final int MAX_READ_BYTES = 1 << 20;

  private static final Set<ErrorCode> REMOVAL_CODES =
      Set.of(
          ErrorCode.STREAM_NOT_FOUND,
          ErrorCode.STREAM_REPLACED,
          ErrorCode.OFFSET_TRIMMED,
          ErrorCode.STREAM_CONFLICT);

  private final FeedReader.Sender sender;
  private final List<FeedEntry> entries;
  private final Consumer<List<FeedItem>> callback;
  private final Consumer<Response.Refused> failureHandler;
  private final Map<Integer, FeedItem> itemsByIndex = new HashMap<>();
  private Response.@Nullable Refused failure;
  private int nextIndex;
  private int runningCount;
  private long loadedBytes;

  /** {@code callback} gets the items of the first entries, and at least one if there is any. */
  FeedRecordLoader(
      FeedReader.Sender sender,
      List<FeedEntry> entries,
      Consumer<List<FeedItem>> callback,
      Consumer<Response.Refused> failureHandler) {
    this.sender = sender;
    this.entries = entries;
    this.callback = callback;
    this.failureHandler = failureHandler;
  }

  /** Starts to load, and continues after each commit. */
  void startReads() {
    while (nextIndex < entries.size()
        && runningCount < MAX_RUNNING_READS
        && !isFull()
        && failure == null) {
      int index = nextIndex++;
      FeedEntry entry = entries.get(index);
      if (entry.type() == FeedEntry.Type.COMMIT) {
        runningCount++;
        new CommitRead(index, entry).sendRead();
      } else {
        itemsByIndex.put(index, FeedItem.withoutRecords(entry, null));
      }
    }
    if (runningCount > 0) {
      return;
    }
    List<FeedItem> items = new ArrayList<>();
    while (itemsByIndex.containsKey(items.size())) {
      items.add(itemsByIndex.get(items.size()));
    }
    if (items.isEmpty() && failure != null) {
      failureHandler.accept(failure);
    } else {
      callback.accept(items);
    }
  }

  private boolean isFull() {
    return loadedBytes >= FeedItem.MAX_RECORD_BYTES;
  }

  private final class CommitRead {
    private final int index;
    private final FeedEntry entry;
    private final List<byte[]> records = new ArrayList<>();
    private long sizeBytes;

    CommitRead(int index, FeedEntry entry) {
      this.index = index;
      this.entry = entry;
    }

    void sendRead() {
      long recordBytes =
          records.isEmpty() ? USUAL_RECORD_BYTES : 2 * (sizeBytes / records.size() + 1);
      int maxBytes =
          (int) Math.min(MAX_READ_BYTES, recordBytes * (entry.recordCount() - records.size()));
      // A live read restarts no TTL.
      sender.send(
          new Query.Read(
              entry.stream(),
              entry.incarnation(),
              entry.offset() + records.size(),
              maxBytes,
              /* live= */ true),
          this::onResponse);
    }

    private void onResponse(Response response) {
      if (response instanceof Response.Records page && !page.ranges().isEmpty()) {
        addRecords(page);
      } else if (response instanceof Response.Refused refusal
          && !REMOVAL_CODES.contains(refusal.code())) {
        failure = refusal;
        finishRead(null);
      } else {
        finishRead(FeedItem.withoutRecords(entry, FeedItem.Omission.REMOVED));
      }
    }

    private void addRecords(Response.Records page) {
      for (CommittedRecords range : page.ranges()) {
        int count =
            (int) Math.min(range.records().getRecordCount(), entry.recordCount() - records.size());
        if (count > 0) {
          RecordBatch part = range.records().slice(0, count);
          records.addAll(part.toList());
          sizeBytes += part.getSizeBytes();
          loadedBytes += part.getSizeBytes();
        }
      }
      if (sizeBytes > FeedItem.MAX_RECORD_BYTES) {
        finishRead(FeedItem.withoutRecords(entry, FeedItem.Omission.TOO_LARGE));
      } else if (records.size() == entry.recordCount()) {
        finishRead(new FeedItem(entry, RecordBatch.of(records), page.stream().contentType(), null));
      } else if (isFull() && index > 0) {
        finishRead(null);
      } else {
        sendRead();
      }
    }

    /** A null {@code item} ends the page before this commit. */
    private void finishRead(@Nullable FeedItem item) {
      if (item != null) {
        itemsByIndex.put(index, item);
      }
      runningCount--;
      startReads();
    }
  }
}
