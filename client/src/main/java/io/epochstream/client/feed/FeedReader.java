package io.epochstream.client.feed;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads pages of the feed of commits, for the Java client and the gateway. Owned by one loop. */
@InternalApi
public final class FeedReader {
  private final EventLoop loop;
  private final Sender sender;
  private final PageBudget budget;

  /** Sends a query to the cluster, and passes on its response in a later task. */
  @FunctionalInterface
  public interface Sender {
    void send(Query query, Consumer<Response> callback);
  }

  public FeedReader(EventLoop loop, Sender sender) {
    this(loop, sender, PageBudget.UNLIMITED);
  }

  /**
   * A page ends early if {@code budget} refuses more, and gets {@link ResponseSize#BUFFERS_FULL} if
   * it would be empty.
   */
  public FeedReader(EventLoop loop, Sender sender, PageBudget budget) {
    this.budget = budget;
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
          Consumer<List<List<FeedItem>>> onLoaded =
              items -> callback.accept(createPage(request, cursor, result, items));
          if (request.includesRecords()) {
            new FeedRecordLoader(
                    sender, budget, request.prefix(), result.steps(), onLoaded, failureHandler)
                .startReads();
          } else {
            onLoaded.accept(result.steps().stream().map(FeedReader::listItems).toList());
          }
        };
    new FeedSweep(loop, sender, budget, request, cursor.listPositions(), onSwept, failureHandler)
        .startQueries();
  }

  private static List<FeedItem> listItems(FeedSweep.Step step) {
    return step.entries().stream()
        .map(entry -> FeedItem.withoutRecords(entry.entry(), null))
        .toList();
  }

  /**
   * Advances {@code cursor} past {@code itemsByStep}, which has the first entries of each step of
   * {@code result}.
   */
  private static FeedPage createPage(
      FeedRequest request,
      FeedCursor cursor,
      FeedSweep.Result result,
      List<List<FeedItem>> itemsByStep) {
    List<FeedItem> items = new ArrayList<>();
    RangeSet<Long> incompleteHashes = TreeRangeSet.create();
    Long resumeHash = null;
    for (int index = 0; index < itemsByStep.size(); index++) {
      FeedSweep.Step step = result.steps().get(index);
      List<FeedItem> stepItems = itemsByStep.get(index);
      if (incompleteHashes.intersects(step.getHashes())) {
        continue;
      }
      items.addAll(stepItems);
      cursor.setPosition(step.truncateEntries(stepItems.size()).next());
      if (stepItems.size() < step.entries().size()) {
        if (resumeHash == null && !items.isEmpty()) {
          // A commit that needs a page of its own would otherwise never be the first.
          resumeHash = stepItems.isEmpty() ? step.next().startHash() : step.next().endHash();
        }
        incompleteHashes.add(step.getHashes());
      }
    }
    cursor.setResumeHash(resumeHash == null ? result.resumeHash() : resumeHash);
    return new FeedPage(
        items, cursor.encode(request.prefix()), result.upToDate() && incompleteHashes.isEmpty());
  }
}
