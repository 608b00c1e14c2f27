package io.epochstream.client.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  private IntPredicate isUnavailable = shard -> false;
  private IntPredicate hasUnreadableRecords = shard -> false;
  private IntPredicate hasEntries = shard -> true;
  private IntToLongFunction recordBytes = shard -> 1;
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePageVisitsThousandsOfDistantShards(int entryCount) {
    shardCount = 8192;
    FeedRequest request = createInitialRequest();
    latencyNanos = shard -> 30 * MILLISECOND;
    entriesPerShard = entryCount;
    hasEntries = shard -> shard % 64 == 0;

    FeedPage page = requireNonNull(readPage(request));

    assertThat(page.items()).hasSize(128 * entryCount);
    assertThat(page.upToDate()).isTrue();
  }

  @Test
  void rangeThatWasTooSlowForOnePageStartsTheNext() {
    shardCount = 4096;
    FeedRequest request = createInitialRequest();
    latencyNanos = shard -> (shard == 4095 ? 600 : 20) * MILLISECOND;
    hasEntries = shard -> shard % 64 == 0 || shard == 4095;
    entriesPerShard = 1;
    request = request.withCursor(requireNonNull(readPage(request)).nextCursor());
    entriesPerShard = 2;

    assertThat(requireNonNull(readPage(request)).items())
        .extracting(item -> item.entry().stream())
        .contains("4095");
  }

  @Test
  void unavailableShardDelaysOnlyItsOwnEntries() {
    entriesPerShard = 0;
    FeedRequest request = FeedRequest.ofPrefix("");
    request = request.withCursor(requireNonNull(readPage(request)).nextCursor());
    entriesPerShard = 3;
    isUnavailable = shard -> shard == 1;

    FeedPage page = requireNonNull(readPage(request));
    assertThat(page.items()).hasSize(9);
    assertThat(page.upToDate()).isFalse();
    assertThat(scheduler.getNowNanos()).isLessThan(1000 * MILLISECOND);
    request = request.withCursor(page.nextCursor());
    assertThat(readPage(request)).isNull();
    assertThat(requireNonNull(refusal).code()).isEqualTo(ErrorCode.UNAVAILABLE);

    isUnavailable = shard -> false;
    assertThat(requireNonNull(readPage(request)).items())
        .extracting(item -> item.entry().stream())
        .containsExactly("1", "1", "1");
  }

  @Test
  void firstPageHasTheEntriesOfAvailableShards() throws Exception {
    isUnavailable = shard -> shard == 1;

    FeedPage page = readPage(FeedRequest.ofPrefix(""));

    KnownIssues.expectFailure(
        "A new feed cursor waits for every shard", "null", () -> assertThat(page).isNotNull());
  }

  @Test
  void backlogOfAFasterShardStarvesNoOther() {
    entriesPerShard = 1_000_000;
    latencyNanos = shard -> (400 + 100 * shard) * MILLISECOND;

    assertThat(requireNonNull(readPage(FeedRequest.ofPrefix(""))).items())
        .extracting(item -> item.entry().stream())
        .contains("0", "1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void manyUnavailableShardsBlockNoOther(int limit) {
    shardCount = 512;
    FeedRequest request = createInitialRequest().withLimit(limit);
    entriesPerShard = 1;
    isUnavailable = shard -> shard < 200;
    hasEntries = shard -> shard == 511;

    assertThat(readEntries(request, 1)).containsExactly("511@0");
  }

  @Test
  void unreadableRecordDelaysOnlyItsOwnShard() {
    hasUnreadableRecords = shard -> shard == 0;

    assertThat(requireNonNull(readPage(FeedRequest.ofPrefix("").withRecords())).items()).hasSize(9);
  }

  @Test
  void largeCommitIsNotStarvedBySmallOnes() {
    shardCount = 2;
    entriesPerShard = 1_000_000;
    recordBytes = shard -> shard == 0 ? 1000 : FeedItem.MAX_RECORD_BYTES - 100;

    assertThat(readEntries(FeedRequest.ofPrefix("").withLimit(10).withRecords(), 20))
        .contains("1@0");
  }

  @Test
  void pagesKeepTheirBoundsAndDeliverEachEntryOnceInOrder() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      shardCount = 1 << random.nextInt(6);
      isUnavailable = shard -> false;
      FeedRequest request = createInitialRequest().withLimit(1 + random.nextInt(40)).withRecords();
      entriesPerShard = 1L + random.nextInt(5);
      isUnavailable = shard -> random.nextInt(10) == 0;
      hasUnreadableRecords = shard -> random.nextInt(10) == 0;
      latencyNanos = shard -> (random.nextInt(4) == 0 ? random.nextInt(900) : 1) * MILLISECOND;
      recordBytes = shard -> random.nextInt(8) == 0 ? random.nextInt(4_000_000) : 100;

      List<String> entries = readEntries(request, shardCount * entriesPerShard);

      assertThat(entries).as("seed %d", seed).hasSize((int) (shardCount * entriesPerShard));
      for (int shard = 0; shard < shardCount; shard++) {
        String prefix = shard + "@";
        assertThat(entries.stream().filter(entry -> entry.startsWith(prefix)))
            .as("seed %d", seed)
            .containsExactlyElementsOf(
                LongStream.range(0, entriesPerShard).mapToObj(offset -> prefix + offset).toList());
      }
    }
  }

  private FeedRequest createInitialRequest() {
    entriesPerShard = 0;
    FeedRequest request = FeedRequest.ofPrefix("");
    return request.withCursor(requireNonNull(readPage(request)).nextCursor());
  }

  /** Reads up to 500 pages until it has {@code count} entries, and checks each page's bounds. */
  private List<String> readEntries(FeedRequest firstRequest, long count) {
    List<String> entries = new ArrayList<>();
    FeedRequest request = firstRequest;
    for (int pageCount = 0; pageCount < 500 && entries.size() < count; pageCount++) {
      FeedPage page = readPage(request);
      if (page != null) {
        assertThat(page.items().size()).isLessThanOrEqualTo(request.limit());
        assertThat(
                page.items().stream()
                    .mapToLong(item -> item.records() == null ? 0 : item.records().getSizeBytes())
                    .sum())
            .isLessThanOrEqualTo(FeedItem.MAX_RECORD_BYTES);
        page.items()
            .forEach(item -> entries.add(item.entry().stream() + "@" + item.entry().offset()));
        request = request.withCursor(page.nextCursor());
      }
    }
    return entries;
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
    if (query instanceof Query.Read read) {
      loop.schedule(MILLISECOND, () -> callback.accept(readRecord(read)));
      return;
    }
    long width = StreamHash.END / shardCount;
    int shard = (int) (query.getRoutingHash() / width);
    if (isUnavailable.test(shard)) {
      loop.schedule(
          5000 * MILLISECOND,
          () -> callback.accept(new Response.Refused(ErrorCode.UNAVAILABLE, "no leader")));
      return;
    }
    long startHash = shard * width;
    Response response;
    if (query instanceof Query.ReadFeed read) {
      long sequence = read.position().sequence();
      boolean hasStream = read.position().startHash() == startHash && hasEntries.test(shard);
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

  private Response readRecord(Query.Read read) {
    int shard = Integer.parseInt(read.stream());
    if (hasUnreadableRecords.test(shard)) {
      return new Response.Refused(ErrorCode.UNAVAILABLE, "the object is missing");
    }
    RecordBatch records = RecordBatch.of(List.of(new byte[(int) recordBytes.applyAsLong(shard)]));
    return new Response.Records(
        new StreamInfo(
            read.stream(),
            1,
            "text/plain",
            0,
            entriesPerShard,
            false,
            null,
            Expiry.NEVER,
            "",
            0,
            0),
        List.of(new CommittedRecords(read.offset(), "", new Epoch(0, 0, 0), records)));
  }
}
