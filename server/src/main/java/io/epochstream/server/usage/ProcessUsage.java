package io.epochstream.server.usage;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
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
                    readStatusBytes(process.pid(), "RssAnon:", "RssShmem:"),
                    sumFileSizes(dataDirectory)))
        .orElse(null);
  }

  /** Reads the usage of this JVM, with {@code heapBytes} plus the resident native memory. */
  public static ProcessUsage readCurrentJvm(Path dataDirectory, long heapBytes) {
    ProcessUsage usage =
        Objects.requireNonNull(readProcess(ProcessHandle.current(), dataDirectory));
    if (usage.memoryBytes == 0) {
      return usage;
    }
    return new ProcessUsage(
        usage.pid,
        usage.cpuSeconds,
        usage.machineCpuSeconds,
        NativeMemory.getRecentResidentBytes() + heapBytes,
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

  private static long readStatusBytes(long pid, String... keys) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          .filter(line -> Stream.of(keys).anyMatch(line::startsWith))
          .mapToLong(NativeMemory::parseSizeBytes)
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
