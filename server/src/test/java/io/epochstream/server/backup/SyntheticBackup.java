package io.epochstream.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.server.backup.BackupStore.Kind;
import io.epochstream.storage.fakes.MemoryObjectStore;
import io.epochstream.storage.object.ObjectStore;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.RandomAccess;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The backup of shards that have written one log object per millisecond. It computes each object
 * and listing when requested, so it takes almost no memory. Deletions are only counted.
 */
final class SyntheticBackup implements ObjectStore {
  private static final String CLUSTER_ID = "synthetic";
  private static final int PAGE_KEYS = 1000;

  private final int shardCount;
  private final int logObjectCount;
  private final int objectsPerBase;
  private final Duration latency;
  private final BackupStore store = new BackupStore(this, CLUSTER_ID);
  private final NavigableMap<String, List<String>> keysByPrefix = new TreeMap<>();
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder deletedCount = new LongAdder();

  /** {@code logObjectCount} is per shard, and a multiple of {@code objectsPerBase}. */
  SyntheticBackup(int shardCount, int logObjectCount, int objectsPerBase, Duration latency) {
    this.shardCount = shardCount;
    this.logObjectCount = logObjectCount;
    this.objectsPerBase = objectsPerBase;
    this.latency = latency;
    int baseCount = logObjectCount / objectsPerBase;
    for (int id = 1; id <= shardCount; id++) {
      int shardId = id;
      addKeys(Kind.LOG, id + "/", logObjectCount, index -> createLog(shardId, index).toPath());
      addKeys(Kind.BASES, id + "/", baseCount, index -> createBase(shardId, index).toPath());
      addKeys(Kind.PAGES, id + "/", baseCount, index -> createBase(shardId, index).toPath() + ".0");
      addKeys(Kind.HEADS, Integer.toString(id), 1, index -> Integer.toString(shardId));
    }
  }

  /**
   * Verifies a backup, plans its restore, and collects its older half. The arguments are those of
   * the constructor, with the latency in milliseconds.
   */
  public static void main(String[] arguments) {
    SyntheticBackup backup =
        new SyntheticBackup(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Duration.ofMillis(Long.parseLong(arguments[3])));
    ExecutorService threads = Executors.newFixedThreadPool(ConcurrentTasks.computeThreadCount());
    ExecutorService collectorThreads = Executors.newFixedThreadPool(8);
    try {
      backup.printResult("verify", () -> new BackupVerifier(backup.store, threads).verifyBackup());
      backup.printResult(
          "restored shards",
          () ->
              RestorePlanner.planRestore(backup, "", url -> backup, Long.MAX_VALUE, false, threads)
                  .sources()
                  .size());
      backup.printResult(
          "deleted objects",
          () -> {
            new BackupCollector(backup.store, collectorThreads)
                .deleteExpiredObjects(backup.logObjectCount / 2 + 1, /* rotation= */ 7);
            return backup.deletedCount.sum();
          });
    } finally {
      threads.shutdownNow();
      collectorThreads.shutdownNow();
    }
  }

  private void printResult(String label, Supplier<Object> operation) {
    long startNanos = System.nanoTime();
    Object result = operation.get();
    System.out.printf(
        "%s: %s, in %d ms with %d requests%n",
        label, result, (System.nanoTime() - startNanos) / 1_000_000, requestCount.sumThenReset());
  }

  private void addKeys(Kind kind, String directory, int count, IntFunction<String> pathFormatter) {
    keysByPrefix.put(
        store.getKey(kind, directory),
        new KeyList(count, index -> store.getKey(kind, pathFormatter.apply(index))));
  }

  private static final class KeyList extends AbstractList<String> implements RandomAccess {
    private final int count;
    private final IntFunction<String> formatter;

    KeyList(int count, IntFunction<String> formatter) {
      this.count = count;
      this.formatter = formatter;
    }

    @Override
    public String get(int index) {
      return formatter.apply(index);
    }

    @Override
    public int size() {
      return count;
    }
  }

  private static LogObject createLog(int shardId, int number) {
    long index = number + 2L;
    return new LogObject(shardId, index, index, number == 0 ? 0 : index - 1, 1, index, 0, 0);
  }

  private BaseId createBase(int shardId, int number) {
    long index = (long) number * objectsPerBase + 1;
    return new BaseId(
        shardId, index, computeStartHash(shardId), computeStartHash(shardId + 1), index, 0);
  }

  private long computeStartHash(int shardId) {
    return StreamHash.END * (shardId - 1) / shardCount;
  }

  private void startRequest() {
    requestCount.increment();
    Uninterruptibles.sleepUninterruptibly(latency);
  }

  @Override
  public byte @Nullable [] getObject(String key) {
    startRequest();
    if (key.equals(BackupStore.OWNER_KEY)) {
      return "{\"formatVersion\":1,\"clusterId\":\"%s\"}\n".formatted(CLUSTER_ID).getBytes(UTF_8);
    }
    MemoryObjectStore objects = new MemoryObjectStore();
    BackupStore writer = new BackupStore(objects, CLUSTER_ID);
    if (key.startsWith(store.getKey(Kind.HEADS, ""))) {
      int shardId = Integer.parseInt(store.getPath(Kind.HEADS, key));
      writer.writeHead(
          ShardHead.createEmpty(shardId, computeStartHash(shardId))
              .withBase(createBase(shardId, logObjectCount / objectsPerBase - 1), 0)
              .withLogObject(createLog(shardId, logObjectCount - 1), 0));
    } else if (key.startsWith(store.getKey(Kind.BASES, ""))) {
      BaseId base = requireNonNull(BaseId.parsePath(store.getPath(Kind.BASES, key)));
      int number = (int) (base.index() / objectsPerBase);
      BaseId previous = number == 0 ? null : createBase(base.shardId(), number - 1);
      BaseReferences references = new BaseReferences(0, List.of(), List.of());
      writer.writeManifest(base, new BaseManifest(1, 0, previous, CommitHistory.EMPTY, references));
    } else {
      return BlockFormat.encodeObject(key, List.of());
    }
    return objects.getObject(key);
  }

  @Override
  public List<String> listNextKeys(String prefix, String startAfter) {
    startRequest();
    String floor = keysByPrefix.floorKey(startAfter);
    List<String> page = new ArrayList<>();
    for (var directory :
        keysByPrefix
            .tailMap(floor != null && floor.startsWith(prefix) ? floor : prefix)
            .entrySet()) {
      if (page.size() == PAGE_KEYS || !directory.getKey().startsWith(prefix)) {
        break;
      }
      List<String> keys = directory.getValue();
      int match = Collections.binarySearch(keys, startAfter);
      int start = match < 0 ? ~match : match + 1;
      page.addAll(keys.subList(start, Math.min(keys.size(), start + PAGE_KEYS - page.size())));
    }
    return page;
  }

  @Override
  public void deleteObjects(List<String> keys) {
    if (!keys.isEmpty()) {
      startRequest();
      deletedCount.add(keys.size());
    }
  }

  @Override
  public void putObject(String key, byte[] contents) {
    startRequest();
  }

  @Override
  public void putObjectIfAbsent(String key, byte[] contents) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] getObjectRange(String key, int position, int length) {
    throw new UnsupportedOperationException();
  }
}
