package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.node.OptionRanges.checkBetween;

import com.google.common.primitives.Longs;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.backup.BackupEnvironment;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.storage.object.ObjectStoreUrl;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The settings of the continuous backup, of tiering and of erasure. All nodes of a cluster need the
 * same values.
 */
final class BackupOptions {
  private static final int SHARD_THREAD_COUNT = 8;
  private static final int STREAM_MEMORY_BYTES_PER_OBJECT_BYTE = 128;
  private static final int MIN_OBJECT_BYTES = 1 << 20;

  @Option(
      names = "--object-store",
      paramLabel = "URL",
      description =
          "Back up continuously to s3://BUCKET/PREFIX[?endpoint=URL&region=NAME], or to file:///DIRECTORY, which all nodes must share.")
  @Nullable String url;

  @Option(
      names = "--backup-retention-ms",
      description = "How far back the object store keeps earlier states restorable.")
  long retentionMs = BackupSettings.DEFAULTS.retention().toMillis();

  @Option(
      names = "--offload-after-ms",
      description =
          "Move committed records of this age from the local disks to the object store. Default: never.")
  @Nullable Long offloadAfterMs;

  @Option(
      names = "--previous-object-store",
      split = ",",
      paramLabel = "URL",
      description =
          "An earlier --object-store that has offloaded records. They are read there until they are copied. Repeatable.")
  List<String> previousUrls = new ArrayList<>();

  @Option(
      names = "--erasure-deadline-ms",
      description =
          "Time within which deleted, trimmed and withdrawn records leave all files. The object store adds --backup-retention-ms.")
  long erasureDeadlineMs = BackupSettings.DEFAULTS.erasureDeadline().toMillis();

  void checkValues() {
    if (url != null) {
      var unused = ObjectStoreUrl.parse(url);
    }
    for (String previousUrl : previousUrls) {
      var unused = ObjectStoreUrl.parse(previousUrl);
    }
    if (offloadAfterMs != null) {
      checkArgument(url != null, "--offload-after-ms needs --object-store");
      checkBetween("--offload-after-ms", offloadAfterMs, 0, Duration.ofDays(36_500).toMillis());
    }
    checkBetween(
        "--erasure-deadline-ms", erasureDeadlineMs, 60_000, Duration.ofDays(36_500).toMillis());
    checkBetween("--backup-retention-ms", retentionMs, 1000, Duration.ofDays(36_500).toMillis());
  }

  BackupEnvironment createEnvironment(
      BlockingExecutor executor, long streamMemoryBytes, boolean isStoreUsed) {
    BackupSettings defaults = BackupSettings.DEFAULTS;
    long objectBytes =
        Longs.constrainToRange(
            streamMemoryBytes / STREAM_MEMORY_BYTES_PER_OBJECT_BYTE,
            MIN_OBJECT_BYTES,
            defaults.maxObjectBytes());
    return new BackupEnvironment(
        url,
        text -> ObjectStoreUrl.parse(text).openStore(isStoreUsed && text.equals(url)),
        executor,
        createShardExecutor(),
        new BackupSettings(
            defaults.uploadInterval(),
            (int) objectBytes,
            defaults.minBaseLogBytes(),
            Duration.ofMillis(retentionMs),
            Duration.ofMillis(erasureDeadlineMs)),
        offloadAfterMs == null ? null : Duration.ofMillis(offloadAfterMs),
        List.copyOf(previousUrls));
  }

  /** Its threads end when they are idle, so it needs no shutdown. */
  private static Executor createShardExecutor() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            SHARD_THREAD_COUNT,
            SHARD_THREAD_COUNT,
            /* keepAliveTime= */ 1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("store-object-shard", /* daemon= */ true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
