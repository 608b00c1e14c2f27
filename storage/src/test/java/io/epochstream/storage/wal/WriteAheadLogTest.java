package io.epochstream.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.testsupport.ManualLoop;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteAheadLogTest {
  private static final int SEGMENT_BYTES = 1_000;
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);

  private MemoryDisk disk = new MemoryDisk();
  private ManualLoop loop;
  private BlockingExecutor executor;
  private WriteAheadLog log;

  private void openLog(Disk logDisk) {
    loop = new ManualLoop();
    executor = loop.createExecutor(loop);
    log = WriteAheadLog.open(logDisk, OWNER, loop, executor, executor, SEGMENT_BYTES);
  }

  private static byte[] createPayload(int groupId, long index, long term) {
    return (groupId + "/" + index + "/" + term + ";").repeat((int) (index % 20)).getBytes(UTF_8);
  }

  private long appendEntry(int groupId, long term) {
    long index = log.getLastIndex(groupId) + 1;
    return log.appendEntry(
        groupId, new LogEntry(index, term, (byte) -index, createPayload(groupId, index, term)));
  }

  private void appendDurably(int groupId, int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      appendEntry(groupId, 1);
      loop.runUntilIdle();
    }
  }

  private void releaseThrough(int groupId, long index) {
    log.saveSnapshotMarker(
        groupId, new SnapshotMarker(index, log.getTerm(groupId, index), new byte[] {(byte) index}));
    log.releasePrefix(groupId, index);
  }

  private List<LogEntry> readEntries(int groupId, long fromIndex, long maxBytes) {
    List<LogEntry> result = new ArrayList<>();
    log.readEntries(
        groupId,
        fromIndex,
        log.getLastIndex(groupId),
        maxBytes,
        entries -> {
          for (LogEntry entry : entries) {
            assertThat(entry.payload())
                .isEqualTo(createPayload(groupId, entry.index(), entry.term()));
            assertThat(entry.kind()).isEqualTo((byte) -entry.index());
          }
          result.addAll(entries);
        });
    return result;
  }

  @Test
  void recoversFromRealFiles(@TempDir Path directory) {
    openLog(new FileDisk(directory));
    appendDurably(1, 30);
    String expected = describeLog();
    log.close();
    openLog(new FileDisk(directory));
    assertThat(describeLog()).isEqualTo(expected);
    List<LogEntry> all = readEntries(1, 1, Long.MAX_VALUE);
    List<LogEntry> limited = readEntries(1, 5, 0);
    loop.runUntilIdle();
    assertThat(all).hasSize(30);
    assertThat(limited).extracting(LogEntry::index).containsExactly(5L);
    log.close();
  }

  @Test
  void rewrittenSuffixFreesItsSegmentsAndSurvivesACrashAtAnySync() {
    openLog(disk);
    appendDurably(1, 20);
    releaseThrough(1, 2);
    appendDurably(2, 60);
    releaseThrough(2, 60);
    loop.runUntilIdle();
    long sizeBytes = log.getSizeBytes();
    List<MemoryDisk> images = new ArrayList<>(List.of(disk.copy()));
    disk.setSyncListener(() -> images.add(disk.copy()));

    log.rewriteSuffix(1, appendedBytes -> assertThat(appendedBytes).isPositive());
    loop.runUntilIdle();

    assertThat(log.getSizeBytes()).isLessThan(sizeBytes / 2);
    images.add(disk.copy());
    for (MemoryDisk image : images) {
      openLog(image);
      List<LogEntry> entries = readEntries(1, 3, Long.MAX_VALUE);
      loop.runUntilIdle();
      assertThat(entries).hasSize(18);
    }
  }

  @Test
  void rewriteInSeveralBlocksIsRecoveredAndScannedAfterACrashAtAnySync() {
    openLog(disk);
    appendDurably(1, 100);
    long startPosition = log.getAppendedPosition();
    List<MemoryDisk> images = new ArrayList<>();
    disk.setSyncListener(
        () -> {
          assertThat(log.getPendingBytes()).isLessThan(3 * SEGMENT_BYTES);
          images.add(disk.copy());
        });

    log.rewriteSuffix(1, appendedBytes -> {});
    loop.runUntilIdle();

    assertThat(log.getFirstPosition(1)).isGreaterThan(startPosition);
    images.add(disk.copy());
    for (MemoryDisk image : images) {
      try (ScannedLog scannedLog = new ScannedLog(image, OWNER)) {
        for (long index = 0; index < 100; index++) {
          assertThat(scannedLog.getGroup(1).readSuccessor(index, 1)).isNotNull();
        }
      }
      openLog(image);
      List<LogEntry> entries = readEntries(1, 1, Long.MAX_VALUE);
      loop.runUntilIdle();
      assertThat(entries).hasSize(100);
    }
  }

  @Test
  void rewriteDoesNotRestoreEntriesThatWereReplacedDuringItsRead() {
    openLog(disk);
    appendDurably(1, 5);
    List<Long> appendedSizes = new ArrayList<>();

    log.rewriteSuffix(1, appendedSizes::add);
    log.truncateSuffix(1, 5);
    appendEntry(1, 2);
    loop.runUntilIdle();

    assertThat(appendedSizes).containsExactly(0L);
    assertThat(log.getTerm(1, 5)).isEqualTo(2);
  }

  @Test
  void unreadableSectorIsCorruptionAndCostsTheSalvageOnlyItsRange() {
    openLog(disk);
    appendDurably(1, 30);
    log.close();
    disk.setUnreadableOffset(Segment.listFileNames(disk).get(1), 100);

    assertThatThrownBy(() -> openLog(disk)).isInstanceOf(CorruptStorageException.class);
    try (ScannedLog scannedLog = new ScannedLog(disk, OWNER)) {
      assertThat(scannedLog.getGapCount()).isPositive();
      assertThat(scannedLog.getGroupIds()).containsExactly(1);
    }
  }

  /** Linux keeps the pages of a failed sync readable, but no longer counts them as dirty. */
  @Test
  void recoveryMakesTheBlockOfAFailedSyncDurable() {
    openLog(disk);
    appendDurably(1, 1);
    MemoryDisk device = disk.copy();
    appendDurably(1, 1);
    MemoryDisk pageCache = disk.copy();
    Disk cachedDevice =
        Reflection.newProxy(
            Disk.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(pageCache, arguments);
              return result instanceof DiskFile cachedFile
                  ? mirrorWrites(cachedFile, device.openFile((String) arguments[0]))
                  : result;
            });

    openLog(cachedDevice);
    assertThat(log.getLastIndex(1)).isEqualTo(2);
    openLog(device);
    assertThat(log.getLastIndex(1)).isEqualTo(2);
  }

  private static DiskFile mirrorWrites(DiskFile file, DiskFile mirror) {
    return Reflection.newProxy(
        DiskFile.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("write")) {
            mirror.write((long) arguments[0], ((ByteBuffer) arguments[1]).duplicate());
          }
          return method.invoke(file, arguments);
        });
  }

  @Test
  void writesDuringOneSyncShareTheNext() {
    openLog(disk);
    List<Long> durablePositions = new ArrayList<>();
    Runnable callback = () -> durablePositions.add(log.getDurablePosition());
    long first = appendEntry(1, 1);
    loop.runTasks(1);
    log.whenDurable(appendEntry(2, 1), callback);
    long third = appendEntry(3, 1);
    log.whenDurable(first, callback);
    assertThat(log.getPendingBytes()).isEqualTo(third);
    loop.runUntilIdle();
    assertThat(durablePositions).containsExactly(first, third);
  }

  @Test
  void deletesSegmentsOnlyAfterEveryGroupReleasedThemAndReadsFinished() {
    openLog(disk);
    log.saveHardState(2, new HardState(7, 3));
    appendDurably(2, 2);
    appendDurably(1, 50);
    releaseThrough(1, 50);
    appendDurably(2, 1);
    assertThat(log.getSizeBytes()).isEqualTo(log.getAppendedPosition());
    assertThat(log.getPinningGroups(SEGMENT_BYTES)).containsExactly(2);
    assertThat(log.getLastPinningIndex(2, SEGMENT_BYTES)).isEqualTo(2);

    List<LogEntry> entries = readEntries(2, 1, Long.MAX_VALUE);
    releaseThrough(2, 3);
    loop.runUntilIdle();
    assertThat(entries).hasSize(3);
    assertThat(Segment.listFileNames(disk)).hasSize(1);
    openLog(disk);
    assertThat(log.getHardState(2)).isEqualTo(new HardState(7, 3));
  }

  @Test
  void everyDamagedByteIsCorruptionExceptInTheLastBlock() {
    openLog(disk);
    appendDurably(1, 14);
    long lastBlockPosition = log.getAppendedPosition();
    appendDurably(1, 1);
    long endPosition = log.getAppendedPosition();
    assertThat(Segment.listFileNames(disk)).hasSize(2);
    // As after a power loss, only the segments show the damage.
    new LogEndFile(disk, OWNER.stamp(), 0).close();
    long position = 0;
    for (String name : Segment.listFileNames(disk)) {
      for (int offset = 0; offset < disk.readFile(name).length; offset++, position++) {
        MemoryDisk damaged = disk.copy();
        byte[] contents = damaged.readFile(name);
        contents[offset] ^= 0x10;
        damaged.replaceFile(name, contents);
        if (position < lastBlockPosition) {
          assertThatThrownBy(() -> openLog(damaged), "position %d", position)
              .isInstanceOf(CorruptStorageException.class);
          assertThat(damaged.readFile(name)).isEqualTo(contents);
          WriteAheadLog.listFileNames(damaged).forEach(damaged::deleteFile);
        }
        openLog(damaged);
        assertThat(log.getLastIndex(1))
            .isEqualTo(position < lastBlockPosition ? 0 : position < endPosition ? 14 : 15);
      }
    }
  }

  @Test
  void recycledFileYieldsNoneOfItsEarlierRecords() {
    openLog(disk);
    for (int round = 0; round < 40; round++) {
      appendDurably(1, 3);
      releaseThrough(1, log.getLastIndex(1) - 1);
      loop.runUntilIdle();
      String expected = describeLog();
      WriteAheadLog runningLog = log;
      log = WriteAheadLog.open(disk.copy(), OWNER, loop, executor, executor, SEGMENT_BYTES);
      assertThat(describeLog()).isEqualTo(expected);
      log = runningLog;
    }
    assertThat(SpareFiles.listFileNames(disk)).hasSizeBetween(1, 3);
  }

  @Test
  void preallocatesASegmentOnlyWithEnoughFreeSpace() {
    for (int freeSegmentCount : List.of(1, 100)) {
      disk = new MemoryDisk();
      disk.setFreeBytes((long) freeSegmentCount * SEGMENT_BYTES);
      openLog(disk);
      while (log.getSizeBytes() < SEGMENT_BYTES * 3 / 4) {
        appendDurably(1, 1);
        loop.advanceTime(Duration.ofSeconds(1));
      }
      assertThat(SpareFiles.listFileNames(disk)).hasSize(freeSegmentCount == 1 ? 0 : 1);
    }
  }

  @Test
  void busyLogPacesItsSyncsAndIdleLogSyncsAtOnce() {
    openLog(disk);
    log.setDelayShareSource(() -> 1);
    appendEntry(1, 1);
    loop.runUntilIdle();
    loop.advanceTime(Duration.ofNanos(DelayBudget.PEER_ENTRY_WAIT_NANOS));
    assertThat(log.getPendingBytes()).isZero();

    appendEntry(2, 1);
    log.whenBatchDue(() -> appendEntry(3, 1));
    loop.runUntilIdle();
    assertThat(log.getPendingBytes()).isPositive();
    assertThat(log.getLastIndex(3)).isZero();
    loop.advanceTime(
        Duration.ofNanos(DelayBudget.LOG_ROUND_NANOS + DelayBudget.PEER_ENTRY_WAIT_NANOS));
    assertThat(log.getLastIndex(3)).isOne();
    assertThat(log.getPendingBytes()).isZero();

    log.setDelayShareSource(() -> 0);
    loop.advanceTime(Duration.ofSeconds(10));
    appendDurably(2, 3);
    assertThat(log.getPendingBytes()).isZero();
  }

  @Test
  void missingSegmentIsCorruption() {
    openLog(disk);
    appendDurably(1, 30);
    for (String name : disk.listFiles().subList(0, 2)) {
      MemoryDisk damaged = disk.copy();
      damaged.deleteFile(name);
      assertThatThrownBy(() -> openLog(damaged)).isInstanceOf(CorruptStorageException.class);
    }
  }

  @Test
  void lossOfDurableBlocksAtTheEndIsCorruption() {
    openLog(disk);
    appendDurably(1, 15);
    loop.advanceTime(Duration.ofSeconds(1));
    String name = Iterables.getLast(Segment.listFileNames(disk));
    byte[] contents = disk.readFile(name);

    for (int length = 0;
        length < log.getAppendedPosition() - Long.parseLong(name.replace(".wal", ""));
        length++) {
      MemoryDisk damaged = disk.copy();
      damaged.replaceFile(name, Arrays.copyOf(contents, length));
      assertThatThrownBy(() -> openLog(damaged), "length %d", length)
          .isInstanceOf(CorruptStorageException.class);
      assertThat(damaged.readFile(name)).hasSize(length);
    }
    disk.deleteFile(name);
    assertThatThrownBy(() -> openLog(disk)).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void unknownFormatVersionIsRefusedButIsNotCorruption() {
    openLog(disk);
    appendDurably(1, 1);
    String name = Iterables.getOnlyElement(Segment.listFileNames(disk));
    ByteBuffer contents = ByteBuffer.wrap(disk.readFile(name)).putInt(4, 99);
    CRC32C checksum = new CRC32C();
    checksum.update(contents.array(), 0, 24);
    disk.replaceFile(name, contents.putInt(24, (int) checksum.getValue()).array());
    assertThatThrownBy(() -> openLog(disk))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("version 99");
  }

  @Test
  void refusesIndexesOutsideTheLog() {
    openLog(disk);
    appendDurably(1, 3);
    releaseThrough(1, 2);
    long position = log.getAppendedPosition();
    assertThatThrownBy(() -> log.appendEntry(1, new LogEntry(5, 1, (byte) 0, new byte[0])))
        .hasMessage("entry index 5 of group 1 is outside [4, 4]");
    assertThatThrownBy(() -> log.truncateSuffix(1, 2)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> log.releasePrefix(1, 3)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> readEntries(1, 2, 0)).isInstanceOf(IllegalArgumentException.class);
    assertThat(log.getAppendedPosition()).isEqualTo(position);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void crashRetainsTheStateAfterSomeTaskAtOrAboveTheDurablePosition(
      boolean rewritesSuffixes, boolean copiesBlocks) {
    for (int seed = 0; seed < 300; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      disk = new MemoryDisk();
      openLog(disk);
      for (int crash = 0; crash < 8; crash++) {
        if (copiesBlocks) {
          log.enableBlockCopies(executor, 0);
          for (int i = 0; i < BlockCommitter.MODE_CHANGE_SYNC_COUNT; i++) {
            log.probeDisk(() -> {});
            loop.runUntilIdle();
          }
        }
        TreeMap<Long, String> statesByPosition =
            new TreeMap<>(Map.of(log.getAppendedPosition(), describeLog()));
        disk.setSyncListener(
            () -> {
              if (random.nextInt(15) == 0) {
                throw new PowerLossException();
              }
            });
        assertThatThrownBy(
                () -> {
                  while (true) {
                    for (int i = random.nextInt(4); i >= 0; i--) {
                      runRandomOperation(random);
                    }
                    if (rewritesSuffixes) {
                      rewriteRandomSuffix(random);
                    }
                    statesByPosition.put(log.getAppendedPosition(), describeLog());
                    try {
                      loop.runTasks(random.nextInt(rewritesSuffixes ? 40 : 5));
                    } finally {
                      // A rewrite advances the position without changing the state.
                      statesByPosition.put(
                          log.getAppendedPosition(), statesByPosition.lastEntry().getValue());
                    }
                  }
                })
            .hasCauseInstanceOf(PowerLossException.class);
        Collection<String> expectedStates =
            statesByPosition.tailMap(log.getDurablePosition()).values();
        disk.setSyncListener(() -> {});
        disk.crash(random);
        openLog(disk);
        assertThat(describeLog()).as("seed %d", seed).isIn(expectedStates);
      }
    }
  }

  private void rewriteRandomSuffix(RandomGenerator random) {
    int groupId = random.nextInt(3);
    for (int i = random.nextInt(40); i >= 0; i--) {
      appendEntry(groupId, random.nextInt(99));
    }
    log.rewriteSuffix(groupId, appendedBytes -> {});
  }

  private void runRandomOperation(RandomGenerator random) {
    int groupId = random.nextInt(3);
    long markerIndex = log.getSnapshotMarker(groupId).index();
    long index = random.nextLong(markerIndex, log.getLastIndex(groupId) + 1);
    switch (random.nextInt(20)) {
      case 0, 1 -> log.resetGroup(groupId, new SnapshotMarker(random.nextInt(50), 3, new byte[2]));
      case 2, 3 -> log.truncateSuffix(groupId, index + 1);
      case 4, 5 -> log.saveHardState(groupId, new HardState(random.nextInt(99), random.nextInt(5)));
      case 6, 7, 8 -> releaseThrough(groupId, index);
      default -> {
        appendEntry(groupId, random.nextInt(99));
        readEntries(groupId, log.getFirstIndex(groupId), 500);
      }
    }
  }

  private String describeLog() {
    StringBuilder text = new StringBuilder();
    for (int groupId : log.getGroupIds()) {
      SnapshotMarker marker = log.getSnapshotMarker(groupId);
      text.append(groupId)
          .append(log.getHardState(groupId))
          .append(Arrays.toString(marker.metadata()));
      for (long index = marker.index(); index <= log.getLastIndex(groupId); index++) {
        text.append(index).append('@').append(log.getTerm(groupId, index)).append(' ');
      }
    }
    return text.toString();
  }

  private static final class PowerLossException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }
}
