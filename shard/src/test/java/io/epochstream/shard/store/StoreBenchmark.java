package io.epochstream.shard.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Measures the record rows of one replica on a real disk: writing with flushes and compactions, a
 * steady state in which streams are deleted as fast as they grow, and reading whole streams.
 *
 * <p>The arguments are a directory that does not exist, and the number of attempts per phase. An
 * attempt has 20 records of 120 bytes. Half of the attempts go to a tenth of the streams.
 */
public final class StoreBenchmark {
  private static final ShardRoute ROUTE = new ShardRoute(0, 0, StreamHash.END, List.of(1));
  private static final int STREAM_COUNT = 100_000;
  private static final int ATTEMPTS_PER_BATCH = 8000;
  private static final int RECORDS_PER_ATTEMPT = 20;
  private static final int READ_COUNT = 2000;

  private final Path directory;
  private final KeyValueStore store;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<RecordRun> halfAttempts =
      Stream.generate(this::createHalfAttempt).limit(50_000).toList();
  private final StreamId[] streams = new StreamId[STREAM_COUNT];
  private final long[] endOffsets = new long[STREAM_COUNT];
  private long lastNumber;

  private StoreBenchmark(Path directory, KeyValueStore store) {
    this.directory = directory;
    this.store = store;
    Arrays.setAll(streams, i -> new StreamId(random.nextLong(StreamHash.END), ++lastNumber));
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    int batchCount = Integer.parseInt(arguments[1]) / ATTEMPTS_PER_BATCH;
    try (KeyValueStore store = openStore(directory)) {
      StoreBenchmark benchmark = new StoreBenchmark(directory, store);
      benchmark.runWritePhase("warm-up", batchCount / 4, 0);
      benchmark.runWritePhase("growth", batchCount, 0);
      benchmark.runReadPhase();
      benchmark.runWritePhase("first deletions", batchCount, STREAM_COUNT / batchCount);
      benchmark.runWritePhase("steady state", batchCount, STREAM_COUNT / batchCount);
      benchmark.runReadPhase();
      benchmark.runSnapshotPhase();
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static KeyValueStore openStore(Path directory) {
    KeyValueStore index = RocksDbStore.open(directory, RocksDbStore.Settings.DEFAULT);
    return SegmentedStore.open(
        index, new FileDisk(directory), StorageOwner.of("cluster", 1), SegmentSettings.DEFAULT);
  }

  private void runWritePhase(String name, int batchCount, int deletionsPerBatch)
      throws IOException {
    long startCpuNanos = getProcessCpuNanos();
    long startWrittenBytes = getWrittenBytes();
    long maxWriteNanos = 0;
    for (int i = 0; i < batchCount; i++) {
      WriteBatch batch = createBatch(deletionsPerBatch);
      long startNanos = System.nanoTime();
      batch.writeTo(store);
      maxWriteNanos = Math.max(maxWriteNanos, System.nanoTime() - startNanos);
      ReclaimPass pass = new ReclaimPass(store, ROUTE);
      boolean hasMoreWork = true;
      while (hasMoreWork) {
        hasMoreWork = pass.runStep() || store.reclaimSpace();
      }
      if (i % 20 == 19) {
        store.flush();
      }
    }
    double attemptCount = (double) batchCount * ATTEMPTS_PER_BATCH;
    double recordBytes = 2.0 * halfAttempts.get(0).getSizeBytes() / RECORDS_PER_ATTEMPT;
    System.out.printf(
        "%s: %.1f us per attempt; per payload byte %.2f written, %.2f on disk; slowest batch %d ms%n",
        name,
        (double) (getProcessCpuNanos() - startCpuNanos) / attemptCount / 1000,
        (double) (getWrittenBytes() - startWrittenBytes)
            / (attemptCount * RECORDS_PER_ATTEMPT * recordBytes),
        (double) getDirectoryBytes() / ((double) Arrays.stream(endOffsets).sum() * recordBytes),
        TimeUnit.NANOSECONDS.toMillis(maxWriteNanos));
  }

  /** A quarter of the attempts have a chunk, like those that were open when a batch was sealed. */
  private WriteBatch createBatch(int deletionCount) {
    WriteBatch batch = new WriteBatch(ROUTE);
    for (int i = 0; i < deletionCount; i++) {
      int index = random.nextInt(STREAM_COUNT);
      batch.putGarbage(new Garbage(streams[index], Garbage.Type.INCARNATION, 0, 0));
      streams[index] = new StreamId(random.nextLong(StreamHash.END), ++lastNumber);
      endOffsets[index] = 0;
    }
    int[] indexes = new int[ATTEMPTS_PER_BATCH];
    Arrays.setAll(indexes, i -> drawStreamIndex());
    Arrays.sort(indexes);
    for (int index : indexes) {
      long number = ++lastNumber;
      BufferedRecords records =
          new BufferedRecords(0, List.of(drawHalfAttempt(), drawHalfAttempt()));
      if (random.nextInt(4) == 0) {
        batch.putRecords(
            streams[index], number, new BufferedRecords(0, List.of(drawHalfAttempt())));
        records = new BufferedRecords(RECORDS_PER_ATTEMPT / 2, List.of(drawHalfAttempt()));
      }
      CommitRow commit =
          new CommitRow(
              endOffsets[index],
              RECORDS_PER_ATTEMPT,
              number,
              "",
              new Epoch(1, number, 1),
              0,
              CommitInfo.NO_OFFSET,
              SequenceRanges.EMPTY);
      RecordBatch inline = RecordRun.gatherRuns(records.runs());
      ByteBuf row = Unpooled.buffer(inline.getSizeBytes() + 64);
      RecordRows.writeCommitHeader(commit, inline.getRecordCount(), inline.getSizeBytes(), row);
      RecordRun.of(inline).bytes().writeTo(row);
      batch.putCommits(
          streams[index],
          commit.getEndOffset(),
          RecordRun.of(RecordBatch.wrap(row.array(), 0, row.writerIndex(), 0)).bytes());
      endOffsets[index] = commit.getEndOffset();
    }
    return batch;
  }

  private void runReadPhase() throws IOException {
    store.flush();
    evictPageCache();
    long[] nanos = new long[READ_COUNT];
    long recordCount = 0;
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < READ_COUNT; i++) {
      int index = drawStreamIndex();
      long startNanos = System.nanoTime();
      long count =
          new RecordReader(store, streams[index], Integer.MAX_VALUE)
              .readCommitted(0, endOffsets[index], List.of()).stream()
                  .mapToLong(range -> range.records().getRecordCount())
                  .sum();
      nanos[i] = System.nanoTime() - startNanos;
      checkState(
          count == endOffsets[index], "read %s records, expected %s", count, endOffsets[index]);
      recordCount += count;
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
    Arrays.sort(nanos);
    System.out.printf(
        "cold reads: %d attempts per stream, p50 %.1f ms, p99 %.1f ms; %.1f us of CPU per attempt%n",
        recordCount / RECORDS_PER_ATTEMPT / READ_COUNT,
        nanos[READ_COUNT / 2] / 1e6,
        nanos[READ_COUNT * 99 / 100] / 1e6,
        cpuNanos / 1e3 * RECORDS_PER_ATTEMPT / (double) recordCount);
  }

  private void runSnapshotPhase() throws IOException {
    ShardRow row = new ShardRow(ROUTE, 0, 1, new ShardState());
    store.write(List.of(row.toMutation()));
    evictPageCache();
    long startCpuNanos = getProcessCpuNanos();
    Stopwatch stopwatch = Stopwatch.createStarted();
    long bytes = 0;
    try (SnapshotPageReader pages = new SnapshotPageReader(store, ROUTE)) {
      for (byte[] page = pages.readPage(); page.length > 0; page = pages.readPage()) {
        bytes += page.length;
      }
    }
    System.out.printf(
        "cold snapshot: %d MiB in %s, %d ms of CPU%n",
        bytes >> 20,
        stopwatch,
        TimeUnit.NANOSECONDS.toMillis(getProcessCpuNanos() - startCpuNanos));
    stopwatch.reset().start();
    new ShardDeletion(store, row, /* keepsRange= */ false).runToCompletion();
    System.out.printf("shard deletion: %s%n", stopwatch);
  }

  private int drawStreamIndex() {
    return random.nextInt(random.nextBoolean() ? STREAM_COUNT : STREAM_COUNT / 10);
  }

  private RecordRun drawHalfAttempt() {
    return halfAttempts.get(random.nextInt(halfAttempts.size()));
  }

  /** Has the structure of the load generator's records, with random text. */
  private RecordRun createHalfAttempt() {
    String prefix = "{\"w\":\"" + Long.toHexString(random.nextLong()) + "\",\"s\":";
    String[] records = new String[RECORDS_PER_ATTEMPT / 2];
    for (int i = 0; i < records.length; i++) {
      String text = new String(random.ints(68, '#', '|').toArray(), 0, 68);
      records[i] =
          prefix
              + i
              + ",\"t\":\""
              + text
              + "\",\"c\":\""
              + Integer.toHexString(random.nextInt())
              + "\"}";
    }
    return RecordRun.of(RecordBatch.ofStrings(records));
  }

  private void evictPageCache() throws IOException {
    new ProcessBuilder(
            "find",
            directory.toString(),
            "-type",
            "f",
            "-exec",
            "dd",
            "if={}",
            "iflag=nocache",
            "count=0",
            "status=none",
            ";")
        .start()
        .onExit()
        .join();
  }

  private long getDirectoryBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long getWrittenBytes() throws IOException {
    String line = Files.readAllLines(Path.of("/proc/self/io")).get(1);
    return Long.parseLong(line.substring("wchar: ".length()));
  }
}
