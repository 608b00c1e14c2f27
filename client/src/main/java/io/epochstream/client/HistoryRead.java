package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.epochstream.client.tail.StartLocator;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TtlRenewer;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.wire.ResponseSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One read of a range of a stream or a conversation, with the attempts and their commit times. */
@InternalApi
public final class HistoryRead {
  private static final int MAX_READ_BYTES = 1 << 20;

  /** A query cannot stop at an offset, so a short range asks for this much per record. */
  private static final int EXPECTED_RECORD_BYTES = 16 << 10;

  private final BiConsumer<Request, Consumer<Response>> sender;
  private final TailPosition start;
  private final TailPosition before;
  private final long maxBytes;
  private final Consumer<HistoryPage> onPage;
  private final Consumer<Response.Refused> onRefusal;
  private final List<ConversationEntry> entries = new ArrayList<>();
  private long sizeBytes;

  /**
   * @param start if it is relative to the tail, it counts back from {@code before}
   * @param maxBytes the page's size from which no further query is sent
   */
  public HistoryRead(
      BiConsumer<Request, Consumer<Response>> sender,
      TailPosition start,
      TailPosition before,
      long maxBytes,
      Consumer<HistoryPage> onPage,
      Consumer<Response.Refused> onRefusal) {
    checkArgument(before.attemptCount() == 0, "before is %s, expected an offset or NOW", before);
    this.sender = sender;
    this.start = start;
    this.before = before;
    this.maxBytes = maxBytes;
    this.onPage = onPage;
    this.onRefusal = onRefusal;
  }

  public void start(String stream) {
    long incarnation = start.incarnation() != 0 ? start.incarnation() : before.incarnation();
    sender.accept(
        new Query.Describe(stream, incarnation),
        response -> {
          if (response instanceof Response.Described described) {
            resolveRange(described.stream());
          } else {
            onRefusal.accept((Response.Refused) response);
          }
        });
  }

  private void resolveRange(StreamInfo stream) {
    Response.Refused refusal = start.isRelativeToTail() ? null : start.findRefusal(stream);
    Response.Refused endRefusal = before.findRefusal(stream);
    // Nothing precedes a trimmed end, which is a complete answer.
    if (refusal == null && endRefusal != null && endRefusal.code() != ErrorCode.OFFSET_TRIMMED) {
      refusal = endRefusal;
    }
    if (refusal != null) {
      onRefusal.accept(refusal);
      return;
    }
    long endOffset = Math.max(stream.firstOffset(), before.resolveOffset(stream));
    StartLocator.locateStart(
        sender,
        stream,
        start,
        endOffset,
        offset -> {
          var page = new HistoryPage(stream, offset, Math.max(offset, endOffset), List.of());
          if (offset < endOffset) {
            readEntries(page, offset);
          } else {
            deliverEmptyPage(page);
          }
        },
        onRefusal);
  }

  private void deliverEmptyPage(HistoryPage page) {
    TtlRenewer.deliverAfterRenewal(
        sender,
        new Response.Described(page.stream()),
        response -> {
          if (response instanceof Response.Refused refusal) {
            onRefusal.accept(refusal);
          } else {
            onPage.accept(page);
          }
        });
  }

  private void readEntries(HistoryPage range, long offset) {
    StreamInfo stream = range.stream();
    long expectedBytes =
        LongMath.saturatedMultiply(range.endOffset() - offset, EXPECTED_RECORD_BYTES);
    sender.accept(
        new Query.Read(
            stream.name(),
            stream.incarnation(),
            offset,
            (int) Math.min(MAX_READ_BYTES, expectedBytes)),
        response -> {
          if (response instanceof Response.Refused refusal) {
            handleRefusal(refusal);
            return;
          }
          long nextOffset = offset;
          for (ConversationEntry entry : listEntries(response)) {
            if (entry.offset() < range.endOffset()) {
              entries.add(truncateEntry(entry, range.endOffset()));
              nextOffset = entry.getEndOffset();
            }
          }
          sizeBytes += ResponseSize.estimateBytes(response);
          if (nextOffset < range.endOffset() && sizeBytes < maxBytes) {
            readEntries(range, nextOffset);
          } else {
            onPage.accept(
                new HistoryPage(stream, range.offset(), range.endOffset(), List.copyOf(entries)));
          }
        });
  }

  /** A start that names no offset follows a concurrent trim. */
  private void handleRefusal(Response.Refused refusal) {
    boolean followsTrim = start.isRelativeToTail() || start.equals(TailPosition.START);
    if (followsTrim && refusal.code() == ErrorCode.OFFSET_TRIMMED && refusal.stream() != null) {
      entries.clear();
      sizeBytes = 0;
      start(refusal.stream().name());
    } else {
      onRefusal.accept(refusal);
    }
  }

  private static List<? extends ConversationEntry> listEntries(Response response) {
    if (response instanceof Response.ConversationPage page) {
      return page.entries();
    }
    Response.Records page = (Response.Records) response;
    String generation = page.stream().getGeneration();
    return page.ranges().stream()
        .map(
            range ->
                new ConversationEntry.Records(
                    range.offset(),
                    generation,
                    range.producer(),
                    range.epoch(),
                    range.records(),
                    range.committedAtMs()))
        .toList();
  }

  private static ConversationEntry truncateEntry(ConversationEntry entry, long endOffset) {
    if (entry.getEndOffset() <= endOffset) {
      return entry;
    }
    long recordCount = endOffset - entry.offset();
    return entry instanceof ConversationEntry.Records records
        ? new ConversationEntry.Records(
            records.offset(),
            records.generation(),
            records.producer(),
            records.epoch(),
            records.records().slice(0, (int) recordCount),
            records.committedAtMs())
        : new ConversationEntry.Omitted(entry.offset(), entry.generation(), recordCount);
  }
}
