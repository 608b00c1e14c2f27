package io.epochstream.storage.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentedStoreTest {
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);
  private static final SegmentSettings SMALL = new SegmentSettings(2000, 100, true);

  private MemoryKeyValueStore index = new MemoryKeyValueStore();
  private MemoryDisk disk = new MemoryDisk();
  private SegmentedStore store = SegmentedStore.open(index, disk, OWNER, SMALL);

  private static byte[] toKey(int number) {
    return "%05d".formatted(number).getBytes(ISO_8859_1);
  }

  private static Mutation createPut(int number, String value) {
    return new Mutation.Put(Table.CHUNKS, toKey(number), value.getBytes(ISO_8859_1));
  }

  private static Mutation createDeletion(int fromNumber, int toNumber) {
    return new Mutation.DeleteRange(Table.CHUNKS, toKey(fromNumber), toKey(toNumber));
  }

  private static String createRandomValue(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }

  private static NavigableMap<Integer, String> readRows(KeyValueReader reader) {
    NavigableMap<Integer, String> rows = new TreeMap<>();
    reader.scan(
        Table.CHUNKS,
        toKey(0),
        toKey(99_999),
        (key, value) ->
            rows.put(Integer.valueOf(new String(key, ISO_8859_1)), new String(value, ISO_8859_1))
                == null);
    return rows;
  }

  /** Writes the rows 0 to 999 so that each segment has some of every key range. */
  private void writeInterleavedRows() {
    for (int first = 0; first < 100; first++) {
      List<Mutation> rows = new ArrayList<>();
      for (int number = first; number < 1000; number += 100) {
        rows.add(createPut(number, createRandomValue(number, 200)));
      }
      store.write(rows);
    }
  }

  private void reclaimAllSpace() {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = store.reclaimSpace();
    }
  }

  private int getDiskBytes() {
    return disk.listFiles().stream().mapToInt(name -> disk.readFile(name).length).sum();
  }

  /** The largest size needs several disk requests. */
  @ParameterizedTest
  @CsvSource({"0", "30", "700000"})
  void preparedRowsAreWrittenAfterTheWritesThatOvertookThem(int valueBytes) {
    NavigableMap<Integer, String> expected = new TreeMap<>();
    List<Mutation.Put> rows = new ArrayList<>();
    for (int number = 0; number < 4; number++) {
      expected.put(
          number, number % 2 == 0 ? "x".repeat(valueBytes) : createRandomValue(number, valueBytes));
      rows.add((Mutation.Put) createPut(number, expected.get(number)));
    }
    rows.add(new Mutation.Put(Table.STATE, toKey(1), toKey(2)));
    Consumer<Mutation> write = store.prepareWrite(rows);
    store.write(List.of(createPut(10, "earlier")));
    assertThat(readRows(store)).containsOnlyKeys(10);

    write.accept(new Mutation.Put(Table.STATE, toKey(3), toKey(4)));
    store.write(List.of(createPut(11, "later")));

    expected.putAll(Map.of(10, "earlier", 11, "later"));
    store = SegmentedStore.open(index.copy(), disk.copy(), OWNER, SMALL);
    assertThat(readRows(store)).isEqualTo(expected);
    assertThat(store.get(Table.STATE, toKey(1))).isEqualTo(toKey(2));
    assertThat(store.get(Table.STATE, toKey(3))).isEqualTo(toKey(4));
    store.write(List.of(createDeletion(0, 10)));
    reclaimAllSpace();
    assertThat(readRows(store)).isEqualTo(expected.tailMap(10));
  }

  @Test
  void freesDeletedRowsOnceNoSnapshotNeedsThem() {
    writeInterleavedRows();
    NavigableMap<Integer, String> allRows =
        readRows(SegmentedStore.open(index.copy(), disk.copy(), OWNER, SMALL));
    int fullBytes = getDiskBytes();
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      store.write(List.of(createDeletion(0, 900)));
      reclaimAllSpace();
      assertThat(readRows(snapshot)).isEqualTo(allRows);
    }
    reclaimAllSpace();
    assertThat(getDiskBytes()).isLessThan(fullBytes / 8);
    assertThat(readRows(store)).isEqualTo(allRows.tailMap(900));
  }

  @Test
  void compactionStepDecodesALimitedNumberOfBytes() {
    store = SegmentedStore.open(index, disk, OWNER, SegmentSettings.DEFAULT);
    String value = "x".repeat(1 << 20);
    for (int number = 0; number < 90; number++) {
      store.write(List.of(createPut(number, value)));
    }
    store.write(List.of(createPut(90, createRandomValue(90, 1 << 20))));
    store.write(List.of(createDeletion(40, 91)));

    store.reclaimSpace();

    assertThat(SegmentUsage.readAll(index).lastEntry().getValue().rowBytes()).isLessThan(16 << 20);
    reclaimAllSpace();
    assertThat(disk.listFiles()).doesNotContain(SegmentFiles.getFileName(0));
    assertThat(readRows(store).values()).hasSize(40).allMatch(value::equals);
  }

  @Test
  void countsOverlappingDeletionsOnce() {
    writeInterleavedRows();
    store.write(List.of(createDeletion(100, 400), createDeletion(0, 300)));
    assertThat(readRows(store)).hasSize(600);
    assertThat(store.reclaimSpace()).isFalse();
  }

  @Test
  void nearlyFullDiskFreesASmallShareOfDeletedRows() {
    writeInterleavedRows();
    int fullBytes = getDiskBytes();
    store.write(List.of(createDeletion(0, 200)));
    reclaimAllSpace();
    assertThat(getDiskBytes()).isEqualTo(fullBytes);

    disk.setFreeBytes(1 << 30);
    reclaimAllSpace();
    assertThat(getDiskBytes()).isLessThan(fullBytes * 85 / 100);
    assertThat(readRows(store)).hasSize(800);
  }

  @ParameterizedTest
  @CsvSource({"8000, false", "8000, true", "1000, false"})
  void compactionStaysWithinTheFreeSpace(int freeBytes, boolean hasSnapshot) {
    writeInterleavedRows();
    store.write(List.of(createDeletion(0, 100)));
    int capacityBytes = getDiskBytes() + freeBytes;
    disk.setSyncListener(() -> assertThat(getDiskBytes()).isLessThan(capacityBytes));

    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      if (!hasSnapshot) {
        snapshot.close();
      }
      reclaimAllSpace(capacityBytes);
    }
    assertThat(readRows(store)).hasSize(900);

    store.write(List.of(createDeletion(100, freeBytes < SMALL.segmentBytes() ? 1000 : 500)));
    reclaimAllSpace(capacityBytes);
    assertThat(getDiskBytes()).isLessThan(capacityBytes * 6 / 10);
  }

  private void reclaimAllSpace(int capacityBytes) {
    do {
      disk.setFreeBytes(capacityBytes - getDiskBytes());
    } while (store.reclaimSpace());
  }

  @Test
  void paddingOfSmallWritesIsReclaimed() {
    Disk alignedDisk =
        Reflection.newProxy(
            Disk.class,
            (proxy, method, arguments) ->
                method.getName().equals("getBlockBytes") ? 4096 : method.invoke(disk, arguments));
    store = SegmentedStore.open(index, alignedDisk, OWNER, SegmentSettings.DEFAULT);
    int rowCount = 500;
    for (int number = 0; number < rowCount; number++) {
      store.write(List.of(createPut(number, createRandomValue(number, 20))));
    }

    reclaimAllSpace();

    assertThat(getDiskBytes()).isLessThan(rowCount * 100);
    assertThat(readRows(store)).hasSize(rowCount);
  }

  @Test
  void sizeEstimateDoesNotWaitForAWrite() {
    List<Long> estimates = new ArrayList<>();
    disk.setSyncListener(
        () -> {
          CompletableFuture<Long> estimate =
              CompletableFuture.supplyAsync(
                  () -> store.estimateBytes(Table.CHUNKS, toKey(0), toKey(9)));
          assertThat(estimate).succeedsWithin(Duration.ofSeconds(30));
          estimates.add(estimate.join());
        });

    store.write(List.of(createPut(1, "first")));

    assertThat(estimates).containsOnly(0L);
  }

  @Test
  void rowDeletedDuringItsCompactionStaysDeleted() {
    store.write(List.of(createPut(1, "kept"), createPut(2, createRandomValue(2, 3000))));
    store.write(List.of(createDeletion(2, 3)));
    Disk interceptedDisk =
        Reflection.newProxy(
            Disk.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("openDirectFile")) {
                store.write(List.of(createDeletion(1, 2)));
              }
              return method.invoke(disk, arguments);
            });
    store = SegmentedStore.open(index, interceptedDisk, OWNER, SMALL);
    reclaimAllSpace();
    assertThat(readRows(store)).isEmpty();
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void readsKeepFewFilesOpenAndNoDeletedOne() {
    writeInterleavedRows();
    List<String> openNames = new ArrayList<>();
    store = SegmentedStore.open(index, trackOpenFiles(openNames), OWNER, SMALL);
    assertThat(readRows(store)).hasSize(1000);
    assertThat(openNames).hasSize(FileHandlePool.MAX_IDLE_HANDLES);

    store.write(List.of(createDeletion(0, 900)));
    reclaimAllSpace();
    assertThat(readRows(store)).hasSize(100);
    assertThat(openNames).isNotEmpty().isSubsetOf(disk.listFiles());

    store.close();
    assertThat(openNames).isEmpty();
  }

  /** Returns a view of {@link #disk} that keeps the name of each open file in {@code openNames}. */
  private Disk trackOpenFiles(List<String> openNames) {
    return Reflection.newProxy(
        Disk.class,
        (proxy, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          if (!(result instanceof DiskFile)) {
            return result;
          }
          String name = (String) arguments[0];
          openNames.add(name);
          return Reflection.newProxy(
              DiskFile.class,
              (fileProxy, fileMethod, fileArguments) -> {
                if (fileMethod.getName().equals("close")) {
                  openNames.remove(name);
                }
                return fileMethod.invoke(result, fileArguments);
              });
        });
  }

  @Test
  void estimatesTheSizeOfARange() {
    store = SegmentedStore.open(index, disk, OWNER, SegmentSettings.DEFAULT.withCompression(false));
    for (int number = 0; number < 400; number++) {
      store.write(List.of(createPut(number, "x".repeat(number < 200 ? 200_000 : 100))));
    }
    assertThat(store.estimateBytes(Table.CHUNKS, toKey(0), toKey(200)))
        .isBetween(25_000_000L, 55_000_000L);
    assertThat(store.estimateBytes(Table.CHUNKS, toKey(200), toKey(400))).isLessThan(2_000_000);
    store.write(List.of(createDeletion(0, 200)));
    assertThat(store.estimateBytes(Table.CHUNKS, toKey(0), toKey(200))).isZero();
  }

  @Test
  void estimatesEachRangeWithItsOwnCompressionRatio() {
    store = SegmentedStore.open(index, disk, OWNER, SegmentSettings.DEFAULT);
    for (int number = 0; number < 40; number++) {
      String value = number < 30 ? "x".repeat(1 << 20) : createRandomValue(number, 1 << 20);
      store.write(List.of(createPut(number, value)));
    }
    assertThat(store.estimateBytes(Table.CHUNKS, toKey(0), toKey(30))).isLessThan(1 << 20);
    assertThat(store.estimateBytes(Table.CHUNKS, toKey(30), toKey(40)))
        .isBetween(10L << 20, 11L << 20);

    // A sample of release 0.2.0 has no stored size, and gets the ratio of the store.
    index.write(
        List.of(
            IndexSpace.SAMPLES.createPut(
                toKey(0), ByteBuffer.allocate(4).putInt(1 << 20).array())));
    assertThat(store.estimateBytes(Table.CHUNKS, toKey(0), toKey(1))).isBetween(250_000L, 280_000L);
  }

  @Test
  void storesRowsVerbatimOnlyWithCompressionOff(@TempDir Path directory) {
    String value = "payload ".repeat(100_000);
    for (boolean compression : List.of(true, false)) {
      Disk realDisk = new FileDisk(directory.resolve("compression-" + compression));
      try (KeyValueStore realStore =
          SegmentedStore.open(
              new MemoryKeyValueStore(),
              realDisk,
              OWNER,
              SegmentSettings.DEFAULT.withCompression(compression))) {
        realStore.write(List.of(createPut(1, "first"), createPut(2, value)));
        assertThat(readRows(realStore)).isEqualTo(Map.of(1, "first", 2, value));
      }
      String contents = new String(realDisk.readFile(SegmentFiles.getFileName(0)), ISO_8859_1);
      assertThat(contents.contains(value)).isEqualTo(!compression);
    }
  }

  @Test
  void missingShortOrDamagedSegmentIsCorruption() {
    writeInterleavedRows();
    String name = SegmentFiles.getFileName(0);
    MemoryDisk missing = disk.copy();
    missing.deleteFile(name);
    MemoryDisk truncated = disk.copy();
    truncated.openFile(name).truncate(100);
    disk.openFile(name).write(50, ByteBuffer.allocate(8));
    assertThatThrownBy(() -> readRows(store)).isInstanceOf(CorruptStorageException.class);
    for (Disk damaged : List.of(missing, truncated, disk)) {
      assertThatThrownBy(() -> SegmentedStore.open(index, damaged, OWNER, SMALL))
          .isInstanceOf(CorruptStorageException.class)
          .hasMessageContaining(name);
    }
  }

  @Test
  void crashRetainsTheRowsAfterSomeWriteSinceTheLastFlush() {
    for (int seed = 0; seed < 60; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      index = new MemoryKeyValueStore();
      disk = new MemoryDisk();
      List<Map<Integer, String>> expectedStates = new ArrayList<>(List.of(Map.of()));
      for (int crash = 0; crash < 10; crash++) {
        store =
            SegmentedStore.open(
                index, disk, OWNER, new SegmentSettings(2000, 1 + random.nextInt(300), true));
        NavigableMap<Integer, String> rows = readRows(store);
        assertThat(rows).as("seed %d", seed).isIn(expectedStates);
        expectedStates = new ArrayList<>(List.of(Map.copyOf(rows)));
        runUntilPowerLoss(random, rows, expectedStates);
        store.close();
        disk.crash(random);
        index.crash(random);
      }
    }
  }

  private void runUntilPowerLoss(
      RandomGenerator random,
      NavigableMap<Integer, String> rows,
      List<Map<Integer, String>> states) {
    RuntimeException powerLoss = new IllegalStateException("power loss");
    disk.setSyncListener(
        () -> {
          if (random.nextInt(30) == 0) {
            throw powerLoss;
          }
        });
    assertThatThrownBy(
            () -> {
              while (true) {
                if (random.nextInt(10) == 0) {
                  store.flush();
                  states.subList(0, states.size() - 1).clear();
                }
                runRandomOperation(random, rows);
                states.add(Map.copyOf(rows));
              }
            })
        .isSameAs(powerLoss);
    disk.setSyncListener(() -> {});
  }

  private void runRandomOperation(RandomGenerator random, NavigableMap<Integer, String> rows) {
    int number = random.nextInt(100);
    switch (random.nextInt(3)) {
      case 0 -> store.reclaimSpace();
      case 1 -> {
        store.write(List.of(createDeletion(number, number + 20)));
        rows.subMap(number, number + 20).clear();
      }
      default -> {
        List<Mutation> puts = new ArrayList<>();
        for (int i = number % 20; i < 100; i += 20) {
          String value = createRandomValue(random.nextLong(), 30).repeat(random.nextInt(8));
          if (rows.putIfAbsent(i, value) == null) {
            puts.add(createPut(i, value));
          }
        }
        store.write(puts);
      }
    }
  }
}
