package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.feed.FeedItem;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedReader;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Follows the feed of commits through another scenario, with one consumer for each partition. A
 * consumer must get every change once and in order, unless a data loss has refused its cursor.
 */
final class FeedSimulation {
  private static final int MAX_PARTITION_COUNT = 4;
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int LISTING_PAGE_SIZE = 100;

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final RandomGenerator random;
  private final List<FeedConsumer> consumers = new ArrayList<>();
  private boolean stopped;

  FeedSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = cluster.addClient("feed");
    random = cluster.scheduler.getRandom();
  }

  /** {@code lossCheck} returns, after the scenario, whether the cluster may have lost data. */
  void runScenario(Runnable scenario, BooleanSupplier lossCheck) {
    int partitionCount = random.nextInt(MAX_PARTITION_COUNT) + 1;
    for (int index = 0; index < partitionCount; index++) {
      consumers.add(new FeedConsumer(index, partitionCount));
    }
    consumers.forEach(consumer -> client.loop.execute(consumer::readPage));
    awaitConsumers();
    scenario.run();

    awaitConsumers();
    List<Consumer<List<FeedChecker.StoredStream>>> finalChecks =
        consumers.stream().map(consumer -> consumer.checker.startFinalCheck()).toList();
    List<FeedChecker.StoredStream> streams = readStreams();
    awaitConsumers();
    stopped = true;
    for (int index = 0; index < partitionCount; index++) {
      FeedConsumer consumer = consumers.get(index);
      checkState(
          !consumer.hasGap || lossCheck.getAsBoolean(),
          "violation: a feed cursor was refused without a data loss");
      if (!consumer.hasGap) {
        finalChecks
            .get(index)
            .accept(
                streams.stream()
                    .filter(stream -> consumer.coversStream(stream.info().name()))
                    .toList());
      }
    }
  }

  /** Waits until each consumer has an up-to-date page that it has requested after this call. */
  private void awaitConsumers() {
    long startNanos = cluster.scheduler.getNowNanos();
    cluster.awaitCondition(
        "the feed's consumers",
        () -> consumers.stream().allMatch(consumer -> consumer.upToDateNanos > startNanos));
  }

  private List<FeedChecker.StoredStream> readStreams() {
    ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
    List<FeedChecker.StoredStream> streams = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      Response.StreamPage page =
          (Response.StreamPage)
              sendQuery(channel, new Query.ListStreams(cursor, "", true, 0, LISTING_PAGE_SIZE));
      page.streams()
          .forEach(
              stream ->
                  streams.add(new FeedChecker.StoredStream(stream, listCommits(channel, stream))));
      cursor = page.next();
    }
    return streams;
  }

  /** A stream that expires meanwhile has only the commits that were read until then. */
  private List<CommitInfo> listCommits(ClusterChannel channel, StreamInfo stream) {
    List<CommitInfo> commits = new ArrayList<>();
    long offset = stream.firstOffset();
    while (offset < stream.nextOffset()
        && sendQuery(channel, new Query.ListCommits(stream.name(), stream.incarnation(), offset))
            instanceof Response.CommitPage page
        && !page.commits().isEmpty()) {
      commits.addAll(page.commits());
      offset = commits.get(commits.size() - 1).getEndOffset();
    }
    return commits;
  }

  private Response sendQuery(ClusterChannel channel, Query query) {
    Response response =
        cluster.awaitResult("a listing", client.loop, callback -> channel.send(query, callback));
    checkState(
        !(response instanceof Response.Refused refusal && refusal.code().isRetryable()),
        "%s got %s",
        query,
        response);
    return response;
  }

  private final class FeedConsumer {
    final FeedChecker checker = new FeedChecker();
    private ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
    private FeedRequest request;
    boolean hasGap;
    long upToDateNanos;

    FeedConsumer(int partitionIndex, int partitionCount) {
      request = FeedRequest.ofPrefix("").withPartition(partitionIndex, partitionCount);
    }

    boolean coversStream(String stream) {
      long hash = StreamHash.hashName(stream);
      return hash >= StreamHash.END * request.partitionIndex() / request.partitionCount()
          && hash < StreamHash.END * (request.partitionIndex() + 1) / request.partitionCount();
    }

    void readPage() {
      if (stopped) {
        return;
      }
      long startNanos = cluster.scheduler.getNowNanos();
      FeedRequest pageRequest =
          request.withLimit(random.nextBoolean() ? random.nextInt(1, 8) : FeedRequest.MAX_LIMIT);
      new FeedReader(client.loop, channel::send)
          .readPage(
              random.nextInt(4) == 0 ? pageRequest.withRecords() : pageRequest,
              page -> onPage(page, startNanos),
              this::onRefusal);
    }

    private void onPage(FeedPage page, long startNanos) {
      page.items().forEach(this::checkItem);
      request = request.withCursor(page.nextCursor());
      if (page.upToDate()) {
        upToDateNanos = startNanos;
      }
      // A consumer that lags reads stored rows, and the logs of split shards.
      long maxPauseNanos = random.nextInt(40) == 0 ? MAX_LAG_NANOS : MAX_PAUSE_NANOS;
      client.loop.schedule(page.upToDate() ? random.nextLong(maxPauseNanos) : 0, this::readPage);
    }

    private void checkItem(FeedItem item) {
      FeedEntry entry = item.entry();
      checkState(coversStream(entry.stream()), "violation: %s is outside its partition", entry);
      checkState(
          item.records() == null || item.records().getRecordCount() == entry.recordCount(),
          "violation: the feed has other records for %s",
          entry);
      if (!hasGap) {
        checker.addEntry(entry);
        cluster.trace.countEvent("feed: " + entry.type(), 1);
      }
    }

    private void onRefusal(Response.Refused refusal) {
      if (refusal.code() == ErrorCode.STREAM_REPLACED) {
        hasGap = true;
        request = request.withCursor(FeedRequest.EARLIEST);
        cluster.trace.countEvent("feed: refused cursor", 1);
      } else {
        checkState(refusal.code().isRetryable(), "violation: the feed got %s", refusal);
      }
      // A channel does not follow a restore, which changes the cluster's id.
      client.loop.schedule(
          MAX_PAUSE_NANOS,
          () -> {
            channel.close();
            channel = client.openChannel(ChannelOptions.DEFAULT);
            readPage();
          });
    }
  }
}
