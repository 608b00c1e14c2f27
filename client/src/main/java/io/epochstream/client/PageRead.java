package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.client.tail.StartLocator;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TtlRenewer;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A read of at most {@code limit} committed records and about 1 MiB, without a subscription. */
@InternalApi
public record PageRead(
    BiConsumer<Request, Consumer<Response>> sender,
    String stream,
    int limit,
    Consumer<RecordPage> onPage,
    Consumer<Response.Refused> onRefusal) {
  private static final int PAGE_BYTES = 1 << 20;

  public PageRead {
    checkArgument(limit > 0, "limit is %s, but must be positive", limit);
  }

  public void start(TailPosition start) {
    if (StreamNames.isConversation(stream)) {
      onRefusal.accept(
          new Response.Refused(
              ErrorCode.INVALID_REQUEST,
              "stream is a conversation, whose pages have entries instead of records"));
    } else if (start.isRelativeToTail()) {
      sender.accept(new Query.Describe(stream), response -> handleResponse(start, start, response));
    } else {
      readRecords(start, start);
    }
  }

  private void resolveStart(TailPosition start, StreamInfo info) {
    StartLocator.locateStart(
        sender,
        info,
        start,
        info.nextOffset(),
        offset -> readFromOffset(start, info, offset),
        refusal -> handleResponse(start, start, refusal));
  }

  private void readFromOffset(TailPosition start, StreamInfo info, long offset) {
    if (offset == info.nextOffset()) {
      // The leader renews the TTL only for a Query.Read, which this page does not need.
      TtlRenewer.deliverAfterRenewal(
          sender,
          new Response.Records(info, List.of()),
          response ->
              handleResponse(start, new TailPosition(info.incarnation(), offset), response));
    } else {
      readRecords(start, new TailPosition(info.incarnation(), offset));
    }
  }

  private void readRecords(TailPosition start, TailPosition position) {
    sender.accept(
        new Query.Read(stream, position.incarnation(), position.offset(), PAGE_BYTES),
        response -> handleResponse(start, position, response));
  }

  private void handleResponse(TailPosition start, TailPosition position, Response response) {
    if (response instanceof Response.Described described) {
      resolveStart(start, described.stream());
    } else if (response instanceof Response.Records records) {
      deliverPage(position, records);
    } else {
      Response.Refused refusal = (Response.Refused) response;
      boolean followsStream = start.isRelativeToTail() || start.equals(TailPosition.START);
      boolean isOutdated =
          refusal.code() == ErrorCode.OFFSET_TRIMMED || refusal.code() == ErrorCode.STREAM_REPLACED;
      if (followsStream && isOutdated && refusal.stream() != null) {
        resolveStart(start, refusal.stream());
      } else {
        onRefusal.accept(refusal);
      }
    }
  }

  private void deliverPage(TailPosition position, Response.Records response) {
    Response.Refused refusal = position.findRefusal(response.stream());
    if (refusal != null) {
      onRefusal.accept(refusal);
      return;
    }
    RecordBatch records =
        RecordBatch.concat(response.ranges().stream().map(CommittedRecords::records).toList());
    onPage.accept(
        new RecordPage(
            response.stream(),
            position.offset(),
            records.getRecordCount() > limit ? records.slice(0, limit) : records));
  }
}
