package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Orders the machines in a cycle. The replicas of a shard lie within {@link #MIN_WINDOW_SIZE}
 * consecutive machines, so a machine shares data with at most ten others at any cluster size.
 *
 * <p>A machine's position is its slot number with the bits reversed, and each zone numbers its
 * machines separately. Zones therefore alternate along the ring, and new machines spread evenly
 * between the old ones, where they take load from their neighbors.
 */
final class MachineRing {
  static final int MIN_WINDOW_SIZE = 6;

  /** A zone is required from this fraction of the machines on. */
  private static final int REQUIRED_ZONE_DIVISOR = 10;

  private static final Comparator<Machine> BY_POSITION =
      Comparator.<Machine>comparingInt(machine -> Integer.reverse(machine.ringSlot) >>> 1)
          .thenComparing(machine -> machine.zone)
          .thenComparing(machine -> machine.name);

  private final Map<String, Machine> machinesByName = new HashMap<>();
  private final Set<Machine> machines = new TreeSet<>(BY_POSITION);
  private final Map<String, BitSet> usedSlotsByZone = new HashMap<>();
  private final int windowSize;
  private @Nullable List<Machine> order;
  private @Nullable Map<String, List<PlacedNode>> nodesByRequiredZone;

  MachineRing(int replicationFactor) {
    windowSize = Math.max(MIN_WINDOW_SIZE, replicationFactor + 2);
  }

  @Nullable Machine findMachine(String name) {
    return machinesByName.get(name);
  }

  /** Returns the slot of the node's machine, or the lowest free slot of its zone. */
  int selectSlot(NodeInfo node) {
    Machine machine = machinesByName.get(node.machine());
    return machine != null ? machine.ringSlot : getUsedSlots(node.zone()).nextClearBit(0);
  }

  PlacedNode addNode(NodeRecord record) {
    Machine machine =
        machinesByName.computeIfAbsent(
            record.info().machine(),
            name -> new Machine(name, record.info().zone(), record.ringSlot()));
    machines.add(machine);
    getUsedSlots(machine.zone).set(machine.ringSlot);
    PlacedNode node = new PlacedNode(record, machine);
    machine.nodes.add(node);
    invalidateOrder();
    return node;
  }

  void removeNode(PlacedNode node) {
    Machine machine = node.machine;
    machine.nodes.remove(node);
    if (machine.nodes.isEmpty()) {
      machinesByName.remove(machine.name);
      machines.remove(machine);
      getUsedSlots(machine.zone).clear(machine.ringSlot);
    }
    nodesByRequiredZone = null;
  }

  /** Gives {@code machine} the lowest free slot of {@code zone}. */
  void moveMachine(Machine machine, String zone) {
    machines.remove(machine);
    getUsedSlots(machine.zone).clear(machine.ringSlot);
    machine.zone = zone;
    machine.ringSlot = getUsedSlots(zone).nextClearBit(0);
    getUsedSlots(zone).set(machine.ringSlot);
    machines.add(machine);
    invalidateOrder();
  }

  /** Must follow each change of {@link PlacedNode#keepsReplicas}. */
  void invalidateOrder() {
    order = null;
    nodesByRequiredZone = null;
  }

  /**
   * Returns the zones that a shard covers even beyond its window. A smaller zone is omitted,
   * because its machines could not hold a replica of every shard. So are all zones while some
   * machine has none.
   */
  Map<String, List<PlacedNode>> getNodesByRequiredZone() {
    if (nodesByRequiredZone == null) {
      Map<String, List<Machine>> machinesByZone =
          getOrder().stream().collect(Collectors.groupingBy(machine -> machine.zone));
      nodesByRequiredZone = new TreeMap<>();
      for (Map.Entry<String, List<Machine>> zone : machinesByZone.entrySet()) {
        if (!machinesByZone.containsKey("")
            && REQUIRED_ZONE_DIVISOR * zone.getValue().size() >= getOrder().size()) {
          nodesByRequiredZone.put(
              zone.getKey(),
              zone.getValue().stream().flatMap(machine -> machine.nodes.stream()).toList());
        }
      }
    }
    return nodesByRequiredZone;
  }

  /** Returns the machines that have a node which keeps replicas, in ring order. */
  List<Machine> getOrder() {
    if (order == null) {
      order = new ArrayList<>();
      for (Machine machine : machines) {
        machine.ringIndex = order.size();
        if (machine.nodes.stream().anyMatch(PlacedNode::keepsReplicas)) {
          order.add(machine);
        }
      }
    }
    return order;
  }

  /** Returns the nodes of {@code center} and of all machines that can share a window with it. */
  List<PlacedNode> listNeighbors(Machine center) {
    List<Machine> ring = getOrder();
    List<PlacedNode> neighbors = new ArrayList<>();
    for (int i = 0; i < Math.min(ring.size(), 2 * windowSize - 1); i++) {
      neighbors.addAll(
          ring.get(Math.floorMod(center.ringIndex - windowSize + 1 + i, ring.size())).nodes);
    }
    return neighbors;
  }

  /** Returns the number of steps along the ring from {@code source} to {@code target}. */
  int getDistance(PlacedNode source, PlacedNode target) {
    int machineCount = Math.max(1, getOrder().size());
    return Math.floorMod(target.machine.ringIndex - source.machine.ringIndex, machineCount);
  }

  /** Returns whether one window holds {@code candidate} and all of {@code others}. */
  boolean fitsWindow(List<PlacedNode> others, PlacedNode candidate) {
    for (PlacedNode first : others) {
      if (getDistance(first, candidate) < windowSize && startsWindow(first, others)) {
        return true;
      }
    }
    return startsWindow(candidate, others);
  }

  private boolean startsWindow(PlacedNode first, List<PlacedNode> nodes) {
    for (PlacedNode node : nodes) {
      if (getDistance(first, node) >= windowSize) {
        return false;
      }
    }
    return true;
  }

  private BitSet getUsedSlots(String zone) {
    return usedSlotsByZone.computeIfAbsent(zone, unused -> new BitSet());
  }
}
