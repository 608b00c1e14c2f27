package io.epochstream.gateway.http.endpoint;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.epochstream.client.feed.FeedReader;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.FeedFormat;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.gateway.http.sse.SseContext;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/**
 * Serves {@code /v1/commits}. A {@code POST} has its cursor in the body, which has room for any.
 */
public final class FeedEndpoint {
  /** The estimated size of a cursor's decoded ranges, for each character of its text. */
  private static final int BYTES_PER_CURSOR_CHARACTER = 32;

  /** Fits the longest encoding of the most ranges that a cursor can have. */
  private static final int MAX_CURSOR_LENGTH = 2 << 20;

  private FeedEndpoint() {}

  public static void readFeed(HttpExchange exchange, SseContext sseContext) {
    String prefix = Strings.nullToEmpty(exchange.getRequest().getParameter("prefix"));
    exchange.checkAccess(new Access(Access.Action.READ, prefix, /* isPrefix= */ true));
    boolean isLive = !exchange.getRequest().getChoiceParameter("live", "sse").isEmpty();
    FeedRequest request = parseRequest(exchange, prefix, isLive);
    if (request.cursor().length() > MAX_CURSOR_LENGTH) {
      throw RefusalException.limitExceeded(
          "the cursor has %d characters, the limit is %d",
          request.cursor().length(), MAX_CURSOR_LENGTH);
    }
    exchange.reserveStateBytes((long) BYTES_PER_CURSOR_CHARACTER * request.cursor().length());
    FeedPageBudget budget = new FeedPageBudget(exchange);
    FeedReader reader =
        new FeedReader(exchange.getLoop(), exchange::forwardAuthorizedQuery, budget);
    if (isLive) {
      new FeedSseResponse(exchange, sseContext, reader, budget, request).start();
    } else {
      reader.readPage(
          request,
          page ->
              exchange.runHandler(
                  () -> exchange.sendBytes(200, "application/json", FeedFormat.encodePage(page))),
          refusal -> exchange.runHandler(() -> exchange.sendRefusal(refusal)));
    }
  }

  private static FeedRequest parseRequest(HttpExchange exchange, String prefix, boolean isLive) {
    IncomingRequest request = exchange.getRequest();
    FeedRequest unpartitioned =
        new FeedRequest(
            prefix,
            parseCursor(exchange, isLive),
            (int)
                request.getIntegerParameter(
                    "limit", FeedRequest.MAX_LIMIT, 1, FeedRequest.MAX_LIMIT),
            request.getChoiceParameter("records", "true", "false").equals("true"),
            /* partitionIndex= */ 0,
            FeedRequest.UNPARTITIONED);
    String partition = request.getParameter("partition");
    if (partition == null) {
      return unpartitioned;
    }
    List<String> parts = Splitter.on('/').splitToList(partition);
    if (parts.size() != 2) {
      throw RefusalException.invalidRequest(
          "partition is \"%s\", expected INDEX/COUNT, such as 0/4", partition);
    }
    int partitionCount =
        (int)
            TextValues.parseInteger(
                "the partition count", parts.get(1), 1, FeedRequest.MAX_PARTITION_COUNT);
    return unpartitioned.withPartition(
        (int) TextValues.parseInteger("the partition index", parts.get(0), 0, partitionCount - 1),
        partitionCount);
  }

  private static String parseCursor(HttpExchange exchange, boolean isLive) {
    IncomingRequest request = exchange.getRequest();
    // An EventSource repeats its first URL when it reconnects.
    String lastEventId = isLive ? request.getHeader("Last-Event-ID") : null;
    if (!Strings.isNullOrEmpty(lastEventId)) {
      return lastEventId;
    }
    String parameter = request.getParameter("cursor");
    if (!request.getMethod().equals(HttpMethod.POST)) {
      return Strings.nullToEmpty(parameter);
    }
    if (parameter != null) {
      throw RefusalException.invalidRequest("a POST takes cursor in its body");
    }
    return exchange.parseBody(List.of("cursor")).getString("cursor", FeedRequest.EARLIEST);
  }
}
