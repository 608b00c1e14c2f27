package io.epochstream.server.salvage;

import com.google.common.hash.Hashing;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.SnapshotPageReader;
import io.epochstream.shard.store.SnapshotPageWriter;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.ZeroFillingFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files with the rows of sealed replicas whose successors need their ranges of the store. With the
 * sealed log, such a file is a source of a later {@link Salvage}. Owned by the shard loop.
 *
 * <p>A file has the pages of a {@link SnapshotPageReader}, through the empty one. Each follows a
 * header with its length, its CRC-32C and the applied index.
 */
public final class SealedSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(SealedSnapshots.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("sealed-(\\d{1,10})-(\\d{1,10})-(\\d{1,10})\\.snapshot");
  private static final String TEMPORARY_FILE_NAME = "sealed.tmp";
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final long RETRY_DELAY_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final Disk disk;
  private final KeyValueStore store;
  private final BlockingExecutor writeExecutor;
  private final BlockingExecutor readExecutor;
  private final Map<Integer, ShardRoute> routesByGroupId = new TreeMap<>();

  /** The group whose file is being written, or -1. One at a time bounds the disk usage. */
  private int savingGroupId = -1;

  private long retryNanos;

  /** Blocks. {@code writeExecutor} is the one that writes to {@code store}. */
  public SealedSnapshots(
      EventLoop loop,
      Disk disk,
      KeyValueStore store,
      BlockingExecutor writeExecutor,
      BlockingExecutor readExecutor) {
    this.loop = loop;
    this.disk = disk;
    this.store = store;
    this.writeExecutor = writeExecutor;
    this.readExecutor = readExecutor;
    retryNanos = loop.nanoTime();
    disk.deleteFileIfExists(TEMPORARY_FILE_NAME);
    for (String name : disk.listFiles()) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        int groupId = Integer.parseInt(matcher.group(1));
        routesByGroupId.put(
            groupId,
            new ShardRoute(
                groupId,
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                List.of()));
      }
    }
  }

  public List<ShardRoute> listRoutes() {
    return List.copyOf(routesByGroupId.values());
  }

  public boolean hasSnapshot(int groupId) {
    return routesByGroupId.containsKey(groupId);
  }

  public boolean isSaving(int groupId) {
    return savingGroupId == groupId;
  }

  /**
   * Starts to save the rows of {@code route}, unless another file is being written or the disk has
   * recently lacked space. The caller repeats the call until {@link #hasSnapshot}.
   *
   * @param checkpointer writes the replica's state to the store, and then runs its argument
   */
  public void saveSnapshot(ShardRoute route, Consumer<Runnable> checkpointer) {
    if (savingGroupId >= 0 || loop.nanoTime() - retryNanos < 0) {
      return;
    }
    savingGroupId = route.id();
    checkpointer.accept(
        () ->
            writeExecutor.submit(
                () -> new SnapshotPageReader(store, route),
                pages -> {
                  SnapshotFileWriter writer = new SnapshotFileWriter(route, pages);
                  Steps.repeat(
                      readExecutor, writer::writePage, () -> finishSave(route, writer.isComplete));
                }));
  }

  private void finishSave(ShardRoute route, boolean isComplete) {
    savingGroupId = -1;
    if (isComplete) {
      routesByGroupId.put(route.id(), route);
    } else {
      retryNanos = loop.nanoTime() + RETRY_DELAY_NANOS;
      LOG.error(
          "The rebuild of shard {} waits for disk space: this node keeps a copy of its sealed replica until it has the new one",
          route.id());
    }
  }

  public void deleteSnapshot(int groupId) {
    ShardRoute route = routesByGroupId.remove(groupId);
    if (route != null) {
      readExecutor.submit(
          Executors.callable(() -> disk.deleteFileIfExists(getFileName(route)), true),
          unused -> LOG.info("Deleted the copy of the sealed shard {}", groupId));
    }
  }

  /**
   * Writes the rows of {@code route} to the empty {@code target}. Blocks, on any thread.
   *
   * @throws CorruptStorageException if the file is damaged
   */
  void loadSnapshot(ShardRoute route, KeyValueStore target) {
    SnapshotPageWriter writer = new SnapshotPageWriter(target, ShardRow.createInitial(route, 0));
    try (DiskFile file = new ZeroFillingFile(disk.openFile(getFileName(route)))) {
      long offset = 0;
      while (true) {
        ByteBuffer header = ByteBuffer.wrap(readBytes(file, offset, HEADER_BYTES));
        byte[] page = readBytes(file, offset + HEADER_BYTES, header.getInt());
        int checksum = header.getInt();
        long appliedIndex = header.getLong();
        if (checksum != computeChecksum(page, appliedIndex)) {
          throw new CorruptStorageException("the page at offset " + offset + " is damaged");
        } else if (page.length == 0) {
          var unused = writer.finish(appliedIndex);
          return;
        }
        var unused = writer.writePage(page);
        offset += HEADER_BYTES + page.length;
      }
    }
  }

  static String getFileName(ShardRoute route) {
    return "sealed-" + route.id() + "-" + route.startHash() + "-" + route.endHash() + ".snapshot";
  }

  private static byte[] readBytes(DiskFile file, long offset, int length) {
    if (length < 0 || length > file.getSize() - offset) {
      throw new CorruptStorageException("the file lacks " + length + " bytes at offset " + offset);
    }
    byte[] bytes = new byte[length];
    file.read(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private static int computeChecksum(byte[] page, long appliedIndex) {
    return Hashing.crc32c().newHasher().putLong(appliedIndex).putBytes(page).hash().asInt();
  }

  /** Writes one file, in steps that block. */
  private final class SnapshotFileWriter {
    private final ShardRoute route;
    private final SnapshotPageReader pages;
    private long offset;
    private boolean isComplete;

    SnapshotFileWriter(ShardRoute route, SnapshotPageReader pages) {
      this.route = route;
      this.pages = pages;
    }

    /** Returns false once the file is durable, or was deleted for lack of space. */
    boolean writePage() {
      byte[] page = pages.readPage();
      if (page.length > 0 && disk.getFreeBytes() <= SalvageFiles.MIN_FREE_BYTES) {
        pages.close();
        disk.deleteFileIfExists(TEMPORARY_FILE_NAME);
        return false;
      }
      try (DiskFile file =
          offset == 0 ? disk.createFile(TEMPORARY_FILE_NAME) : disk.openFile(TEMPORARY_FILE_NAME)) {
        file.write(
            offset,
            ByteBuffer.allocate(HEADER_BYTES + page.length)
                .putInt(page.length)
                .putInt(computeChecksum(page, pages.getAppliedIndex()))
                .putLong(pages.getAppliedIndex())
                .put(page)
                .flip());
        // Each page, because one large sync would stall the node's log.
        file.sync();
      }
      offset += HEADER_BYTES + page.length;
      if (page.length == 0) {
        pages.close();
        disk.renameFile(TEMPORARY_FILE_NAME, getFileName(route));
        disk.syncDirectory();
        isComplete = true;
      }
      return !isComplete;
    }
  }
}
