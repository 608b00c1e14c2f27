package io.epochstream.server.usage;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.management.JMException;
import javax.management.ObjectName;

/** Measures the heap of this JVM. Thread-safe. */
public final class JvmMemory {
  private static final Supplier<Long> LIVE_HEAP_BYTES =
      Suppliers.memoizeWithExpiration(JvmMemory::sumClassHistogram, Duration.ofSeconds(13));

  private JvmMemory() {}

  public static boolean usesZgc() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .anyMatch(collector -> collector.getName().startsWith("ZGC"));
  }

  /**
   * Returns the size of all reachable objects. Counting them pauses the JVM, so a result is reused
   * for 13 s, which is no multiple of the period of a node's background writes.
   */
  public static long measureLiveHeapBytes() {
    return LIVE_HEAP_BYTES.get();
  }

  /**
   * Returns the heap in use after the latest collection, without a pause. This upper bound of the
   * live heap includes old garbage, partly filled pages and what was allocated during the cycle.
   */
  public static long readRetainedHeapBytes() {
    return findLatestCollection()
        .map(JvmMemory::sumHeapPools)
        .orElseGet(() -> ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
  }

  private static Optional<GcInfo> findLatestCollection() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        // Only the cycles of a concurrent collector record the heap usage.
        .filter(collector -> !collector.getName().endsWith("Pauses"))
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime));
  }

  private static long sumHeapPools(GcInfo collection) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(pool -> collection.getMemoryUsageAfterGc().get(pool.getName()))
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }

  private static long sumClassHistogram() {
    try {
      Object histogram =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
      // The last word is the total size.
      return Long.parseLong(
          Iterables.getLast(Splitter.on(' ').split(histogram.toString().strip())));
    } catch (JMException e) {
      throw new IllegalStateException("the JVM cannot run GC.class_histogram", e);
    }
  }
}
