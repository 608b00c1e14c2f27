package io.epochstream.client.feed;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.RecordBatch;

/** Measures and bounds the memory of the feed page that a {@link FeedReader} is collecting. */
@InternalApi
@FunctionalInterface
public interface PageBudget {
  PageBudget UNLIMITED = byteCount -> true;

  /** Reserves {@code byteCount} until the page has been delivered, or returns false. */
  boolean tryReserveBytes(long byteCount);

  /** Returns how much of {@link FeedItem#MAX_RECORD_BYTES} the {@code records} take in a page. */
  default long measureRecords(RecordBatch records, String contentType) {
    return records.getSizeBytes();
  }
}
