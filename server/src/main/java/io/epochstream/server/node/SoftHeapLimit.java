package io.epochstream.server.node;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Makes ZGC reuse its pages, because a growing heap takes its page faults on the event loops. The
 * limit is set at run time: the JVM refuses to start if the command line puts it above the maximum
 * heap size.
 *
 * <p>A collection costs the same however little it frees, so the limit rises with the allocation
 * rate. See journal/shard-loop.md.
 */
final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  /** ZGC reserves room for a doubling of the rate, so it collects about twice in this time. */
  private static final int ALLOCATION_SECONDS = 20;

  private static final int MAX_GROWTH_FACTOR = 4;
  private static final double DECAY_PER_SECOND = 0.98;

  private final HotSpotDiagnosticMXBean vm;
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final long minLimitBytes;
  private final long maxLimitBytes;
  private long limitBytes;
  private long allocatedBytes = readAllocatedBytes();

  private SoftHeapLimit(HotSpotDiagnosticMXBean vm, long baseBytes) {
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    this.vm = vm;
    minLimitBytes = Math.min(maxHeapBytes, baseBytes);
    maxLimitBytes = Math.min(maxHeapBytes / 2, MAX_GROWTH_FACTOR * baseBytes);
  }

  /**
   * Keeps the limit at or above twice {@code streamMemoryBytes} and 512 MiB, unless the command
   * line or an earlier node of this JVM has set it.
   */
  static void applyDefault(long streamMemoryBytes) {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (vm == null || !Boolean.parseBoolean(vm.getVMOption("UseZGC").getValue())) {
      return;
    }
    VMOption.Origin origin = vm.getVMOption(OPTION_NAME).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      var limit = new SoftHeapLimit(vm, Math.max(512L << 20, 2 * streamMemoryBytes));
      limit.updateLimit();
      var threadFactory =
          new ThreadFactoryBuilder().setNameFormat("heap-limit").setDaemon(true).build();
      var unused =
          Executors.newSingleThreadScheduledExecutor(threadFactory)
              .scheduleWithFixedDelay(limit::updateLimit, 1, 1, TimeUnit.SECONDS);
    }
  }

  private void updateLimit() {
    long previousBytes = allocatedBytes;
    allocatedBytes = readAllocatedBytes();
    long neededBytes =
        Math.max(
            (allocatedBytes - previousBytes) * ALLOCATION_SECONDS,
            (long) (limitBytes * DECAY_PER_SECOND));
    limitBytes = Math.max(minLimitBytes, Math.min(maxLimitBytes, neededBytes));
    vm.setVMOption(OPTION_NAME, Long.toString(limitBytes));
  }

  private long readAllocatedBytes() {
    return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }
}
