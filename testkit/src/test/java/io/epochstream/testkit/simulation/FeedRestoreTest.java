package io.epochstream.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.feed.FeedItem;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedReader;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.server.node.RestoreRequest;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new cursor gets after a restore of shards that have split. */
class FeedRestoreTest {
  private static final List<String> STREAMS =
      IntStream.range(0, 20).mapToObj(index -> "stream-" + index).toList();

  private SimulatedCluster cluster;
  private SimulatedClient client;
  private ClusterChannel channel;
  private String backupUrl;

  @BeforeEach
  void startCluster() {
    NodeSettings settings =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            ControllerSettings.DEFAULTS,
            64 << 10);
    cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, settings));
    backupUrl = cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    client = cluster.addClient("consumer");
    channel = client.openChannel(ChannelOptions.DEFAULT);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void newCursorStartsAtTheRestoreInBothHalvesOfASplit() {
    commitInAllStreams(1);
    int shardCount = cluster.fetchStatus().shards().size();
    cluster.runFor(Duration.ofSeconds(25));
    assertThat(cluster.fetchStatus().shards()).hasSizeGreaterThan(shardCount);
    commitInAllStreams(2);
    assertThat(readFeed()).hasSize(2 * STREAMS.size());

    restoreCluster();

    List<FeedEntry> entries = readFeed().stream().map(FeedItem::entry).toList();
    assertThat(entries).extracting(FeedEntry::stream).containsExactlyInAnyOrderElementsOf(STREAMS);
    assertThat(entries)
        .allMatch(entry -> entry.reason().equals("data-lost") && entry.offset() == 2);
  }

  @Test
  void everyReportedCommitOfAStreamWithAPreparedAttemptHasItsRecords() {
    commitInAllStreams(1);
    List<AttemptId> attempts = STREAMS.stream().map(stream -> prepareAttempt(stream, 2)).toList();

    restoreCluster();
    attempts.forEach(attempt -> executeCommand(new Command.Commit(attempt)));

    assertThat(readFeed())
        .filteredOn(item -> item.entry().type() == FeedEntry.Type.COMMIT)
        .extracting(FeedRestoreTest::formatRecords)
        .containsExactlyInAnyOrderElementsOf(
            STREAMS.stream().map(stream -> stream + ": " + stream + "/2").toList());
  }

  @Test
  void newCursorGetsTheCommitsFromBeforeTheRestore() throws Exception {
    commitInAllStreams(1);

    restoreCluster();

    List<FeedItem> items = readFeed();
    KnownIssues.expectFailure(
        "A new feed cursor gets no commit from before a restore",
        "to match given predicate",
        () -> assertThat(items).anyMatch(item -> item.entry().type() == FeedEntry.Type.COMMIT));
  }

  /** The prepared attempts give the streams new incarnations in the restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageReportsRecordsAsRemovedOnlyWithoutADataLoss(boolean restores) {
    commitInAllStreams(1);
    STREAMS.forEach(stream -> prepareAttempt(stream, 2));
    Deque<Runnable> heldReads = new ArrayDeque<>();
    List<Object> results = new ArrayList<>();
    SimulatedClient consumer = client;
    FeedReader reader =
        new FeedReader(
            consumer.loop,
            (query, callback) -> {
              Consumer<Response> reply =
                  response -> consumer.loop.execute(() -> callback.accept(response));
              Runnable send = () -> client.loop.execute(() -> channel.send(query, reply));
              if (query instanceof Query.Read && heldReads.isEmpty()) {
                heldReads.add(send);
              } else {
                send.run();
              }
            });
    FeedRequest request = FeedRequest.ofPrefix("").withRecords().withCursor(FeedRequest.EARLIEST);
    consumer.loop.execute(() -> reader.readPage(request, results::add, results::add));
    cluster.awaitCondition("the first read of records", () -> !heldReads.isEmpty());

    if (restores) {
      restoreCluster();
    } else {
      STREAMS.forEach(stream -> executeCommand(new Command.Delete(stream, 0)));
      cluster.runFor(Duration.ofSeconds(3));
      STREAMS.forEach(stream -> prepareAttempt(stream, 3));
    }
    heldReads.element().run();
    cluster.awaitCondition("the page", () -> !results.isEmpty());

    if (restores) {
      assertThat(results.get(0))
          .isInstanceOfSatisfying(
              Response.Refused.class,
              refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.STREAM_REPLACED));
    } else {
      assertThat(((FeedPage) results.get(0)).items())
          .hasSameSizeAs(STREAMS)
          .allMatch(item -> item.omission() == FeedItem.Omission.REMOVED);
    }
  }

  @Test
  void cursorContinuesThroughTwoMoves() {
    commitInAllStreams(1);
    String cursor = readPage(FeedRequest.NOW).nextCursor();
    commitInAllStreams(2);

    for (int count = 0; count < 2; count++) {
      cluster.runFor(Duration.ofSeconds(15));
      for (SimulatedNode node : cluster.nodes) {
        node.kill();
        RestoreRequest.markDisk(
            node.getStorage().disk(), RestorePlan.Kind.MOVE, List.of(), List.of());
      }
      cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.pollCondition(
          "the move", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    }
    channel = client.openChannel(ChannelOptions.DEFAULT);

    assertThat(readFeed(cursor))
        .extracting(FeedRestoreTest::formatRecords)
        .containsExactlyInAnyOrderElementsOf(
            STREAMS.stream().map(stream -> stream + ": " + stream + "/2").toList());
  }

  private static String formatRecords(FeedItem item) {
    RecordBatch records = item.records();
    return item.entry().stream()
        + ": "
        + (records == null ? item.omission() : new String(records.toList().get(0), UTF_8));
  }

  private void commitInAllStreams(int task) {
    STREAMS.forEach(stream -> executeCommand(new Command.Commit(prepareAttempt(stream, task))));
  }

  private AttemptId prepareAttempt(String stream, int task) {
    AttemptId id = new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(0, task, 1), "w");
    executeCommand(new Command.Open(id, cluster.getWallClockMs(), List.of(), 0, "text/plain", ""));
    executeCommand(new Command.Append(id, 0, RecordBatch.ofStrings(stream + "/" + task)));
    executeCommand(new Command.Prepare(id, 1, /* close= */ false));
    return id;
  }

  private void executeCommand(Command command) {
    Response response =
        cluster.awaitResult("a command", client.loop, callback -> channel.send(command, callback));
    assertThat(response).isNotInstanceOf(Response.Refused.class);
  }

  /** Waits for the uploads before the restore, and for the end markers after it. */
  private void restoreCluster() {
    cluster.runFor(Duration.ofSeconds(10));
    List<BackupSource> sources =
        RestorePlanner.planRestore(
                cluster.objectStores.getStore(backupUrl),
                backupUrl,
                cluster.objectStores::getStore,
                Long.MAX_VALUE,
                /* readsObjects= */ false,
                Runnable::run)
            .sources();
    cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    cluster.restoreOnNewNodes(3, sources);
    cluster.pollCondition(
        "the restore", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    cluster.runFor(Duration.ofSeconds(10));
    client = cluster.addClient("restored-consumer");
    channel = client.openChannel(ChannelOptions.DEFAULT);
  }

  /** Reads with a new cursor until it is up to date. */
  private List<FeedItem> readFeed() {
    return readFeed(FeedRequest.EARLIEST);
  }

  private List<FeedItem> readFeed(String firstCursor) {
    List<FeedItem> items = new ArrayList<>();
    String cursor = firstCursor;
    FeedPage page;
    do {
      page = readPage(cursor);
      items.addAll(page.items());
      cursor = page.nextCursor();
    } while (!page.upToDate());
    return items;
  }

  private FeedPage readPage(String cursor) {
    FeedReader reader = new FeedReader(client.loop, channel::send);
    return cluster.awaitResult(
        "a feed page",
        client.loop,
        callback ->
            reader.readPage(
                FeedRequest.ofPrefix("").withRecords().withCursor(cursor),
                callback,
                refusal -> {
                  throw new IllegalStateException("the feed got " + refusal);
                }));
  }
}
