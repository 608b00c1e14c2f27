package io.epochstream.gateway.http.sse;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeepAliveTableTest {
  private final ManualLoop loop = new ManualLoop();
  private final KeepAliveTable table = new KeepAliveTable(loop);
  private final Random random = new Random(1);
  private int callCount;

  @Test
  void entriesAreCalledJustBeforeTheirDeadlinesThroughAdditionsAndRemovals() {
    List<TimedEntry> entries = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      // The table alternately grows and becomes empty.
      if (entries.isEmpty() || random.nextInt(10) < (step / 1000 % 2 == 0 ? 3 : 1)) {
        TimedEntry entry = new TimedEntry();
        entries.add(entry);
        table.addEntry(entry, entry.drawDeadline());
      } else if (random.nextInt(4) == 0) {
        TimedEntry removed = entries.remove(random.nextInt(entries.size()));
        table.removeEntry(removed.index);
        assertThat(removed.index).isEqualTo(KeepAliveTable.NO_INDEX);
      } else {
        TimedEntry entry = entries.get(random.nextInt(entries.size()));
        table.setDeadline(entry.index, entry.drawDeadline());
      }
      for (int remainingMs = random.nextInt(40); remainingMs > 0; remainingMs--) {
        loop.advanceTime(Duration.ofMillis(1));
      }
      assertThat(entries).allMatch(entry -> entry.deadlineNanos - loop.nanoTime() > 0);
    }
    assertThat(callCount).isGreaterThan(1000);
  }

  private final class TimedEntry implements KeepAliveTable.Entry {
    int index;
    long deadlineNanos;

    long drawDeadline() {
      deadlineNanos = loop.nanoTime() + Duration.ofMillis(100 + random.nextInt(2000)).toNanos();
      return deadlineNanos;
    }

    @Override
    public void setKeepAliveIndex(int index) {
      this.index = index;
    }

    @Override
    public void onKeepAliveDue(long nowNanos) {
      assertThat(index).isNotEqualTo(KeepAliveTable.NO_INDEX);
      assertThat(deadlineNanos - nowNanos).isBetween(0L, KeepAliveTable.SCAN_INTERVAL_NANOS);
      callCount++;
      table.setDeadline(index, drawDeadline());
    }
  }
}
