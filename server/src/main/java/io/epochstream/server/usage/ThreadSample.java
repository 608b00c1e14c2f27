package io.epochstream.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The scheduling state of one thread of this process, on Linux.
 *
 * @param cpuMs user and kernel time, in steps of 10 ms
 */
record ThreadSample(long id, String name, boolean runnable, long cpuMs, boolean idleClass) {
  // Indexes of the fields after the name in /proc/PID/task/TID/stat.
  private static final int STATE = 0;
  private static final int USER_TICKS = 11;
  private static final int KERNEL_TICKS = 12;
  private static final int POLICY = 38;

  private static final String SCHED_IDLE = "5";
  private static final Path TASKS = Path.of("/proc/self/task");

  static ThreadSample parse(String stat) {
    int nameStart = stat.indexOf('(');
    int nameEnd = stat.lastIndexOf(')');
    List<String> fields = Splitter.on(' ').splitToList(stat.substring(nameEnd + 2));
    return new ThreadSample(
        Long.parseLong(stat.substring(0, nameStart - 1)),
        stat.substring(nameStart + 1, nameEnd),
        fields.get(STATE).equals("R"),
        10 * (Long.parseLong(fields.get(USER_TICKS)) + Long.parseLong(fields.get(KERNEL_TICKS))),
        fields.get(POLICY).equals(SCHED_IDLE));
  }

  static List<ThreadSample> readAllThreads() throws IOException {
    try (Stream<Path> tasks = Files.list(TASKS)) {
      return readThreads(tasks.map(task -> Long.valueOf(task.getFileName().toString())).toList());
    }
  }

  /** Omits the threads that have ended. */
  static List<ThreadSample> readThreads(List<Long> ids) throws IOException {
    List<ThreadSample> samples = new ArrayList<>();
    for (long id : ids) {
      Path file = TASKS.resolve(id + "/stat");
      try {
        samples.add(parse(new String(Files.readAllBytes(file), UTF_8)));
      } catch (IOException e) {
        if (Files.exists(file)) {
          throw e;
        }
      }
    }
    return samples;
  }
}
