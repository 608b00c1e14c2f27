package io.epochstream.storage.wal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.ManualLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log on a slow disk, where it acknowledges a block before the end file covers it. */
class BlockCopyTest {
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);
  private static final int SEGMENT_BYTES = 2 << 20;

  private final MemoryDisk disk = new MemoryDisk();
  private final ManualLoop loop = new ManualLoop();
  private final BlockingExecutor executor = loop.createExecutor(loop);

  @Test
  void blockAndCopyAreSyncedConcurrentlyAndBothPrecedeTheAcknowledgement() {
    Queue<Runnable> operations = new ArrayDeque<>();
    BlockingExecutor queuedExecutor = loop.createExecutor(operations::add);
    WriteAheadLog log = openSlowLog(disk);
    log.enableBlockCopies(queuedExecutor, 0);

    long endPosition = appendEntry(log, 10);
    assertThat(operations).hasSize(1);
    assertThat(log.getDurablePosition()).isLessThan(endPosition);
    operations.remove().run();
    loop.runUntilIdle();

    assertThat(log.getDurablePosition()).isEqualTo(endPosition);
    assertThat(LogEndFile.readPosition(disk, OWNER)).isLessThan(endPosition);
    loop.advanceTime(Duration.ofNanos(BlockCommitter.END_FILE_DELAY_NANOS));
    operations.remove().run();
    disk.crash(new SplittableRandom(1));
    assertThat(LogEndFile.readPosition(disk, OWNER)).isEqualTo(endPosition);
  }

  @Test
  void blockThatMissesASyncOfTheEndFileWaitsForNoSecondDelay() {
    Queue<Runnable> operations = new ArrayDeque<>();
    WriteAheadLog log = openSlowLog(disk);
    appendEntry(log, 10);
    Duration delay = Duration.ofNanos(BlockCommitter.END_FILE_DELAY_NANOS);
    loop.advanceTime(delay);
    log.enableBlockCopies(loop.createExecutor(operations::add), 0);
    appendEntry(log, 10);
    operations.remove().run();
    loop.runUntilIdle();
    loop.advanceTime(delay);
    Runnable firstSync = operations.remove();
    long endPosition = appendEntry(log, 10);
    operations.remove().run();
    loop.runUntilIdle();

    disk.setSyncListener(() -> loop.advanceClocks(delay.toNanos()));
    firstSync.run();
    loop.runUntilIdle();
    loop.advanceTime(Duration.ZERO);
    operations.remove().run();

    assertThat(LogEndFile.readPosition(disk, OWNER)).isEqualTo(endPosition);
  }

  @Test
  void copyOfASmallBlockHasNoBytesOfAnEarlierOne(@TempDir Path directory) throws IOException {
    byte[] payload = new byte[400];
    new SplittableRandom(1).nextBytes(payload);
    String part = new String(payload, 200, 20, ISO_8859_1);
    WriteAheadLog log = openSlowLog(new FileDisk(directory));
    appendEntry(log, 1);
    log.appendEntry(1, new LogEntry(3, 1, (byte) 0, payload));
    loop.runUntilIdle();
    assertThat(readCopies(directory)).contains(part);

    log.startCleanSegment(position -> {});
    loop.runAllTimers();
    appendEntry(log, 1);
    appendEntry(log, 1);

    assertThat(readCopies(directory)).doesNotContain(part);
    log.close();
  }

  private static String readCopies(Path directory) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String name : BlockCopy.FILE_NAMES) {
      text.append(Files.readString(directory.resolve(name), ISO_8859_1));
    }
    return text.toString();
  }

  @Test
  void closeSucceedsIfTheEndFileCannotBeSynced() {
    WriteAheadLog log = openSlowLog(disk);
    appendEntry(log, 10);
    disk.setSyncListener(
        () -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        });
    log.close();
    disk.setSyncListener(() -> {});
    disk.crash(new SplittableRandom(1));

    assertThat(openLog(disk).getLastIndex(1)).isEqualTo(2);
  }

  @Test
  void copiesFollowTheDurationOfSyncs() {
    WriteAheadLog log = openLog(disk);
    log.enableBlockCopies(executor, 1_000);
    for (long syncNanos : new long[] {999, 1_000, 999}) {
      disk.setSyncListener(() -> loop.advanceClocks(syncNanos));
      for (int i = 0; i < BlockCommitter.MODE_CHANGE_SYNC_COUNT; i++) {
        appendEntry(log, 10);
        loop.runAllTimers();
      }
      long endPosition = appendEntry(log, 10);
      assertThat(LogEndFile.readPosition(disk, OWNER) < endPosition).isEqualTo(syncNanos == 1_000);
      loop.runAllTimers();
    }
  }

  @Test
  void largeBlockAndFirstBlockOfASegmentWaitForTheEndFile() {
    WriteAheadLog log = openSlowLog(disk);
    for (int payloadBytes : new int[] {SEGMENT_BYTES, 10}) {
      assertThat(appendEntry(log, payloadBytes)).isEqualTo(LogEndFile.readPosition(disk, OWNER));
    }
    assertThat(Segment.listFileNames(disk)).hasSize(2);
  }

  @Test
  void cleanSegmentDeletesTheCopiesOnceTheEndFileCoversThem() {
    WriteAheadLog log = openSlowLog(disk);
    long endPosition = appendEntry(log, 10);
    assertThat(disk.listFiles()).containsAll(BlockCopy.FILE_NAMES);
    List<Long> positions = new ArrayList<>();

    log.startCleanSegment(positions::add);
    loop.runAllTimers();

    assertThat(positions).containsExactly(endPosition);
    assertThat(disk.listFiles()).doesNotContainAnyElementsOf(BlockCopy.FILE_NAMES);
    appendEntry(log, 10);
    disk.crash(new SplittableRandom(1));
    assertThat(openLog(disk).getLastIndex(1)).isEqualTo(log.getLastIndex(1));
  }

  /** Each image is a power loss at one sync of three group commits, or after them. */
  @Test
  void noDamageToOneFileAfterAPowerLossSilentlyLosesAnAcknowledgedBlock() {
    record Image(MemoryDisk disk, long acknowledgedIndex) {}
    List<Image> images = new ArrayList<>();
    for (int seed = 0; seed < 60; seed++) {
      MemoryDisk live = new MemoryDisk();
      WriteAheadLog log = openSlowLog(live);
      appendEntry(log, 20);
      int[] remainingSyncs = {seed % 7};
      live.setSyncListener(
          () -> {
            if (remainingSyncs[0]-- == 0) {
              throw new UnsupportedOperationException("power loss");
            }
          });
      long acknowledgedIndex = log.getLastIndex(1);
      try {
        for (int i = 0; i < 3; i++) {
          appendEntry(log, 40);
          acknowledgedIndex = log.getLastIndex(1);
        }
      } catch (IllegalStateException e) {
        assertThat(e).hasRootCauseMessage("power loss");
        live.setSyncListener(() -> {});
      }
      live.crash(new SplittableRandom(seed));
      images.add(new Image(live.copy(), acknowledgedIndex));
      loop.runUntilIdle();
    }

    for (Image image : images) {
      assertThat(openLog(image.disk().copy()).getLastIndex(1))
          .isGreaterThanOrEqualTo(image.acknowledgedIndex());
      for (MemoryDisk damaged : listDamagedCopies(image.disk())) {
        try (ScannedLog scanned = new ScannedLog(damaged, OWNER)) {
          if (scanned.hasIntactEnd(1)) {
            assertThat(scanned.getGroup(1).getIndexes()).contains(image.acknowledgedIndex());
          }
        }
        try {
          assertThat(openLog(damaged).getLastIndex(1))
              .isGreaterThanOrEqualTo(image.acknowledgedIndex());
        } catch (CorruptStorageException e) {
          assertThat(e).hasMessageContaining("log");
        }
      }
    }
  }

  @Test
  void truncatedBlockIsRestoredInRealFiles(@TempDir Path directory) {
    Disk files = new FileDisk(directory);
    long startPosition;
    try (WriteAheadLog log = openSlowLog(files)) {
      appendEntry(log, 5_000);
      startPosition = log.getDurablePosition();
      appendEntry(log, 9_000);
    }
    assertThat(LogEndFile.readPosition(files, OWNER)).isGreaterThan(startPosition);
    new LogEndFile(files, OWNER.stamp(), startPosition).close();
    try (DiskFile segment = files.openFile(Segment.listFileNames(files).get(0))) {
      segment.truncate(startPosition);
    }

    try (ScannedLog scanned = new ScannedLog(files, OWNER)) {
      assertThat(scanned.getGroup(1).readEntry(3).payload()).hasSize(9_000);
      assertThat(scanned.getGapCount()).isZero();
    }
    openLog(files).close();
    BlockCopy.FILE_NAMES.forEach(files::deleteFile);
    try (WriteAheadLog log = openLog(files)) {
      assertThat(log.getPayloadBytes(1, 3)).isEqualTo(9_000);
    }
  }

  @Test
  void copyProvesThatThePrecedingBlocksWereDurable() {
    WriteAheadLog log = openSlowLog(disk);
    long startPosition = log.getDurablePosition();
    appendEntry(log, 10);
    appendEntry(log, 10);
    disk.openFile(Segment.listFileNames(disk).get(0)).truncate(startPosition);

    assertThatThrownBy(() -> openLog(disk)).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void acknowledgedBlockIsNotDroppedIfItAndItsCopyAreDamaged() throws Exception {
    WriteAheadLog log = openSlowLog(disk);
    long startPosition = log.getDurablePosition();
    assertThat(appendEntry(log, 10)).isEqualTo(log.getDurablePosition());
    MemoryDisk crashed = disk.copy();
    crashed.openFile(Segment.listFileNames(crashed).get(0)).truncate(startPosition);
    BlockCopy.FILE_NAMES.forEach(name -> crashed.openFile(name).truncate(0));

    KnownIssues.expectFailure(
        "An acknowledged block can pass as a torn tail on a slow disk",
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(() -> openLog(crashed)).isInstanceOf(CorruptStorageException.class));
  }

  @Test
  void copiesOfAnotherLogAreIgnored() {
    appendEntry(openSlowLog(disk), 10);
    MemoryDisk other = new MemoryDisk();
    openSlowLog(other);
    BlockCopy.FILE_NAMES.forEach(name -> disk.copyFile(name, other));

    assertThat(openLog(other).getLastIndex(1)).isEqualTo(1);
  }

  /** Flips bits, truncates and deletes, in each file of the log. */
  private static List<MemoryDisk> listDamagedCopies(MemoryDisk original) {
    List<MemoryDisk> copies = new ArrayList<>();
    for (String name : WriteAheadLog.listFileNames(original)) {
      byte[] contents = original.readFile(name);
      for (int offset = 0; offset < contents.length; offset += 7) {
        MemoryDisk flipped = original.copy();
        flipped
            .openFile(name)
            .write(offset, ByteBuffer.wrap(new byte[] {(byte) ~contents[offset]}));
        MemoryDisk truncated = original.copy();
        truncated.openFile(name).truncate(offset);
        copies.addAll(List.of(flipped, truncated));
      }
      MemoryDisk deleted = original.copy();
      deleted.deleteFile(name);
      copies.add(deleted);
    }
    return copies;
  }

  /** Returns a log with one entry that copies its next blocks. */
  private WriteAheadLog openSlowLog(Disk logDisk) {
    WriteAheadLog log = openLog(logDisk);
    log.enableBlockCopies(executor, 0);
    appendEntry(log, 10);
    for (int i = 0; i < BlockCommitter.MODE_CHANGE_SYNC_COUNT; i++) {
      log.probeDisk(() -> {});
      loop.runUntilIdle();
    }
    return log;
  }

  private WriteAheadLog openLog(Disk logDisk) {
    return WriteAheadLog.open(logDisk, OWNER, loop, executor, executor, SEGMENT_BYTES);
  }

  /** Runs no timer, so the end file does not follow a copied block. */
  private long appendEntry(WriteAheadLog log, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(log.getLastIndex(1)).nextBytes(payload);
    long endPosition =
        log.appendEntry(1, new LogEntry(log.getLastIndex(1) + 1, 1, (byte) 0, payload));
    loop.runUntilIdle();
    return endPosition;
  }
}
