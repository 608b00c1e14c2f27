package io.epochstream.bench.backend;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.server.affinity.LinuxScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces {@code server_cores} with CPU affinity. Each machine gets its own CPUs, rounded down, so
 * a failed machine's part is unavailable to the others. The generator gets the remaining CPUs.
 */
public final class CpuAllocation {
  public static final CpuAllocation UNLIMITED = new CpuAllocation(List.of(), 0, 0);

  private static final Logger LOG = LoggerFactory.getLogger(CpuAllocation.class);

  private static final int IDLE_TICKS_COLUMN = 4;
  private static final long LOAD_SAMPLE_MS = 300;

  /** The usable CPUs, those of the servers first. */
  private final List<Integer> cpus;

  private final int cpusPerMachine;
  private final int machineCount;

  CpuAllocation(List<Integer> cpus, int cpusPerMachine, int machineCount) {
    this.cpus = cpus;
    this.cpusPerMachine = cpusPerMachine;
    this.machineCount = machineCount;
  }

  /**
   * Gives the idlest CPUs to the servers. Returns {@link #UNLIMITED} where affinity is unavailable.
   */
  public static CpuAllocation allocateCores(double serverCores, int machineCount)
      throws InterruptedException {
    int cpusPerMachine = (int) (serverCores / machineCount);
    if (cpusPerMachine == 0) {
      return UNLIMITED;
    }
    try {
      List<Integer> cpus = LinuxScheduler.readAllowedCpus();
      if (new ProcessBuilder("taskset", "-c", cpus.get(0).toString(), "true").start().waitFor()
          != 0) {
        return UNLIMITED;
      }
      Map<Integer, Long> before = readIdleTicks();
      Thread.sleep(LOAD_SAMPLE_MS);
      Map<Integer, Long> after = readIdleTicks();
      // Coarse steps keep the natural order, and so the cache locality, on an idle machine.
      cpus.sort(
          Comparator.comparingLong(
              cpu ->
                  Math.round((before.getOrDefault(cpu, 0L) - after.getOrDefault(cpu, 0L)) / 10.0)));
      return new CpuAllocation(cpus, cpusPerMachine, machineCount);
    } catch (IOException e) {
      LOG.debug("CPU affinity is unavailable", e);
      return UNLIMITED;
    }
  }

  /** Returns the number of CPUs that the servers can use, or 0 without a limit. */
  public int getServerCpuCount() {
    return Math.min(cpus.size(), cpusPerMachine * machineCount);
  }

  /** Returns 0 without a limit. */
  public int getCpusPerMachine() {
    return cpusPerMachine;
  }

  /** Returns the command prefix for a machine's processes. Machines share CPUs on a small host. */
  public List<String> getMachinePrefix(int machineIndex) {
    return createPrefix(
        IntStream.range(0, cpusPerMachine)
            .mapToObj(i -> cpus.get((machineIndex * cpusPerMachine + i) % cpus.size()))
            .distinct()
            .toList());
  }

  /**
   * Returns the generator's command prefix, which is empty if less than half a CPU remains per
   * thread. It leaves out the CPUs of the machines that {@code events} add.
   */
  public List<String> getGeneratorPrefix(int threadCount, List<TimedEvent> events) {
    double finalMachineCount = machineCount;
    for (TimedEvent event : events) {
      if (event.kind() == TimedEvent.Kind.SERVER_ADD) {
        finalMachineCount += Math.ceil(event.share() * finalMachineCount);
      }
    }
    int serverCpuCount = (int) Math.min(cpus.size(), cpusPerMachine * finalMachineCount);
    List<Integer> remaining = cpus.subList(serverCpuCount, cpus.size());
    return 2 * remaining.size() >= threadCount ? createPrefix(remaining) : List.of();
  }

  private static List<String> createPrefix(List<Integer> cpus) {
    return cpus.isEmpty() ? List.of() : List.of("taskset", "-c", Joiner.on(',').join(cpus));
  }

  private static Map<Integer, Long> readIdleTicks() throws IOException {
    Map<Integer, Long> ticks = new HashMap<>();
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.matches("cpu\\d+ .*")) {
        List<String> columns = Splitter.on(' ').splitToList(line.substring("cpu".length()));
        ticks.put(Integer.valueOf(columns.get(0)), Long.valueOf(columns.get(IDLE_TICKS_COLUMN)));
      }
    }
    return ticks;
  }
}
