package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a mass outage, whose machines usually return with their data, from failures that need
 * repair.
 */
public final class MassOutage {
  private static final int MAX_DOWN_PERCENT = 20;
  private static final int ALWAYS_REPAIRED_MACHINE_COUNT = 2;

  private MassOutage() {}

  /**
   * Returns whether too many machines have an active node that is down. Draining or removing such
   * nodes ends the outage.
   */
  public static boolean isInProgress(ClusterMap map) {
    Set<String> machines = new HashSet<>();
    Set<String> downMachines = new HashSet<>();
    for (NodeRecord node : map.getNodes()) {
      if (node.state() == NodeRecord.State.ACTIVE) {
        machines.add(node.info().machine());
        if (node.down()) {
          downMachines.add(node.info().machine());
        }
      }
    }
    return downMachines.size()
        > Math.max(ALWAYS_REPAIRED_MACHINE_COUNT, machines.size() * MAX_DOWN_PERCENT / 100);
  }
}
