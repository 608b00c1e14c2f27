package io.epochstream.controller.placement;

import java.util.ArrayList;
import java.util.List;

/** A failure domain that runs one or more nodes. */
final class Machine {
  final String name;
  final List<PlacedNode> nodes = new ArrayList<>();

  // Only the MachineRing changes these.
  String zone;
  int ringSlot;
  int ringIndex;

  Machine(String name, String zone, int ringSlot) {
    this.name = name;
    this.zone = zone;
    this.ringSlot = ringSlot;
  }
}
