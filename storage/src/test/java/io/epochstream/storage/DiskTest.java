package io.epochstream.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.storage.fakes.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  @Test
  void storeSyncsTheEntryOfADirectoryThatItDidNotCreate(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectories(parent.toRealPath().resolve("data/store"));
    Path events = parent.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      RocksDbStore.open(directory, RocksDbStore.Settings.DEFAULT).close();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> event.getString("path"))
        .contains(directory.getParent().toString(), parent.toRealPath().toString());
  }

  abstract static class Contract {
    abstract Disk createDisk();

    @Test
    void readsWhatWasWrittenAtEachOffset() {
      Disk disk = createDisk();
      try (DiskFile file = disk.createFile("a")) {
        file.write(0, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
        file.truncate(2);
        file.write(3, ByteBuffer.wrap(new byte[] {8, 9}, 1, 1));
        assertThatThrownBy(() -> file.read(3, ByteBuffer.allocate(2)))
            .isInstanceOf(UncheckedIOException.class);
      }
      assertThat(disk.readFile("a")).containsExactly(1, 2, 0, 9);
    }

    @Test
    void replacesListsAndDeletesFiles() {
      Disk disk = createDisk();
      disk.replaceFile("b", new byte[] {1, 2});
      disk.replaceFile("b", new byte[] {3});
      disk.replaceFile("a", new byte[0]);
      assertThat(disk.listFiles()).containsExactly("a", "b");
      assertThat(disk.readFile("b")).containsExactly(3);
      disk.deleteFile("b");
      assertThat(disk.readFile("b")).isNull();
      assertThatThrownBy(() -> disk.openFile("b")).isInstanceOf(UncheckedIOException.class);
      assertThat(disk.getFreeBytes()).isPositive();
    }
  }

  @Nested
  class OnFileSystem extends Contract {
    @TempDir Path directory;

    @Override
    Disk createDisk() {
      return new FileDisk(directory.resolve("missing/parent"));
    }
  }

  @Nested
  class InMemory extends Contract {
    @Override
    Disk createDisk() {
      return new MemoryDisk();
    }

    @Test
    void crashRetainsSyncedBytesAndDropsTearsOrRetainsTheRest() {
      byte[] ones = new byte[500];
      Arrays.fill(ones, (byte) 1);
      Set<String> outcomes = new HashSet<>();
      for (int seed = 0; seed < 50; seed++) {
        MemoryDisk disk = new MemoryDisk();
        disk.replaceFile("a", new byte[] {7});
        disk.openFile("a").write(1, ByteBuffer.wrap(ones));
        disk.crash(new SplittableRandom(seed));
        byte[] contents = disk.readFile("a");
        assertThat(contents).startsWith(7);
        byte[] tail = Arrays.copyOfRange(contents, 1, contents.length);
        outcomes.add(
            tail.length == 0 ? "dropped" : Arrays.equals(tail, ones) ? "retained" : "torn");
      }
      assertThat(outcomes).containsExactlyInAnyOrder("dropped", "retained", "torn");
    }
  }
}
