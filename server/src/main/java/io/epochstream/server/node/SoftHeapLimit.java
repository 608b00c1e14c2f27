package io.epochstream.server.node;

import com.google.common.math.LongMath;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Tells the collector how much heap to use. Without this limit, the collector fills the maximum
 * heap, which is a quarter of the machine's memory. The heap above the limit remains for allocation
 * during a slow collection.
 */
final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";
  private static final int HEAP_BYTES_PER_STREAM_MEMORY_BYTE = 4;

  /** Connections and the log need heap however small the stream memory is. */
  private static final long MIN_LIMIT_BYTES = 1L << 30;

  private SoftHeapLimit() {}

  /** Does nothing if the command line or an earlier node of this JVM has set the limit. */
  static void applyDefault(long streamMemoryBytes) {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption.Origin origin = vm.getVMOption(OPTION_NAME).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      long limitBytes =
          Math.min(
              Runtime.getRuntime().maxMemory(),
              Math.max(
                  MIN_LIMIT_BYTES,
                  LongMath.saturatedMultiply(
                      HEAP_BYTES_PER_STREAM_MEMORY_BYTE, streamMemoryBytes)));
      vm.setVMOption(OPTION_NAME, Long.toString(limitBytes));
    }
  }
}
