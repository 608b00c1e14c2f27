package io.epochstream.server.usage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Measures the resident anonymous memory outside the address range of this JVM's heap. The result
 * does not depend on how much of the heap is committed or touched. Thread-safe.
 */
final class NativeMemory {
  /** Matches {@code [start, end)} and {@code [start, top, end)} in {@code GC.heap_info}. */
  private static final Pattern HEAP_RANGE =
      Pattern.compile("\\[0x(\\p{XDigit}+),[^)]*0x(\\p{XDigit}+)\\)");

  /** Matches the first line of a mapping. The 16-digit addresses belong to the kernel. */
  private static final Pattern MAPPING_RANGE =
      Pattern.compile("(\\p{XDigit}{1,15})-(\\p{XDigit}{1,15}) ");

  private static final Supplier<Long> RESIDENT_BYTES =
      Suppliers.memoizeWithExpiration(NativeMemory::readResidentBytes, JvmMemory.READING_LIFETIME);

  private NativeMemory() {}

  /** Returns a recent reading, because the kernel walks all page tables for a new one. */
  static long getRecentResidentBytes() {
    return RESIDENT_BYTES.get();
  }

  /** Returns 0 on a system without {@code /proc}. */
  static long readResidentBytes() {
    Range<Long> heap = readHeapRange();
    long totalBytes = 0;
    long bytesOutsideHeap = 0;
    try {
      for (String line : Files.readAllLines(Path.of("/proc/self/smaps"), ISO_8859_1)) {
        Matcher matcher = MAPPING_RANGE.matcher(line);
        if (matcher.lookingAt()) {
          // The kernel may merge an end of the heap with the adjacent mapping.
          Range<Long> mapping = parseRange(matcher);
          bytesOutsideHeap =
              getSize(mapping)
                  - (mapping.isConnected(heap) ? getSize(mapping.intersection(heap)) : 0);
        } else if (line.startsWith("Anonymous:")) {
          totalBytes += Math.min(bytesOutsideHeap, parseSizeBytes(line));
        }
      }
    } catch (IOException e) {
      return 0;
    }
    return totalBytes;
  }

  /** Parses a line of {@code /proc} such as {@code RssAnon: 12 kB}. */
  static long parseSizeBytes(String line) {
    return 1024 * Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line));
  }

  /** Returns an empty range for ZGC, whose heap is a shared memory file and thus not anonymous. */
  private static Range<Long> readHeapRange() {
    try {
      Object heapInfo =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcHeapInfo",
                  new Object[0],
                  new String[0]);
      return HEAP_RANGE
          .matcher(heapInfo.toString())
          .results()
          .map(NativeMemory::parseRange)
          .reduce(Range::span)
          .orElse(Range.closedOpen(0L, 0L));
    } catch (JMException e) {
      throw new IllegalStateException("the JVM cannot run GC.heap_info", e);
    }
  }

  private static Range<Long> parseRange(MatchResult match) {
    return Range.closedOpen(Long.parseLong(match.group(1), 16), Long.parseLong(match.group(2), 16));
  }

  private static long getSize(Range<Long> range) {
    return range.upperEndpoint() - range.lowerEndpoint();
  }
}
