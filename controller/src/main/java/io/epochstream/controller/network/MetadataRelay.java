package io.epochstream.controller.network;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads each change of the {@link ClusterMap} to all nodes, from whichever node made it.
 *
 * <p>The nodes form a tree by id. Each keeps one link to an upstream node, and forwards new records
 * to its other links, so a record crosses each edge once. A node whose parent is unreachable
 * attaches to an ancestor or another node, and returns later. The controller has no special role in
 * the tree. Owned by the shard loop.
 */
public final class MetadataRelay {

  private static final int FAN_OUT = 8;
  private static final int RANDOM_CANDIDATE_COUNT = 3;

  private static final long TICK_NANOS = 1_000_000_000;
  private static final long FLUSH_INTERVAL_NANOS = 20_000_000;
  private static final int TICKS_PER_UPSTREAM_SEARCH = 5;

  final ClusterMap map;
  final String clusterId;
  private final EventLoop loop;
  private final Network network;

  private final NodeInfo localNode;

  private final List<HostAndPort> seeds;
  private final Set<RelayLink> links = new LinkedHashSet<>();

  /** The addresses that the current search has yet to try, best first. */
  private final ArrayDeque<HostAndPort> candidates = new ArrayDeque<>();

  private @Nullable Upstream upstream;
  private @Nullable Upstream attempt;
  private @Nullable RelayLink mergingLink;

  /** The links outside the tree, which last until the next upstream search. */
  private final List<RelayLink> temporaryLinks = new ArrayList<>();

  private Supplier<Stream<Integer>> absentVoterSource = Stream::empty;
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
      String clusterId,
      NodeInfo localNode,
      List<HostAndPort> seeds) {
    this.loop = loop;
    this.network = network;
    this.map = map;

    this.clusterId = clusterId;
    this.localNode = localNode;

    this.seeds = seeds;
    nextFlushNanos = loop.nanoTime();
    map.addListener(this::forwardRecord);
    loop.execute(this::runTick);
  }

  /**
   * Sets the source of the nodes that take no part in a local group of which they are voters. If
   * only the root cannot reach them, they form a second tree, whose map may replace that group.
   */
  public void setAbsentVoterSource(Supplier<Stream<Integer>> source) {
    absentVoterSource = source;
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

  void mergeDelta(RelayLink source, List<MetadataRecord> records) {
    mergingLink = source;
    records.forEach(map::mergeRecord);
    mergingLink = null;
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
      replaceTemporaryLinks();
    }

    if (tickCount++ % TICKS_PER_UPSTREAM_SEARCH == 0 || upstream == null) {
      searchUpstream();
    }
  }

  private void replaceTemporaryLinks() {
    temporaryLinks.forEach(RelayLink::onClose);
    temporaryLinks.clear();
    if (tickCount > 0) {
      connectInTurn(absentVoterSource.get().map(map::findNode).filter(Objects::nonNull).toList());
    }
    // Removed nodes that run on old disks know no current member, and would keep serving. The root
    // contacts them, and so do the next members in case it is cut off.
    if (findLiveAddress(localNode.id()) != null && (isRoot() || isAmongFirstMembers())) {
      connectInTurn(
          map.getNodes().stream()
              .filter(node -> node.state() == NodeRecord.State.REMOVED)
              .toList());
    }
  }

  private void connectInTurn(List<NodeRecord> nodes) {
    if (!nodes.isEmpty()) {
      NodeRecord node = nodes.get(tickCount / TICKS_PER_UPSTREAM_SEARCH % nodes.size());
      RelayLink link = new RelayLink(this);
      temporaryLinks.add(link);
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
    return tickCount > 0 && (parent == null || parent.id() > localNode.id());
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
