package io.epochstream.controller.placement;

import java.util.ArrayList;
import java.util.List;

/** A failure domain that runs one or more nodes. */
final class Machine {
  final String name;
  final String zone;
  final int ringSlot;
  final List<PlacedNode> nodes = new ArrayList<>();

  /** The index in the {@link MachineRing}, which maintains it. */
  int ringIndex;

  Machine(String name, String zone, int ringSlot) {
    this.name = name;
    this.zone = zone;
    this.ringSlot = ringSlot;
  }
}
