package io.epochstream.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyValueStoreTest {
  static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static Mutation createPut(Table table, String key, String value) {
    return new Mutation.Put(table, toBytes(key), toBytes(value));
  }

  static void writeBothTables(KeyValueStore store, String key, String value) {
    store.write(List.of(createPut(Table.STATE, key, value), createPut(Table.CHUNKS, key, value)));
  }

  static String scanKeys(
      KeyValueReader reader, Table table, String fromKey, String toKey, int limit) {
    List<String> keys = new ArrayList<>();
    reader.scan(
        table,
        toBytes(fromKey),
        toBytes(toKey),
        (key, value) -> keys.add(new String(key, ISO_8859_1)) && keys.size() < limit);
    return String.join(",", keys);
  }

  abstract static class Contract {
    /** Returns the same store on every call. */
    abstract KeyValueStore openStore();

    @Test
    void scansHalfOpenRangesInUnsignedOrder() {
      try (KeyValueStore store = openStore()) {
        List.of("é", "b", "a", "ab", "ü").forEach(key -> writeBothTables(store, key, ""));
        assertThat(scanKeys(store, Table.STATE, "ab", "ü", 9)).isEqualTo("ab,b,é");
        assertThat(scanKeys(store, Table.CHUNKS, "", "z", 2)).isEqualTo("a,ab");
        assertThat(scanKeys(store, Table.STATE, "b", "a", 9)).isEmpty();
      }
    }

    /** Runs of up to 300 deleted rows lie within and between the ranges. */
    @Test
    void scansSeveralRangesLikeEachAlone() {
      SplittableRandom random = new SplittableRandom(1);
      try (KeyValueStore store = openStore()) {
        for (int number = 10_000; number < 15_000; number++) {
          store.write(List.of(createPut(Table.STATE, "" + number, "value")));
        }
        for (int round = 0; round < 30; round++) {
          int firstNumber = random.nextInt(10_000, 15_000);
          store.write(
              IntStream.range(firstNumber, firstNumber + random.nextInt(300))
                  .<Mutation>mapToObj(
                      number -> new Mutation.Delete(Table.STATE, toBytes("" + number)))
                  .toList());
          if (round % 10 == 5) {
            store.flush();
          }
          List<KeyBounds> ranges = new ArrayList<>();
          List<String> expected = new ArrayList<>();
          for (int start = 10_000, end; start < 15_500; start = end + random.nextInt(3) * 20) {
            end = start + random.nextInt(1, 150);
            int rangeIndex = ranges.size();
            ranges.add(new KeyBounds(toBytes("" + start), toBytes("" + end)));
            store.scan(
                Table.STATE,
                toBytes("" + start),
                toBytes("" + end),
                (key, value) -> expected.add(rangeIndex + ":" + new String(key, ISO_8859_1)));
          }

          List<String> visited = new ArrayList<>();
          store.scanRanges(
              Table.STATE,
              ranges,
              (rangeIndex, key, value) ->
                  visited.add(rangeIndex + ":" + new String(key, ISO_8859_1)));

          assertThat(visited).isNotEmpty().isEqualTo(expected);
        }
      }
    }

    @Test
    void appliesMutationsInOrderAndPerTable() {
      try (KeyValueStore store = openStore()) {
        List.of("a", "b", "c", "d").forEach(key -> writeBothTables(store, key, "old"));
        store.write(
            List.of(
                new Mutation.DeleteRange(Table.STATE, toBytes("a"), toBytes("d")),
                createPut(Table.STATE, "b", "new"),
                new Mutation.Delete(Table.CHUNKS, toBytes("c"))));
        assertThat(scanKeys(store, Table.STATE, "a", "z", 9)).isEqualTo("b,d");
        assertThat(scanKeys(store, Table.CHUNKS, "a", "z", 9)).isEqualTo("a,b,d");
        assertThat(store.get(Table.STATE, toBytes("b"))).isEqualTo(toBytes("new"));
        assertThat(store.get(Table.STATE, toBytes("a"))).isNull();
      }
    }

    @Test
    void snapshotIgnoresLaterWrites() {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "old");
        try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
          writeBothTables(store, "a", "new");
          writeBothTables(store, "b", "new");
          store.flush();
          assertThat(snapshot.get(Table.STATE, toBytes("a"))).isEqualTo(toBytes("old"));
          assertThat(scanKeys(snapshot, Table.CHUNKS, "a", "z", 9)).isEqualTo("a");
        }
      }
    }

    @Test
    void flushedRowsSurviveReopening() {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "1");
        store.flush();
      }
      try (KeyValueStore store = openStore()) {
        assertThat(store.get(Table.CHUNKS, toBytes("a"))).isEqualTo(toBytes("1"));
      }
    }
  }

  @Nested
  class InMemory extends Contract {
    private final MemoryKeyValueStore memoryStore = new MemoryKeyValueStore();

    @Override
    KeyValueStore openStore() {
      return memoryStore;
    }

    @Test
    void crashRetainsAnyPrefixOfWholeWritesAfterTheFlush() {
      writeBothTables(memoryStore, "a", "");
      memoryStore.flush();
      writeBothTables(memoryStore, "b", "");
      writeBothTables(memoryStore, "c", "");
      Set<String> outcomes = new HashSet<>();
      for (int seed = 0; seed < 50; seed++) {
        MemoryKeyValueStore copy = memoryStore.copy();
        copy.crash(new SplittableRandom(seed));
        outcomes.add(
            scanKeys(copy, Table.STATE, "a", "z", 9)
                + "|"
                + scanKeys(copy, Table.CHUNKS, "a", "z", 9));
      }
      assertThat(outcomes).containsExactlyInAnyOrder("a|a", "a,b|a,b", "a,b,c|a,b,c");
    }
  }

  @Nested
  class InRocksDb extends Contract {
    @TempDir Path directory;

    @Override
    KeyValueStore openStore() {
      return RocksDbStore.open(directory, RocksDbStore.Settings.DEFAULT);
    }

    private List<String> listTableFiles() {
      return new FileDisk(directory)
          .listFiles().stream().filter(name -> name.endsWith(".sst")).toList();
    }

    @Test
    void unflushedBytesCoverBothTablesUntilAFlush() {
      try (KeyValueStore store = openStore()) {
        for (Table table : Table.values()) {
          store.write(List.of(new Mutation.Put(table, toBytes("a"), new byte[1 << 20])));
        }
        assertThat(store.getUnflushedBytes()).isBetween(2L << 20, 8L << 20);

        store.flush();
        assertThat(store.getUnflushedBytes()).isLessThan(1 << 20);
      }
    }

    @Test
    void filesOfARunningStoreHoldBothTablesAtTheLastFlush(@TempDir Path copyDirectory)
        throws IOException {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "");
        store.flush();
        writeBothTables(store, "b", "");
        copyFiles(copyDirectory);
        assertThat(directory.resolve("native")).doesNotExist();
      }
      try (KeyValueStore copy = RocksDbStore.open(copyDirectory, RocksDbStore.Settings.DEFAULT)) {
        assertThat(scanKeys(copy, Table.STATE, "a", "z", 9)).isEqualTo("a");
        assertThat(scanKeys(copy, Table.CHUNKS, "a", "z", 9)).isEqualTo("a");
      }
    }

    @Test
    void flushIsDurableWhileTheOtherTableIsBeingFlushed(@TempDir Path copyDirectory)
        throws IOException {
      byte[] largeValue = new byte[8 << 20];
      try (KeyValueStore store = openStore()) {
        store.write(List.of(createPut(Table.STATE, "a", "")));
        store.flush();
        int fileCount = listTableFiles().size();
        store.write(List.of(new Mutation.Put(Table.CHUNKS, toBytes("a"), largeValue)));
        CompletableFuture<Void> otherFlush = CompletableFuture.runAsync(store::flush);
        while (listTableFiles().size() == fileCount && !otherFlush.isDone()) {
          Thread.onSpinWait();
        }

        store.write(List.of(new Mutation.Put(Table.STATE, toBytes("b"), largeValue)));
        store.flush();

        copyFiles(copyDirectory);
        otherFlush.join();
      }
      try (KeyValueStore copy = RocksDbStore.open(copyDirectory, RocksDbStore.Settings.DEFAULT)) {
        assertThat(scanKeys(copy, Table.STATE, "a", "z", 9)).isEqualTo("a,b");
      }
    }

    /** Copies the manifest before the numbered files, so that the copy has no later flush. */
    private void copyFiles(Path targetDirectory) throws IOException {
      for (String name : Lists.reverse(new FileDisk(directory).listFiles())) {
        Files.copy(directory.resolve(name), targetDirectory.resolve(name));
      }
    }

    @Test
    void corruptionFoundByAReadIsReportedByTheNextOpen() {
      byte[] payload = new byte[10_000];
      new SplittableRandom(1).nextBytes(payload);
      try (KeyValueStore store = openStore()) {
        store.write(List.of(new Mutation.Put(Table.CHUNKS, toBytes("a"), payload)));
        store.flush();
      }
      try (DiskFile file = new FileDisk(directory).openFile(listTableFiles().get(0))) {
        file.write(5_000, ByteBuffer.allocate(8));
      }
      try (KeyValueStore store = openStore()) {
        assertThatThrownBy(() -> store.get(Table.CHUNKS, toBytes("a")))
            .isInstanceOf(CorruptStorageException.class);
      }
      assertThatThrownBy(this::openStore)
          .isInstanceOf(CorruptStorageException.class)
          .hasMessageContaining("checksum");
    }

    @Test
    void truncatedManifestIsCorruptionAndDeletesNoTable() {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "");
        store.flush();
      }
      List<String> tableFiles = listTableFiles();
      Disk disk = new FileDisk(directory);
      try (DiskFile manifest = disk.openFile(new String(disk.readFile("CURRENT"), UTF_8).strip())) {
        manifest.truncate(manifest.getSize() - 100);
      }

      assertThatThrownBy(this::openStore).isInstanceOf(CorruptStorageException.class);
      assertThat(listTableFiles()).isNotEmpty().isEqualTo(tableFiles);
    }

    @Test
    void noFlippedBitInTheManifestEndFailsAnIntactStore() {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "");
        store.flush();
      }
      Disk disk = new FileDisk(directory);
      byte[] contents = disk.readFile("manifest.end");
      for (int bitIndex = 0; bitIndex < contents.length * Byte.SIZE; bitIndex++) {
        byte[] damaged = contents.clone();
        damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
        try (DiskFile file = disk.openFile("manifest.end")) {
          file.write(0, ByteBuffer.wrap(damaged));
        }
        assertThatCode(() -> ManifestCheck.checkManifest(directory)).doesNotThrowAnyException();
      }
    }

    @Test
    void missingCurrentFileIsCorruptionAndDeletesNoTable() {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "");
        store.flush();
      }
      List<String> tableFiles = listTableFiles();
      new FileDisk(directory).deleteFile("CURRENT");

      assertThatThrownBy(this::openStore).isInstanceOf(CorruptStorageException.class);
      assertThat(listTableFiles()).isNotEmpty().isEqualTo(tableFiles);
    }

    @Test
    void missingTableFileIsCorruption() {
      try (KeyValueStore store = openStore()) {
        writeBothTables(store, "a", "");
        store.flush();
      }
      new FileDisk(directory).deleteFile(listTableFiles().get(0));
      assertThatThrownBy(this::openStore).isInstanceOf(CorruptStorageException.class);
    }

    @Test
    void useAfterCloseThrows() {
      KeyValueStore store = openStore();
      KeyValueStore.Snapshot snapshot = store.openSnapshot();
      store.close();
      assertThatThrownBy(() -> snapshot.get(Table.STATE, toBytes("a")))
          .hasMessageContaining("closed");
      assertThatThrownBy(store::flush).hasMessageContaining("closed");
      snapshot.close();
    }
  }
}
