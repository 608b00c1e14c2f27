package io.epochstream.client.feed;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** Reads pages of the feed of commits, for the Java client and the gateway. Owned by one loop. */
@InternalApi
public final class FeedReader {
  private final EventLoop loop;
  private final Sender sender;

  /** Sends a query to the cluster, and passes on its response in a later task. */
  @FunctionalInterface
  public interface Sender {
    void send(Query query, Consumer<Response> callback);
  }

  public FeedReader(EventLoop loop, Sender sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Calls either {@code callback} or {@code failureHandler}, the latter possibly inline. */
  public void readPage(
      FeedRequest request, Consumer<FeedPage> callback, Consumer<Response.Refused> failureHandler) {
    Consumer<FeedCursor> sweep = cursor -> sweepRanges(request, cursor, callback, failureHandler);
    if (request.cursor().equals(FeedRequest.NOW)) {
      new FeedStartLocator(
              sender,
              request,
              cursor ->
                  callback.accept(new FeedPage(List.of(), cursor.encode(request.prefix()), true)),
              failureHandler)
          .start();
      return;
    }
    if (request.cursor().equals(FeedRequest.EARLIEST)) {
      new FeedStartLocator(sender, request, sweep, failureHandler).start();
      return;
    }
    FeedCursor cursor;
    try {
      cursor = FeedCursor.decode(request.cursor(), request.prefix()).selectPartition(request);
    } catch (IllegalArgumentException e) {
      failureHandler.accept(
          new Response.Refused(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage())));
      return;
    }
    sweep.accept(cursor);
  }

  private void sweepRanges(
      FeedRequest request,
      FeedCursor cursor,
      Consumer<FeedPage> callback,
      Consumer<Response.Refused> failureHandler) {
    Consumer<FeedSweep.Result> onSwept =
        result -> {
          List<FeedEntry> entries =
              result.steps().stream()
                  .flatMap(step -> step.entries().stream())
                  .map(SequencedFeedEntry::entry)
                  .toList();
          Consumer<List<FeedItem>> onLoaded =
              items -> callback.accept(createPage(request, cursor, result, items));
          if (request.includesRecords()) {
            new FeedRecordLoader(sender, entries, onLoaded, failureHandler).startReads();
          } else {
            onLoaded.accept(
                entries.stream().map(entry -> FeedItem.withoutRecords(entry, null)).toList());
          }
        };
    new FeedSweep(loop, sender, request, cursor.listPositions(), onSwept, failureHandler)
        .startQueries();
  }

  /** Advances {@code cursor} past {@code items}, which are the first entries of {@code result}. */
  private static FeedPage createPage(
      FeedRequest request, FeedCursor cursor, FeedSweep.Result result, List<FeedItem> items) {
    cursor.setResumeHash(result.resumeHash());
    int remainingCount = items.size();
    for (FeedSweep.Step step : result.steps()) {
      if (remainingCount < step.entries().size()) {
        cursor.setPosition(step.next().withSequence(step.entries().get(remainingCount).sequence()));
        cursor.setResumeHash(step.next().endHash());
        return new FeedPage(items, cursor.encode(request.prefix()), false);
      }
      remainingCount -= step.entries().size();
      cursor.setPosition(step.next());
    }
    return new FeedPage(items, cursor.encode(request.prefix()), result.upToDate());
  }
}
