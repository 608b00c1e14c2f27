package io.epochstream.server.affinity;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sets the affinity and priority of this process's threads with util-linux, because Java 17 has no
 * API for them. No call needs a privilege.
 */
public final class LinuxScheduler {
  private static final String ALLOWED_CPUS_KEY = "Cpus_allowed_list:";

  private LinuxScheduler() {}

  /** Returns the affinity of the process's first thread, in a mutable list. */
  public static List<Integer> readAllowedCpus() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(text -> text.startsWith(ALLOWED_CPUS_KEY))
            .findFirst()
            .orElseThrow(() -> new IOException("/proc/self/status has no " + ALLOWED_CPUS_KEY));
    List<Integer> cpus = new ArrayList<>();
    for (String range :
        Splitter.on(',').trimResults().split(line.substring(ALLOWED_CPUS_KEY.length()))) {
      int[] bounds = Splitter.on('-').splitToStream(range).mapToInt(Integer::parseInt).toArray();
      IntStream.rangeClosed(bounds[0], bounds[bounds.length - 1]).forEach(cpus::add);
    }
    return cpus;
  }

  /** Fails halfway if a thread ends during the call. */
  static boolean trySetProcessAffinity(List<Integer> cpus)
      throws IOException, InterruptedException {
    return runCommand(
        "taskset", "-apc", Joiner.on(',').join(cpus), Long.toString(ProcessHandle.current().pid()));
  }

  static boolean trySetThreadAffinity(long threadId, List<Integer> cpus)
      throws IOException, InterruptedException {
    return runCommand("taskset", "-pc", Joiner.on(',').join(cpus), Long.toString(threadId));
  }

  /** Raises a thread's nice value, which only a privileged process can undo. */
  static void raiseNiceValue(long threadId, int niceValue)
      throws IOException, InterruptedException {
    runCommand("renice", Integer.toString(niceValue), "-p", Long.toString(threadId));
  }

  /** Moves a thread to the idle scheduling class, which only a privileged process can undo. */
  public static void setIdleClass(long threadId) throws IOException, InterruptedException {
    runCommand("chrt", "--idle", "--pid", "0", Long.toString(threadId));
  }

  private static boolean runCommand(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
