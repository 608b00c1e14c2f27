package io.epochstream.controller;

import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.runtime.Cancellable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tells the controller about nodes whose health differs from their record. A healthy cluster sends
 * it nothing.
 *
 * <p>The evidence is the heartbeats that Raft peers exchange anyway. Each node also pings its
 * successor by id occasionally, which covers nodes that have no live peer. Owned by the shard loop.
 *
 * <p>Only the leaders of a suspect's groups report it promptly. Other and repeated reports wait
 * longer in a larger cluster, which bounds the controller's request rate during a cold start or a
 * mass outage.
 */
public final class FailureReporter {
  private static final int TICKS_PER_PING = 10;
  private static final int TICKS_PER_REPEATED_REPORT = 5;
  private static final int NODES_PER_EXTRA_TICK = 100;

  private final ControlContext context;

  /** The tick of the next report, by the id of each suspect. */
  private final Map<Integer, Integer> reportTicks = new TreeMap<>();

  private final BitSet contactedNodeIds = new BitSet();
  private Cancellable timer;
  private int tickCount;

  /** The successor that did not answer the latest ping, or 0. */
  private int unreachableSuccessorId;

  public FailureReporter(ControlContext context) {
    this.context = context;
    timer = context.loop().schedule(context.settings().reportInterval().toNanos(), this::runTick);
  }

  public void close() {
    timer.cancel();
  }

  /** Returns the nodes whose health, as this node last observed it, differs from their record. */
  public Set<Integer> listMisrecordedNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>(reportTicks.keySet());
    NodeRecord successor = context.map().findLiveSuccessor(context.nodeId());
    if (successor != null && successor.id() == unreachableSuccessorId && !isAlive(successor.id())) {
      nodeIds.add(successor.id());
    }
    return nodeIds;
  }

  private void runTick() {
    timer = context.loop().schedule(context.settings().reportInterval().toNanos(), this::runTick);
    tickCount++;
    // An idle log would hide a stalled disk, while every request waits for a read of the store.
    if (!context.replication().isDiskStalled()) {
      context.replication().probeDisk(() -> {});
    }
    int extraTickCount = context.map().getNodes().size() / NODES_PER_EXTRA_TICK;
    Set<Integer> suspectIds = listSuspects();
    boolean starting = tickCount <= 2 * extraTickCount;
    if (starting) {
      // A peer that has never answered may be starting too.
      suspectIds.removeIf(nodeId -> !contactedNodeIds.get(nodeId));
    } else if (isRecoveryMisrecorded()) {
      suspectIds.add(context.nodeId());
    }
    reportTicks.keySet().retainAll(suspectIds);
    for (int nodeId : suspectIds) {
      if (!reportTicks.containsKey(nodeId)) {
        reportTicks.put(
            nodeId,
            tickCount
                + 1
                + (reportsPromptly(nodeId)
                    ? 0
                    : context.loop().getRandom().nextInt(extraTickCount + 1)));
      } else if (reportTicks.replace(
          nodeId, tickCount, tickCount + TICKS_PER_REPEATED_REPORT + extraTickCount)) {
        reportNode(nodeId);
      }
    }
    if (!starting && tickCount % TICKS_PER_PING == 0) {
      pingSuccessor();
    }
  }

  private boolean isRecoveryMisrecorded() {
    NodeRecord own = context.map().findNode(context.nodeId());
    return own != null
        && own.state() != NodeRecord.State.REMOVED
        && own.recovering() != context.hasRecoveringVoter();
  }

  private boolean reportsPromptly(int nodeId) {
    return nodeId == context.nodeId()
        || context.replication().getGroupStatuses().stream()
            .anyMatch(
                status ->
                    status.leaderId() == context.nodeId() && status.membership().contains(nodeId));
  }

  private void pingSuccessor() {
    NodeRecord successor = context.map().findLiveSuccessor(context.nodeId());
    if (successor != null && !context.replication().getPeers().isPeerAlive(successor.id())) {
      context
          .client()
          .sendRequest(
              successor.info().address(),
              new ControlMessage.Ping(successor.id()),
              reply -> {
                if (reply instanceof ControlMessage.Pong) {
                  unreachableSuccessorId = 0;
                } else {
                  unreachableSuccessorId = successor.id();
                  reportNode(successor.id());
                }
              });
    }
  }

  /**
   * Returns the unreachable peers that are recorded as up, and this node if it is recorded as down.
   */
  private Set<Integer> listSuspects() {
    Set<Integer> nodeIds = new TreeSet<>(List.of(context.nodeId()));
    context
        .replication()
        .getGroupStatuses()
        .forEach(status -> nodeIds.addAll(status.membership().getMembers()));
    nodeIds.stream().filter(this::isAlive).forEach(contactedNodeIds::set);
    nodeIds.removeIf(
        nodeId -> {
          NodeRecord node = context.map().findNode(nodeId);
          return node == null
              || node.state() == NodeRecord.State.REMOVED
              || node.down() != isAlive(nodeId);
        });
    return nodeIds;
  }

  private boolean isAlive(int nodeId) {
    return nodeId == context.nodeId()
        ? !context.replication().isDiskStalled()
        : context.replication().getPeers().isPeerAlive(nodeId);
  }

  private void reportNode(int nodeId) {
    context.sendToController(new ControlMessage.CheckNode(nodeId), reply -> {});
  }
}
