package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Streams;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.backup.BackupException;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.backup.BackupVerifier;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Disk;
import io.epochstream.storage.fakes.MemoryObjectStore;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted cases of the continuous backup, with the default upload interval. */
class ContinuousBackupTest {
  /** Less than the log of one upload interval. */
  private static final long RETAINED_LOG_BYTES = 128 << 10;

  private static final Duration MAX_LOSS = Duration.ofSeconds(10);
  private static final BackupSettings SMALL_OBJECTS =
      new BackupSettings(Duration.ofSeconds(4), 16 << 10, 256 << 10, Duration.ofDays(1));

  private SimulatedCluster cluster;
  private LedgerWorkload ledger;
  private String url;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void verificationFindsEachMissingOrAlteredObject() {
    startCluster(SMALL_OBJECTS, ControllerSettings.DEFAULTS);
    cluster.runFor(Duration.ofSeconds(20));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    assertThat(listProblems(getStore())).isEmpty();
    assertThat(listKeys("/bases/1/")).hasSizeGreaterThan(2);
    assertThat(listKeys("/heads/")).hasSizeGreaterThan(2);

    List<String> keys = getStore().listAllKeys();
    Random random = new Random(1);
    for (String key : keys) {
      MemoryObjectStore damaged = getStore().copy();
      byte[] contents = damaged.getObject(key);
      damaged.deleteObjects(List.of(key));
      assertThat(listProblems(damaged)).as("without " + key).isNotEmpty();
      damaged.putObject(key, Arrays.copyOf(contents, random.nextInt(contents.length)));
      assertThat(listProblems(damaged)).as("truncated " + key).isNotEmpty();
      damaged.putObject(key, getStore().getObject(keys.get((keys.indexOf(key) + 1) % keys.size())));
      assertThat(listProblems(damaged)).as("replaced " + key).isNotEmpty();
      contents[random.nextInt(contents.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      damaged.putObject(key, contents);
      assertThat(listProblems(damaged)).as("altered " + key).isNotEmpty();
    }
  }

  @Test
  void restoreRefusesAMissingObjectAndNamesAnEarlierTime() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(3));
    Map<String, Long> earlyCounts = ledger.getAcknowledgedCounts();
    cluster.runFor(Duration.ofSeconds(20));
    ledger.stop();
    getStore().deleteObjects(List.of(listKeys("/log/1/").get(3)));

    String message = catchThrowable(() -> restoreCluster(Long.MAX_VALUE)).getMessage();
    assertThat(message).contains("log object of shard 1", "is missing");
    restoreCluster(Instant.parse(message.replaceAll(".*--until (\\S+).*", "$1")).toEpochMilli());
    assertRecords(earlyCounts);
  }

  @Test
  void restoreToATimeBetweenTwoUploadsHasExactlyTheEarlierRecords() {
    startCluster(SMALL_OBJECTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(14));
    Map<String, Long> earlierCounts = ledger.getAcknowledgedCounts();
    long untilMs = cluster.getWallClockMs();
    cluster.runFor(MAX_LOSS);
    ledger.stop();

    restoreCluster(untilMs);
    // Each stream has at most one append in flight.
    earlierCounts.forEach(
        (name, count) ->
            assertThat((long) ledger.readStream(name).records().size())
                .isBetween(count, count + 1));
  }

  @Test
  void restoreToATimeHasTheEntriesThatWereUncommittedThen() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedNode leader = ClusterFixture.getVoter(cluster, 1, 0);
    Map<Long, Long> appendTimesByIndex = new TreeMap<>();
    for (int i = 0; i < 40_000; i++) {
      long lastIndex = leader.findStatus(1).orElseThrow().lastIndex();
      appendTimesByIndex.putIfAbsent(lastIndex, cluster.getWallClockMs());
      cluster.runFor(Duration.ofMillis(1));
    }
    ledger.stop();
    cluster.runFor(MAX_LOSS);

    appendTimesByIndex.forEach(
        (index, timeMs) ->
            assertThat(planRestore(timeMs + 1).sources().get(0).last().index())
                .isGreaterThanOrEqualTo(index));
  }

  @Test
  void restoreNamesTheTimeOfTheShardThatStoppedUploadingFirst() {
    startCluster(BackupSettings.DEFAULTS, ControllerSettings.DEFAULTS);
    cluster.runFor(Duration.ofSeconds(20));
    ledger.stop();
    long outageStartMs = cluster.getWallClockMs();
    cluster.objectStores.refuseWrites(key -> key.contains("/1/"));
    cluster.runFor(Duration.ofMinutes(3));

    for (long untilMs : List.of(Long.MAX_VALUE, outageStartMs + 120_000)) {
      RestorePlanner.Plan plan = planRestore(untilMs);
      assertThat(plan.timeMs()).isBetween(outageStartMs - 20_000, outageStartMs);
      assertThat(plan.latestTimeMs()).isGreaterThan(outageStartMs + 100_000);
      assertThat(plan.warnings()).singleElement().asString().contains("stopped uploading");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDuringAChangeOfThePrefixUsesBothPrefixes(boolean hasUntil) {
    startCluster(BackupSettings.DEFAULTS, ControllerSettings.DEFAULTS);
    cluster.runFor(Duration.ofSeconds(15));
    changePrefixOf(cluster.nodes.get(0));
    Map<String, Long> counts = ledger.getAcknowledgedCounts();
    long untilMs = cluster.getWallClockMs();
    ledger.stop();
    cluster.runFor(MAX_LOSS);

    restoreCluster(hasUntil ? untilMs : Long.MAX_VALUE);

    assertRecords(counts);
  }

  @Test
  void rebuildDuringAChangeOfThePrefixUsesThePreviousOne() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode survivor = ClusterFixture.getVoter(cluster, 1, 2);
    survivor.kill();
    cluster.runFor(Duration.ofSeconds(1));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    cluster.nodes.stream()
        .filter(node -> !node.equals(survivor))
        .forEach(node -> node.replaceStorage(NodeStorage.createEmpty()));
    changePrefixOf(survivor);
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listSourceKinds(ClusterFixture.rebuildCluster(cluster, survivor)))
        .containsExactly(Rebuild.SourceKind.BACKUP);
    assertRecords(ledger.getAcknowledgedCounts());
  }

  private void changePrefixOf(SimulatedNode node) {
    cluster.objectStores.setPreviousUrls(List.of(url));
    url = cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    node.kill();
    node.start();
    cluster.runFor(Duration.ofSeconds(30));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lagContinuesThroughAChangeOfLeader(boolean restartsAll, boolean refusesOnlyWrites) {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    ledger.stop();
    cluster.runFor(Duration.ofMinutes(5));
    if (refusesOnlyWrites) {
      cluster.objectStores.refuseWrites(key -> true);
    } else {
      cluster.objectStores.setConditions(1, Scheduler.MILLISECOND);
    }
    new ScriptedClient(cluster).createStream("unsaved", Expiry.UNSET);
    cluster.runFor(Duration.ofSeconds(100));

    if (restartsAll) {
      cluster.nodes.forEach(SimulatedNode::kill);
      cluster.nodes.forEach(SimulatedNode::start);
    } else {
      ClusterFixture.getVoter(cluster, 1, 0).kill();
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(getMaxLag()).isBetween(Duration.ofSeconds(103), Duration.ofSeconds(183));
    cluster.objectStores.refuseWrites(key -> false);
    cluster.objectStores.healStores();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(getMaxLag()).isLessThan(Duration.ofSeconds(5));
  }

  /** The link needs over 30 s for an object of the full size. */
  @Test
  void backupCatchesUpThroughASlowLink() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(5));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    cluster.objectStores.limitBandwidth(5000);
    ScriptedClient client = new ScriptedClient(cluster);
    Random random = new Random(1);
    for (int index = 0; index < 40; index++) {
      byte[] record = new byte[10_000];
      random.nextBytes(record);
      Command create =
          new Command.Create(
              "burst" + index,
              "application/octet-stream",
              Expiry.NEVER,
              RecordBatch.of(List.of(record)),
              /* close= */ true);
      assertThat(client.sendRequest(create)).isInstanceOf(Response.Written.class);
    }

    cluster.runFor(Duration.ofMinutes(4));

    assertThat(getMaxLag()).isLessThan(MAX_LOSS);
    assertThat(listProblems(getStore())).isEmpty();
  }

  @Test
  void deadStoreDelaysNoWriteBoundsTheLogAndEndsWithANewBase() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    long healthyCount = countAppendsDuring(Duration.ofSeconds(20));
    assertThat(getMaxLag()).isLessThan(Duration.ofSeconds(5));

    cluster.objectStores.setConditions(1, Duration.ofSeconds(5).toNanos());
    assertThat(countAppendsDuring(Duration.ofSeconds(20))).isGreaterThan(healthyCount * 9 / 10);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(getMaxLag()).isGreaterThan(Duration.ofSeconds(39));
    for (SimulatedNode node : cluster.nodes) {
      Disk disk = node.getStorage().disk();
      assertThat(
              disk.listFiles().stream()
                  .filter(name -> name.endsWith(".wal"))
                  .mapToLong(name -> disk.readFile(name).length)
                  .sum())
          .isLessThan(5 * RETAINED_LOG_BYTES);
    }

    cluster.objectStores.refuseWrites(key -> key.contains("/pages/"));
    cluster.objectStores.healStores();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(getMaxLag()).isGreaterThan(Duration.ofSeconds(54));
    assertThat(listProblems(getStore()))
        .singleElement()
        .asString()
        .contains("restorable only until");
    assertThat(planRestore(Long.MAX_VALUE).warnings()).hasSize(1);

    cluster.objectStores.refuseWrites(key -> false);
    assertRestoreHasAllCommits();
  }

  @Test
  void followerKeepsTheEntriesThatItsLeaderHasNotUploaded() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.nodes.get(0).kill();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.nodes.get(0).start();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(listKeys("/bases/")).hasSize(1);
    assertRestoreHasAllCommits();
  }

  @Test
  void childOfASplitIsRestorableBeforeItHasABase() {
    startCluster(BackupSettings.DEFAULTS, ControllerSettings.DEFAULTS);
    cluster.objectStores.refuseWrites(
        key -> key.contains("/pages/") && !listKeys("/bases/").isEmpty());
    cluster.runFor(Duration.ofSeconds(25));
    assertThat(listKeys("/heads/")).hasSizeGreaterThan(3);
    assertThat(listKeys("/bases/")).hasSize(1);
    assertRestoreHasAllCommits();
  }

  @Test
  void lastReplicaOfAGroupUploadsWithoutALeader() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofMillis(6500));
    Map<String, Long> counts = ledger.getAcknowledgedCounts();
    cluster.runFor(Duration.ofMillis(100));
    ClusterFixture.getVoter(cluster, 1, 0).cutPower();
    ClusterFixture.getVoter(cluster, 1, 1).cutPower();
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    restoreCluster(Long.MAX_VALUE);
    assertRecords(counts);
  }

  @Test
  void shutdownUploadsTheLastCommits() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(6));
    ledger.stop();
    cluster.nodes.forEach(SimulatedNode::shutDown);
    cluster.pollCondition(
        "the shutdown",
        () -> cluster.nodes.stream().noneMatch(node -> node.getProcess().isAlive()));
    restoreCluster(Long.MAX_VALUE);
    assertRecords(ledger.getAcknowledgedCounts());
  }

  @Test
  void secondClusterWritesNothingToTheStore() {
    startCluster(SMALL_OBJECTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(5));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    MemoryObjectStore expected = getStore().copy();

    cluster.restoreOnNewNodes(3, planRestore(Long.MAX_VALUE).sources());
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(getStore().listAllKeys())
        .isEqualTo(expected.listAllKeys())
        .allMatch(key -> Arrays.equals(getStore().getObject(key), expected.getObject(key)));
    assertThat(getMaxLag()).isGreaterThan(MAX_LOSS);
    assertRecords(ledger.getAcknowledgedCounts());
  }

  @Test
  void emptiedStoreIsFilledAgain() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(MAX_LOSS);
    getStore().deleteObjects(getStore().listAllKeys());
    assertRestoreHasAllCommits();
  }

  @Test
  void retentionDeletesOnlyWhatNoRetainedStateNeeds() {
    Duration retention = Duration.ofSeconds(20);
    startCluster(
        new BackupSettings(Duration.ofSeconds(4), 64 << 10, Long.MAX_VALUE, retention),
        ControllerSettings.DEFAULTS);
    cluster.runFor(MAX_LOSS);
    List<String> earlyKeys = listKeys("/log/");
    long earlyMs = cluster.getWallClockMs();
    cluster.runFor(retention.multipliedBy(2));
    Map<String, Long> counts = ledger.getAcknowledgedCounts();
    long untilMs = cluster.getWallClockMs();
    cluster.runFor(retention.minusSeconds(1));
    ledger.stop();

    assertThat(listKeys("/log/")).doesNotContainAnyElementsOf(earlyKeys);
    assertThat(listKeys("/bases/1/")).hasSizeLessThanOrEqualTo(3);
    assertThat(listProblems(getStore())).isEmpty();
    assertThatThrownBy(() -> planRestore(earlyMs)).hasMessageContaining("retains only the states");
    assertThat(planRestore(untilMs).warnings()).isEmpty();
    restoreCluster(untilMs);
    assertRecords(counts);
  }

  @Test
  void rebuildTakesAShardWithoutReplicasFromTheBackup() {
    startCluster(
        new BackupSettings(Duration.ofSeconds(4), 64 << 10, 1 << 20, Duration.ofSeconds(8)),
        SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(5));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    SimulatedNode node = eraseAllReplicas();

    cluster.objectStores.setConditions(1, Scheduler.MILLISECOND);
    RebuildReport refusal =
        new SimulatedOperator(cluster)
            .runRebuild(node, SimulatedOperator.createRequest(List.of(), List.of()));
    assertThat(refusal.detail()).contains("a read failed", "--without-backup");

    cluster.objectStores.healStores();
    assertThat(listSourceKinds(ClusterFixture.rebuildCluster(cluster, node)))
        .containsExactly(Rebuild.SourceKind.BACKUP);
    assertRecords(ledger.getAcknowledgedCounts());
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(getStore().listAllKeys()).noneMatch(key -> key.matches(".*/\\w+/1(/.*)?"));
    assertThat(listProblems(getStore())).isEmpty();
  }

  /** The first two nodes reach only each other and the store. */
  @Test
  void majorityThatARebuildHasReplacedStopsWithoutAContact() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(2));
    ledger.stop();
    List.of("machine4", "machine5").forEach(cluster::addNode);
    cluster.runFor(MAX_LOSS);
    List<SimulatedNode> hiddenNodes = List.copyOf(cluster.nodes.subList(0, 2));
    List<SimulatedNode> others = List.copyOf(cluster.nodes.subList(2, 5));
    for (SimulatedNode node : hiddenNodes) {
      others.forEach(other -> ClusterFixture.setDisconnected(cluster, node, other.getHost(), true));
    }
    cluster.runFor(Duration.ofSeconds(15));
    ClusterFixture.rebuildCluster(cluster, cluster.getNode(3), 1, 2);
    cluster.runFor(Duration.ofSeconds(2));

    Command create =
        new Command.Create("lost", "text/plain", Expiry.NEVER, RecordBatch.ofStrings("1"), false);
    hiddenNodes.forEach(
        node -> node.runOnReplica(0, replica -> replica.submit(create, reply -> {})));
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(hiddenNodes)
        .allMatch(node -> node.findStatus(1).orElseThrow().role() == GroupStatus.Role.SEALED);
    assertThat(listProblems(getStore())).isEmpty();
  }

  /** The write of an earlier head stands for a replaced leader's upload that had read it. */
  @Test
  void overwrittenSuccessorsAreRecordedAgainWithinSeconds() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    String key = listKeys("/heads/1").get(0);
    byte[] earlierHead = getStore().getObject(key);
    ClusterFixture.rebuildCluster(cluster, eraseAllReplicas());

    for (int i = 0; i < 3; i++) {
      for (int second = 0;
          second < 10 && Arrays.equals(getStore().getObject(key), earlierHead);
          second++) {
        cluster.runFor(Duration.ofSeconds(1));
      }
      assertThat(getStore().getObject(key)).isNotEqualTo(earlierHead);
      getStore().putObject(key, earlierHead);
    }
  }

  /** The third node's rebuild is lost with its nodes, so only the backup shows it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreHasTheCommitsAfterASecondRebuildByReturnedNodes(boolean majorityReturns)
      throws Exception {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    List<SimulatedNode> returningNodes = List.of(cluster.getNode(1), cluster.getNode(2));
    SimulatedNode third = cluster.getNode(3);
    returningNodes.forEach(SimulatedNode::kill);
    cluster.addNode("machine4");
    cluster.runFor(Duration.ofSeconds(15));
    ClusterFixture.rebuildCluster(cluster, third, 1, 2);
    new ScriptedClient(cluster).createStream("interim", Expiry.UNSET);
    cluster.runFor(MAX_LOSS);
    cluster.nodes.stream()
        .filter(node -> !returningNodes.contains(node))
        .forEach(SimulatedNode::kill);
    returningNodes.get(0).start();
    if (majorityReturns) {
      returningNodes.get(1).start();
    } else {
      cluster.addNode("machine5");
    }
    cluster.runFor(Duration.ofSeconds(30));

    Integer[] lostIds = majorityReturns ? new Integer[] {3} : new Integer[] {2, 3};
    ClusterFixture.rebuildCluster(cluster, returningNodes.get(0), lostIds);
    ScriptedClient client = new ScriptedClient(cluster);
    Response interim = client.sendRequest(new Query.Describe("interim"));
    client.createStream("last", Expiry.UNSET);
    cluster.runFor(MAX_LOSS);
    restoreCluster(Long.MAX_VALUE);

    assertThat(client.sendRequest(new Query.Describe("last")))
        .isInstanceOf(Response.Described.class);
    KnownIssues.Assertion hasInterim =
        () -> assertThat(interim).isInstanceOf(Response.Described.class);
    if (majorityReturns) {
      KnownIssues.expectFailure(
          "A rebuild by a replaced majority drops the writes since its replacement",
          "STREAM_NOT_FOUND",
          hasInterim);
    } else {
      hasInterim.check();
    }
  }

  @Test
  void rebuildWithoutTheBackupAbandonsARestoreThatCannotFinish() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(MAX_LOSS);
    ledger.stop();
    List<BackupSource> sources = planRestore(Long.MAX_VALUE).sources();
    getStore().deleteObjects(listKeys("/pages/"));
    cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    cluster.restoreOnNewNodes(3, sources);
    cluster.runFor(MAX_LOSS);
    assertThat(cluster.nodes).noneMatch(SimulatedNode::isReady);

    RebuildRequest request =
        new RebuildRequest(
            List.of(), true, false, false, false, /* ignoresBackup= */ true, List.of());
    RebuildReport report = new SimulatedOperator(cluster).runRebuild(cluster.nodes.get(0), request);
    assertThat(report.state()).isEqualTo(RebuildReport.State.COMPLETE);
    assertThat(listSourceKinds(report)).containsExactly(Rebuild.SourceKind.NONE);
  }

  @Test
  void restoreContinuesAfterItsDownloadingNodeIsLost() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(5));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    List<BackupSource> sources = planRestore(Long.MAX_VALUE).sources();
    cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    cluster.objectStores.setConditions(1, Scheduler.MILLISECOND);
    cluster.restoreOnNewNodes(4, sources);
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode lost = ClusterFixture.getVoter(cluster, 2, 0);
    lost.cutPower();
    cluster.objectStores.healStores();

    ClusterFixture.rebuildCluster(cluster, ClusterFixture.getVoter(cluster, 2, 1), lost.getId());
    assertRecords(ledger.getAcknowledgedCounts());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildPrefersTheBackupOnlyToAnOlderReplica(boolean isSurvivorCurrent) {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode survivor = ClusterFixture.getVoter(cluster, 1, 2);
    if (!isSurvivorCurrent) {
      survivor.kill();
    }
    cluster.runFor(Duration.ofSeconds(1));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    cluster.nodes.stream()
        .filter(node -> !node.equals(survivor))
        .forEach(node -> node.replaceStorage(NodeStorage.createEmpty()));
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listSourceKinds(ClusterFixture.rebuildCluster(cluster, survivor)))
        .containsExactly(
            isSurvivorCurrent ? Rebuild.SourceKind.REPLICA : Rebuild.SourceKind.BACKUP);
    assertRecords(ledger.getAcknowledgedCounts());
  }

  @Test
  void stalledBaseIsAbandonedWithItsSnapshot() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    Set<String> refusedKeys = new HashSet<>();
    cluster.objectStores.refuseWrites(
        key -> {
          if (key.contains("/pages/")) {
            refusedKeys.add(key);
          }
          return refusedKeys.contains(key);
        });
    ledger.stop();
    cluster.runFor(Duration.ofSeconds(55));
    assertThat(refusedKeys).hasSize(1);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(refusedKeys).hasSize(2);
  }

  @Test
  void undeclaredReturnToVolumeSnapshotsMixesNoHistories() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    ledger.stop();
    ScriptedClient client = new ScriptedClient(cluster);
    List<NodeStorage> snapshots =
        cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
    client.createStream("lost", Expiry.UNSET);
    cluster.runFor(MAX_LOSS);
    Streams.forEachPair(cluster.nodes.stream(), snapshots.stream(), SimulatedNode::replaceStorage);
    cluster.nodes.forEach(SimulatedNode::start);
    List<String> names = IntStream.range(0, 10).mapToObj(index -> "later" + index).toList();
    names.forEach(name -> client.createStream(name, Expiry.UNSET));
    cluster.runFor(MAX_LOSS);

    restoreCluster(Long.MAX_VALUE);
    names.forEach(client::describeStream);
    assertThat(client.sendRequest(new Query.Describe("lost"))).isInstanceOf(Response.Refused.class);
  }

  @Test
  void leaderThatMovesAwayLeavesNoGap() {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.addNode("machine4");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.objectStores.refuseWrites(key -> key.contains("/pages/"));
    // The successor then sometimes uploads first.
    cluster.objectStores.setConditions(0, 500 * Scheduler.MILLISECOND);
    for (int i = 0; i < 8; i++) {
      List<Integer> voters =
          new ArrayList<>(cluster.placement.map.findShard(1).membership().voters());
      voters.set(0, 10 - voters.stream().reduce(0, Integer::sum));
      ClusterFixture.moveGroup(cluster, 1, voters);
      cluster.runFor(Duration.ofMillis(1100 + 700 * i));
    }
    cluster.objectStores.healStores();
    assertRestoreHasAllCommits();
  }

  @ParameterizedTest
  @CsvSource({"/log/1/, true", "/log/1/, false", "/pages/1/, true", "/pages/1/, false"})
  void rebuildReportsAndAvoidsALostObject(String directory, boolean isDeleted) {
    startCluster(SMALL_OBJECTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(3));
    Map<String, Long> earlyCounts = ledger.getAcknowledgedCounts();
    cluster.runFor(Duration.ofSeconds(3));
    ledger.stop();
    cluster.runFor(Duration.ofSeconds(5));
    boolean isLog = directory.contains("log");
    if (isLog) {
      List<String> bases = listKeys("/bases/");
      getStore().deleteObjects(bases.subList(1, bases.size()));
    }
    List<String> keys = listKeys(directory);
    String key = keys.get(keys.size() - (isLog ? 2 : 1));
    if (isDeleted) {
      getStore().deleteObjects(List.of(key));
    } else {
      getStore().putObject(key, new byte[20]);
    }
    SimulatedNode node = eraseAllReplicas();

    RebuildRequest preview =
        new RebuildRequest(
            List.of(), /* acceptsDataLoss= */ false, true, false, false, false, List.of());
    assertThat(new SimulatedOperator(cluster).runRebuild(node, preview).notes())
        .anyMatch(note -> note.contains(isLog ? "usable only until" : key));
    ClusterFixture.rebuildCluster(cluster, node);
    assertRecords(isLog ? earlyCounts : ledger.getAcknowledgedCounts());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildBeforeTheFirstBaseUsesTheRestoredBackupWhileItExists(boolean isDeleted) {
    startCluster(BackupSettings.DEFAULTS, ControllerSettings.DEFAULTS);
    cluster.runFor(Duration.ofSeconds(5));
    ledger.stop();
    Map<String, Long> counts = ledger.getAcknowledgedCounts();
    cluster.runFor(MAX_LOSS);
    cluster.objectStores.refuseWrites(key -> key.contains("/bases/"));
    restoreCluster(Long.MAX_VALUE);
    cluster.runFor(MAX_LOSS);
    if (isDeleted) {
      getStore().deleteObjects(getStore().listAllKeys());
    }

    RebuildReport report = ClusterFixture.rebuildCluster(cluster, eraseAllReplicas());

    assertThat(listSourceKinds(report))
        .containsOnly(isDeleted ? Rebuild.SourceKind.NONE : Rebuild.SourceKind.BACKUP);
    if (isDeleted) {
      assertThat(report.notes()).anyMatch(note -> note.contains(url + ", from which"));
    } else {
      assertRecords(counts);
    }
  }

  @Test
  void damagedShardDelaysTheRestoreOfNoOther() {
    startCluster(BackupSettings.DEFAULTS, ControllerSettings.DEFAULTS);
    ledger.stop();
    cluster.runFor(Duration.ofSeconds(20));
    List<BackupSource> sources = planRestore(Long.MAX_VALUE).sources();
    assertThat(sources).hasSizeGreaterThan(3);
    getStore().deleteObjects(listKeys("/pages/1/"));
    cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    cluster.restoreOnNewNodes(3, sources);
    cluster.runFor(MAX_LOSS);
    assertThat(cluster.placement.map.getShards())
        .filteredOn(ShardDescriptor::hasProvisionalVersion)
        .hasSize(1);
  }

  @Test
  void verificationAndRestoreFindThatAllObjectsOfAChildAreMissing() {
    startCluster(BackupSettings.DEFAULTS, ControllerSettings.DEFAULTS);
    ledger.stop();
    cluster.runFor(Duration.ofSeconds(20));
    int childId = cluster.placement.map.getHighestGroupId();
    deleteShardObjects(childId);

    assertThat(listProblems(getStore()))
        .singleElement()
        .asString()
        .contains("shard " + childId, "is missing");
    assertThatThrownBy(() -> planRestore(Long.MAX_VALUE)).hasMessageContaining("is missing");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void verificationAndRestoreFindThatAllObjectsOfARebuiltShardAreMissing(int rebuildCount) {
    startCluster(BackupSettings.DEFAULTS, SimulationSettings.FIXED_PLACEMENT);
    cluster.runFor(Duration.ofSeconds(2));
    ledger.stop();
    cluster.runFor(MAX_LOSS);
    for (int i = 0; i < rebuildCount; i++) {
      ClusterFixture.rebuildCluster(cluster, eraseAllReplicas());
      cluster.runFor(MAX_LOSS);
    }
    assertThat(listProblems(getStore())).isEmpty();
    int rebuiltId = planRestore(Long.MAX_VALUE).sources().get(0).groupId();
    assertThat(rebuiltId).isGreaterThan(1);

    deleteShardObjects(rebuiltId);

    assertThat(listProblems(getStore()))
        .singleElement()
        .asString()
        .contains("shard " + rebuiltId, "is missing");
    String message = catchThrowable(() -> planRestore(Long.MAX_VALUE)).getMessage();
    assertThat(message).contains("shard " + rebuiltId, "is missing");
    long intactMs = Instant.parse(message.replaceAll(".*--until (\\S+).*", "$1")).toEpochMilli();
    assertThat(planRestore(intactMs).warnings()).isEmpty();

    getStore().deleteObjects(listKeys("/heads/"));
    assertThat(listProblems(getStore())).isNotEmpty();
    assertThat(planRestore(Long.MAX_VALUE).warnings()).singleElement().asString().contains("head");
  }

  private void deleteShardObjects(int shardId) {
    getStore()
        .deleteObjects(
            getStore().listAllKeys().stream()
                .filter(key -> key.matches("[^/]+/\\w+/" + shardId + "(/.*)?"))
                .toList());
  }

  private void startCluster(BackupSettings settings, ControllerSettings controller) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT.withRecordPacking(false),
            ReplicationSettings.DEFAULTS.withLogLimits(
                RETAINED_LOG_BYTES / 4, RETAINED_LOG_BYTES, RETAINED_LOG_BYTES, 16 << 10),
            controller,
            8 << 10);
    cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, node));
    url = cluster.objectStores.enableBackup(settings);
    ledger = new LedgerWorkload(cluster);
  }

  /** Returns a node. Each keeps its map, so that it can start without the others. */
  private SimulatedNode eraseAllReplicas() {
    for (SimulatedNode node : cluster.nodes) {
      NodeStorage erased = node.getStorage().copyWithoutReplicas();
      node.replaceStorage(new NodeStorage(erased.disk(), erased.store(), List.of()));
    }
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    return cluster.nodes.get(0);
  }

  private static List<Rebuild.SourceKind> listSourceKinds(RebuildReport report) {
    return report.ranges().stream()
        .filter(range -> !range.controller())
        .map(range -> range.source().kind())
        .toList();
  }

  private long countAppendsDuring(Duration duration) {
    long startCount = ledger.getAcknowledgedCounts().values().stream().reduce(0L, Long::sum);
    cluster.runFor(duration);
    return ledger.getAcknowledgedCounts().values().stream().reduce(0L, Long::sum) - startCount;
  }

  /** Requires that the backup is current after 10 s, and restores the commits from before those. */
  private void assertRestoreHasAllCommits() {
    Map<String, Long> counts = ledger.getAcknowledgedCounts();
    cluster.runFor(MAX_LOSS);
    assertThat(getMaxLag()).isLessThan(Duration.ofSeconds(5));
    assertThat(listProblems(getStore())).isEmpty();
    ledger.stop();
    restoreCluster(Long.MAX_VALUE);
    assertRecords(counts);
  }

  private void assertRecords(Map<String, Long> minCounts) {
    assertThat(minCounts.values()).isNotEmpty().allMatch(count -> count > 0);
    minCounts.forEach(
        (name, count) -> {
          LedgerWorkload.Contents contents = ledger.readStream(name);
          assertThat(contents.records()).hasSizeGreaterThanOrEqualTo(count.intValue());
          assertThat(contents.marked()).isTrue();
        });
  }

  private RestorePlanner.Plan planRestore(long untilMs) {
    return RestorePlanner.planRestore(
        getStore(),
        url,
        cluster.objectStores::getStore,
        untilMs,
        /* readsObjects= */ false,
        Runnable::run);
  }

  private void restoreCluster(long untilMs) {
    List<BackupSource> sources = planRestore(untilMs).sources();
    cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    cluster.restoreOnNewNodes(4, sources);
    cluster.pollCondition(
        "the restore", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
  }

  private Duration getMaxLag() {
    return Collections.max(cluster.nodes.stream().map(SimulatedNode::getBackupLag).toList());
  }

  private MemoryObjectStore getStore() {
    return cluster.objectStores.getStore(url);
  }

  private List<String> listKeys(String part) {
    return getStore().listAllKeys().stream().filter(key -> key.contains(part)).toList();
  }

  private static List<String> listProblems(ObjectStore store) {
    try {
      return new BackupVerifier(BackupStore.openExisting(store), Runnable::run)
          .verifyBackup()
          .problems();
    } catch (BackupException e) {
      return List.of(e.getMessage());
    }
  }
}
