package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.StreamHash;
import io.epochstream.server.node.NodeIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Destroys or damages any number of nodes under load, and rebuilds the cluster through further
 * faults. The lost nodes then return, with their disks or without.
 *
 * <p>A stream must have every acknowledged record, unless a rebuild has reported a loss in its
 * range and the stream is gone or has ended with {@code data-lost}. An early record must survive in
 * any case if an intact node had a replica, or the cluster has a backup.
 */
final class RebuildSimulation {
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL,
          FaultKind.GRACEFUL_RESTART,
          FaultKind.POWER_LOSS,
          FaultKind.CLUSTER_POWER_LOSS,
          FaultKind.STALLED_DISK,
          FaultKind.PAUSE,
          FaultKind.PARTITION,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.LINK_FAILURE,
          FaultKind.PACKET_DELAY,
          FaultKind.CONNECTION_RESET);
  private static final int MAX_FAULTY_ROUND_COUNT = 20;
  private static final int MAX_ROUND_COUNT = 200;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SimulatedOperator operator;
  private final List<SimulatedNode> lostNodes = new ArrayList<>();

  private int earlierRebuildCount;

  private enum Fate {
    INTACT,
    LOST,
    ERASED,
    DAMAGED_LOG,
    LOST_LOG_END,
    LOST_STORE
  }

  RebuildSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.scheduler.getRandom();
    operator = new SimulatedOperator(cluster);
  }

  /** A second disaster finds the quarantined files of the first. */
  void runRebuild() {
    runDisaster("ledger");
    if (random.nextInt(4) == 0) {
      runDisaster("second-ledger");
      cluster.trace.countEvent("rebuild: a second disaster", 1);
    }
  }

  private void runDisaster(String ledgerHost) {
    cluster.pollCondition(
        "the start", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    earlierRebuildCount = cluster.placement.map.getRebuilds().size();
    LedgerWorkload ledger = new LedgerWorkload(cluster, ledgerHost);
    cluster.runFor(Duration.ofMillis(500));
    NavigableMap<String, Long> earlyCounts = ledger.getAcknowledgedCounts();
    cluster.runFor(Duration.ofSeconds(cluster.objectStores.isEnabled() ? 3 : 1));
    FaultScheduler faults = new FaultScheduler(cluster, null, FAULT_KINDS);
    faults.scheduleFaults();
    for (int i = cluster.settings.changesPlacement() ? random.nextInt(3) : 0; i > 0; i--) {
      addNode();
    }
    cluster.runFor(Duration.ofMillis(random.nextInt(3000)));

    List<SimulatedNode> intactNodes = strikeNodes();
    earlyCounts
        .keySet()
        .removeIf(
            name ->
                !cluster.objectStores.isEnabled()
                    && intactNodes.stream()
                        .noneMatch(node -> node.hasState(StreamHash.hashName(name))));
    for (int i = random.nextInt(MAX_FAULTY_ROUND_COUNT); i > 0; i--) {
      var unused = runRound(/* discardsStoppedReplicas= */ false);
    }
    faults.healCluster();
    completeRebuild(/* discardsStoppedReplicas= */ false);
    cluster.runFor(Duration.ofSeconds(1));
    ledger.stop();
    Map<String, LedgerWorkload.@Nullable Contents> contents = checkStreams(ledger, earlyCounts);

    for (SimulatedNode node : lostNodes) {
      if (random.nextBoolean()) {
        node.replaceStorage(NodeStorage.createEmpty());
      }
      node.setDisabled(false);
      node.start();
    }
    lostNodes.clear();
    cluster.runFor(Duration.ofSeconds(8));
    completeRebuild(/* discardsStoppedReplicas= */ true);
    checkStreams(ledger, earlyCounts)
        .forEach(
            (name, later) -> {
              LedgerWorkload.Contents earlier = contents.get(name);
              checkState(
                  earlier == null
                      ? later == null
                      : later != null && later.records().equals(earlier.records()),
                  "violation: a returning node has changed %s",
                  name);
            });
    cluster.observeRunningMaps();
  }

  private void addNode() {
    cluster.addNode("machine" + (cluster.nodes.size() + 1));
  }

  /** Returns the intact nodes. One seed keeps its map, and only founding nodes lose theirs. */
  private List<SimulatedNode> strikeNodes() {
    List<SimulatedNode> intactNodes = new ArrayList<>();
    List<Fate> fates =
        Stream.generate(() -> cluster.scheduler.drawElement(List.of(Fate.values())))
            .limit(random.nextInt(1, 5))
            .toList();
    SimulatedNode seed = cluster.nodes.get(random.nextInt(cluster.settings.nodeCount()));
    for (SimulatedNode node : cluster.nodes) {
      Fate fate = cluster.scheduler.drawElement(fates);
      boolean keepsMap = node.equals(seed) || node.getId() > cluster.settings.nodeCount();
      if (NodeIdentity.readFrom(node.getStorage().disk()) == null
          || (keepsMap && fate == Fate.ERASED)
          || (node.equals(seed) && fate == Fate.LOST)) {
        fate = Fate.INTACT;
      }
      cluster.trace.printEvent("DISASTER " + fate + " on " + node.getHost());
      switch (fate) {
        case INTACT -> intactNodes.add(node);
        case LOST -> {
          node.cutPower();
          node.setDisabled(true);
          lostNodes.add(node);
        }
        case ERASED -> node.replaceStorage(NodeStorage.createEmpty());
        case DAMAGED_LOG -> node.replaceStorage(node.getStorage().copyWithCorruptLog(random));
        case LOST_LOG_END -> node.replaceStorage(node.getStorage().copyWithLostLogEnd(random));
        case LOST_STORE -> node.replaceStorage(node.getStorage().copyWithoutStore());
      }
      node.start();
    }
    while (cluster.nodes.size() - lostNodes.size() <= cluster.settings.replicationFactor() / 2) {
      addNode();
    }
    return intactNodes;
  }

  private RebuildReport runRound(boolean discardsStoppedReplicas) {
    SimulatedNode node =
        cluster.scheduler.drawElement(
            cluster.nodes.stream().filter(other -> !lostNodes.contains(other)).toList());
    ClusterMap map = node.findMap();
    List<NodeRecord> members = map == null ? List.of() : map.streamMembers().toList();
    List<Integer> lostIds =
        members.stream()
            .filter(
                member ->
                    lostNodes.stream()
                        .anyMatch(lost -> lost.getHost().equals(member.info().address().getHost())))
            .map(NodeRecord::id)
            .toList();
    return operator.runRound(
        node,
        SimulatedOperator.createRequest(
            lostIds,
            discardsStoppedReplicas ? members.stream().map(NodeRecord::id).toList() : List.of()));
  }

  /** A replica may find only later that it needs an operator, so two rounds in a row must agree. */
  private void completeRebuild(boolean discardsStoppedReplicas) {
    int completeCount = 0;
    for (int i = 0; completeCount < 2; i++) {
      RebuildReport report = runRound(discardsStoppedReplicas);
      checkState(i < MAX_ROUND_COUNT, "no progress: %s", report);
      completeCount = report.state() == RebuildReport.State.COMPLETE ? completeCount + 1 : 0;
    }
  }

  private Map<String, LedgerWorkload.@Nullable Contents> checkStreams(
      LedgerWorkload ledger, Map<String, Long> earlyCounts) {
    List<Rebuild.Group> groups =
        cluster.placement.map.getRebuilds().stream()
            .skip(earlierRebuildCount)
            .flatMap(rebuild -> rebuild.groups().stream())
            .toList();
    Map<String, LedgerWorkload.@Nullable Contents> results = new TreeMap<>();
    ledger
        .getAcknowledgedCounts()
        .forEach(
            (name, acknowledgedCount) -> {
              LedgerWorkload.Contents contents = ledger.readStream(name);
              results.put(name, contents);
              long storedCount = contents == null ? -1 : contents.records().size();
              if (contents == null || contents.marked()) {
                checkState(
                    groups.stream()
                        .anyMatch(
                            group ->
                                !group.lossless()
                                    && group
                                        .toDescriptor()
                                        .toRoute()
                                        .containsHash(StreamHash.hashName(name))),
                    "violation: no rebuild has reported the loss of %s",
                    name);
              } else {
                checkState(
                    storedCount >= acknowledgedCount,
                    "violation: %s has silently lost records",
                    name);
              }
              checkState(
                  storedCount >= earlyCounts.getOrDefault(name, -1L),
                  "violation: %s has lost records that an intact node or the backup had",
                  name);
            });
    if (lostNodes.isEmpty()) {
      groups.forEach(
          group ->
              cluster.trace.countEvent(
                  "rebuild: "
                      + (group.endHash() == 0
                          ? "CONTROLLER"
                          : group.source().kind() + (group.lossless() ? " LOSSLESS" : "")),
                  1));
    }
    return results;
  }
}
