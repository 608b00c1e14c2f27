package io.epochstream.gateway.http.endpoint;

import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedReader;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.FeedFormat;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.sse.SseContext;
import io.epochstream.gateway.http.sse.SseWriter;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.Cancellable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One {@code live=sse} response of {@code /v1/commits}: an event for each page, with the cursor as
 * its id. It polls, so that a busy shard sends one cursor for many commits.
 */
final class FeedSseResponse {
  private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The cursor of a prefix without commits must advance too, or it would leave the retention. */
  private static final long EMPTY_EVENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_UNSENT_BYTES = 64 << 10;
  private static final Pattern CURSOR_TEXT = Pattern.compile("[\\w-]+");

  private final HttpExchange exchange;
  private final SseWriter writer;
  private final FeedReader reader;
  private final FeedPageBudget budget;
  private FeedRequest request;
  private Cancellable timer = () -> {};
  private long pollNanos = MIN_POLL_NANOS;
  private long lastEventNanos;
  private @Nullable String sentCursor;
  private boolean sentUpToDate;
  private boolean bodyStarted;

  FeedSseResponse(
      HttpExchange exchange,
      SseContext sseContext,
      FeedReader reader,
      FeedPageBudget budget,
      FeedRequest request) {
    this.budget = budget;
    this.exchange = exchange;
    this.writer = new SseWriter(exchange, sseContext);
    this.reader = reader;
    this.request = request;
  }

  /** The headers wait for the first page, so that a bad cursor gets its HTTP status. */
  void start() {
    exchange.setAbortHandler(this::sendFailure);
    exchange.admitAsTail();
    exchange.cancelOnFinish(() -> timer.cancel());
    readPage();
  }

  private void readPage() {
    if (writer.getUnsentBytes() > MAX_UNSENT_BYTES) {
      schedulePoll(MIN_POLL_NANOS);
      return;
    }
    reader.readPage(
        request,
        page -> exchange.runHandler(() -> onPage(page)),
        refusal -> exchange.runHandler(() -> onRefusal(refusal)));
  }

  private void onRefusal(Response.Refused refusal) {
    budget.releasePage();
    if (bodyStarted && refusal.equals(ResponseSize.BUFFERS_FULL)) {
      schedulePoll(MAX_POLL_NANOS);
    } else {
      exchange.abort(refusal);
    }
  }

  private void onPage(FeedPage page) {
    budget.releasePage();
    request = request.withCursor(page.nextCursor());
    long nowNanos = exchange.getLoop().nanoTime();
    if (!page.items().isEmpty()
        || !bodyStarted
        || (page.upToDate() && !sentUpToDate)
        || (nowNanos - lastEventNanos >= EMPTY_EVENT_NANOS
            && !page.nextCursor().equals(sentCursor))) {
      startBody();
      writer.writeText("event: commits\ndata: ");
      writer.writeBytes(FeedFormat.encodePage(page));
      writer.writeText("\nid: " + page.nextCursor() + "\n\n");
      writer.requestFlush(FlushPriority.BULK);
      lastEventNanos = nowNanos;
      sentCursor = page.nextCursor();
      sentUpToDate = page.upToDate();
    }
    pollNanos = page.items().isEmpty() ? Math.min(MAX_POLL_NANOS, 2 * pollNanos) : MIN_POLL_NANOS;
    if (!exchange.isFinished()) {
      schedulePoll(page.upToDate() ? pollNanos : 0);
    }
  }

  private void schedulePoll(long delayNanos) {
    timer = exchange.getLoop().schedule(delayNanos, () -> exchange.runHandler(this::readPage));
  }

  private void startBody() {
    if (!bodyStarted) {
      bodyStarted = true;
      writer.start(List.of(), "text/event-stream; charset=utf-8");
      writer.writeText("retry: 250\n");
    }
  }

  /**
   * An {@code EventSource} stops for good at any status but 200, so it gets an outage as an event.
   */
  private void sendFailure(Response.Refused refusal) {
    if (!bodyStarted
        && !(refusal.code().isRetryable() && exchange.acceptsMediaType("text/event-stream"))) {
      exchange.sendRefusal(refusal);
      return;
    }
    startBody();
    exchange.recordResponse(refusal);
    writer.writeText("event: failure\ndata: ");
    writer.writeBytes(
        JsonReplies.serialize(JsonReplies.createProblem(refusal.code().getHttpStatus(), refusal)));
    // Without an id, the first event of a response resets the reader's position.
    writer.writeText(
        CURSOR_TEXT.matcher(request.cursor()).matches()
            ? "\nid: " + request.cursor() + "\n\n"
            : "\n\n");
    writer.finish();
  }
}
