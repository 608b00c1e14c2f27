package io.epochstream.server.usage;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Measures the heap of this JVM without pausing it. See journal/soak.md. Thread-safe. */
public final class JvmMemory {
  /** How long a costly reading is reused. It is no multiple of a node's background write period. */
  static final Duration READING_LIFETIME = Duration.ofSeconds(13);

  private static final Supplier<Long> LIVE_HEAP_BYTES =
      Suppliers.memoizeWithExpiration(JvmMemory::collectAndReadHeapBytes, READING_LIFETIME);

  private JvmMemory() {}

  public static boolean usesZgc() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .anyMatch(collector -> collector.getName().startsWith("ZGC"));
  }

  /**
   * Estimates the size of all reachable objects from a concurrent collection, which it starts
   * unless it has a recent result. With a collector that would pause the JVM for that, it returns
   * {@link #readRetainedHeapBytes}.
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

  private static long collectAndReadHeapBytes() {
    if (!collectsConcurrently()) {
      return readRetainedHeapBytes();
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    long startBytes = sumAllocatedBytes();
    ManagementFactory.getMemoryMXBean().gc();
    long allocatedBytes = Math.max(0, sumAllocatedBytes() - startBytes);
    long cycleMs = findLatestCollection().map(GcInfo::getDuration).orElse(0L);
    // A cycle retains all that is allocated during it. The call may also await an earlier cycle.
    double cycleShare = Math.min(1, cycleMs * 1e6 / stopwatch.elapsed().toNanos());
    return Math.max(0, readRetainedHeapBytes() - Math.round(cycleShare * allocatedBytes));
  }

  /** Returns true for Shenandoah and ZGC, which report their cycles apart from their pauses. */
  private static boolean collectsConcurrently() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .anyMatch(collector -> collector.getName().endsWith("Cycles"));
  }

  private static long sumAllocatedBytes() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }
}
