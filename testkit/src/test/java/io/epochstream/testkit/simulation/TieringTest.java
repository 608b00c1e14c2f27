package io.epochstream.testkit.simulation;

import static io.epochstream.testkit.simulation.TieringFixture.OFFLOAD_AFTER;
import static io.epochstream.testkit.simulation.TieringFixture.OFFLOAD_TIME;
import static io.epochstream.testkit.simulation.TieringFixture.listProblems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochstream.client.tail.StartLocator;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.protocol.VersionRange;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters.Counter;
import io.epochstream.storage.Disk;
import io.epochstream.storage.fakes.MemoryObjectStore;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted cases of tiering. */
class TieringTest {
  private static final Duration RETENTION = Duration.ofSeconds(8);
  private static final BackupSettings SHORT_RETENTION =
      new BackupSettings(
          Duration.ofMillis(200), 64 << 10, 16 << 10, RETENTION, Duration.ofSeconds(8));

  private TieringFixture fixture;
  private SimulatedCluster cluster;

  private void startCluster(BackupSettings settings) {
    fixture = new TieringFixture(settings, OFFLOAD_AFTER);
    cluster = fixture.cluster;
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  private List<String> createArchivedStreams(String prefix, int streamCount) {
    List<String> streams =
        IntStream.range(0, streamCount).mapToObj(index -> prefix + index).toList();
    streams.forEach(stream -> fixture.createStream(stream, 100, /* close= */ true));
    cluster.runFor(OFFLOAD_TIME);
    return streams;
  }

  @Test
  void lastAttemptsCountOffloadedAndLocalCommits() {
    startCluster(BackupSettings.DEFAULTS);
    List<Long> offsets = new ArrayList<>(List.of(0L));
    fixture.createStream("chat", 30, /* close= */ false);
    for (int index = 1; index < 24; index++) {
      if (index % 8 == 0) {
        cluster.runFor(OFFLOAD_TIME);
      }
      offsets.add(fixture.describeStream("chat").nextOffset());
      fixture.appendRecords("chat", 1 + index * index % 90);
    }
    StreamInfo stream = fixture.describeStream("chat");

    List<Long> locatedOffsets = new ArrayList<>();
    for (int attemptCount = offsets.size(); attemptCount > 0; attemptCount--) {
      StartLocator.locateStart(
          (query, callback) -> callback.accept(fixture.sendRequest(query)),
          stream,
          TailPosition.lastAttempts(attemptCount),
          stream.nextOffset(),
          locatedOffsets::add,
          refusal -> {
            throw new AssertionError(refusal);
          });
    }

    assertThat(locatedOffsets).isEqualTo(offsets);
    assertThat(fixture.sumCounter(Counter.OBJECT_READS)).isPositive();
    var page = fixture.sendRequest(new Query.Read("chat", 0, 0, 1024), Response.Records.class);
    assertThat(page.ranges().get(0).committedAtMs()).isPositive();
  }

  @Test
  void endedStreamLeavesUnder100BytesOnADisk() {
    startCluster(BackupSettings.DEFAULTS);
    List<String> streams = new ArrayList<>(createArchivedStreams("a", 20));
    long earlierBytes = fixture.measureStoreBytes();
    streams.addAll(createArchivedStreams("b", 180));

    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(200);
    assertThat(fixture.measureStoreBytes() - earlierBytes).isLessThan(180 * 100);
    assertThat(fixture.listStreams("", 7)).containsExactlyInAnyOrderElementsOf(streams);
    assertThat(fixture.listStreams("", 1000)).containsExactlyInAnyOrderElementsOf(streams);
    assertThat(fixture.sumCounter(Counter.RECALLED_NAMES)).isZero();
    streams.forEach(stream -> fixture.assertRecords(stream, 0));
  }

  @Test
  void busyStreamThatIsLargerThanAnObjectKeepsOnlyItsRecentRecords() {
    startCluster(SHORT_RETENTION);
    fixture.createStream("busy", 2000, /* close= */ false);
    for (int i = 0; i < 300; i++) {
      fixture.appendRecords("busy", 40);
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(fixture.measureStoreBytes()).isLessThan(14_000 * 200 / 5);
    fixture.assertRecords("busy", 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 6})
  void coldConversationOfFiftyTurnsTakesAtMostFiveReads(int secondsPerTurn) {
    startCluster(BackupSettings.DEFAULTS);
    List<String> expected = new ArrayList<>();
    for (int turn = 0; turn < 50; turn++) {
      String generation = StreamNames.pinGeneration("chat", "turn" + turn);
      fixture.createStream(generation, 100, /* close= */ true);
      expected.addAll(fixture.getWrittenRecords(generation));
      cluster.runFor(Duration.ofSeconds(secondsPerTurn));
    }
    cluster.runFor(OFFLOAD_TIME);
    fixture.restartNodes();

    List<String> texts = new ArrayList<>();
    while (texts.size() < expected.size()) {
      Query read = new Query.Read(StreamNames.getConversation("chat"), 0, texts.size(), 64 << 10);
      for (ConversationEntry entry :
          fixture.sendRequest(read, Response.ConversationPage.class).entries()) {
        texts.addAll(NameModel.toTexts(((ConversationEntry.Records) entry).records()));
      }
    }

    assertThat(texts).isEqualTo(expected);
    assertThat(fixture.sumCounter(Counter.RECALLED_NAMES)).isEqualTo(1);
    assertThat(fixture.sumCounter(Counter.OBJECT_READS)).isBetween(2L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingReadsLeaveTheSendWindowToWrites(boolean isArchived) {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream("open", 100, /* close= */ false);
    String archived = createArchivedStreams("ended", 1).get(0);
    cluster.objectStores.setConditions(1, Duration.ofDays(1).toNanos());

    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      fixture.startRequest(
          new Query.Read(isArchived ? archived : "open", 0, 0, 1 << 20), responses::add);
    }
    cluster.runFor(Duration.ofMillis(500));

    List<Response> writeResponses = new ArrayList<>();
    fixture.startRequest(
        new Command.PlainAppend(
            "open",
            TieringFixture.CONTENT_TYPE,
            fixture.drawRecords("open", 10),
            false,
            null,
            null),
        writeResponses::add);
    cluster.runFor(Duration.ofMillis(200));
    assertThat(writeResponses).singleElement().isInstanceOf(Response.Written.class);

    cluster.runFor(Duration.ofSeconds(3));
    assertThat(responses)
        .hasSize(92)
        .allMatch(response -> ((Response.Refused) response).isObjectStoreFailure());
  }

  /** A conversation's first segment is one record, and the appends wait for recalls. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingConversationReadsAndAppendsLeaveTheSendWindowToOtherStreams(boolean appends) {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream(StreamNames.pinGeneration("chat", "question"), 1, /* close= */ true);
    fixture.createStream(StreamNames.pinGeneration("chat", "answer"), 100, /* close= */ false);
    List<String> archived = createArchivedStreams("ended", 40);
    cluster.objectStores.setConditions(1, Duration.ofDays(1).toNanos());

    RecordBatch records = RecordBatch.ofStrings("x".repeat(1 << 20));
    for (String name : archived) {
      fixture.startRequest(
          appends
              ? new Command.Create(
                  StreamNames.pinGeneration(name, "next"),
                  TieringFixture.CONTENT_TYPE,
                  Expiry.NEVER,
                  records,
                  /* close= */ true)
              : new Query.Read(StreamNames.getConversation("chat"), 0, 0, 1 << 20),
          response -> {});
    }
    cluster.runFor(Duration.ofMillis(2500));

    long startMs = cluster.getWallClockMs();
    fixture.createStream("live", 10, /* close= */ false);
    fixture.assertRecords("live", 0);
    assertThat(cluster.getWallClockMs() - startMs).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingReadsLimitNoNewStreams(boolean isArchived) {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream("cold", 100, /* close= */ isArchived);
    cluster.runFor(OFFLOAD_TIME);
    cluster.objectStores.setConditions(1, Duration.ofDays(1).toNanos());
    for (int index = 0; index < 4000; index++) {
      fixture.startRequest(new Query.Read("cold", 0, 0, 1), response -> {});
    }

    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      fixture.startRequest(
          new Command.Create(
              "live" + index, TieringFixture.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false),
          responses::add);
      cluster.runFor(Duration.ofMillis(2));
    }
    cluster.runFor(Duration.ofMillis(200));

    assertThat(responses.stream().filter(Response.Written.class::isInstance).count())
        .isEqualTo(1000);
    assertThat(fixture.sumCounter(Counter.BACKPRESSURE_REFUSALS)).isZero();
  }

  @Test
  void silentStoreDelaysNoRetentionOfLocalStreams() {
    startCluster(BackupSettings.DEFAULTS);
    createArchivedStreams("ended", 100);
    cluster.objectStores.setConditions(1, Duration.ofSeconds(20).toNanos());
    ReplicaSettings settings =
        cluster
            .settings
            .node()
            .replica()
            .withRetentionPolicies(RetentionPolicy.parsePolicies(List.of("age=8s:prefix=")));
    cluster.nodes.forEach(node -> node.setReplicaSettings(settings));
    fixture.restartNodes();
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "local" + index).toList();
    names.forEach(name -> fixture.createStream(name, 1, /* close= */ true));

    cluster.runFor(Duration.ofSeconds(11));

    assertThat(fixture.listStreams("local", 100)).isEmpty();
    cluster.objectStores.healStores();
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(fixture.listStreams("", 1000)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000_000})
  void failedOrSilentStoreRefusesOnlyTheRequestsThatNeedIt(int latencySeconds) {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream("open", 100, /* close= */ false);
    String archived = createArchivedStreams("ended", 1).get(0);
    cluster.objectStores.setConditions(1, Duration.ofSeconds(latencySeconds).toNanos() + 1);

    for (Request request :
        List.of(
            new Query.Read("open", 0, 0, 1000),
            new Query.Describe(archived),
            new Command.Delete(archived, 0),
            new Query.ListStreams(new ScanCursor(0, ""), "", true, 0, 10))) {
      assertThat(fixture.sendRequest(request, Response.Refused.class).isObjectStoreFailure())
          .as("%s", request)
          .isTrue();
    }
    assertThat(((Response.Refused) fixture.subscribe(archived)).isObjectStoreFailure()).isTrue();
    assertThat(fixture.subscribe("open")).isInstanceOf(StreamChange.Snapshot.class);
    fixture.appendRecords("open", 10);
    fixture.createStream("new", 10, /* close= */ true);
    cluster.runFor(OFFLOAD_TIME);
    fixture.assertRecords("new", 0);
    assertThat(fixture.sendRequest(new Query.Read("open", 0, 100, 1000)))
        .isInstanceOf(Response.Records.class);

    cluster.objectStores.healStores();
    fixture.restartNodes();
    fixture.assertRecords("open", 0);
    fixture.assertRecords(archived, 0);
  }

  @Test
  void archivedNameAcceptsANewGenerationDuringAnOutage() throws Exception {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream(StreamNames.pinGeneration("chat", "first"), 10, /* close= */ true);
    cluster.runFor(OFFLOAD_TIME);
    cluster.objectStores.setConditions(1, 1);

    Response response =
        fixture.sendRequest(
            new Command.Create(
                StreamNames.pinGeneration("chat", "second"),
                TieringFixture.CONTENT_TYPE,
                Expiry.NEVER,
                RecordBatch.ofStrings("message"),
                /* close= */ true));

    KnownIssues.expectFailure(
        "An outage of the object store refuses writes to archived names",
        "the object store is unavailable",
        () -> assertThat(response).isInstanceOf(Response.Written.class));
  }

  /** The deletion of one stream moves the other's records to a new object. */
  @Test
  void copyFromBeforeTheRetentionHasItsOffloadedRecords() throws Exception {
    startCluster(SHORT_RETENTION);
    List<String> streams = createArchivedStreams("a", 2);
    SimulatedBackup backup = new SimulatedBackup(cluster);
    backup.addSnapshots(cluster.nodes);
    fixture.sendRequest(new Command.Delete(streams.get(0), 0), Response.Done.class);
    cluster.runFor(RETENTION.multipliedBy(5));

    List<SimulatedNode> nodes = backup.markNodes();
    cluster.objectStores.setPreviousUrls(List.of(fixture.url));
    fixture.url = cluster.objectStores.enableBackup(SHORT_RETENTION);
    nodes.forEach(SimulatedNode::start);
    backup.awaitFounding(nodes);
    fixture.reconnectWhenReady();

    KnownIssues.expectFailure(
        "An old directory copy can name deleted record objects",
        "is missing",
        () -> fixture.assertRecords(streams.get(1), 0));
  }

  @Test
  void deletedRecordsLeaveTheStoreWhileTheirShardHasNoQuorum() throws Exception {
    startCluster(SHORT_RETENTION);
    String stream = createArchivedStreams("a", 1).get(0);
    List<String> keys = fixture.listRecordKeys();
    fixture.sendRequest(new Command.Delete(stream, 0), Response.Done.class);
    cluster.nodes.subList(0, 2).forEach(SimulatedNode::kill);

    cluster.runFor(RETENTION.multipliedBy(5));

    KnownIssues.expectFailure(
        "Erased records can outlive the erasure deadline",
        "not to contain",
        () -> assertThat(fixture.listRecordKeys()).doesNotContainAnyElementsOf(keys));
  }

  @Test
  void nothingIsOffloadedUntilEveryNodeHasWrittenToTheStore() {
    startCluster(BackupSettings.DEFAULTS);
    cluster.objectStores.refuseWrites(key -> key.endsWith("/probes/2"));
    createArchivedStreams("a", 3);
    assertThat(fixture.listRecordKeys()).isEmpty();

    cluster.objectStores.refuseWrites(key -> false);
    cluster.runFor(OFFLOAD_TIME);
    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(3);

    // A lost mount leaves an empty directory.
    fixture.getStore().deleteObjects(fixture.getStore().listAllKeys());
    createArchivedStreams("b", 3);
    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(3);
  }

  @Test
  void nothingIsOffloadedBeforeTheUpgradeIsFinalized() {
    fixture = new TieringFixture(BackupSettings.DEFAULTS, OFFLOAD_AFTER, new VersionRange(1, 1));
    cluster = fixture.cluster;
    createArchivedStreams("a", 3);
    cluster.nodes.forEach(node -> node.setFeatureLevels(Feature.SUPPORTED_LEVELS));
    fixture.restartNodes();
    cluster.runFor(OFFLOAD_TIME);
    assertThat(fixture.listRecordKeys()).isEmpty();

    cluster.getNode(1).runOnControlPlane(control -> control.finalizeUpgrade(reply -> {}));
    cluster.runFor(OFFLOAD_TIME);

    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(3);
  }

  @Test
  void archivedStreamExpiresWithoutARequest() {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream("expiring", 10, /* close= */ true, new Expiry(20_000, Expiry.UNSET));
    cluster.runFor(OFFLOAD_TIME);
    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(1);

    cluster.runFor(Duration.ofSeconds(80));

    assertThat(fixture.listStreams("", 10)).isEmpty();
  }

  @Test
  void archivedStreamExpiresBetweenTwoSweeps() {
    startCluster(BackupSettings.DEFAULTS);
    fixture.createStream("expiring", 10, /* close= */ true, new Expiry(30_000, Expiry.UNSET));
    cluster.runFor(OFFLOAD_TIME);
    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(1);
    cluster.objectStores.enableTiering(Duration.ofDays(1));
    fixture.restartNodes();

    cluster.runFor(Duration.ofSeconds(95));

    assertThat(fixture.listStreams("", 10)).isEmpty();
  }

  @Test
  void verificationFindsEachMissingOrAlteredRecordObject() {
    startCluster(BackupSettings.DEFAULTS);
    for (String prefix : List.of("a", "b", "c")) {
      createArchivedStreams(prefix, 2);
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listProblems(fixture.getStore())).isEmpty();
    assertThat(fixture.listRecordKeys()).hasSizeGreaterThan(2);
    for (String key : fixture.listRecordKeys()) {
      MemoryObjectStore damaged = fixture.getStore().copy();
      byte[] contents = damaged.getObject(key);
      damaged.deleteObjects(List.of(key));
      assertThat(listProblems(damaged)).containsExactly(key + " is missing");
      assertThatThrownBy(
              () ->
                  RestorePlanner.planRestore(
                      damaged,
                      fixture.url,
                      cluster.objectStores::getStore,
                      Long.MAX_VALUE,
                      /* readsObjects= */ true,
                      Runnable::run))
          .hasMessageContaining(key);
      contents[contents.length / 2] ^= 1;
      damaged.putObject(key, contents);
      assertThat(listProblems(damaged)).singleElement().asString().contains("is damaged");
    }
  }

  @Test
  void damagedBlockIsRefusedAndStopsNoOtherStream() {
    startCluster(BackupSettings.DEFAULTS);
    String stream = createArchivedStreams("a", 1).get(0);
    String key = Iterables.getOnlyElement(fixture.listRecordKeys());
    byte[] contents = fixture.getStore().getObject(key);
    contents[100] ^= 1;
    fixture.getStore().putObject(key, contents);

    assertThat(
            fixture
                .sendRequest(new Query.Read(stream, 0, 0, 1000), Response.Refused.class)
                .detail())
        .contains("is damaged");
    assertThat(fixture.sendRequest(new Command.Delete(stream, 0)))
        .isInstanceOf(Response.Done.class);
    fixture.assertRecords(createArchivedStreams("b", 1).get(0), 0);
  }

  @Test
  void objectIsDeletedOnlyOnceNoRetainedStateNamesIt() {
    startCluster(SHORT_RETENTION);
    List<String> streams = createArchivedStreams("a", 2);
    List<String> keys = fixture.listRecordKeys();
    cluster.runFor(RETENTION.multipliedBy(4));
    assertThat(fixture.listRecordKeys()).isEqualTo(keys);

    assertThat(fixture.sendRequest(new Command.Delete(streams.get(0), 0)))
        .isInstanceOf(Response.Done.class);
    cluster.runFor(RETENTION.minusSeconds(1));
    assertThat(fixture.listRecordKeys()).containsAll(keys);
    cluster.runFor(RETENTION.multipliedBy(4));

    assertThat(fixture.listRecordKeys()).doesNotContainAnyElementsOf(keys);
    assertThat(listProblems(fixture.getStore())).isEmpty();
    fixture.restartNodes();
    fixture.assertRecords(streams.get(1), 0);
  }

  @Test
  void restoreToAnEarlierTimeHasAnOffloadedStreamThatWasDeletedLater() {
    startCluster(BackupSettings.DEFAULTS);
    String stream = createArchivedStreams("a", 1).get(0);
    long untilMs = cluster.getWallClockMs();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(fixture.sendRequest(new Command.Delete(stream, 0)))
        .isInstanceOf(Response.Done.class);
    cluster.runFor(Duration.ofSeconds(10));

    fixture.restoreCluster(untilMs, BackupSettings.DEFAULTS);

    fixture.assertRecords(stream, 0);
  }

  @Test
  void secondRestoreFindsTheObjectsOfBothPrefixesAndThenNeedsNeither() {
    startCluster(BackupSettings.DEFAULTS);
    List<String> streams = new ArrayList<>(createArchivedStreams("a", 3));
    List<String> firstKeys = fixture.listRecordKeys();
    cluster.runFor(Duration.ofSeconds(10));
    List<MemoryObjectStore> earlierStores = new ArrayList<>(List.of(fixture.getStore()));
    cluster.objectStores.refuseWrites(
        key ->
            firstKeys.stream()
                .anyMatch(first -> key.endsWith(first.substring(first.indexOf('/')))));
    fixture.restoreCluster(Long.MAX_VALUE, BackupSettings.DEFAULTS);
    streams.addAll(createArchivedStreams("b", 3));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(listProblems(fixture.getStore())).hasSameSizeAs(firstKeys);
    earlierStores.add(fixture.getStore());

    fixture.restoreCluster(Long.MAX_VALUE, BackupSettings.DEFAULTS);
    streams.forEach(stream -> fixture.assertRecords(stream, 0));
    cluster.objectStores.refuseWrites(key -> false);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listProblems(fixture.getStore())).isEmpty();
    earlierStores.forEach(store -> store.deleteObjects(store.listAllKeys()));
    fixture.restartNodes();
    streams.forEach(stream -> fixture.assertRecords(stream, 0));
  }

  @Test
  void restoreOfVolumeSnapshotsReadsAndCopiesFromThePreviousStore() {
    startCluster(BackupSettings.DEFAULTS);
    String stream = createArchivedStreams("a", 1).get(0);
    SimulatedBackup backup = new SimulatedBackup(cluster);
    backup.addSnapshots(cluster.nodes);
    List<SimulatedNode> nodes = backup.markNodes();
    String previousUrl = fixture.url;
    fixture.url = cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    nodes.forEach(SimulatedNode::start);
    backup.awaitFounding(nodes);
    fixture.reconnectWhenReady();
    assertThat(fixture.sendRequest(new Query.Describe(stream), Response.Refused.class).detail())
        .contains("--previous-object-store");

    cluster.objectStores.setPreviousUrls(List.of(previousUrl));
    fixture.restartNodes();

    fixture.assertRecords(stream, 0);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(listProblems(fixture.getStore())).isEmpty();
  }

  /** The log is checked every 10 s at this age, and gets about 5 MB in that time. */
  @Test
  void busyLogKeepsOnlyItsRecentEntries() {
    fixture =
        new TieringFixture(
            BackupSettings.DEFAULTS,
            OFFLOAD_AFTER,
            Feature.SUPPORTED_LEVELS,
            /* retainedLogBytes= */ 512 << 20);
    cluster = fixture.cluster;
    for (int second = 0; second < 50; second++) {
      fixture.createStream("s" + second, 2500, /* close= */ true);
      cluster.runFor(Duration.ofSeconds(1));
    }

    Disk disk = cluster.nodes.get(0).getStorage().disk();
    long logBytes =
        disk.listFiles().stream()
            .filter(name -> name.endsWith(".wal"))
            .mapToLong(name -> disk.readFile(name).length)
            .sum();
    assertThat(logBytes).isBetween(4L << 20, 16L << 20);
    fixture.assertRecords("s0", 0);
  }

  @Test
  void rollingChangeOfThePrefixCopiesWhatTheLastNodeOffloaded() {
    startCluster(BackupSettings.DEFAULTS);
    List<String> streams = new ArrayList<>(createArchivedStreams("a", 3));
    SimulatedNode lastNode = ClusterFixture.getVoter(cluster, 1, 0);
    MemoryObjectStore previousStore = fixture.getStore();
    cluster.objectStores.setPreviousUrls(List.of(fixture.url));
    fixture.url = cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    cluster.nodes.stream().filter(node -> !node.equals(lastNode)).forEach(this::restartNode);
    // The other nodes upload a base meanwhile, and the leadership then returns.
    ClusterFixture.setIsolated(cluster, lastNode, true);
    cluster.pollCondition(
        "a base",
        () -> fixture.getStore().listAllKeys().stream().anyMatch(key -> key.contains("/bases/")));
    ClusterFixture.setIsolated(cluster, lastNode, false);
    cluster.runFor(Duration.ofSeconds(20));
    streams.addAll(createArchivedStreams("b", 3));
    assertThat(previousStore.listAllKeys()).filteredOn(key -> key.contains("/records/")).hasSize(2);

    restartNode(lastNode);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(listProblems(fixture.getStore())).isEmpty();
    previousStore.deleteObjects(previousStore.listAllKeys());
    fixture.restoreCluster(Long.MAX_VALUE, BackupSettings.DEFAULTS);
    streams.forEach(stream -> fixture.assertRecords(stream, 0));
  }

  @Test
  void restoreChecksThePreviousPrefixesForRecordObjects() {
    startCluster(BackupSettings.DEFAULTS);
    createArchivedStreams("a", 3);
    cluster.runFor(Duration.ofSeconds(10));
    MemoryObjectStore previousStore = fixture.getStore();
    fixture.restoreCluster(Long.MAX_VALUE, BackupSettings.DEFAULTS);
    cluster.runFor(Duration.ofSeconds(20));
    fixture.getStore().deleteObjects(fixture.listRecordKeys());
    assertThat(planVerifiedRestore().warnings()).isEmpty();

    previousStore.deleteObjects(previousStore.listAllKeys());

    assertThatThrownBy(this::planVerifiedRestore)
        .hasMessageContaining("objects with offloaded records are missing");
  }

  private RestorePlanner.Plan planVerifiedRestore() {
    return RestorePlanner.planRestore(
        fixture.getStore(),
        fixture.url,
        cluster.objectStores::getStore,
        Long.MAX_VALUE,
        /* readsObjects= */ true,
        Runnable::run);
  }

  @Test
  void newPrefixNeedsNoObjectThatOnlyEntriesBeforeItsBaseName() {
    startCluster(BackupSettings.DEFAULTS);
    String stream = createArchivedStreams("a", 1).get(0);
    fixture.sendRequest(new Command.Delete(stream, 0), Response.Done.class);
    cluster.runFor(Duration.ofMinutes(3));

    cluster.objectStores.setPreviousUrls(List.of(fixture.url));
    fixture.url = cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    fixture.restartNodes();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(listProblems(fixture.getStore())).isEmpty();
  }

  private void restartNode(SimulatedNode node) {
    node.kill();
    node.start();
    fixture.reconnectWhenReady();
  }
}
