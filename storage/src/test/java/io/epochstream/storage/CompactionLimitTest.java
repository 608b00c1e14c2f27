package io.epochstream.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionLimitTest {
  /** More than the 36 files in level 0 at which RocksDB stops all writes by default. */
  private static final int FLUSH_COUNT = 40;

  @TempDir Path directory;

  @Test
  void compactionWaitsForSpaceWhileWritesContinue() {
    AtomicLong freeBytes = new AtomicLong(1 << 20);
    try (KeyValueStore store =
        RocksDbStore.open(directory, RocksDbStore.Settings.DEFAULT, freeBytes::get)) {
      for (int i = 0; i < FLUSH_COUNT; i++) {
        store.write(List.of(new Mutation.Put(Table.STATE, new byte[1], new byte[100_000])));
        store.flush();
      }
      assertThat(countTableFiles()).isGreaterThanOrEqualTo(FLUSH_COUNT);

      freeBytes.set(1L << 30);
      assertThat(store.reclaimSpace()).isFalse();

      await().atMost(Duration.ofMinutes(1)).until(() -> countTableFiles() < FLUSH_COUNT / 2);
    }
  }

  private long countTableFiles() {
    return new FileDisk(directory)
        .listFiles().stream().filter(name -> name.endsWith(".sst")).count();
  }
}
