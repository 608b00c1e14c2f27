package io.epochstream.bench.generator;

import io.epochstream.server.affinity.LinuxScheduler;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The collector and compiler threads of this process, and those of Kafka's client library. */
final class JvmThreads {
  private static final Logger LOG = LoggerFactory.getLogger(JvmThreads.class);
  private static final Pattern THREAD_NAME = Pattern.compile("ZWorker|C[12] Compiler|kafka-");

  private JvmThreads() {}

  /**
   * Moves the threads to Linux's idle scheduling class, which needs no privilege and is permanent.
   * Otherwise a waking partition waits for the end of their time slice, which is about the whole
   * limit on scheduling lag. See journal/load-generator.md.
   */
  static void lowerPriority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (THREAD_NAME.matcher(Files.readString(thread.resolve("comm"))).lookingAt()) {
          LinuxScheduler.setIdleClass(Long.parseLong(thread.getFileName().toString()));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.debug("The collector and compiler threads keep their scheduling class", e);
    }
  }
}
