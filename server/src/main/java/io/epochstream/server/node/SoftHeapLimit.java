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
      var limit = new SoftHeapLimit(vm, streamMemoryBytes);
      // Changes the origin, which later nodes check.
      vm.setVMOption(OPTION_NAME, vm.getVMOption(OPTION_NAME).getValue());
      var threadFactory =
          new ThreadFactoryBuilder().setNameFormat("heap-limit").setDaemon(true).build();
      var unused =
          Executors.newSingleThreadScheduledExecutor(threadFactory)
              .scheduleWithFixedDelay(limit::updateLimit, START_DELAY_SECONDS, 1, TimeUnit.SECONDS);
    }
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
    vm.setVMOption(OPTION_NAME, Long.toString(policy.getLimitBytes()));
    if (policy.pollFullCollection()) {
      System.gc(); // Concurrent: it blocks only this thread.
    }
  }

  private long readAllocatedBytes() {
    return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }
}
