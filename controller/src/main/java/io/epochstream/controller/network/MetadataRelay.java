package io.epochstream.controller.network;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.ForcedRecovery;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.ReplicationService;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads each change of the {@link ClusterMap} to all nodes, from whichever node made it.
 *
 * <p>The nodes form a tree by id. Each keeps one link to an upstream node, and forwards new records
 * to its other links, so a record crosses each edge once. A node whose parent is unreachable
 * attaches to an ancestor or another node, and returns later. The controller has no special role in
 * the tree. Owned by the shard loop.
 */
public final class MetadataRelay {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataRelay.class);
  private static final int FAN_OUT = 8;
  private static final int RANDOM_CANDIDATE_COUNT = 3;
  private static final int MAX_COMPARISON_LINKS = 8;
  private static final long TICK_NANOS = 1_000_000_000;
  private static final long FLUSH_INTERVAL_NANOS = 20_000_000;
  private static final int TICKS_PER_UPSTREAM_SEARCH = 5;
  private static final int TICKS_PER_CONFLICT_LOG = 60;

  /** Lets the records of one forced recovery reach all peers, so that they reconnect at once. */
  private static final int SESSION_RESTART_DELAY_TICKS = 3;

  final ClusterMap map;
  final String clusterId;
  private final EventLoop loop;
  private final Network network;
  private final ReplicationService replication;
  private final NodeInfo localNode;
  private final Version removalVersion;
  private final List<HostAndPort> seeds;
  private final Set<RelayLink> links = new LinkedHashSet<>();

  /** The addresses that the current search has yet to try, best first. */
  private final ArrayDeque<HostAndPort> candidates = new ArrayDeque<>();

  /** Temporary links outside the tree, by node id. */
  private final Map<Integer, RelayLink> comparisonLinks = new LinkedHashMap<>();

  private @Nullable Upstream upstream;
  private @Nullable Upstream attempt;
  private @Nullable RelayLink mergingLink;
  private @Nullable RelayLink removedNodeLink;

  /** The cause of this node's latest stop. It outlasts the stop, so that no peer repeats it. */
  private ControlMessage.@Nullable HistoryStopped latestStop;

  /** The members of local groups with which this node had no peer session in the previous tick. */
  private Set<Integer> disconnectedPeerIds = Set.of();

  private long previousHistoryChecksum;
  private int sessionRestartTick = -1;
  private int nextConflictLogTick;
  private long nextFlushNanos;
  private int tickCount;
  private boolean flushScheduled;
  private boolean closed;

  private record Upstream(HostAndPort address, RelayLink link) {}

  /** Starts the relay. {@code seeds} are tried last, in case every node in an old map is gone. */
  public MetadataRelay(
      EventLoop loop,
      Network network,
      ClusterMap map,
      ReplicationService replication,
      String clusterId,
      NodeInfo localNode,
      Version removalVersion,
      List<HostAndPort> seeds) {
    this.loop = loop;
    this.network = network;
    this.map = map;
    this.replication = replication;
    this.clusterId = clusterId;
    this.localNode = localNode;
    this.removalVersion = removalVersion;
    this.seeds = seeds;
    nextFlushNanos = loop.nanoTime();
    previousHistoryChecksum = map.getHistoryChecksum();
    // A running node with the same checksum may have a backup from before both histories, and must
    // not copy a stopped node's logs. A resumed node keeps its sessions with the stopped ones.
    replication.setHistoryChecksumSource(
        () ->
            replication.isHistoryStopped() ? ~map.getHistoryChecksum() : map.getHistoryChecksum());
    map.addListener(this::forwardRecord);
    loop.execute(this::runTick);
  }

  public void close() {
    closed = true;
    candidates.clear();
    List.copyOf(links).forEach(RelayLink::onClose);
  }

  RelayLink acceptLink(Connection connection) {
    RelayLink link = new RelayLink(this);
    links.add(link);
    link.start(connection);
    return link;
  }

  ControlMessage.Synchronize createSynchronize() {
    return new ControlMessage.Synchronize(
        map.computeChecksum(),
        localNode.id(),
        removalVersion,
        map.getHistoryChecksum(),
        findForwardedStop());
  }

  /**
   * Returns whether the sender of {@code peer} was removed, and has not rejoined since. Such nodes
   * may have been restored from a backup, and have elected a controller of their own.
   */
  boolean isRemoved(ControlMessage.Synchronize peer) {
    NodeRecord node = map.findNode(peer.nodeId());
    return node != null
        && node.state() == NodeRecord.State.REMOVED
        && node.version().isAfter(peer.removalVersion());
  }

  /** Returns whether a forced recovery has returned {@code group} to the voter {@code peerId}. */
  boolean isForcedToVoter(int peerId, ShardDescriptor group) {
    ShardDescriptor known = map.findShard(group.id());
    return known != null
        && group.isAfter(known)
        && ReplicationService.isForcedSince(known.version().term(), group.version().term())
        && group.membership().voters().contains(peerId);
  }

  /** Returns whether this node or a member in its map, running or not, votes in {@code group}. */
  boolean hasCommonVoter(ShardDescriptor group) {
    List<Integer> voterIds = group.membership().voters();
    return voterIds.contains(localNode.id())
        || map.streamMembers().anyMatch(member -> voterIds.contains(member.id()));
  }

  /** Returns whether {@code record} removes this node, which is a member in its own map. */
  boolean isUnknownLocalRemoval(MetadataRecord record) {
    return record instanceof NodeRecord node
        && node.id() == localNode.id()
        && node.state() == NodeRecord.State.REMOVED
        && node.version().isAfter(removalVersion)
        && map.streamMembers().anyMatch(member -> member.id() == localNode.id());
  }

  /** Opens a link that merges the map of node {@code nodeId}, or stops one of the histories. */
  private void compareMaps(int nodeId) {
    HostAndPort address = map.findAddress(nodeId);
    if (!closed
        && address != null
        && nodeId != localNode.id()
        && !replication.isHistoryStopped()
        && comparisonLinks.size() < MAX_COMPARISON_LINKS
        && !comparisonLinks.containsKey(nodeId)) {
      RelayLink link = new RelayLink(this);
      comparisonLinks.put(nodeId, link);
      links.add(link);
      link.start(network.connect(address, Service.CONTROL, link));
    }
  }

  HistorySummary summarizeHistory() {
    List<GroupStatus> statuses = replication.getGroupStatuses();
    // A drained root has no replica, but is the only node that contacts the removed ones.
    boolean hasLeader =
        statuses.isEmpty()
            ? links.stream().anyMatch(RelayLink::isPeerAccepted)
            : statuses.stream().anyMatch(status -> status.leaderId() != 0);
    return HistorySummary.fromMap(map, localNode, hasLeader && !replication.isHistoryStopped());
  }

  /** Stops this node if the history {@code peer} overrides {@code local}. */
  void resolveConflict(HistorySummary local, HistorySummary peer) {
    if (peer.overrides(local)) {
      stopHistory(
          new ControlMessage.HistoryStopped(
              local.checksum(), peer.checksum(), peer.sender(), peer.forcedGroups()));
    } else if (tickCount >= nextConflictLogTick && !replication.isHistoryStopped()) {
      nextConflictLogTick = tickCount + TICKS_PER_CONFLICT_LOG;
      LOG.warn(
          "Node {} has another history of this cluster, after a restore or a forced recovery, so this node exchanges no data with it. Stop the nodes of the unwanted history, and start them with empty data directories",
          peer.sender().id());
    }
  }

  /** Returns whether the local map precedes the forced history that caused {@code stop}. */
  boolean canJoinContinuedHistory(ControlMessage.HistoryStopped stop) {
    Set<ForcedRecovery> local = HistorySummary.collectRecoveries(map.getShards());
    Set<ForcedRecovery> continued = HistorySummary.collectRecoveries(stop.forcedGroups());
    NodeRecord continuingNode = map.findNode(stop.node().id());
    return !replication.isHistoryStopped()
        && continued.size() > local.size()
        && continued.containsAll(local)
        && stop.forcedGroups().stream().noneMatch(map::hasDivergedFrom)
        && (continuingNode == null || continuingNode.state() != NodeRecord.State.REMOVED);
  }

  /** Returns the request that the node of {@code stop} accepts while it has the other history. */
  public ControlMessage.ConfirmHistory createHistoryRequest(ControlMessage.HistoryStopped stop) {
    Set<ForcedRecovery> missing =
        Sets.difference(
            HistorySummary.collectRecoveries(stop.forcedGroups()),
            HistorySummary.collectRecoveries(map.getShards()));
    return new ControlMessage.ConfirmHistory(
        stop.node().id(), missing.stream().map(ForcedRecovery::id).toList(), summarizeHistory());
  }

  /** Returns whether this node accepts {@code request}. */
  public boolean hasHistory(ControlMessage.ConfirmHistory request) {
    Set<Long> recoveryIds = Set.copyOf(request.recoveryIds());
    return request.nodeId() == localNode.id()
        && (recoveryIds.isEmpty()
            ? !summarizeHistory().continuesHistory(request.stoppedHistory())
            : HistorySummary.collectRecoveries(map.getShards()).stream()
                .anyMatch(recovery -> recoveryIds.contains(recovery.id())));
  }

  /**
   * Returns the stop that an operator has ended on this node, while the map has no forced recovery
   * that shows it, and otherwise null.
   */
  public ControlMessage.@Nullable HistoryStopped findEndedStop() {
    return latestStop != null
            && !replication.isHistoryStopped()
            && latestStop.stoppedChecksum() == map.getHistoryChecksum()
        ? latestStop
        : null;
  }

  /** Adopts the {@link #findEndedStop} of the node through which this one has joined. */
  public void adoptEndedStop(ControlMessage.HistoryStopped stop) {
    latestStop = stop;
  }

  /** Ignores a stop that this node caused, because an operator has since replaced its data. */
  void handleStop(ControlMessage.HistoryStopped stop) {
    if (stop.stoppedChecksum() == map.getHistoryChecksum()
        && !stop.node().equals(localNode)
        && (latestStop == null || latestStop.stoppedChecksum() != stop.stoppedChecksum())) {
      stopHistory(stop);
    }
  }

  /**
   * Returns the stop that the relay peers must follow, or null. Histories with equal checksums
   * differ only in removals, so a peer could not tell to which one it belongs.
   */
  ControlMessage.@Nullable HistoryStopped findForwardedStop() {
    ControlMessage.HistoryStopped stop = findStop();
    return stop != null && stop.stoppedChecksum() != stop.continuedChecksum() ? stop : null;
  }

  /** Returns why this node is stopped, or null if it is not. */
  public ControlMessage.@Nullable HistoryStopped findStop() {
    return replication.isHistoryStopped() ? latestStop : null;
  }

  /** Stops this node and the relay peers of its history. */
  public void stopHistory(ControlMessage.HistoryStopped stop) {
    if (!replication.isHistoryStopped()) {
      latestStop = stop;
      replication.stopHistory(stop.node().id());
      List.copyOf(links).forEach(RelayLink::forwardStop);
    }
  }

  void mergeDelta(RelayLink source, List<MetadataRecord> records, boolean isFirstContact) {
    mergingLink = source;
    long historyChecksum = map.getHistoryChecksum();
    records.forEach(map::mergeRecord);
    mergingLink = null;
    if (isFirstContact && historyChecksum != map.getHistoryChecksum()) {
      // This node has missed a forced recovery, so its peers may be of the lost history.
      restartSessions();
    }
  }

  /** Only the handshake compares the histories of two peers. */
  private void restartSessions() {
    sessionRestartTick = -1;
    if (!replication.isHistoryStopped()) {
      replication.closeSessions();
    }
  }

  void onEstablished(RelayLink link) {
    if (attempt != null && attempt.link().equals(link)) {
      Upstream previous = upstream;
      upstream = attempt;
      attempt = null;
      candidates.clear();
      if (previous != null) {
        previous.link().onClose();
      }
    }
  }

  /** Rejects {@code link} to the stopped node {@code peerId} as the upstream. */
  void avoidStoppedHistory(RelayLink link, int peerId) {
    if (tickCount >= nextConflictLogTick) {
      nextConflictLogTick = tickCount + TICKS_PER_CONFLICT_LOG;
      LOG.warn(
          "Node {} has a stopped history of this cluster, so this node exchanges no data with it. Start it with an empty data directory",
          peerId);
    }
    if (attempt != null && attempt.link().equals(link)) {
      link.onClose();
    }
  }

  void onClosed(RelayLink link) {
    links.remove(link);
    if (attempt != null && attempt.link().equals(link)) {
      attempt = null;
      connectNextCandidate();
    } else if (upstream != null && upstream.link().equals(link)) {
      upstream = null;
      loop.schedule(FLUSH_INTERVAL_NANOS, this::searchUpstream);
    }
  }

  private void forwardRecord(MetadataRecord record) {
    if (previousHistoryChecksum != map.getHistoryChecksum()) {
      previousHistoryChecksum = map.getHistoryChecksum();
      sessionRestartTick = tickCount + SESSION_RESTART_DELAY_TICKS;
    }
    for (RelayLink link : links) {
      if (!link.equals(mergingLink)) {
        link.enqueueRecord(record);
      }
    }
    if (!flushScheduled) {
      flushScheduled = true;
      loop.schedule(
          Math.max(0, nextFlushNanos - loop.nanoTime()),
          () -> {
            flushScheduled = false;
            nextFlushNanos = loop.nanoTime() + FLUSH_INTERVAL_NANOS;
            List.copyOf(links).forEach(RelayLink::flushRecords);
          });
    }
  }

  private void runTick() {
    if (closed) {
      return;
    }
    loop.schedule(TICK_NANOS, this::runTick);
    List.copyOf(links).forEach(RelayLink::runTick);
    if (tickCount % TICKS_PER_UPSTREAM_SEARCH == 0) {
      connectToRemovedNode();
      restartComparisons();
    }
    compareWithDisconnectedPeers();
    if (tickCount == sessionRestartTick) {
      restartSessions();
    }
    if (tickCount++ % TICKS_PER_UPSTREAM_SEARCH == 0
        || upstream == null
        || upstream.link().hasIgnoredRecords()) {
      searchUpstream();
    }
  }

  /** A stopped root stops no other history, so its running children search for one in its place. */
  private void restartComparisons() {
    comparisonLinks.values().forEach(RelayLink::onClose);
    comparisonLinks.clear();
    if (hasStoppedUpstream()) {
      List<NodeRecord> members = map.streamMembers().toList();
      for (int i = 0; i < RANDOM_CANDIDATE_COUNT; i++) {
        compareMaps(members.get(loop.getRandom().nextInt(members.size())).id());
      }
    }
  }

  /** A peer without a session is either unreachable, or refuses the history of this node. */
  private void compareWithDisconnectedPeers() {
    Set<Integer> peerIds = new TreeSet<>();
    for (GroupStatus status : replication.getGroupStatuses()) {
      peerIds.addAll(status.membership().voters());
      peerIds.addAll(status.awaitedNodeIds());
    }
    peerIds.removeIf(peerId -> peerId == localNode.id() || replication.isPeerAlive(peerId));
    List<Integer> candidateIds = new ArrayList<>(Sets.intersection(peerIds, disconnectedPeerIds));
    disconnectedPeerIds = peerIds;
    while (!candidateIds.isEmpty()) {
      // The order varies, so that dead peers cannot take all MAX_COMPARISON_LINKS each time.
      compareMaps(candidateIds.remove(tickCount / TICKS_PER_UPSTREAM_SEARCH % candidateIds.size()));
    }
  }

  private boolean hasStoppedUpstream() {
    return upstream != null && upstream.link().isPeerStopped() && !replication.isHistoryStopped();
  }

  /**
   * Lets the root, and the next members in case it is cut off, send the map to one removed node
   * after another. If they were restored from a backup, they know no current member, and would
   * otherwise keep serving their old replicas.
   */
  private void connectToRemovedNode() {
    if (removedNodeLink != null) {
      removedNodeLink.onClose();
      removedNodeLink = null;
    }
    if (findLiveAddress(localNode.id()) == null || !(isRoot() || isAmongFirstMembers())) {
      return;
    }
    List<NodeRecord> removedNodes =
        map.getNodes().stream().filter(node -> node.state() == NodeRecord.State.REMOVED).toList();
    if (!removedNodes.isEmpty()) {
      NodeRecord node =
          removedNodes.get(tickCount / TICKS_PER_UPSTREAM_SEARCH % removedNodes.size());
      RelayLink link = new RelayLink(this);
      removedNodeLink = link;
      links.add(link);
      link.start(network.connect(node.info().address(), Service.CONTROL, link));
    }
  }

  private boolean isAmongFirstMembers() {
    return map.streamMembers()
        .filter(node -> !node.down())
        .limit(FAN_OUT)
        .anyMatch(node -> node.id() == localNode.id());
  }

  /** Without a controller, the map can show a dead member with a lower id as up. */
  private boolean isRoot() {
    NodeRecord parent = upstream == null ? null : map.findNodeAt(upstream.address());
    return (tickCount > 0 && (parent == null || parent.id() > localNode.id()))
        || hasStoppedUpstream();
  }

  /** Tries the candidates that are better than the current upstream, which stays open meanwhile. */
  private void searchUpstream() {
    HostAndPort current = upstream == null ? null : upstream.address();
    if (!closed
        && attempt == null
        && (current == null || !current.equals(findLiveAddress(getParentId(localNode.id()))))) {
      listCandidates().stream()
          .takeWhile(address -> !address.equals(current))
          .forEach(candidates::add);
      connectNextCandidate();
    }
  }

  private void connectNextCandidate() {
    HostAndPort address = candidates.poll();
    if (address != null) {
      RelayLink link = new RelayLink(this);
      attempt = new Upstream(address, link);
      links.add(link);
      link.start(network.connect(address, Service.CONTROL, link));
    }
  }

  /**
   * Lower ids come first, so that all paths lead to one root. A node that reaches none of them
   * attaches anywhere: the resulting cycle is harmless, because only new records are forwarded.
   */
  private Set<HostAndPort> listCandidates() {
    Set<HostAndPort> addresses = new LinkedHashSet<>();
    for (int nodeId = getParentId(localNode.id()); nodeId > 0; nodeId = getParentId(nodeId)) {
      Optional.ofNullable(findLiveAddress(nodeId)).ifPresent(addresses::add);
    }
    List<HostAndPort> lower =
        map.streamMembers()
            .filter(node -> node.id() < localNode.id() && !node.down())
            .map(node -> node.info().address())
            .toList();
    if (!lower.isEmpty()) {
      addresses.add(lower.get((lower.size() - 1) / FAN_OUT));
    }
    lower.stream().limit(FAN_OUT).forEach(addresses::add);
    // A root keeps moving, which merges trees whose maps disagree about which nodes are down.
    if (!lower.isEmpty() && upstream != null && map.findNodeAt(upstream.address()) != null) {
      addresses.add(upstream.address());
    }
    List<NodeRecord> members = map.streamMembers().toList();
    for (int i = 0; i < RANDOM_CANDIDATE_COUNT; i++) {
      addresses.add(members.get(loop.getRandom().nextInt(members.size())).info().address());
    }
    addresses.addAll(seeds);
    addresses.remove(localNode.address());
    return addresses;
  }

  /**
   * A removed node may still run, but new nodes avoid it, so staying on it would divide the tree.
   */
  private @Nullable HostAndPort findLiveAddress(int nodeId) {
    NodeRecord node = map.findNode(nodeId);
    return node == null || node.down() || node.state() == NodeRecord.State.REMOVED
        ? null
        : node.info().address();
  }

  /** Returns 0 for node 1. */
  private static int getParentId(int nodeId) {
    return (nodeId + FAN_OUT - 2) / FAN_OUT;
  }
}
