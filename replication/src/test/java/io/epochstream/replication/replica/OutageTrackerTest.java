package io.epochstream.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.ManualLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageTrackerTest {
  private final ManualLoop loop = new ManualLoop();
  private final OutageTracker tracker = new OutageTracker(loop);

  @Test
  void needsOlderEntriesUntilEveryVoterHasReported() {
    tracker.recordOutages(List.of(2, 3));
    loop.advanceClocks(OutageTracker.QUERY_DELAY_NANOS);

    tracker.recordCatchUpReport(2);
    assertThat(tracker.listReturnedVoters()).containsExactly(3);
    assertThat(tracker.needsOlderEntries()).isTrue();
    tracker.recordCatchUpReport(3);
    assertThat(tracker.needsOlderEntries()).isFalse();
  }

  @Test
  void earlyReportIsIgnoredAndTheTimeoutApplies() {
    tracker.recordOutages(List.of(2));
    loop.advanceClocks(OutageTracker.QUERY_DELAY_NANOS - 1);
    tracker.recordCatchUpReport(2);

    loop.advanceClocks(OutageTracker.CATCH_UP_NANOS - OutageTracker.QUERY_DELAY_NANOS);
    assertThat(tracker.needsOlderEntries()).isTrue();
    loop.advanceClocks(1);
    assertThat(tracker.needsOlderEntries()).isFalse();
  }
}
