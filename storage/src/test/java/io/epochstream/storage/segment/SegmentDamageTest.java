package io.epochstream.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.UnreadableFileException;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.segment.SegmentRepair.Acceptance;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentDamageTest {
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);
  private static final StorageOwner OTHER_OWNER = StorageOwner.of("other", 1);
  private static final StorageOwner UNSTAMPED_OWNER =
      new StorageOwner(StorageOwner.NO_STAMP, StorageOwner.NO_STAMP);
  private static final String FILE_NAME = SegmentFiles.getFileName(0);

  private final MemoryKeyValueStore index = new MemoryKeyValueStore();
  private final MemoryDisk disk = new MemoryDisk();

  private static SegmentedStore openStore(
      MemoryKeyValueStore storeIndex, MemoryDisk storeDisk, StorageOwner owner) {
    return SegmentedStore.open(
        storeIndex, storeDisk, owner, new SegmentSettings(35_000, 100, /* compression= */ false));
  }

  /** Writes one block of 10,000 bytes for each key. */
  private static SegmentedStore writeRows(SegmentedStore store, String... keys) {
    for (String key : keys) {
      store.write(List.of(createRow(key)));
    }
    return store;
  }

  private static Mutation createRow(String key) {
    return new Mutation.Put(Table.CHUNKS, key.getBytes(UTF_8), key.repeat(10_000).getBytes(UTF_8));
  }

  private static byte[] readRow(SegmentedStore store, String key) {
    return store.get(Table.CHUNKS, key.getBytes(UTF_8));
  }

  private static byte[] createForeignFile(StorageOwner owner, String... keys) {
    MemoryDisk foreignDisk = new MemoryDisk();
    writeRows(openStore(new MemoryKeyValueStore(), foreignDisk, owner), keys);
    return foreignDisk.readFile(FILE_NAME);
  }

  private List<String> repairSegments(StorageOwner owner) {
    return SegmentRepair.repairSegments(index, disk, owner, Acceptance.UNKNOWN_STAMP).stream()
        .map(key -> new String(key, UTF_8))
        .toList();
  }

  /** Release 0.1.0 ended a write with a padding block of any size. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 7, 8})
  void opensUnstampedSegmentWithShortPadding(int bodyBytes) {
    writeRows(openStore(index, disk, UNSTAMPED_OWNER), "a");
    SegmentUsage segment = SegmentUsage.readAll(index).get(0);
    ByteBuf padding = Unpooled.buffer().writeZero(BlockCodec.HEADER_BYTES + bodyBytes);
    BlockCodec.setHeader(padding, 0, 0);
    disk.openFile(FILE_NAME).write(segment.fileBytes(), padding.nioBuffer());
    index.write(List.of(segment.addBytes(padding.readableBytes(), 0, 0).toMutation()));
    StorageOwner owner = new StorageOwner(OWNER.stamp(), StorageOwner.NO_STAMP);

    assertThat(repairSegments(owner)).isEmpty();
    assertThat(readRow(openStore(index, disk, owner), "a")).hasSize(10_000);
  }

  @Test
  void repairRejectsShorterFileOfAnotherOwner() {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    disk.replaceFile(FILE_NAME, createForeignFile(OTHER_OWNER, "a"));
    assertThat(repairSegments(OWNER)).containsExactly("a", "b");
  }

  @ParameterizedTest
  @CsvSource({"15000, KNOWN_STAMP, 1", "10100, KNOWN_STAMP, 3", "10100, NO_STAMP, 2"})
  void truncatedFileIsKeptIfItHasAStampOrIsAccepted(
      int fileBytes, Acceptance acceptance, int lostRowCount) {
    SegmentedStore store = openStore(index, disk, OWNER);
    if (fileBytes == 15_000) {
      writeRows(store, "a", "b");
    } else {
      store.write(List.of(createRow("a"), createRow("b"), createRow("c")));
    }
    disk.openFile(FILE_NAME).truncate(fileBytes);

    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, acceptance)).hasSize(lostRowCount);
  }

  @Test
  void repairRejectsUnstampedFileWithOtherKeys() {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    disk.replaceFile(FILE_NAME, createForeignFile(UNSTAMPED_OWNER, "x"));
    assertThat(repairSegments(OWNER)).containsExactly("a", "b");
  }

  @Test
  void repairKeepsTruncatedFileFromBeforeARelocation() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b", "c", "d", "e");
    openStore(index, disk, new StorageOwner(OWNER.stamp(), OTHER_OWNER.stamp()));
    disk.openFile(FILE_NAME).truncate(25_000);
    assertThat(repairSegments(OWNER)).containsExactly("c", "d");
  }

  @Test
  void repairKeepsOnlySegmentThatLostTheStampsOfTwoRelocations() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b");
    long intermediateStamp = StorageOwner.of("intermediate", 1).stamp();
    openStore(index, disk, new StorageOwner(intermediateStamp, OTHER_OWNER.stamp()));
    openStore(index, disk, new StorageOwner(OWNER.stamp(), intermediateStamp));
    disk.openFile(FILE_NAME).truncate(15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b");
  }

  /** Release 0.2.0 stored only the current stamp in the index. */
  @Test
  void repairKeepsRelocatedSegmentWhoseEarlierStampIsUnknown() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b");
    openStore(index, disk, new StorageOwner(OWNER.stamp(), OTHER_OWNER.stamp()));
    index.write(
        List.of(new Mutation.DeleteRange(Table.CHUNKS, new byte[] {'t'}, new byte[] {'u'})));
    openStore(index, disk, OWNER);
    flipBit(disk.readFile(FILE_NAME).length - 1);
    assertThat(repairSegments(OWNER)).isEmpty();
    assertThat(readRow(openStore(index, disk, OWNER), "b")).hasSize(10_000);
  }

  /** The index lacks both former stamps, as after two relocations by release 0.2.0. */
  @Test
  void repairKeepsTruncatedSegmentThatWasRelocatedBeforeTheUpgrade() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b");
    long intermediateStamp = StorageOwner.of("intermediate", 1).stamp();
    openStore(index, disk, new StorageOwner(intermediateStamp, OTHER_OWNER.stamp()));
    openStore(index, disk, new StorageOwner(OWNER.stamp(), intermediateStamp));
    index.write(
        List.of(new Mutation.DeleteRange(Table.CHUNKS, new byte[] {'t'}, new byte[] {'u'})));
    openStore(index, disk, OWNER);
    disk.openFile(FILE_NAME).truncate(disk.readFile(FILE_NAME).length - 1);
    assertThat(repairSegments(OWNER)).isEmpty();
    disk.openFile(FILE_NAME).truncate(15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b");
  }

  /** Row "c" follows the relocation, so the segment's end does not show the former stamp. */
  @Test
  void repairKeepsSegmentThatLostAllWritesSinceARelocationBeforeTheUpgrade() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b");
    writeRows(openStore(index, disk, new StorageOwner(OWNER.stamp(), OTHER_OWNER.stamp())), "c");
    index.write(
        List.of(new Mutation.DeleteRange(Table.CHUNKS, new byte[] {'t'}, new byte[] {'u'})));
    openStore(index, disk, OWNER);
    disk.openFile(FILE_NAME).truncate(15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b", "c");
  }

  /** Neither the first nor the last write of the segment has the intermediate stamp. */
  @Test
  void repairKeepsSegmentThatEndsBetweenTwoRelocationsBeforeTheUpgrade() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a");
    long intermediateStamp = StorageOwner.of("intermediate", 1).stamp();
    writeRows(
        openStore(index, disk, new StorageOwner(intermediateStamp, OTHER_OWNER.stamp())), "b");
    writeRows(openStore(index, disk, new StorageOwner(OWNER.stamp(), intermediateStamp)), "c");
    deleteFormerOwners();
    openStore(index, disk, OWNER);
    disk.openFile(FILE_NAME).truncate(15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b", "c");
  }

  @Test
  void repairKeepsRelocatedSegmentThatWasTruncatedBeforeTheUpgrade() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b");
    openStore(index, disk, new StorageOwner(OWNER.stamp(), OTHER_OWNER.stamp()));
    deleteFormerOwners();
    disk.openFile(FILE_NAME).truncate(15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b");
  }

  @Test
  void repairRejectsForeignFileWithOtherKeysBeforeTheUpgrade() {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    deleteFormerOwners();
    disk.replaceFile(FILE_NAME, createForeignFile(OTHER_OWNER, "x"));
    assertThat(repairSegments(OWNER)).containsExactly("a", "b");
  }

  @Test
  void repairRejectsForeignFileWithEqualKeysAfterTheUpgrade() {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    deleteFormerOwners();
    openStore(index, disk, OWNER);
    disk.replaceFile(FILE_NAME, createForeignFile(OTHER_OWNER, "a", "b"));
    flipBit(disk.readFile(FILE_NAME).length - 1);
    assertThat(repairSegments(OWNER)).containsExactly("a", "b");
  }

  @Test
  void paddingOfARepairBeforeTheUpgradeHidesNoFormerStamp() {
    writeRows(openStore(index, disk, OTHER_OWNER), "a", "b");
    long relocationOffset = disk.openFile(FILE_NAME).getSize();
    writeRows(openStore(index, disk, new StorageOwner(OWNER.stamp(), OTHER_OWNER.stamp())), "c");
    deleteFormerOwners();
    flipBit(100);
    assertThat(repairSegments(OWNER)).containsExactly("a");
    openStore(index, disk, OWNER);
    disk.openFile(FILE_NAME).truncate(relocationOffset);
    assertThat(repairSegments(OWNER)).containsExactly("a", "c");
  }

  @Test
  void repairRejectsShorterForeignFileWithEqualKeysBeforeTheUpgrade() {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    deleteFormerOwners();
    disk.replaceFile(FILE_NAME, createForeignFile(OTHER_OWNER, "a"));
    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, Acceptance.NO_STAMP)).hasSize(2);
  }

  @Test
  void repairOfRelocatedStoreRejectsForeignFileWithEqualKeysBeforeTheUpgrade() {
    StorageOwner formerOwner = StorageOwner.of("former", 1);
    writeRows(openStore(index, disk, formerOwner), "a", "b");
    openStore(index, disk, new StorageOwner(OWNER.stamp(), formerOwner.stamp()));
    deleteFormerOwners();
    disk.replaceFile(FILE_NAME, createForeignFile(OTHER_OWNER, "a"));
    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, Acceptance.KNOWN_STAMP)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairRejectsUnstampedFileWithEqualKeys(boolean isUpgraded) {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    if (isUpgraded) {
      deleteFormerOwners();
      openStore(index, disk, OWNER);
    }
    disk.replaceFile(FILE_NAME, createForeignFile(UNSTAMPED_OWNER, "a"));
    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, Acceptance.NO_STAMP)).hasSize(2);
  }

  /** A directory of release 0.2.0 lacks the former stamps, until its first start. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void repairKeepsOwnTruncatedUnstampedFile(boolean lacksFormerStamps, boolean isRestarted) {
    writeUnstampedStore();
    if (lacksFormerStamps) {
      deleteFormerOwners();
    }
    if (isRestarted) {
      openStore(index, disk, OWNER);
    }
    disk.openFile(FILE_NAME).truncate(15_000);
    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, Acceptance.NO_STAMP))
        .containsExactly("b".getBytes(UTF_8));
  }

  /** Writes rows "a" and "b" as release 0.1.0 did, and upgrades the store. */
  private void writeUnstampedStore() {
    writeRows(openStore(index, disk, UNSTAMPED_OWNER), "a", "b");
    deleteFormerOwners();
    index.write(List.of(IndexSpace.OWNER.createDelete(new byte[0])));
    openStore(index, disk, new StorageOwner(OWNER.stamp(), StorageOwner.NO_STAMP));
  }

  @Test
  void repairOfUnstampedStoreRejectsUnstampedFileWithEqualKeys() {
    writeUnstampedStore();
    disk.replaceFile(FILE_NAME, createForeignFile(UNSTAMPED_OWNER, "a"));
    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, Acceptance.KNOWN_STAMP)).hasSize(2);
  }

  /** Leaves the index as release 0.2.0 wrote it. */
  private void deleteFormerOwners() {
    index.write(
        List.of(new Mutation.DeleteRange(Table.CHUNKS, new byte[] {'t'}, new byte[] {'u'})));
  }

  @Test
  void repairRejectsDamagedFileOfAnotherOwnerWithEqualKeys() {
    writeRows(openStore(index, disk, OWNER), "a", "b");
    disk.replaceFile(FILE_NAME, createForeignFile(OTHER_OWNER, "a", "b"));
    flipBit(disk.readFile(FILE_NAME).length - 1);
    assertThat(repairSegments(OWNER)).containsExactly("a", "b");
  }

  @Test
  void paddingOfAnEarlierRepairIsNoForeignStamp() {
    SegmentedStore store = writeRows(openStore(index, disk, OWNER), "a");
    store.write(List.of(createRow("b"), createRow("c")));
    flipBit(15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b");
    disk.openFile(FILE_NAME).truncate(25_000);
    assertThat(repairSegments(OWNER)).containsExactly("b", "c");
  }

  @Test
  void unstampedPaddingOfARepairInALaterSegmentIsNoForeignStamp() {
    writeRows(openStore(index, disk, OWNER), "a", "b", "c", "d", "e", "f");
    String fileName = SegmentFiles.getFileName(1);
    byte[] contents = disk.readFile(fileName);
    // Release 0.2.0 repaired the zeroed padding after row "e" like this.
    int paddingOffset = BlockCodec.getBlockBytes(ByteBuffer.wrap(contents), 0);
    int endOffset = contents.length / 2;
    Arrays.fill(contents, paddingOffset, endOffset, (byte) 0);
    BlockCodec.setHeader(Unpooled.wrappedBuffer(contents).writerIndex(endOffset), paddingOffset, 0);
    disk.replaceFile(fileName, contents);
    SegmentUsage segment = SegmentUsage.readAll(index).lastEntry().getValue();
    index.write(List.of(StoreRecovery.appendStamp(disk, segment, OWNER.stamp()).toMutation()));
    deleteFormerOwners();
    openStore(index, disk, OWNER);

    disk.openFile(fileName).truncate(15_000);

    assertThat(SegmentRepair.repairSegments(index, disk, OWNER, Acceptance.NO_STAMP))
        .containsExactly("f".getBytes(UTF_8));
  }

  private void flipBit(int offset) {
    byte[] contents = disk.readFile(FILE_NAME);
    contents[offset] ^= 1;
    disk.replaceFile(FILE_NAME, contents);
  }

  @Test
  void readDetectsIntactBlockOfAnotherRow() {
    SegmentedStore store = writeRows(openStore(index, disk, OWNER), "a", "b");
    byte[] contents = disk.readFile(FILE_NAME);
    byte[] secondWrite = Arrays.copyOfRange(contents, contents.length / 2, contents.length);
    disk.openFile(FILE_NAME).write(0, ByteBuffer.wrap(secondWrite));
    assertThatThrownBy(() -> readRow(store, "a")).isInstanceOf(CorruptStorageException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableSectorIsCorruptionAtTheNextOpen(boolean isFoundByCompaction) {
    writeRows(openStore(index, disk, OWNER), "a", "b", "c", "d");
    SegmentedStore store = openStore(index, disk, OWNER);
    disk.setUnreadableOffset(FILE_NAME, 5_000);
    store.write(
        List.of(new Mutation.DeleteRange(Table.CHUNKS, "b".getBytes(UTF_8), "z".getBytes(UTF_8))));
    Runnable read = isFoundByCompaction ? store::reclaimSpace : () -> readRow(store, "a");

    assertThatThrownBy(read::run).isInstanceOf(UnreadableFileException.class);
    assertThatThrownBy(() -> openStore(index, disk, OWNER))
        .isInstanceOf(CorruptStorageException.class)
        .hasMessageContaining(FILE_NAME);
  }

  @Test
  void transientReadErrorIsNoCorruption() {
    SegmentedStore store = writeRows(openStore(index, disk, OWNER), "a");
    disk.setUnreadableOffset(FILE_NAME, 5_000);
    assertThatThrownBy(() -> readRow(store, "a")).isInstanceOf(UnreadableFileException.class);
    disk.setUnreadableOffset(FILE_NAME, -1);

    assertThat(readRow(openStore(index, disk, OWNER), "a")).hasSize(10_000);
    assertThat(disk.listFiles()).containsExactly(FILE_NAME);
  }

  @Test
  void unreadableStampIsCorruption() {
    writeRows(openStore(index, disk, OWNER), "a");
    disk.setUnreadableOffset(FILE_NAME, disk.openFile(FILE_NAME).getSize() - 1);
    assertThatThrownBy(() -> openStore(index, disk, OWNER))
        .isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void repairLosesOnlyTheRowOnAnUnreadableSector() {
    writeRows(openStore(index, disk, OWNER), "a", "b", "c");
    disk.setUnreadableOffset(FILE_NAME, 15_000);
    assertThat(repairSegments(OWNER)).containsExactly("b");
    assertThat(readRow(openStore(index, disk, OWNER), "c")).hasSize(10_000);
  }
}
