package io.epochstream.testkit.simulation;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Flips bits in all record files of one running node, and waits until scrubbing has repaired them.
 * The {@link ReplicaAudit} then compares that node's records with its peers'.
 */
final class RecordDamage {
  private static final int MAX_GAP_BYTES = 1000;

  /** Covers the delay of the first scrub after a start. */
  private static final Duration SCRUB_TIME = Duration.ofSeconds(65);

  private RecordDamage() {}

  static void damageAndAwaitRepair(SimulatedCluster cluster) {
    if (cluster.settings.replicationFactor() == 1) {
      return;
    }
    cluster.disconnectClients();
    cluster.pollCondition("the placement", cluster.placement::isSettled);
    SimulatedNode node =
        cluster.scheduler.drawElement(
            cluster.nodes.stream().filter(SimulatedNode::isReady).toList());
    node.shutDown();
    cluster.pollCondition("the shutdown", () -> !node.getProcess().isAlive());
    Disk disk = node.getStorage().disk();
    disk.listFiles().stream()
        .filter(name -> name.endsWith(".chunks"))
        .forEach(name -> flipBits(disk, name, cluster.scheduler.getRandom()));
    node.start();

    cluster.runFor(SCRUB_TIME);
    int[] damagedRowCount = {1};
    cluster.pollCondition(
        "the repairs",
        () -> {
          node.runOnControlPlane(control -> damagedRowCount[0] = control.getDamagedRowCount());
          return damagedRowCount[0] == 0;
        });
    node.runOnControlPlane(
        control ->
            cluster.trace.countEvent(
                "damage: a repaired row", (int) control.getRepairedRowCount()));
  }

  /** Spares the stamp at the end, whose damage a start takes for a foreign file. */
  private static void flipBits(Disk disk, String name, RandomGenerator random) {
    try (DiskFile file = disk.openFile(name)) {
      ByteBuffer value = ByteBuffer.allocate(1);
      for (long offset = random.nextInt(MAX_GAP_BYTES);
          offset < file.getSize() - Long.BYTES;
          offset += random.nextInt(1, MAX_GAP_BYTES)) {
        file.read(offset, value.clear());
        value.put(0, (byte) (value.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
        file.write(offset, value.clear());
      }
      file.sync();
    }
  }
}
