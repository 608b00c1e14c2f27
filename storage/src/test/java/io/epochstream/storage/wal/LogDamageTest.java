package io.epochstream.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.ManualLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips bits at the two ends of a log. */
class LogDamageTest {
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);

  private final MemoryDisk disk = new MemoryDisk();
  private final ManualLoop loop = new ManualLoop();

  @Test
  void damagedHeaderCostsTheSalvageNoBlockAndAdmitsNoForeignOne() {
    ReleasedLogWriter writer = new ReleasedLogWriter(disk, OWNER);
    writer.appendEntry(1, createEntry(1));
    writer.endBlock();

    for (int offset = 0; offset < Segment.HEADER_BYTES; offset++) {
      MemoryDisk damaged = disk.copy();
      flipBit(damaged, offset);
      try (ScannedLog own = new ScannedLog(damaged, OWNER);
          ScannedLog foreign = new ScannedLog(damaged, StorageOwner.of("cluster", 2))) {
        assertThat(own.getGroup(1).getIndexes()).containsExactly(1L);
        assertThat(foreign.getGroupIds()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 1 << 20})
  void zeroedFirstSectorCostsTheSalvageOneBlock(int segmentBytes) {
    BlockingExecutor executor = loop.createExecutor(loop);
    WriteAheadLog log = WriteAheadLog.open(disk, OWNER, loop, executor, executor, segmentBytes);
    for (long index = 1; index <= 8; index++) {
      log.appendEntry(1, createEntry(index));
      loop.runUntilIdle();
    }
    MemoryDisk damaged = disk.copy();
    List<String> fileNames = Segment.listFileNames(damaged);
    byte[] contents = damaged.readFile(fileNames.get(0));
    Arrays.fill(contents, 0, Segment.HEADER_BYTES + Segment.BLOCK_HEADER_BYTES, (byte) 0);
    damaged.replaceFile(fileNames.get(0), contents);

    try (ScannedLog own = new ScannedLog(damaged, OWNER)) {
      assertThat(own.getGroup(1).getIndexes()).contains(2L, 3L, 4L, 5L, 6L, 7L, 8L);
      assertThat(own.getGapCount()).isPositive();
    }
    fileNames.stream().skip(1).forEach(damaged::deleteFile);
    try (ScannedLog foreign = new ScannedLog(damaged, StorageOwner.of("cluster", 2))) {
      assertThat(foreign.getGroupIds()).isEmpty();
    }
  }

  @Test
  void zeroedFirstSectorAndDamagedLastBlockCostTheSalvageTwoBlocks() throws Exception {
    WriteAheadLog log = openLog(disk);
    for (long index = 1; index <= 8; index++) {
      log.appendEntry(1, createEntry(index));
      loop.runUntilIdle();
    }
    MemoryDisk damaged = disk.copy();
    flipBit(damaged, (int) log.getDurablePosition() - 1);
    damaged
        .openFile(Segment.listFileNames(damaged).get(0))
        .write(0, ByteBuffer.allocate(Segment.HEADER_BYTES + Segment.BLOCK_HEADER_BYTES));

    try (ScannedLog scanned = new ScannedLog(damaged, OWNER)) {
      assertThat(scanned.getGapCount()).isPositive();
      KnownIssues.expectFailure(
          "A salvage skips a log segment whose first sector and last block are damaged",
          "could not find the following element(s)",
          () -> assertThat(scanned.getGroup(1).getIndexes()).contains(2L, 7L));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foreignSegmentWithoutItsFirstSectorIsSkipped(boolean isLastBlockIntact) throws Exception {
    MemoryDisk foreignDisk = new MemoryDisk();
    BlockingExecutor executor = loop.createExecutor(loop);
    WriteAheadLog foreignLog =
        WriteAheadLog.open(
            foreignDisk, StorageOwner.of("other", 1), loop, executor, executor, 1 << 20);
    WriteAheadLog log = openLog(disk);
    for (long index = 1; index <= 8; index++) {
      log.appendEntry(1, createEntry(index));
      foreignLog.appendEntry(2, createEntry(index));
      loop.runUntilIdle();
    }
    MemoryDisk damaged = disk.copy();
    String fileName = Segment.listFileNames(damaged).get(0);
    byte[] contents = foreignDisk.readFile(fileName);
    Arrays.fill(contents, 0, Segment.HEADER_BYTES + Segment.BLOCK_HEADER_BYTES, (byte) 0);
    damaged.replaceFile(fileName, contents);
    if (!isLastBlockIntact) {
      flipBit(damaged, (int) log.getDurablePosition() - 1);
    }

    try (ScannedLog scanned = new ScannedLog(damaged, OWNER)) {
      KnownIssues.Assertion assertion = () -> assertThat(scanned.getGroupIds()).isEmpty();
      if (isLastBlockIntact) {
        KnownIssues.expectFailure(
            "A salvage applies another log's segment whose first sector is damaged",
            "Expecting empty",
            assertion);
      } else {
        assertion.check();
      }
    }
  }

  @Test
  void damagedLastBlockAfterAProcessCrashIsCorruption() {
    MemoryDisk crashed = damageAcknowledgedBlock();

    assertThatThrownBy(() -> openLog(crashed)).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void damagedLastBlockAfterAPowerLossIsCorruption() {
    for (int seed = 0; seed < 50; seed++) {
      MemoryDisk crashed = new MemoryDisk();
      WriteAheadLog log = openLog(crashed);
      log.appendEntry(1, createEntry(1));
      loop.runUntilIdle();
      long endPosition = log.appendEntry(1, createEntry(2));
      SplittableRandom random = new SplittableRandom(seed);
      log.whenDurable(endPosition, () -> crashed.crash(random));
      loop.runUntilIdle();
      flipBit(crashed, (int) endPosition - 1);

      assertThatThrownBy(() -> openLog(crashed)).isInstanceOf(CorruptStorageException.class);
    }
  }

  /** A start reports each intact block as durable, even one beyond the recorded position. */
  @Test
  void damagedRecoveredBlockAfterAPowerLossIsCorruption() {
    WriteAheadLog log = openLog(disk);
    for (long index = 1; index <= 2; index++) {
      log.appendEntry(1, createEntry(index));
      loop.runUntilIdle();
    }
    new LogEndFile(disk, OWNER.stamp(), 0).close();
    for (int seed = 0; seed < 50; seed++) {
      MemoryDisk crashed = disk.copy();
      long endPosition = openLog(crashed).getDurablePosition();
      crashed.crash(new SplittableRandom(seed));
      flipBit(crashed, (int) endPosition - 1);

      assertThatThrownBy(() -> openLog(crashed)).isInstanceOf(CorruptStorageException.class);
    }
  }

  @Test
  void damagedLastBlockWithoutTheEndFileIsCorruption() throws Exception {
    MemoryDisk crashed = damageAcknowledgedBlock();
    crashed.deleteFile(LogEndFile.FILE_NAME);

    assertThatThrownBy(() -> openLog(crashed)).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void damagedLastBlockWithADamagedEndFileIsCorruption() {
    MemoryDisk crashed = damageAcknowledgedBlock();
    crashed.openFile(LogEndFile.FILE_NAME).write(0, ByteBuffer.allocate(16));

    assertThatThrownBy(() -> openLog(crashed)).hasMessageContaining("wal.end");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logWithoutAValidEndFileHasNoIntactEnd(boolean isDeleted) {
    MemoryDisk crashed = damageAcknowledgedBlock();
    if (isDeleted) {
      crashed.deleteFile(LogEndFile.FILE_NAME);
    } else {
      crashed.openFile(LogEndFile.FILE_NAME).write(0, ByteBuffer.allocate(16));
    }

    try (ScannedLog scanned = new ScannedLog(crashed, OWNER)) {
      assertThat(scanned.getGroup(1).getLastIndex()).isEqualTo(1);
      assertThat(scanned.hasIntactEnd(1)).isFalse();
    }
  }

  /** Each block is a segment, so entry N is in the Nth file. The marker is at entry 4. */
  @ParameterizedTest
  @ValueSource(ints = {0, Segment.HEADER_BYTES, Segment.HEADER_BYTES + Segment.BLOCK_HEADER_BYTES})
  void damagedSegmentIsDeletedOnlyIfTheStoreHasItsEntries(int offset) {
    BlockingExecutor executor = loop.createExecutor(loop);
    WriteAheadLog log = WriteAheadLog.open(disk, OWNER, loop, executor, executor, 64);
    for (long index = 1; index <= 8; index++) {
      log.appendEntry(1, createEntry(index));
      loop.runUntilIdle();
    }
    log.saveHardState(1, new HardState(3, 2));
    log.saveSnapshotMarker(1, new SnapshotMarker(4, 1, new byte[0]));
    loop.runUntilIdle();
    List<String> fileNames = Segment.listFileNames(disk);

    for (int damagedIndex = 1; damagedIndex <= fileNames.size(); damagedIndex++) {
      MemoryDisk damaged = disk.copy();
      flipBit(damaged, fileNames.get(damagedIndex - 1), offset);
      assertThatThrownBy(() -> openLog(damaged, 3)).isInstanceOf(CorruptLogException.class);
      if (damagedIndex > 4) {
        assertThatThrownBy(() -> openLog(damaged, 4)).isInstanceOf(CorruptLogException.class);
        assertThat(Segment.listFileNames(damaged)).isEqualTo(fileNames);
        continue;
      }
      assertThat(Segment.listFileNames(damaged)).isEqualTo(fileNames);
      openLog(damaged, 4).close();
      WriteAheadLog reopened = openLog(damaged);
      assertThat(reopened.getFirstIndex(1)).isEqualTo(damagedIndex + 1);
      assertThat(reopened.getLastIndex(1)).isEqualTo(8);
      assertThat(reopened.getHardState(1)).isEqualTo(new HardState(3, 2));
    }
  }

  private WriteAheadLog openLog(Disk logDisk, long storedIndex) {
    BlockingExecutor executor = loop.createExecutor(loop);
    return WriteAheadLog.open(
        logDisk,
        OWNER,
        loop,
        executor,
        executor,
        64,
        Map.of(),
        (groupId, marker) -> storedIndex >= marker.index());
  }

  /** Returns the files as of the acknowledgement of a second block, which is damaged in them. */
  private MemoryDisk damageAcknowledgedBlock() {
    WriteAheadLog log = openLog(disk);
    log.appendEntry(1, createEntry(1));
    loop.runUntilIdle();
    List<MemoryDisk> copies = new ArrayList<>();
    long endPosition = log.appendEntry(1, createEntry(2));
    log.whenDurable(endPosition, () -> copies.add(disk.copy()));
    loop.runUntilIdle();
    flipBit(copies.get(0), (int) endPosition - 1);
    return copies.get(0);
  }

  private WriteAheadLog openLog(Disk logDisk) {
    BlockingExecutor executor = loop.createExecutor(loop);
    return WriteAheadLog.open(logDisk, OWNER, loop, executor, executor, 1 << 20);
  }

  private static LogEntry createEntry(long index) {
    return new LogEntry(index, 1, (byte) 0, new byte[] {1, 2, 3});
  }

  private static void flipBit(Disk target, int offset) {
    flipBit(target, Segment.listFileNames(target).get(0), offset);
  }

  private static void flipBit(Disk target, String fileName, int offset) {
    byte[] contents = target.readFile(fileName);
    contents[offset] ^= 1;
    target.replaceFile(fileName, contents);
  }
}
