package io.epochstream.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Makes ZGC reuse its pages, because a growing heap takes its page faults on the event loops. The
 * limit is set at run time: the JVM refuses to start if the command line puts it above the maximum
 * heap size.
 */
final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  private SoftHeapLimit() {}

  /**
   * Sets the limit to twice {@code streamMemoryBytes} and at least 512 MiB, unless the command line
   * sets it.
   */
  static void applyDefault(long streamMemoryBytes) {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (vm != null
        && Boolean.parseBoolean(vm.getVMOption("UseZGC").getValue())
        && vm.getVMOption(OPTION_NAME).getOrigin() != VMOption.Origin.VM_CREATION) {
      long limitBytes = Math.max(512L << 20, 2 * streamMemoryBytes);
      vm.setVMOption(
          OPTION_NAME, Long.toString(Math.min(Runtime.getRuntime().maxMemory(), limitBytes)));
    }
  }
}
