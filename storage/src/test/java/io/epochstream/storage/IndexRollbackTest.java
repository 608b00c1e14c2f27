package io.epochstream.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexRollbackTest {
  private static final int FLUSH_COUNT = 3;
  private static final byte[] KEY = {1};

  @TempDir Path directory;

  /**
   * Each flush writes its number to both tables. After a restart, the manifest no longer shows
   * which files belong to one flush.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageInAnyFileYieldsTheFlushBeforeIt(boolean restarts) throws IOException {
    for (int fileIndex = 0; fileIndex < 2 * FLUSH_COUNT; fileIndex++) {
      for (boolean damagesFooter : List.of(false, true)) {
        Path path = directory.resolve(fileIndex + "-" + damagesFooter);
        writeFlushes(path, restarts);
        Path file =
            MoreFiles.listFiles(path).stream()
                .filter(other -> other.toString().endsWith(".sst"))
                .sorted()
                .toList()
                .get(fileIndex);
        byte[] contents = Files.readAllBytes(file);
        contents[damagesFooter ? contents.length - 1 : 0] ^= 1;
        Files.write(file, contents);

        boolean isUsable = IndexRollback.dropDamagedFlushes(path);

        int intactFlushCount = fileIndex / 2;
        assertThat(isUsable).as(path.toString()).isEqualTo(intactFlushCount > 0);
        if (isUsable) {
          try (RocksDbStore store = RocksDbStore.open(path, RocksDbStore.Settings.DEFAULT)) {
            assertThat(Stream.of(Table.values()).map(table -> store.get(table, KEY)))
                .as(path.toString())
                .containsOnly(new byte[] {(byte) intactFlushCount});
          }
        }
      }
    }
  }

  private static void writeFlushes(Path path, boolean restarts) {
    try (RocksDbStore store = RocksDbStore.open(path, RocksDbStore.Settings.DEFAULT)) {
      for (byte number = 1; number <= FLUSH_COUNT; number++) {
        for (Table table : Table.values()) {
          store.write(List.of(new Mutation.Put(table, KEY, new byte[] {number})));
        }
        store.flush();
      }
    }
    if (restarts) {
      RocksDbStore.open(path, RocksDbStore.Settings.DEFAULT).close();
    }
  }
}
