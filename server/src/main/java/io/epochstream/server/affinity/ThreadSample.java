package io.epochstream.server.affinity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The scheduler's counters for one thread of this process, on Linux.
 *
 * @param waitNanos the time for which it was runnable but did not run
 */
record ThreadSample(long id, String name, long cpuNanos, long waitNanos) {
  private static final Path TASKS = Path.of("/proc/self/task");

  /** Omits the threads that end during the call. */
  static List<ThreadSample> readAllThreads() throws IOException {
    List<ThreadSample> samples = new ArrayList<>();
    try (var tasks = Files.newDirectoryStream(TASKS)) {
      for (Path task : tasks) {
        try {
          List<String> counters =
              Splitter.on(' ').splitToList(Files.readString(task.resolve("schedstat")));
          samples.add(
              new ThreadSample(
                  Long.parseLong(task.getFileName().toString()),
                  Files.readString(task.resolve("comm"), ISO_8859_1).strip(),
                  Long.parseLong(counters.get(0)),
                  Long.parseLong(counters.get(1))));
        } catch (IOException e) {
          if (Files.exists(task)) {
            throw e;
          }
        }
      }
    }
    return samples;
  }
}
