package io.epochstream.shard.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadSchedulerTest {
  private double deferralShare = 1;
  private int startedCount;
  private final ReadScheduler scheduler = new ReadScheduler(6, () -> deferralShare);

  @Test
  void saturatedNodeRunsOneReadAtATimeUntilItsPressureFalls() {
    for (int i = 0; i < 20; i++) {
      scheduler.queueRead(
          () -> {
            startedCount++;
            scheduler.acquireSlot();
          });
    }
    assertThat(startedCount).isEqualTo(1);

    scheduler.releaseSlot(() -> {});
    assertThat(startedCount).isEqualTo(2);

    deferralShare = 0;
    scheduler.releaseSlot(() -> {});
    assertThat(startedCount).isEqualTo(2 + 6);
  }
}
