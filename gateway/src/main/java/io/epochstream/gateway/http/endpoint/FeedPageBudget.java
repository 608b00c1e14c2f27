package io.epochstream.gateway.http.endpoint;

import io.epochstream.client.feed.PageBudget;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.RecordFormats;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;

/** The memory of the feed page that one exchange is collecting. */
final class FeedPageBudget implements PageBudget {
  private final OutputBudget outputBudget;
  private long pageBytes;

  FeedPageBudget(HttpExchange exchange) {
    outputBudget = exchange.getOutputBudget();
    exchange.cancelOnFinish(this::releasePage);
  }

  @Override
  public boolean tryReserveBytes(long byteCount) {
    long reservedBytes = countReservedBytes(pageBytes);
    if (!outputBudget.tryAddPartialPageBytes(
        countReservedBytes(pageBytes + byteCount) - reservedBytes, reservedBytes)) {
      return false;
    }
    pageBytes += byteCount;
    return true;
  }

  @Override
  public long measureRecords(RecordBatch records, String contentType) {
    return RecordFormats.estimateArraySize(records, ContentKind.of(contentType));
  }

  void releasePage() {
    boolean unused = tryReserveBytes(-pageBytes);
  }

  private static long countReservedBytes(long sizeBytes) {
    return Math.max(0, sizeBytes - OutputBudget.EXEMPT_BYTES);
  }
}
