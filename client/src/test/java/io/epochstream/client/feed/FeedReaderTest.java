package io.epochstream.client.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Pages of the feed from scripted shards, which can be more and slower than those of a simulation.
 */
class FeedReaderTest {
  private static final long MILLISECOND = 1_000_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = new SimulatedProcess(scheduler, "consumer", 0).createLoop();
  private final FeedReader reader = new FeedReader(loop, this::sendQuery);
  private int shardCount = 4;
  private long entriesPerShard = 3;
  private int unavailableShard = -1;
  private IntToLongFunction latencyNanos = shard -> MILLISECOND;
  private int queryCount;
  private Response.@Nullable Refused refusal;

  @Test
  void thousandsOfShardsDeliverEachEntryOnce() {
    shardCount = 4096;
    FeedRequest request = FeedRequest.ofPrefix("");
    List<String> streams = new ArrayList<>();
    FeedPage page;
    do {
      page = requireNonNull(readPage(request));
      page.items()
          .forEach(item -> streams.add(item.entry().stream() + "@" + item.entry().offset()));
      request = request.withCursor(page.nextCursor());
    } while (!page.upToDate());
    assertThat(streams).hasSize(3 * shardCount).doesNotHaveDuplicates();

    queryCount = 0;
    assertThat(requireNonNull(readPage(request)).items()).isEmpty();
    assertThat(queryCount).isBetween(shardCount, shardCount + 32);
  }

  @Test
  void unavailableShardDelaysOnlyItsOwnEntries() {
    entriesPerShard = 0;
    FeedRequest request = FeedRequest.ofPrefix("");
    request = request.withCursor(requireNonNull(readPage(request)).nextCursor());
    entriesPerShard = 3;
    unavailableShard = 1;

    FeedPage page = requireNonNull(readPage(request));
    assertThat(page.items()).hasSize(9);
    assertThat(page.upToDate()).isFalse();
    assertThat(scheduler.getNowNanos()).isLessThan(1000 * MILLISECOND);
    request = request.withCursor(page.nextCursor());
    assertThat(readPage(request)).isNull();
    assertThat(requireNonNull(refusal).code()).isEqualTo(ErrorCode.UNAVAILABLE);

    unavailableShard = -1;
    assertThat(requireNonNull(readPage(request)).items())
        .extracting(item -> item.entry().stream())
        .containsExactly("1", "1", "1");
  }

  @Test
  void backlogOfAFasterShardStarvesNoOther() {
    entriesPerShard = 1_000_000;
    latencyNanos = shard -> (400 + 100 * shard) * MILLISECOND;

    assertThat(requireNonNull(readPage(FeedRequest.ofPrefix(""))).items())
        .extracting(item -> item.entry().stream())
        .contains("0", "1", "2", "3");
  }

  /** Returns null after a refusal. */
  private @Nullable FeedPage readPage(FeedRequest request) {
    List<FeedPage> pages = new ArrayList<>();
    refusal = null;
    loop.execute(() -> reader.readPage(request, pages::add, failure -> refusal = failure));
    assertThat(scheduler.runUntil(() -> !pages.isEmpty() || refusal != null, Duration.ofMinutes(1)))
        .isTrue();
    return Iterables.getOnlyElement(pages, null);
  }

  /**
   * Each shard has the commits of one stream, which has the shard's first hash and its index as
   * name.
   */
  private void sendQuery(Query query, Consumer<Response> callback) {
    queryCount++;
    long width = StreamHash.END / shardCount;
    int shard = (int) (query.getRoutingHash() / width);
    if (shard == unavailableShard) {
      loop.schedule(
          5000 * MILLISECOND,
          () -> callback.accept(new Response.Refused(ErrorCode.UNAVAILABLE, "no leader")));
      return;
    }
    long startHash = shard * width;
    Response response;
    if (query instanceof Query.ReadFeed read) {
      long sequence = read.position().sequence();
      boolean hasStream = read.position().startHash() == startHash;
      long nextSequence =
          hasStream ? Math.min(entriesPerShard, sequence + read.limit()) : entriesPerShard;
      List<SequencedFeedEntry> entries =
          LongStream.range(sequence, hasStream ? nextSequence : sequence)
              .mapToObj(
                  offset ->
                      new SequencedFeedEntry(
                          offset,
                          FeedEntry.createCommit(
                              String.valueOf(shard), 1, offset, 1, "", new Epoch(0, 0, 0), 0)))
              .toList();
      response =
          new Response.FeedEntries(startHash + width, null, entries, nextSequence, entriesPerShard);
    } else {
      response =
          new Response.FeedDescribed(
              startHash + width, List.of(new FeedSegment(startHash, 0, 0, entriesPerShard)), 0);
    }
    loop.schedule(latencyNanos.applyAsLong(shard), () -> callback.accept(response));
  }
}
