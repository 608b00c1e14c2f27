package io.epochstream.controller;

import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.runtime.Cancellable;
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
 */
public final class FailureReporter {
  private static final int TICKS_PER_PING = 10;
  private static final int TICKS_PER_REPEATED_REPORT = 5;

  private final ControlContext context;
  private Map<Integer, Integer> suspectTickCounts = new TreeMap<>();
  private Cancellable timer;
  private int tickCount;

  public FailureReporter(ControlContext context) {
    this.context = context;
    timer = context.loop().schedule(context.settings().reportInterval().toNanos(), this::runTick);
  }

  public void close() {
    timer.cancel();
  }

  private void runTick() {
    timer = context.loop().schedule(context.settings().reportInterval().toNanos(), this::runTick);
    Map<Integer, Integer> previousCounts = suspectTickCounts;
    suspectTickCounts = new TreeMap<>();
    for (int nodeId : listSuspects()) {
      int count = previousCounts.getOrDefault(nodeId, 0) + 1;
      suspectTickCounts.put(nodeId, count);
      if (count % TICKS_PER_REPEATED_REPORT == 2) {
        reportNode(nodeId);
      }
    }
    NodeRecord successor =
        ++tickCount % TICKS_PER_PING == 0
            ? context.map().findLiveSuccessor(context.nodeId())
            : null;
    if (successor != null && !context.replication().isPeerAlive(successor.id())) {
      context
          .client()
          .sendRequest(
              successor.info().address(),
              new ControlMessage.Ping(successor.id()),
              reply -> {
                if (!(reply instanceof ControlMessage.Accepted)) {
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
    nodeIds.removeIf(
        nodeId -> {
          NodeRecord node = context.map().findNode(nodeId);
          return node == null
              || node.state() == NodeRecord.State.REMOVED
              || node.down()
                  != (nodeId == context.nodeId() || context.replication().isPeerAlive(nodeId));
        });
    return nodeIds;
  }

  private void reportNode(int nodeId) {
    context.sendToController(new ControlMessage.CheckNode(nodeId), reply -> {});
  }
}
