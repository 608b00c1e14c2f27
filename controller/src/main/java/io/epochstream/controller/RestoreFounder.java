package io.epochstream.controller;

import com.google.common.math.IntMath;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterIds;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlMessage.RestoreState;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.Enlistment;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster with a new id from the data directories that an operator has marked. It runs on
 * each of those nodes, which start no replica meanwhile. Owned by one loop.
 *
 * <p>The nodes exchange their maps, because copies that were taken at different times name
 * different members. The <em>founder</em> is the lowest member that is not declared lost. Once it
 * has the maps of all such members, it proposes a random id, and once all have stored that id, it
 * founds the cluster. The others then join it.
 *
 * <p>Only a node that has stored the proposal before the founding keeps its data under the new id.
 * So the cluster never meets data from the source cluster's later history, or from another restore.
 *
 * <p>An operator may correct a node's mark at any time before the founding. So only a node's latest
 * report counts, for a limited time, and only the founder passes on what others have declared.
 */
public final class RestoreFounder implements ControlSession.RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreFounder.class);
  private static final long MIN_RETRY_NANOS = 100_000_000;
  private static final long MAX_RETRY_NANOS = 2_000_000_000L;

  /** Covers several attempts of the reporting node. */
  private static final long REPORT_LIFETIME_NANOS = 10_000_000_000L;

  private static final int ATTEMPTS_PER_LOG_LINE = 10;
  private static final int MAX_LISTED_NODES = 10;

  private final EventLoop loop;
  private final Network network;
  private final RestorePlan plan;
  private final NodeInfo node;
  private final List<HostAndPort> seeds;
  private final Enlistment enlistment;
  private final Consumer<ControlMessage> callback;

  /** The merged maps, with the addresses of the source cluster. */
  private final ClusterMap map = new ClusterMap();

  private final List<Integer> ownLostNodeIds;
  private final Map<Integer, Report> reportsByNodeId = new TreeMap<>();

  /** The union over {@link #ownLostNodeIds} and the reports. */
  private final Set<Integer> lostNodeIds = new TreeSet<>();

  /** The id that this process proposes while it is the founder. */
  private final String proposedId;

  private final Set<Integer> mergedNodeIds = new HashSet<>();
  private final Set<Integer> enlistedNodeIds = new HashSet<>();
  private String lastResult = "";
  private int attemptCount;
  private boolean finished;

  /** The latest state of another node. {@code isEnlisted} if it has stored {@link #proposedId}. */
  private record Report(List<Integer> lostNodeIds, boolean isEnlisted, long receivedNanos) {}

  /**
   * One marked data directory.
   *
   * @param node has the address in the source cluster
   * @param records the directory's cluster map, which is empty if that file is damaged
   * @param lostNodeIds the members that have no data to restore. It suffices that one node has them
   */
  public record MarkedNode(
      RestorePlan plan, NodeInfo node, List<MetadataRecord> records, List<Integer> lostNodeIds) {}

  /**
   * Prepares a restore that passes {@link ControlMessage.Joined} or {@link ControlMessage.Refused}
   * to {@code callback}.
   */
  public RestoreFounder(
      EventLoop loop,
      Network network,
      MarkedNode markedNode,
      List<HostAndPort> seeds,
      Enlistment enlistment,
      Consumer<ControlMessage> callback) {
    this.loop = loop;
    this.network = network;
    this.seeds = seeds;
    this.enlistment = enlistment;
    this.callback = callback;
    plan = markedNode.plan();
    node = plan.relocateNode(markedNode.node());
    markedNode.records().forEach(map::mergeRecord);
    ownLostNodeIds = markedNode.lostNodeIds();
    lostNodeIds.addAll(ownLostNodeIds);
    proposedId = ClusterIds.createRestoredId(plan, map.getFeatureLevel().level(), loop.getRandom());
    mergedNodeIds.add(node.id());
    enlistedNodeIds.add(node.id());
  }

  public void start() {
    runAttempt(/* prefersFounder= */ true);
  }

  /** Returns what the restore is waiting for. */
  public String describeProgress() {
    if (lostNodeIds.contains(node.id())) {
      return "another node's --lost-nodes names node %d. To restore its data, repeat 'epochstream cluster restore' on that node with the right ids%s"
          .formatted(node.id(), describeLastResult());
    }
    List<NodeInfo> awaited =
        isFounder()
            ? listMembersWithout(isProposing() ? enlistedNodeIds : mergedNodeIds)
            : listMembers().stream().limit(1).toList();
    return "the restore is waiting for nodes %s. Start each on its marked directory. If one has none, repeat 'epochstream cluster restore' on another node with --lost-nodes%s"
        .formatted(
            awaited.stream()
                .limit(MAX_LISTED_NODES)
                .map(member -> member.id() + " at " + member.address())
                .toList(),
            describeLastResult());
  }

  private String describeLastResult() {
    return lastResult.isEmpty() ? "" : ". The last request: " + lastResult;
  }

  @Override
  public void handleRequest(ControlMessage request, Consumer<ControlMessage> replyCallback) {
    if (finished || !(request instanceof RestoreState state)) {
      replyCallback.accept(new ControlMessage.Unavailable("the cluster is being restored"));
    } else if (!state.plan().equals(plan)) {
      reportsByNodeId.remove(state.nodeId());
      combineReports();
      lastResult =
          "node %d restores %s, but node %d restores %s; repeat the command with equal options"
              .formatted(node.id(), plan, state.nodeId(), state.plan());
      replyCallback.accept(new ControlMessage.Unavailable(lastResult));
    } else {
      mergeState(state, state.clusterId().equals(proposedId));
      boolean isExcluded = lostNodeIds.contains(state.nodeId()) || isRemoved(state.nodeId());
      replyCallback.accept(
          createState(
              isProposing() && !isExcluded ? proposedId : "",
              /* includesMap= */ state.mapChecksum() != map.computeChecksum()));
      foundIfComplete();
    }
  }

  private void mergeState(RestoreState state, boolean isEnlisted) {
    state.records().forEach(map::mergeRecord);
    if (!state.records().isEmpty() || state.mapChecksum() == map.computeChecksum()) {
      mergedNodeIds.add(state.nodeId());
    }
    reportsByNodeId.put(
        state.nodeId(), new Report(state.lostNodeIds(), isEnlisted, loop.nanoTime()));
    combineReports();
  }

  /** Drops the expired reports, and derives the lost and the enlisted nodes from the others. */
  private void combineReports() {
    long nowNanos = loop.nanoTime();
    reportsByNodeId
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > REPORT_LIFETIME_NANOS);
    lostNodeIds.clear();
    lostNodeIds.addAll(ownLostNodeIds);
    enlistedNodeIds.retainAll(Set.of(node.id()));
    reportsByNodeId.forEach(
        (nodeId, report) -> {
          lostNodeIds.addAll(report.lostNodeIds());
          if (report.isEnlisted()) {
            enlistedNodeIds.add(nodeId);
          }
        });
  }

  private RestoreState createState(String clusterId, boolean includesMap) {
    return new RestoreState(
        plan,
        node.id(),
        clusterId,
        isFounder() ? List.copyOf(lostNodeIds) : ownLostNodeIds,
        map.computeChecksum(),
        includesMap ? map.listRecords() : List.of());
  }

  private void foundIfComplete() {
    if (!isProposing() || !listMembersWithout(enlistedNodeIds).isEmpty()) {
      return;
    }
    List<MetadataRecord> records;
    try {
      records = plan.relocateRecords(map);
    } catch (IllegalArgumentException e) {
      finish(new ControlMessage.Refused(String.valueOf(e.getMessage())));
      return;
    }
    enlistment.storeClusterId(proposedId);
    finish(new ControlMessage.Joined(proposedId, node, MetadataCodec.encodeRecords(records)));
  }

  private void runAttempt(boolean prefersFounder) {
    combineReports();
    if (isRemoved(node.id())) {
      finish(
          new ControlMessage.Refused(
              "node %d was removed, so its data is not part of the restore. Start it with an empty --data-dir and --join"
                  .formatted(node.id())));
    }
    foundIfComplete();
    if (finished) {
      return;
    }
    List<HostAndPort> addresses = listCandidateAddresses(prefersFounder);
    HostAndPort address = addresses.get(drawIndex(addresses.size()));
    sendRequest(
        "",
        address,
        new ControlMessage.Identify(),
        reply -> {
          if (!(reply instanceof ControlMessage.Identified identified)) {
            scheduleAttempt(address + " did not answer", !prefersFounder);
          } else if (identified.clusterId().isEmpty()) {
            exchangeStates(address, /* includesMap= */ false, prefersFounder);
          } else if (identified.clusterId().equals(enlistment.getClusterId())) {
            joinCluster(address);
          } else {
            scheduleAttempt(
                "%s belongs to cluster %s. If that is the restored cluster, it was founded without this directory, so start this node with an empty --data-dir and --join"
                    .formatted(address, identified.clusterId()),
                !prefersFounder);
          }
        });
  }

  /** Favors low indexes, because the founder is the lowest member that is not lost. */
  private int drawIndex(int size) {
    int boundBits = loop.getRandom().nextInt(IntMath.log2(size, RoundingMode.CEILING) + 1);
    return loop.getRandom().nextInt(Math.min(size, 2 << boundBits));
  }

  /** Any node may have a map that names another founder, so the founder asks other nodes too. */
  private List<HostAndPort> listCandidateAddresses(boolean prefersFounder) {
    List<NodeInfo> peers = listMembersWithout(isFounder() ? enlistedNodeIds : Set.of(node.id()));
    List<HostAndPort> addresses = new ArrayList<>();
    peers.forEach(peer -> addresses.add(peer.address()));
    if (addresses.isEmpty()) {
      return seeds;
    }
    return prefersFounder && !isFounder() ? addresses.subList(0, 1) : addresses;
  }

  private void exchangeStates(HostAndPort address, boolean includesMap, boolean prefersFounder) {
    sendRequest(
        "",
        address,
        createState(enlistment.getClusterId(), includesMap),
        reply -> {
          if (!(reply instanceof RestoreState state)) {
            scheduleAttempt(describeFailure(reply), !prefersFounder);
            return;
          }
          // Only a request states its sender's enlistment.
          mergeState(state, enlistedNodeIds.contains(state.nodeId()));
          boolean acceptsProposal =
              !state.clusterId().isEmpty()
                  && !state.clusterId().equals(enlistment.getClusterId())
                  && isFounder(state.nodeId());
          if (acceptsProposal) {
            enlistment.storeClusterId(state.clusterId());
          }
          boolean peerLacksRecords = state.mapChecksum() != map.computeChecksum();
          if (acceptsProposal || (peerLacksRecords && !includesMap)) {
            exchangeStates(address, peerLacksRecords, prefersFounder);
          } else {
            scheduleAttempt("", /* prefersFounder= */ true);
          }
        });
  }

  private void joinCluster(HostAndPort address) {
    sendRequest(
        enlistment.getClusterId(),
        address,
        new ControlMessage.Join(node),
        reply -> {
          if (reply instanceof ControlMessage.Unavailable) {
            scheduleAttempt(describeFailure(reply), /* prefersFounder= */ false);
          } else {
            finish(reply);
          }
        });
  }

  private void sendRequest(
      String clusterId,
      HostAndPort address,
      ControlMessage request,
      Consumer<ControlMessage> replyCallback) {
    new ControlClient(loop, network, clusterId)
        .sendRequest(
            address,
            request,
            reply -> {
              if (!finished) {
                replyCallback.accept(reply);
              }
            });
  }

  private static String describeFailure(ControlMessage reply) {
    return reply instanceof ControlMessage.Unavailable unavailable
        ? unavailable.reason()
        : reply.toString();
  }

  private void scheduleAttempt(String result, boolean prefersFounder) {
    lastResult = result;
    if (++attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
      LOG.info("Not started: {}", describeProgress());
    }
    long delayNanos = Math.min(MAX_RETRY_NANOS, MIN_RETRY_NANOS * attemptCount);
    loop.schedule(
        loop.getRandom().nextLong(delayNanos / 2, delayNanos), () -> runAttempt(prefersFounder));
  }

  private void finish(ControlMessage result) {
    if (!finished) {
      finished = true;
      callback.accept(result);
    }
  }

  private boolean isProposing() {
    return !finished && isFounder() && listMembersWithout(mergedNodeIds).isEmpty();
  }

  private boolean isFounder() {
    return isFounder(node.id());
  }

  private boolean isFounder(int nodeId) {
    return map.streamMembers()
        .filter(member -> !lostNodeIds.contains(member.id()))
        .limit(1)
        .anyMatch(member -> member.id() == nodeId);
  }

  private boolean isRemoved(int nodeId) {
    NodeRecord record = map.findNode(nodeId);
    return record != null && record.state() == NodeRecord.State.REMOVED;
  }

  /** Returns the members that are not lost, by ascending id, with their new addresses. */
  private List<NodeInfo> listMembers() {
    return listMembersWithout(Set.of());
  }

  private List<NodeInfo> listMembersWithout(Set<Integer> nodeIds) {
    return map.streamMembers()
        .filter(member -> !lostNodeIds.contains(member.id()) && !nodeIds.contains(member.id()))
        .map(member -> plan.relocateNode(member.info()))
        .toList();
  }
}
