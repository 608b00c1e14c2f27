package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.epochstream.server.node.NodeIdentity;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * All persistent state of one simulated node. {@code quarantine} has its damaged files, newest
 * first.
 */
record NodeStorage(MemoryDisk disk, MemoryKeyValueStore store, List<NodeStorage> quarantine) {
  /** Small enough that a run fills and compacts several segments. */
  static final SegmentSettings SEGMENT_SETTINGS = new SegmentSettings(8 << 10, 512, true);

  static NodeStorage createEmpty() {
    return new NodeStorage(new MemoryDisk(), new MemoryKeyValueStore(), List.of());
  }

  /** Opens the store as a starting node does, with {@link #store} as its index. */
  KeyValueStore openStore() {
    return SegmentedStore.open(store, disk, readOwner(), SEGMENT_SETTINGS);
  }

  StorageOwner readOwner() {
    return requireNonNull(NodeIdentity.readFrom(disk)).toStorageOwner();
  }

  /** Returns what remains after the log and the store have moved into quarantine. */
  NodeStorage copyWithoutReplicas() {
    MemoryDisk copy = disk.copy();
    WriteAheadLog.listFileNames(disk).forEach(copy::deleteFile);
    listSegmentFiles().forEach(copy::deleteFile);
    copy.syncDirectory();
    return new NodeStorage(
        copy,
        new MemoryKeyValueStore(),
        Stream.concat(Stream.of(this), quarantine.stream()).toList());
  }

  /** Returns a copy whose store is empty, beside the intact log. */
  NodeStorage copyWithoutStore() {
    return copyWithStoreOf(createEmpty());
  }

  /** Returns a copy that has the store, with its segment files, of {@code other}. */
  NodeStorage copyWithStoreOf(NodeStorage other) {
    NodeStorage copy = new NodeStorage(disk.copy(), other.store.copy(), quarantine);
    listSegmentFiles().forEach(copy.disk::deleteFile);
    copy.disk.syncDirectory();
    for (String name : other.listSegmentFiles()) {
      copy.disk.replaceFile(name, requireNonNull(other.disk.readFile(name)));
    }
    return copy;
  }

  private List<String> listSegmentFiles() {
    return disk.listFiles().stream().filter(name -> name.endsWith(".chunks")).toList();
  }

  NodeStorage copy() {
    return new NodeStorage(disk.copy(), store.copy(), quarantine);
  }

  /** Returns a copy in which one log segment has a flipped bit, is truncated or is missing. */
  NodeStorage copyWithCorruptLog(RandomGenerator random) {
    NodeStorage copy = copy();
    List<String> names = disk.listFiles().stream().filter(name -> name.endsWith(".wal")).toList();
    if (names.isEmpty()) {
      return copy;
    }
    String name = names.get(random.nextInt(names.size()));
    byte[] contents = requireNonNull(disk.readFile(name));
    if (contents.length == 0 || random.nextInt(4) == 0) {
      copy.disk.deleteFile(name);
      copy.disk.syncDirectory();
    } else if (random.nextInt(3) == 0) {
      copy.disk.replaceFile(name, Arrays.copyOf(contents, random.nextInt(contents.length)));
    } else {
      contents[random.nextInt(contents.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      copy.disk.replaceFile(name, contents);
    }
    return copy;
  }

  /** Returns a copy whose log has lost the sectors that it wrote last. */
  NodeStorage copyWithLostLogEnd(RandomGenerator random) {
    NodeStorage copy = copy();
    List<String> names = WriteAheadLog.listFileNames(disk);
    names.stream().filter(name -> name.startsWith("wal.")).forEach(copy.disk::deleteFile);
    names.stream()
        .filter(name -> name.endsWith(".wal"))
        .max(Comparator.naturalOrder())
        .ifPresent(
            name -> {
              byte[] contents = requireNonNull(disk.readFile(name));
              Arrays.fill(contents, random.nextInt(contents.length + 1), contents.length, (byte) 0);
              copy.disk.replaceFile(name, contents);
            });
    copy.disk.syncDirectory();
    return copy;
  }
}
