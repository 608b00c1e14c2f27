package io.epochstream.server.node;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlMessage.ReaderLoad;
import io.epochstream.gateway.http.sse.MovePlan;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.netty.SocketLimit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Compares this node's readers with those of a few others, and gives the I/O loops a {@link
 * ReaderMovePlan}, or a {@link ReaderEvacuationPlan} while the node is slow. Owned by the shard
 * loop.
 */
final class ReaderBalancer {
  /** Fewer readers cost too little to be worth the polls. */
  private static final int MIN_READER_COUNT = 500;

  private static final int MAX_POLLED_NODE_COUNT = 8;

  /** Lets the first handover of a shard take effect, which may end the slowness. */
  private static final long EVACUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** Above this share of its sockets, a node cannot take its part of a failed machine's readers. */
  private static final double RENEWAL_SOCKET_SHARE = 0.75;

  private static final double MAX_TARGET_SOCKET_SHARE = 0.9;

  private final ControlContext context;
  private final List<IoWorker> workers;
  private final BooleanSupplier hasSpareCpu;
  private final String urlPrefix;
  private final Random random;
  private Cancellable timer = () -> {};

  ReaderBalancer(
      ControlContext context, List<IoWorker> workers, BooleanSupplier hasSpareCpu, boolean hasTls) {
    this.context = context;
    this.workers = workers;
    this.hasSpareCpu = hasSpareCpu;
    urlPrefix = hasTls ? "https://" : "http://";
    random = new Random(context.loop().getRandom().nextLong());
    context.replication().setSlowdownListener(() -> schedulePoll(EVACUATION_INTERVAL_NANOS));
    pollNodes();
  }

  void close() {
    context.replication().setSlowdownListener(() -> {});
    timer.cancel();
  }

  /** Answers {@link ControlMessage.GetReaderLoad} on a node that is ready. */
  ControlMessage describeLoad() {
    return hasSpareCpu.getAsBoolean()
            && !context.replication().isAvoidingLoad()
            && SocketLimit.PROCESS.getUsedShare() < MAX_TARGET_SOCKET_SHARE
            && workers.stream().allMatch(IoWorker::acceptsTails)
        ? getLocalLoad()
        : new ControlMessage.Unavailable("node " + context.nodeId() + " takes no more readers");
  }

  private ReaderLoad getLocalLoad() {
    return new ReaderLoad(workers.stream().mapToInt(IoWorker::getTailCount).sum(), workers.size());
  }

  private void schedulePoll(long delayNanos) {
    timer.cancel();
    timer = context.loop().schedule(delayNanos, this::pollNodes);
  }

  private void pollNodes() {
    boolean isSlow = context.replication().isSlow();
    schedulePoll(isSlow ? EVACUATION_INTERVAL_NANOS : MovePlan.DURATION.toNanos());
    if (getLocalLoad().readerCount() < (isSlow ? 1 : MIN_READER_COUNT)
        || !Feature.READER_BALANCING.isEnabledAt(context.map().getFeatureLevel().level())) {
      return;
    }
    List<NodeInfo> nodes =
        new ArrayList<>(
            context.map().streamMembers().filter(this::isCandidate).map(NodeRecord::info).toList());
    Collections.shuffle(nodes, random);
    if (isSlow) {
      Set<Integer> peerIds = listReplicaPeerIds();
      nodes.sort(Comparator.comparing(node -> !peerIds.contains(node.id())));
    }
    List<NodeInfo> polledNodes = nodes.subList(0, Math.min(MAX_POLLED_NODE_COUNT, nodes.size()));
    context
        .client()
        .sendToAll(
            polledNodes,
            node -> new ControlMessage.GetReaderLoad(node.id()),
            replies -> applyPlan(polledNodes, replies));
  }

  private Set<Integer> listReplicaPeerIds() {
    return context.map().getShards().stream()
        .map(shard -> shard.membership().voters())
        .filter(voterIds -> voterIds.contains(context.nodeId()))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private boolean isCandidate(NodeRecord node) {
    return node.id() != context.nodeId()
        && !node.down()
        && node.state() != NodeRecord.State.REMOVING
        && !context.replication().getPeers().isPeerUnreachable(node.id());
  }

  private void applyPlan(List<NodeInfo> nodes, Map<Integer, ControlMessage> replies) {
    List<ReaderMovePlan.Target> targets = new ArrayList<>();
    for (NodeInfo node : nodes) {
      if (replies.get(node.id()) instanceof ReaderLoad load) {
        targets.add(
            new ReaderMovePlan.Target(
                urlPrefix + node.address(), load, listStoredHashes(node.id())));
      }
    }
    MovePlan plan =
        context.replication().isSlow()
            ? new ReaderEvacuationPlan(targets)
            : new ReaderMovePlan(
                getLocalLoad(),
                listStoredHashes(context.nodeId()),
                targets,
                SocketLimit.PROCESS.getUsedShare() > RENEWAL_SOCKET_SHARE
                    && hasSpareCpu.getAsBoolean());
    workers.forEach(worker -> worker.moveReaders(plan));
  }

  private RangeSet<Long> listStoredHashes(int nodeId) {
    RangeSet<Long> hashes = TreeRangeSet.create();
    context.map().getShards().stream()
        .filter(shard -> !context.map().isControllerId(shard.id()))
        .filter(shard -> shard.membership().voters().contains(nodeId))
        .forEach(shard -> hashes.add(Range.closedOpen(shard.startHash(), shard.endHash())));
    return hashes;
  }
}
