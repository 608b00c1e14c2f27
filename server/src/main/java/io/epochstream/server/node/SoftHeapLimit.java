package io.epochstream.server.node;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import io.epochstream.server.usage.JvmMemory;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Applies a {@link HeapSizePolicy} to ZGC once a second, on its own thread. By itself ZGC fills the
 * maximum heap, a quarter of the machine's memory, and takes the page faults on the event loops.
 */
final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  /**
   * ZGC calibrates itself with full collections at 10%, 20% and 30% of the limit. This limit makes
   * it run them at once, when each costs 50 ms and not, as under the first load, seconds.
   */
  private static final long CALIBRATION_LIMIT_BYTES = 32L << 20;

  private static final int CALIBRATION_MS = 300;

  /** Under a small limit, ZGC's first estimates of the allocation rate start a dozen cycles. */
  private static final int START_DELAY_SECONDS = 3;

  private final HotSpotDiagnosticMXBean vm;
  private final HeapSizePolicy policy;
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private long allocatedBytes;
  private long collectionCount;

  private SoftHeapLimit(HotSpotDiagnosticMXBean vm, long streamMemoryBytes) {
    this.vm = vm;
    policy = new HeapSizePolicy(streamMemoryBytes, Runtime.getRuntime().maxMemory());
  }

  /** Does nothing if the command line or an earlier node of this JVM has set the limit. */
  static void applyDefault(long streamMemoryBytes) {
    if (!JvmMemory.usesZgc()) {
      return;
    }
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption.Origin origin = vm.getVMOption(OPTION_NAME).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      new SoftHeapLimit(vm, streamMemoryBytes).startUpdates();
    }
  }

  private void startUpdates() {
    var threadFactory =
        new ThreadFactoryBuilder().setNameFormat("heap-limit").setDaemon(true).build();
    var executor = Executors.newSingleThreadScheduledExecutor(threadFactory);
    setLimit(CALIBRATION_LIMIT_BYTES);
    var unused =
        executor.schedule(
            () -> setLimit(Runtime.getRuntime().maxMemory()),
            CALIBRATION_MS,
            TimeUnit.MILLISECONDS);
    unused =
        executor.scheduleWithFixedDelay(
            this::updateLimit, START_DELAY_SECONDS, 1, TimeUnit.SECONDS);
  }

  private void setLimit(long limitBytes) {
    vm.setVMOption(OPTION_NAME, Long.toString(limitBytes));
  }

  private void updateLimit() {
    long previousCount = collectionCount;
    collectionCount =
        collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
    if (collectionCount != previousCount) {
      policy.recordCollection(
          JvmMemory.readRetainedHeapBytes(), JvmMemory.readCollectionDurationMs());
    }
    long previousBytes = allocatedBytes;
    allocatedBytes = readAllocatedBytes();
    // The first sample covers the start of the JVM, which is no load.
    policy.recordAllocationRate(previousBytes == 0 ? 0 : allocatedBytes - previousBytes);
    setLimit(policy.getLimitBytes());
    if (policy.pollFullCollection()) {
      System.gc(); // Concurrent: it blocks only this thread.
    }
  }

  private long readAllocatedBytes() {
    return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }
}
