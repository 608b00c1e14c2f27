package io.epochstream.bench.backend.epochstream;

import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Busy processes on the CPUs of some machines. They end by themselves if this process is killed.
 */
final class CpuContention implements Fault {
  private final List<Process> processes = new ArrayList<>();

  CpuContention(CpuAllocation cpus, List<Integer> machineIndexes, double processesPerCpu)
      throws IOException {
    String script = "while kill -0 " + ProcessHandle.current().pid() + "; do :; done";
    try {
      for (int machineIndex : machineIndexes) {
        List<String> command = new ArrayList<>(cpus.getMachinePrefix(machineIndex));
        command.addAll(List.of("sh", "-c", script));
        for (int i = 0; i < processesPerCpu * cpus.getCpusPerMachine(); i++) {
          processes.add(new ProcessBuilder(command).start());
        }
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
