package io.epochstream.client.feed;

import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Resolves {@link FeedRequest#EARLIEST} or {@link FeedRequest#NOW} to a position in each shard. */
final class FeedStartLocator {
  /** A shard's end is known only from its answer, so each such slice is a sequence of queries. */
  private static final int SLICE_COUNT = 32;

  /** A cluster with at most this many shards needs no slices, which would repeat queries. */
  private static final int MAX_SEQUENTIAL_QUERIES = 16;

  private final FeedReader.Sender sender;
  private final FeedRequest request;
  private final Consumer<FeedCursor> callback;
  private final Consumer<Response.Refused> failureHandler;
  private final FeedCursor cursor = new FeedCursor();
  private int shardCount;
  private int runningSliceCount = 1;
  private boolean failed;

  FeedStartLocator(
      FeedReader.Sender sender,
      FeedRequest request,
      Consumer<FeedCursor> callback,
      Consumer<Response.Refused> failureHandler) {
    this.sender = sender;
    this.request = request;
    this.callback = callback;
    this.failureHandler = failureHandler;
  }

  void start() {
    locateSlice(request.getStartHash(), request.getEndHash());
  }

  private void locateSlice(long startHash, long endHash) {
    if (startHash < endHash) {
      describeFeed(startHash, shard -> locateInShard(shard, startHash, endHash));
    } else if (--runningSliceCount == 0) {
      callback.accept(cursor);
    }
  }

  private void locateInShard(Response.FeedDescribed shard, long startHash, long sliceEndHash) {
    FeedSegment log = shard.getOwnLog();
    long endHash = Math.min(shard.endHash(), sliceEndHash);
    LongConsumer onLocated =
        sequence -> {
          cursor.setPosition(new FeedPosition(startHash, endHash, log.historyId(), sequence));
          continueSlice(endHash, sliceEndHash);
        };
    if (request.cursor().equals(FeedRequest.NOW)) {
      onLocated.accept(log.endSequence());
    } else {
      findEarliestSequence(shard.segments(), shard.retainedSequence(), onLocated);
    }
  }

  private void continueSlice(long startHash, long endHash) {
    int sliceCount = ++shardCount == MAX_SEQUENTIAL_QUERIES ? SLICE_COUNT : 1;
    runningSliceCount += sliceCount - 1;
    long width = endHash - startHash;
    for (int index = 0; index < sliceCount; index++) {
      locateSlice(
          startHash + width * index / sliceCount, startHash + width * (index + 1) / sliceCount);
    }
  }

  /** {@code sequence} is the earliest one that the last of {@code segments} retains. */
  private void findEarliestSequence(
      List<FeedSegment> segments, long sequence, LongConsumer onFound) {
    List<FeedSegment> ancestors = segments.subList(0, segments.size() - 1);
    if (ancestors.isEmpty() || sequence > segments.get(ancestors.size()).firstSequence()) {
      onFound.accept(sequence);
      return;
    }
    FeedSegment ancestor = ancestors.get(ancestors.size() - 1);
    describeFeed(
        ancestor.hash(),
        shard -> {
          if (shard.getOwnLog().historyId() == ancestor.historyId()) {
            findEarliestSequence(ancestors, Math.min(sequence, shard.retainedSequence()), onFound);
          } else {
            onFound.accept(sequence);
          }
        });
  }

  private void describeFeed(long hash, Consumer<Response.FeedDescribed> onDescribed) {
    sender.send(
        new Query.DescribeFeed(hash, request.prefix()),
        response -> {
          if (failed) {
            return;
          }
          if (response instanceof Response.Refused refusal) {
            failed = true;
            failureHandler.accept(refusal);
          } else {
            onDescribed.accept((Response.FeedDescribed) response);
          }
        });
  }
}
