package io.epochstream.server.backup;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Disk;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The time through which the backup is known to have the commits of all local replicas. The file
 * lets the lag continue through a restart during an outage. Owned by the shard loop.
 */
final class ConfirmedTimeFile {
  private static final String FILE_NAME = "backup-time";
  private static final long WRITE_INTERVAL_NANOS = 30_000_000_000L;

  private final EventLoop loop;
  private final BackupEnvironment environment;
  private final Disk disk;
  private long confirmedNanos;
  private long writeDueNanos;
  private boolean writing;

  /** Blocks. Without an intact file, the time is that of the start. */
  ConfirmedTimeFile(EventLoop loop, BackupEnvironment environment, Disk disk) {
    this.loop = loop;
    this.environment = environment;
    this.disk = disk;
    writeDueNanos = loop.nanoTime();
    confirmedNanos = writeDueNanos;
    byte[] contents = disk.readFile(FILE_NAME);
    if (contents != null
        && contents.length >= Long.BYTES
        && Arrays.equals(contents, encodeTime(Longs.fromByteArray(contents)))) {
      long ageMs = Math.max(0, loop.currentTimeMillis() - Longs.fromByteArray(contents));
      confirmedNanos -= TimeUnit.MILLISECONDS.toNanos(ageMs);
    }
  }

  private static byte[] encodeTime(long timeMs) {
    return Bytes.concat(Longs.toByteArray(timeMs), Hashing.crc32c().hashLong(timeMs).asBytes());
  }

  long getConfirmedNanos() {
    return confirmedNanos;
  }

  void setConfirmedNanos(long timeNanos) {
    confirmedNanos = timeNanos;
    long nowNanos = loop.nanoTime();
    if (writing || nowNanos - writeDueNanos < 0) {
      return;
    }
    writing = true;
    writeDueNanos = nowNanos + WRITE_INTERVAL_NANOS;
    byte[] contents =
        encodeTime(loop.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(nowNanos - timeNanos));
    // A failed write leaves an earlier time, which only overstates the lag.
    environment.submit(
        () -> {
          disk.replaceFile(FILE_NAME, contents);
          return true;
        },
        unused -> writing = false,
        failure -> writing = false);
  }
}
