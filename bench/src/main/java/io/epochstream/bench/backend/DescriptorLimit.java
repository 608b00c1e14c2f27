package io.epochstream.bench.backend;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The limit on open files, which decides how many processes a workload needs. */
public final class DescriptorLimit {
  /** Also keeps the connections to one port well within the range of ephemeral ports. */
  private static final int MAX_SOCKETS = 18_000;

  private static final double SOCKET_SHARE = 0.9;

  private DescriptorLimit() {}

  /** Returns how many sockets one child process is planned to hold at most. */
  public static int getMaxSocketCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int) Math.min(MAX_SOCKETS, system.getMaxFileDescriptorCount() * SOCKET_SHARE)
        : MAX_SOCKETS;
  }
}
