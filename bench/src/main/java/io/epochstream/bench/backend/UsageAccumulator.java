package io.epochstream.bench.backend;

import io.epochstream.server.usage.ProcessUsage;
import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sums the usage of server processes, and keeps the CPU time of those that have exited. */
public final class UsageAccumulator {
  private final Map<URI, ProcessUsage> latestUsage = new HashMap<>();
  private final Map<String, URI> reportersByHost = new HashMap<>();
  private double exitedCpuSeconds;
  private double machineCpuSeconds;

  public void updateUsage(URI server, ProcessUsage usage) {
    ProcessUsage previous = latestUsage.put(server, usage);
    if (previous != null
        && (previous.pid() != usage.pid() || previous.cpuSeconds() > usage.cpuSeconds())) {
      exitedCpuSeconds += previous.cpuSeconds();
    }
    // One server per host reports for its machine. A reboot resets the reading.
    if (reportersByHost.computeIfAbsent(server.getHost(), host -> server).equals(server)
        && previous != null) {
      machineCpuSeconds += Math.max(0, usage.machineCpuSeconds() - previous.machineCpuSeconds());
    }
  }

  /**
   * Returns the totals, or null unless each of {@code serverCount} servers has been read at least
   * once.
   */
  public Deployment.@Nullable ServerUsage getTotal(int serverCount) {
    Collection<ProcessUsage> usages = latestUsage.values();
    return usages.size() < serverCount
        ? null
        : new Deployment.ServerUsage(
            exitedCpuSeconds + usages.stream().mapToDouble(ProcessUsage::cpuSeconds).sum(),
            machineCpuSeconds,
            usages.stream().mapToLong(ProcessUsage::memoryBytes).sum(),
            usages.stream().mapToLong(ProcessUsage::diskBytes).sum());
  }
}
