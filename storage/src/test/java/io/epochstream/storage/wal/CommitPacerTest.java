package io.epochstream.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.DelayBudget;
import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitPacerTest {
  private static final long ROUND_NANOS = DelayBudget.LOG_ROUND_NANOS;
  private static final long LINK_DELAY_NANOS = 100_000;
  private static final long STEP_NANOS = 10_000;

  private final ManualLoop loop = new ManualLoop();

  /** A node that sends an entry to each of its peers in every round. */
  private final class BusyNode {
    final CommitPacer pacer = new CommitPacer(loop, () -> this.syncCount++);
    final List<BusyNode> peers = new ArrayList<>();
    int syncCount;

    void runRound() {
      pacer.addBatchTask(this::runRound);
      peers.forEach(peer -> loop.schedule(LINK_DELAY_NANOS, peer.pacer::requestSync));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void nodesFallIntoOnePhaseAndSyncOncePerRound(int offsetTenths) {
    List<BusyNode> nodes = List.of(new BusyNode(), new BusyNode(), new BusyNode());
    for (BusyNode node : nodes) {
      node.pacer.setDelayShareSource(() -> 1);
      node.runRound();
      advanceNanos(ROUND_NANOS * offsetTenths / 10);
    }
    for (BusyNode node : nodes) {
      node.peers.addAll(nodes);
      node.peers.remove(node);
    }
    advanceNanos(5 * ROUND_NANOS);
    nodes.forEach(node -> node.syncCount = 0);

    advanceNanos(100 * ROUND_NANOS);

    assertThat(nodes).extracting(node -> node.syncCount).containsOnly(100);
  }

  @Test
  void entryThatMissesTheFsyncWaitsForHalfARound() {
    BusyNode node = new BusyNode();
    node.pacer.setDelayShareSource(() -> 1);
    node.runRound();
    advanceNanos(ROUND_NANOS / 4);
    assertThat(node.syncCount).isOne();

    node.pacer.requestSync();
    advanceNanos(ROUND_NANOS / 4 - STEP_NANOS);
    assertThat(node.syncCount).isOne();
    advanceNanos(STEP_NANOS);
    assertThat(node.syncCount).isEqualTo(2);
  }

  @Test
  void idlePacerRunsTasksAndSyncsWithoutDelay() {
    List<String> calls = new ArrayList<>();
    CommitPacer pacer = new CommitPacer(loop, () -> calls.add("sync"));

    pacer.requestSync();
    pacer.addBatchTask(() -> calls.add("task"));
    loop.runUntilIdle();

    assertThat(calls).containsExactly("task", "sync");
  }

  private void advanceNanos(long nanos) {
    loop.runUntilIdle();
    for (long step = 0; step < nanos / STEP_NANOS; step++) {
      loop.advanceTime(Duration.ofNanos(STEP_NANOS));
    }
  }
}
