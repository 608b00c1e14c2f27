package io.epochstream.server.node;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import io.epochstream.replication.load.CpuTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Reads {@link CpuTimes} from Linux's scheduler statistics. Thread-safe. */
record CpuTimesReader(Path statisticsFile, OperatingSystemMXBean system)
    implements Supplier<CpuTimes> {
  private static final int RUN_QUEUE_COLUMN = 1;

  /** Returns a reader of the calling thread's statistics, which are unknown on other systems. */
  static Supplier<CpuTimes> createForCurrentThread(OperatingSystemMXBean system) {
    try {
      return new CpuTimesReader(Path.of("/proc/thread-self/schedstat").toRealPath(), system);
    } catch (IOException e) {
      return () -> CpuTimes.UNKNOWN;
    }
  }

  @Override
  public CpuTimes get() {
    try {
      String text =
          Splitter.on(' ').splitToList(Files.readString(statisticsFile)).get(RUN_QUEUE_COLUMN);
      return new CpuTimes(System.nanoTime(), system.getProcessCpuTime(), Long.parseLong(text));
    } catch (IOException e) {
      // The process may have no free file descriptor.
      return CpuTimes.UNKNOWN;
    }
  }
}
