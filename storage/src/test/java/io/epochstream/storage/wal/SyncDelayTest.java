package io.epochstream.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.testsupport.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncDelayTest {
  private static final long SYNC_NANOS = 550_000_000;

  @Test
  void syncDelayCoversOneSyncOfANewSegment() {
    MemoryDisk disk = new MemoryDisk();
    ManualLoop loop = new ManualLoop();
    BlockingExecutor executor = loop.createExecutor(loop);
    WriteAheadLog log =
        WriteAheadLog.open(disk, StorageOwner.of("cluster", 1), loop, executor, executor, 1 << 20);
    List<Long> delays = new ArrayList<>();
    disk.setSyncListener(
        () -> {
          loop.advanceClocks(SYNC_NANOS);
          delays.add(log.getSyncDelayNanos());
        });

    log.saveHardState(1, new HardState(1, HardState.NO_VOTE));
    loop.runAllTimers();

    assertThat(delays).hasSizeGreaterThanOrEqualTo(3).containsOnly(SYNC_NANOS);
  }

  @Test
  void syncDelayCoversOneSyncOfAGroupCommit() {
    MemoryDisk disk = new MemoryDisk();
    ManualLoop loop = new ManualLoop();
    BlockingExecutor executor = loop.createExecutor(loop);
    WriteAheadLog log =
        WriteAheadLog.open(disk, StorageOwner.of("cluster", 1), loop, executor, executor, 1 << 20);
    log.saveHardState(1, new HardState(1, HardState.NO_VOTE));
    loop.runAllTimers();
    List<Long> delays = new ArrayList<>();
    disk.setSyncListener(
        () -> {
          loop.advanceClocks(SYNC_NANOS);
          delays.add(log.getSyncDelayNanos());
        });

    log.saveHardState(1, new HardState(2, HardState.NO_VOTE));
    loop.runAllTimers();

    assertThat(delays).containsExactly(SYNC_NANOS, SYNC_NANOS);
    assertThat(log.getSyncDelayNanos()).isZero();
  }
}
