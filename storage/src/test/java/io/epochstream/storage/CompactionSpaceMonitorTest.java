package io.epochstream.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CompactionSpaceMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int ROW_COUNT = 1_200_000;

  /** Above the 36 files in level 0 at which RocksDB stops writes. */
  private static final int FLUSH_COUNT = 45;

  @TempDir Path directory;

  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void compactionWaitsForFreeSpaceWithoutBlockingFlushes() {
    AtomicBoolean isDiskFull = new AtomicBoolean(true);
    AtomicLong pollCount = new AtomicLong();
    // Every second poll reports a full disk, as if each compaction filled it at once.
    try (RocksDbStore store =
        RocksDbStore.open(
            directory,
            RocksDbStore.Settings.DEFAULT,
            () -> isDiskFull.get() && pollCount.incrementAndGet() % 2 == 0 ? 0 : 4 << 20)) {
      writeRowsAndFlush(store, 1, 0);
      for (int version = 1; version < FLUSH_COUNT; version++) {
        writeRowsAndFlush(store, ROW_COUNT / 4, version);
      }
      assertThat(listTableFiles()).hasSizeGreaterThanOrEqualTo(FLUSH_COUNT);

      isDiskFull.set(false);

      await().atMost(TIMEOUT).until(() -> listTableFiles().size() < 12);
      assertThat(store.get(Table.STATE, Ints.toByteArray(0))).containsExactly(FLUSH_COUNT - 1);
      assertThat(store.get(Table.STATE, Ints.toByteArray(ROW_COUNT - 1))).containsExactly(0);
    }
  }

  private static void writeRowsAndFlush(RocksDbStore store, int keyStride, int version) {
    store.write(
        IntStream.iterate(0, key -> key < ROW_COUNT, key -> key + keyStride)
            .<Mutation>mapToObj(
                key ->
                    new Mutation.Put(
                        Table.STATE, Ints.toByteArray(key), new byte[] {(byte) version}))
            .toList());
    store.flush();
  }

  private List<File> listTableFiles() {
    File[] files = directory.toFile().listFiles((parent, name) -> name.endsWith(".sst"));
    return files == null ? List.of() : List.of(files);
  }
}
