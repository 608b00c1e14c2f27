package io.epochstream.server.usage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resources that one process uses.
 *
 * @param cpuSeconds user and kernel time since its start
 * @param machineCpuSeconds see {@link #readMachineCpuSeconds}
 * @param memoryBytes 0 on a system without {@code /proc}
 * @param diskBytes the size of the files in its data directory
 */
public record ProcessUsage(
    long pid, double cpuSeconds, double machineCpuSeconds, long memoryBytes, long diskBytes) {
  /**
   * Reads the usage of any process, with its resident anonymous memory. Returns null if it has
   * exited.
   */
  public static @Nullable ProcessUsage readProcess(ProcessHandle process, Path dataDirectory) {
    return process
        .info()
        .totalCpuDuration()
        .map(
            cpu ->
                new ProcessUsage(
                    process.pid(),
                    cpu.toNanos() / 1e9,
                    readMachineCpuSeconds(),
                    readAnonymousBytes(process.pid()),
                    sumFileSizes(dataDirectory)))
        .orElse(null);
  }

  /**
   * Reads the usage of this JVM. Memory is the heap in use after the latest collection plus native
   * memory, which is exact only if the committed heap is resident ({@code -XX:+AlwaysPreTouch}).
   */
  public static ProcessUsage readCurrentJvm(Path dataDirectory) {
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    ProcessUsage usage =
        Objects.requireNonNull(readProcess(ProcessHandle.current(), dataDirectory));
    if (usage.memoryBytes == 0) {
      return usage;
    }
    long nativeBytes = Math.max(0, usage.memoryBytes - heap.getCommitted());
    return new ProcessUsage(
        usage.pid,
        usage.cpuSeconds,
        usage.machineCpuSeconds,
        nativeBytes + readHeapBytesAfterCollection().orElse(heap.getUsed()),
        usage.diskBytes);
  }

  /**
   * Returns the time of all processes and interrupts since boot, or 0 on a system without {@code
   * /proc}.
   */
  public static double readMachineCpuSeconds() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      List<String> columns =
          Splitter.on(' ').omitEmptyStrings().splitToList(lines.findFirst().orElseThrow());
      // The columns user, nice, system, irq and softirq, in hundredths of a second.
      return IntStream.of(1, 2, 3, 6, 7).mapToLong(i -> Long.parseLong(columns.get(i))).sum()
          / 100.0;
    } catch (IOException e) {
      return 0;
    }
  }

  private static Optional<Long> readHeapBytesAfterCollection() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        // Only the cycles of a concurrent collector record the heap usage.
        .filter(collector -> !collector.getName().endsWith("Pauses"))
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .map(
            collection ->
                ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getType() == MemoryType.HEAP)
                    .map(pool -> collection.getMemoryUsageAfterGc().get(pool.getName()))
                    .filter(Objects::nonNull)
                    .mapToLong(MemoryUsage::getUsed)
                    .sum());
  }

  private static long readAnonymousBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          // ZGC maps its heap from an anonymous shared file.
          .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
          .mapToLong(line -> 1024 * Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Uses {@link File}, which reports a concurrently deleted file as empty instead of throwing. */
  private static long sumFileSizes(Path directory) {
    return Streams.stream(
            com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile()))
        .filter(File::isFile)
        .mapToLong(File::length)
        .sum();
  }
}
