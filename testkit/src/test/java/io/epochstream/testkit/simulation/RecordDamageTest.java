package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordDamageTest {
  private static final int SEED_COUNT = Integer.getInteger("damageSeeds", 10);

  @Test
  void scrubbingRepairsEveryRowFromThePeers() {
    int repairedRowCount = 0;
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      SimulationResult result = Simulation.runDamageSeed(seed, null);
      assertThat(result.failure()).as("seed %s", seed).isNull();
      repairedRowCount += result.eventCounts().count("damage: a repaired row");
    }
    assertThat(repairedRowCount).isGreaterThan(100);
  }
}
